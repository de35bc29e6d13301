package revocation

import (
	"cmp"
	"context"
	"errors"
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
	// IsUnlisted reports whether IsRevoked refuses a voter only because the log does not name it.
	IsUnlisted func(transport.Identity) bool
	// ListVoterAddresses returns gossip addresses. They are hints, because a responder's certificate decides.
	ListVoterAddresses func() []netip.AddrPort
	// ListVoterCertificates returns those that the node has without asking.
	ListVoterCertificates func() []auth.VerifiedPeer
	// ListCertificateSources returns the peers to ask for another one: the gossip parents, and then others.
	ListCertificateSources func() (parents, others []netip.AddrPort)
	Logger                 *slog.Logger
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
	// unknownKeys holds the next key whose certificate Run fetches.
	unknownKeys chan unknownKey

	mutex sync.RWMutex
	// recordedKeys holds the system.VoterKeys of the state at loadedPosition.
	recordedKeys   map[string]system.VoterKey
	loadedPosition block.Position
	// hasCutoff is set if that state has a system.VoterCutoff. Otherwise its leaders may have logged no certificate,
	// or no key at all, so a key that it does not name is accepted.
	hasCutoff bool
	// certificates holds those that were needed for keys without a record. Only the authority can add to them.
	certificates map[auth.PublicKey]auth.VerifiedPeer
	// confirmedTerms holds the terms in which the voters' log has a block of a revoked key.
	confirmedTerms map[signingTerm]bool
	// newestTerm is the newest term with a block that VerifyBlock has accepted.
	newestTerm signingTerm
}

// NewVerifier returns a Verifier with the revoked keys of the store's current state.
func NewVerifier(config Config) *Verifier {
	v := &Verifier{
		config: config, refusedBlocks: make(chan *block.Block, 1), unknownKeys: make(chan unknownKey, 1),
		confirmedTerms: map[signingTerm]bool{}, certificates: map[auth.PublicKey]auth.VerifiedPeer{},
	}
	_ = v.LoadRevokedKeys(context.Background()) // The next call reports a failure.
	return v
}

// VerifyBlock implements block.Verifier. Its errors wrap auth.ErrUntrusted.
func (v *Verifier) VerifyBlock(signed *block.Block) error {
	if err := v.config.Credentials.VerifyBlock(signed); err != nil {
		return err
	}
	if err := v.checkSigningKey(signed); errors.Is(err, errUnknownKey) {
		v.requestCertificate(unknownKey{auth.GetSigningKey(signed), signed})
		return err
	} else if err != nil {
		v.requestConfirmation(signed)
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if accepted := getSigningTerm(signed); v.newestTerm.isBefore(accepted) {
		v.newestTerm = accepted
	}
	return nil
}

func (v *Verifier) requestConfirmation(refused *block.Block) {
	select {
	case v.refusedBlocks <- refused:
	default: // A block of the voters' log arrives again.
	}
}

func (v *Verifier) checkSigningKey(verified *block.Block) error {
	signer := getSigningTerm(verified)
	v.mutex.RLock()
	isExempt := verified.Position().Compare(v.loadedPosition) <= 0 || v.confirmedTerms[signer]
	v.mutex.RUnlock()
	if isExempt {
		return nil
	}
	err := v.checkKey(signer.key)
	// A voter applies the blocks of Raft unchecked, and may serve one before it has the record of its key.
	if errors.Is(err, errUnknownKey) && verified.Position().Compare(v.config.Store.Head()) <= 0 {
		return nil
	}
	return err
}

// checkKey fails unless key may sign now. The authority has endorsed it.
func (v *Verifier) checkKey(key auth.PublicKey) error {
	v.mutex.RLock()
	record, isRecorded := v.recordedKeys[key.String()]
	hasCutoff := v.hasCutoff
	v.mutex.RUnlock()
	if !isRecorded && hasCutoff {
		if record, isRecorded = v.findRecord(key); !isRecorded {
			certificate, found := v.findCertificate(key)
			if !found {
				return fmt.Errorf("%w: key %v is %w: %w", block.ErrUntrustedSigner, key, auth.ErrUntrusted,
					errUnknownKey)
			}
			record.Name = certificate.Name
			record.IsRevoked = v.config.IsRevoked(transport.NewIdentity(certificate.Subject, netip.AddrPort{}))
		}
	}
	if record.IsRevoked {
		return fmt.Errorf("%w: the revoked key %v of %s is %w", block.ErrUntrustedSigner, key, record.Name,
			auth.ErrUntrusted)
	}
	return nil
}

// SignProof implements gossip.ProofKey.
func (v *Verifier) SignProof(message []byte) []byte { return v.config.Credentials.SignProof(message) }

// VerifyProof implements gossip.ProofKey. It refuses every revoked key.
func (v *Verifier) VerifyProof(message, signature []byte) error {
	if err := v.config.Credentials.VerifyProof(message, signature); err != nil {
		return err
	}
	key := auth.PublicKey(signature)
	err := v.checkKey(key)
	if errors.Is(err, errUnknownKey) {
		v.requestCertificate(unknownKey{key: key})
	}
	return err
}

// LoadRevokedKeys reads the store's current state. A damaged or emptied store leaves the previous keys in force.
func (v *Verifier) LoadRevokedKeys(context.Context) error {
	view := v.config.Store.Acquire()
	defer view.Release()
	keys, err := system.VoterKeys.List(view)
	voterSet, _, voterErr := system.VoterSets.Get(view, "")
	if err = cmp.Or(view.Err(), err, voterErr); err != nil {
		return err
	}
	recordedKeys := map[string]system.VoterKey{}
	for _, key := range keys {
		recordedKeys[key.PublicKey] = key
	}
	v.mutex.Lock()
	if view.Position().Compare(v.loadedPosition) >= 0 {
		v.recordedKeys, v.loadedPosition, v.hasCutoff = recordedKeys, view.Position(), voterSet.Cutoff.History != 0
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
