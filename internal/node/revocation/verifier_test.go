package revocation

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// fixture is a Verifier whose log has a block of revokedVoter, and then the mark of that voter's key.
type fixture struct {
	*Verifier
	t            *testing.T
	network      *transporttest.Network
	chain        *blocktest.Chain
	revokedVoter *auth.Credentials
	earlierBlock *block.Block
	addresses    []netip.AddrPort
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, network: transporttest.NewNetwork(t), chain: blocktest.NewChain()}
	logger := slog.New(slog.DiscardHandler)
	state, err := store.Open(store.Options{Directory: t.TempDir(), Retention: time.Hour, Logger: logger})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { state.Close() })
	f.revokedVoter = f.network.Credentials("former", peer.Voter)
	f.chain.Signer = f.revokedVoter
	f.earlierBlock = f.chain.SealOps(blocktest.Put("key", "value"))
	f.chain.Signer = f.network.Credentials("leader", peer.Voter)
	key := system.VoterKey{PublicKey: f.revokedVoter.GetSubject().PublicKey.String(), Name: "former", IsRevoked: true}
	testutil.RequireNoError(t, errors.Join(state.Apply(f.earlierBlock),
		state.Apply(f.chain.SealOps(system.VoterKeys.Put(key.PublicKey, key)))))
	f.Verifier = NewVerifier(Config{
		Credentials: f.network.Credentials("site", peer.Replica), Store: state, Logger: logger,
		Endpoint: f.network.Listen("site", peer.Replica),
		IsRevoked: func(identity transport.Identity) bool {
			return identity.Name == "removed" || identity.Name == "unlisted"
		},
		IsUnlisted:             func(identity transport.Identity) bool { return identity.Name == "unlisted" },
		ListVoterAddresses:     func() []netip.AddrPort { return f.addresses },
		ListVoterCertificates:  func() []auth.VerifiedPeer { return nil },
		ListCertificateSources: func() (parents, others []netip.AddrPort) { return nil, f.addresses },
	})
	return f
}

// sealNext returns a successor of the store's head.
func (f *fixture) sealNext(term uint64, signer block.Signer) *block.Block {
	return block.Seal(f.chain.Head, term, f.chain.Time, &block.Body{}, signer)
}

// serveBlock starts a peer that answers every request with served.
func (f *fixture) serveBlock(credentials *auth.Credentials, served *block.Block) {
	address := f.network.NewAddress()
	endpoint := f.network.ListenWith(transport.Config{Socket: f.network.NewSocket(address), Credentials: credentials})
	endpoint.HandleCalls(transport.ChannelCatchup, func(context.Context, transport.Identity, []byte) ([]byte, error) {
		return wire.AppendBytes([]byte{byte(protocol.Succeeded)}, served.Bytes()), nil
	})
	f.addresses = append(f.addresses, address)
}

func (f *fixture) expectValidity(description string, signed *block.Block, expected bool) {
	f.t.Helper()
	if err := f.VerifyBlock(signed); (err == nil) != expected {
		f.t.Errorf("%s: error = %v, expected validity to be %v", description, err, expected)
	}
}

func TestRevokedKeySignsNoLaterBlock(t *testing.T) {
	f := newFixture(t)
	f.expectValidity("an earlier block", f.earlierBlock, true)
	f.expectValidity("the next block", f.sealNext(1, f.revokedVoter), false)
	restored := block.Seal(block.Position{History: 2}, 1, 0, &block.Body{}, f.revokedVoter)
	f.expectValidity("a later history", restored, false)
	f.expectValidity("a renewed key", f.sealNext(2, f.network.Credentials("former", peer.Voter)), true)
	f.expectValidity("a replica's key", f.sealNext(2, f.config.Credentials), false)
}

func TestEmptyNodeRefusesARevokedKey(t *testing.T) {
	f := newFixture(t)
	empty, err := store.Open(store.Options{Directory: t.TempDir(), Logger: f.config.Logger})
	testutil.RequireNoError(t, err)
	defer empty.Close()
	config, signed := f.config, f.sealNext(1, f.revokedVoter)
	config.Store = empty
	f.expectValidity("at a current node", signed, false)
	testutil.ExpectFailure(t, "A stolen voter key keeps some power", func() error {
		if NewVerifier(config).VerifyBlock(signed) == nil {
			return errors.New("an empty node accepts a block that was signed after the revocation")
		}
		return nil
	})
}

