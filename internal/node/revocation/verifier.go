package revocation

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"sync"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// Config configures a Verifier.
type Config struct {
	Credentials *auth.Credentials
	Store       *store.Store
	Endpoint    *transport.Endpoint
	// IsRevoked reports whether the log has revoked a peer's certificate.
	IsRevoked func(transport.Identity) bool
	// ListVoterAddresses returns gossip addresses. They are hints, because a responder's certificate decides.
	ListVoterAddresses func() []netip.AddrPort
	Logger             *slog.Logger
}

// signingTerm is the use of one key in one term.
type signingTerm struct {
	key           auth.PublicKey
	history, term uint64
}

func getSigningTerm(verified *block.Block) signingTerm {
	return signingTerm{key: auth.GetSigningKey(verified), history: verified.History, term: verified.Term}
}

func (t signingTerm) isBefore(other signingTerm) bool {
	return cmp.Or(cmp.Compare(t.history, other.history), cmp.Compare(t.term, other.term)) < 0
}

// Verifier is the block.Verifier of a node. It is safe for concurrent use.
type Verifier struct {
	config Config
	// refusedBlocks holds the next block for which Run asks the voters.
	refusedBlocks chan *block.Block

	mutex sync.RWMutex
	// revokedKeys maps each key that is marked in the state at loadedPosition to its voter's name.
	revokedKeys    map[string]string
	loadedPosition block.Position
	// confirmedTerms holds the terms in which the voters' log has a block of a revoked key.
	confirmedTerms map[signingTerm]bool
	// newestTerm is the newest term with a block that VerifyBlock has accepted.
	newestTerm signingTerm
}

// NewVerifier returns a Verifier with the revoked keys of the store's current state.
func NewVerifier(config Config) *Verifier {
	v := &Verifier{config: config, refusedBlocks: make(chan *block.Block, 1), confirmedTerms: map[signingTerm]bool{}}
	_ = v.LoadRevokedKeys(context.Background()) // The next call reports a failure.
	return v
}

// VerifyBlock implements block.Verifier. Its errors wrap auth.ErrUntrusted.
func (v *Verifier) VerifyBlock(signed *block.Block) error {
	if err := v.config.Credentials.VerifyBlock(signed); err != nil {
		return err
	}
	if err := v.checkSigningKey(signed); err != nil {
		select {
		case v.refusedBlocks <- signed:
		default: // A block of the voters' log arrives again.
		}
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if accepted := getSigningTerm(signed); v.newestTerm.isBefore(accepted) {
		v.newestTerm = accepted
	}
	return nil
}

func (v *Verifier) checkSigningKey(verified *block.Block) error {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	signer := getSigningTerm(verified)
	name, isRevoked := v.revokedKeys[signer.key.String()]
	if !isRevoked || verified.Position().Compare(v.loadedPosition) <= 0 || v.confirmedTerms[signer] {
		return nil
	}
	return buildRevokedKeyError(signer.key, name)
}

func buildRevokedKeyError(key auth.PublicKey, name string) error {
	return fmt.Errorf("%w: the revoked key %v of %s is %w", block.ErrUntrustedSigner, key, name, auth.ErrUntrusted)
}

// SignProof implements gossip.ProofKey.
func (v *Verifier) SignProof(message []byte) []byte { return v.config.Credentials.SignProof(message) }

// VerifyProof implements gossip.ProofKey. It refuses every revoked key.
func (v *Verifier) VerifyProof(message, signature []byte) error {
	if err := v.config.Credentials.VerifyProof(message, signature); err != nil {
		return err
	}
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	key := auth.PublicKey(signature)
	if name, isRevoked := v.revokedKeys[key.String()]; isRevoked {
		return buildRevokedKeyError(key, name)
	}
	return nil
}

// LoadRevokedKeys reads the store's current state. A damaged or emptied store leaves the previous keys in force.
func (v *Verifier) LoadRevokedKeys(context.Context) error {
	view := v.config.Store.Acquire()
	defer view.Release()
	keys, err := system.VoterKeys.List(view)
	if err = cmp.Or(view.Err(), err); err != nil {
		return err
	}
	revokedKeys := map[string]string{}
	for _, key := range keys {
		if key.IsRevoked {
			revokedKeys[key.PublicKey] = key.Name
		}
	}
	v.mutex.Lock()
	if view.Position().Compare(v.loadedPosition) >= 0 {
		v.revokedKeys, v.loadedPosition = revokedKeys, view.Position()
	}
	hasConfirmedTerms := len(v.confirmedTerms) > 0
	v.mutex.Unlock()
	if hasConfirmedTerms {
		v.deleteEndedTerms(view.Position().Sequence)
	}
	return nil
}

// deleteEndedTerms deletes the confirmed terms before that of the applied block at sequence, if the log has it.
func (v *Verifier) deleteEndedTerms(sequence uint64) {
	applied, err := v.config.Store.ReadBlocks(sequence, 1)
	if err != nil || len(applied) == 0 {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	maps.DeleteFunc(v.confirmedTerms, func(confirmed signingTerm, _ bool) bool {
		return confirmed.isBefore(signingTerm{history: applied[0].History, term: applied[0].Term})
	})
}
