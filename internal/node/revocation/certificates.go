package revocation

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
)

const (
	// certificateTimeout exceeds the transport's handshake with a distant peer under packet loss.
	certificateTimeout = 2 * time.Second
	// A node asks its gossip parents for a certificate, and other nodes after fallbackDelay. When the leader's key
	// changes, every site needs it at once, and would otherwise open a session with every voter.
	fallbackDelay = 400 * time.Millisecond
	// A parent may be fetching the certificate too, so it checks at this interval until the request ends.
	certificatePollInterval = 20 * time.Millisecond
)

// errUnknownKey reports a key that the log does not name, and whose certificate the node lacks.
var errUnknownKey = errors.New("no record or certificate names it")

// unknownKey asks Run for the certificate of key. signed is the block that it has signed, or nil.
type unknownKey struct {
	key    auth.PublicKey
	signed *block.Block
}

// findRecord reads the newest state, which LoadRevokedKeys may trail.
func (v *Verifier) findRecord(key auth.PublicKey) (record system.VoterKey, found bool) {
	view := v.config.Store.Acquire()
	defer view.Release()
	_ = view.Guard(func() (err error) { // A damaged state names no key, and has an alarm of its own.
		record, found, err = system.VoterKeys.Get(view, key.String())
		return err
	})
	return record, found
}

// findCertificate returns the certificate of key, if this node has it, has met its holder or has fetched it.
func (v *Verifier) findCertificate(key auth.PublicKey) (auth.VerifiedPeer, bool) {
	v.mutex.RLock()
	certificate, found := v.certificates[key]
	v.mutex.RUnlock()
	if found {
		return certificate, true
	}
	for _, certificate := range v.config.ListVoterCertificates() {
		if certificate.PublicKey == key {
			v.storeCertificate(certificate)
			return certificate, true
		}
	}
	return auth.VerifiedPeer{}, false
}

func (v *Verifier) storeCertificate(certificate auth.VerifiedPeer) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.certificates[certificate.PublicKey] = certificate
}

// addCertificate keeps encoded if it is a voter's certificate of the authority. Its source need not be trusted.
func (v *Verifier) addCertificate(key auth.PublicKey, encoded []byte) error {
	parsed, err := x509.ParseCertificate(encoded)
	if err != nil {
		return err
	}
	certificate, err := v.config.Credentials.VerifyPeer(parsed)
	if err != nil {
		return err
	}
	if certificate.Role != peer.Voter || certificate.PublicKey != key {
		return fmt.Errorf("the certificate is for key %v of a %s, expected key %v of a voter",
			certificate.PublicKey, certificate.Role, key)
	}
	v.storeCertificate(certificate)
	return nil
}

// serveCertificate answers a request, which is a key, with its certificate.
func (v *Verifier) serveCertificate(ctx context.Context, _ transport.Identity, request []byte) ([]byte, error) {
	if len(request) != len(auth.PublicKey{}) {
		return nil, fmt.Errorf("the key has %d bytes, expected %d", len(request), len(auth.PublicKey{}))
	}
	ctx, cancel := context.WithTimeout(ctx, certificateTimeout)
	defer cancel()
	for key := auth.PublicKey(request); ; {
		if certificate, found := v.findCertificate(key); found {
			return certificate.Encoded, nil
		} else if record, _ := v.findRecord(key); len(record.Certificate) > 0 {
			return record.Certificate, nil
		} else if !syncutil.Sleep(ctx, certificatePollInterval) {
			return nil, fmt.Errorf("key %v: %w", key, errUnknownKey)
		}
	}
}

// fetchCertificate asks peers until one supplies the certificate of key, for up to certificateTimeout.
func (v *Verifier) fetchCertificate(ctx context.Context, key auth.PublicKey) {
	var group sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, certificateTimeout)
	defer cancel()
	askPeers := func(addresses []netip.AddrPort) {
		for _, address := range addresses {
			group.Go(func() {
				encoded, err := v.config.Endpoint.Call(ctx, address, transport.ChannelCertificate, key[:])
				if err == nil && v.addCertificate(key, encoded) == nil {
					cancel()
				}
			})
		}
	}
	parents, others := v.config.ListCertificateSources()
	if askPeers(parents); len(parents) == 0 || syncutil.Sleep(ctx, fallbackDelay) {
		askPeers(others)
	}
	group.Wait()
}

// fetchRequestedCertificates serves unknownKeys until ctx ends. Without a certificate, the voters' log decides.
func (v *Verifier) fetchRequestedCertificates(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case requested := <-v.unknownKeys:
			if !errors.Is(v.checkKey(requested.key), errUnknownKey) {
				continue
			}
			v.fetchCertificate(ctx, requested.key)
			if v.checkKey(requested.key) == nil {
				continue
			}
			if requested.signed != nil {
				v.requestConfirmation(requested.signed)
			}
			syncutil.Sleep(ctx, fallbackDelay) // That bounds the calls that forged signatures cause.
		}
	}
}

func (v *Verifier) requestCertificate(requested unknownKey) {
	select {
	case v.unknownKeys <- requested:
	default: // Another signature of that key follows.
	}
}

// WaitingVerifier is a block.Verifier for callers that may block. It fetches a missing certificate before it decides.
// Catch-up needs that, because it takes a refusal for a reason to download a whole snapshot.
type WaitingVerifier struct{ *Verifier }

// VerifyBlock implements block.Verifier.
func (w WaitingVerifier) VerifyBlock(signed *block.Block) error {
	err := w.Verifier.VerifyBlock(signed)
	if errors.Is(err, errUnknownKey) {
		w.fetchCertificate(context.Background(), auth.GetSigningKey(signed))
		err = w.Verifier.VerifyBlock(signed)
	}
	return err
}