func TestOnlyTrustedVotersConfirmARevokedKey(t *testing.T) {
	f := newFixture(t)
	refused := f.sealNext(2, f.revokedVoter)
	f.serveBlock(f.revokedVoter, refused)
	f.serveBlock(f.network.Credentials("removed", peer.Voter), refused)
	f.serveBlock(f.network.Credentials("other-site", peer.Replica), refused)
	f.confirmTerm(t.Context(), refused)
	f.expectValidity("without a trusted voter", refused, false)

	f.serveBlock(f.network.Credentials("voter-1", peer.Voter), f.sealNext(2, f.chain.Signer))
	f.confirmTerm(t.Context(), refused)
	f.expectValidity("a committed block with a replaced signature", refused, false)

	for range 2 {
		f.serveBlock(f.network.Credentials("voter-2", peer.Voter), refused)
	}
	f.confirmTerm(t.Context(), refused)
	f.expectValidity("one voter at two addresses against another", refused, false)
}

func TestConfirmedKeyIsValidUntilItsTermEnds(t *testing.T) {
	f := newFixture(t)
	committed := f.sealNext(2, f.revokedVoter)
	f.serveBlock(f.network.Credentials("voter-1", peer.Voter), committed)
	f.expectValidity("before the confirmation", committed, false)
	f.confirmTerm(t.Context(), <-f.refusedBlocks)
	f.expectValidity("after the confirmation", committed, true)
	f.expectValidity("another term", f.sealNext(3, f.revokedVoter), false)
	for _, term := range []uint64{2, 3} {
		f.chain.Term = term
		testutil.RequireNoError(t,
			errors.Join(f.config.Store.Apply(f.chain.SealBody(&block.Body{})), f.LoadRevokedKeys(t.Context())))
		f.expectValidity("a successor in the confirmed term", f.sealNext(2, f.revokedVoter), term == 2)
	}
}

func TestNodeWithoutVotersAcceptsTheEndedTermsOfANewHistory(t *testing.T) {
	f := newFixture(t)
	sealRestored := func(history, term uint64, signer block.Signer) *block.Block {
		return block.Seal(block.Position{History: history, Sequence: 5}, term, 0, &block.Body{}, signer)
	}
	expectConfirmation := func(description string, refused *block.Block, expected bool) {
		t.Helper()
		f.confirmTerm(t.Context(), refused)
		f.expectValidity(description, refused, expected)
	}
	f.expectValidity("a later leader of the same history", f.sealNext(9, f.chain.Signer), true)
	expectConfirmation("the history of the marks", f.sealNext(2, f.revokedVoter), false)
	expectConfirmation("before another leader", sealRestored(3, 2, f.revokedVoter), false)
	f.expectValidity("another leader", sealRestored(3, 4, f.chain.Signer), true)
	expectConfirmation("an earlier term", sealRestored(3, 2, f.revokedVoter), true)
	expectConfirmation("that leader's term", sealRestored(3, 4, f.revokedVoter), false)
	expectConfirmation("another history", sealRestored(2, 2, f.revokedVoter), false)
	f.serveBlock(f.network.Credentials("voter-1", peer.Voter), sealRestored(3, 3, f.chain.Signer))
	expectConfirmation("against a voter", sealRestored(3, 3, f.revokedVoter), false)
}

func TestOnlyATrustedVoterSignsAProof(t *testing.T) {
	f := newFixture(t)
	voter, hash := f.network.Credentials("voter-1", peer.Voter), f.earlierBlock.Hash()
	testutil.RequireNoError(t, f.VerifyProof(hash[:], voter.SignProof(hash[:])))
	for description, signature := range map[string][]byte{
		"a revoked key": f.revokedVoter.SignProof(hash[:]), "a replica's key": f.SignProof(hash[:]),
		"another message": voter.SignProof(nil), "the signature of a block": voter.Sign(hash), "no signature": nil,
	} {
		if err := f.VerifyProof(hash[:], signature); !errors.Is(err, auth.ErrUntrusted) {
			t.Errorf("%s: error = %v, expected %v", description, err, auth.ErrUntrusted)
		}
	}
}
