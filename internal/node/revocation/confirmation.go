package revocation

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// minQueryInterval bounds the calls that forged blocks cause.
	minQueryInterval = time.Second
	// queryTimeout lets a large block cross a narrow link. The transport gives up on a dead voter sooner.
	queryTimeout = time.Minute
)

// Run exchanges certificates, and asks the voters for the refused blocks, until ctx ends.
func (v *Verifier) Run(ctx context.Context) error {
	v.config.Endpoint.HandleCalls(transport.ChannelCertificate, v.serveCertificate)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { v.fetchRequestedCertificates(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case refused := <-v.refusedBlocks:
			v.confirmTerm(ctx, refused)
			syncutil.Sleep(ctx, minQueryInterval)
		}
	}
}

// confirmTerm accepts the key of refused for its term, if more voters have that block than another one.
// If no voter answers, isInEndedTermOfNewHistory decides.
func (v *Verifier) confirmTerm(ctx context.Context, refused *block.Block) {
	if v.checkSigningKey(refused) == nil {
		return
	}
	equalCount, differentCount := 0, 0
	answers := v.fetchVoterBlocks(ctx, refused.Position())
	for _, encoded := range answers {
		// The hash alone would also match a committed block whose signature a peer has replaced.
		if bytes.Equal(encoded, refused.Bytes()) {
			equalCount++
		} else if encoded != nil {
			differentCount++
		}
	}
	signer := getSigningTerm(refused)
	if equalCount <= differentCount && (len(answers) > 0 || !v.isInEndedTermOfNewHistory(signer)) {
		return
	}
	v.config.Logger.Warn("a revoked key has signed blocks of the cluster's log; accepting that key for this term",
		"key", signer.key, "history", signer.history, "term", signer.term)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.confirmedTerms[signer] = true
}

// isInEndedTermOfNewHistory reports whether a later leader has continued the history of signer, and that has
// replaced the history of the marks. The node needs its first checkpoint, whichever key has attested it.
func (v *Verifier) isInEndedTermOfNewHistory(signer signingTerm) bool {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return signer.history > v.loadedPosition.History && signer.history == v.newestTerm.history &&
		signer.isBefore(v.newestTerm)
}

// fetchVoterBlocks returns, by name, the encoded block at position or nil, for each trusted voter that answers.
func (v *Verifier) fetchVoterBlocks(ctx context.Context, position block.Position) map[string][]byte {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var group sync.WaitGroup
	var mutex sync.Mutex
	blocks := map[string][]byte{}
	for _, address := range v.config.ListVoterAddresses() {
		group.Go(func() {
			if name, encoded, err := v.fetchVoterBlock(ctx, address, position); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				blocks[name] = encoded
			}
		})
	}
	group.Wait()
	return blocks
}

// fetchVoterBlock uses a request of catch-up.
func (v *Verifier) fetchVoterBlock(
	ctx context.Context, address netip.AddrPort, position block.Position,
) (name string, encoded []byte, err error) {
	request := protocol.EncodeRequest(protocol.Request{
		Kind: protocol.FetchLog, History: position.History,
		Span: block.Span{First: position.Sequence, Last: position.Sequence},
	})
	response, err := v.config.Endpoint.CallChecked(ctx, func(responder transport.Identity) error {
		name = responder.Name
		return v.checkVoter(responder)
	}, address, transport.ChannelCatchup, request)
	reader := wire.NewReader(response)
	outcome, encoded := reader.Byte(), reader.Bytes()
	if outcome != byte(protocol.Succeeded) || reader.Finish() != nil {
		encoded = nil
	}
	return name, encoded, err
}

// checkVoter is needed because the session of a revoked voter can outlast the revocation by seconds.
func (v *Verifier) checkVoter(responder transport.Identity) error {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	isKeyRevoked := v.recordedKeys[responder.PublicKey.String()].IsRevoked
	if responder.Role != peer.Voter || isKeyRevoked || v.config.IsRevoked(responder) {
		return fmt.Errorf("%s is not a trusted voter", responder.Name)
	}
	return nil
}
