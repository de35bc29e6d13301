package follower

import (
	"context"
	"crypto/rand"
	"io"
	"math"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// newSigningNode returns a node whose Source trusts the result's key.
func newSigningNode(t *testing.T) (*scopedNode, *auth.Credentials) {
	authority, err := auth.NewAuthority()
	testutil.RequireNoError(t, err)
	credentials, err := authority.Issue("upstream", peer.Voter)
	testutil.RequireNoError(t, err)
	n := newScopedNode(t)
	n.source.config.GetAuthorities = credentials.GetAuthorities
	return n, credentials
}

// applyWrongSignature gives n three blocks that fill a frame each. The second has a wrong signature.
func applyWrongSignature(t *testing.T, n *scopedNode, signer block.Signer) {
	chain, value := blocktest.NewChain(), make([]byte, blocksFrameSize)
	for _, chain.Signer = range []block.Signer{signer, forgingSigner{}, signer} {
		rand.Read(value)
		testutil.RequireNoError(t, n.Store.Apply(chain.SealOps(blocktest.Put("key", string(value)))))
	}
}

func TestStreamPassesAStoredBlockWithAWrongSignature(t *testing.T) {
	t.Parallel()
	upstream, credentials := newSigningNode(t)
	applyWrongSignature(t, upstream, credentials)
	for position, head := block.Origin, upstream.Store.Head(); position != head; {
		frame, err := upstream.source.getBlocksFrame(position, head)
		testutil.RequireNoError(t, err)
		expected := protocol.Request{
			History: head.History, Span: block.Span{First: position.Sequence + 1, Last: math.MaxUint64},
		}
		_, err = protocol.DecodeBlocks(frame.encoded[frameHeaderSize:], expected, credentials)
		testutil.RequireNoError(t, err)
		position = frame.to
	}
}

func TestOfferPassesAStoredBlockWithAWrongSignature(t *testing.T) {
	t.Parallel()
	offering := newScopedNode(t)
	applyWrongSignature(t, offering, blocktest.Key{})
	local, target := openOfferStore(t, nil)
	var receiver OfferReceiver
	now := time.Now()
	receiver.NoteSearch(now, local.Head())
	runOffer(offering.Store, blocktest.Key{}, func(request []byte, _ time.Duration) ([]byte, error) {
		return receiver.AnswerOffer(now, request, local, target, blocktest.Key{})
	})
	if actual, expected := local.Head(), offering.Store.Head(); actual != expected {
		t.Errorf("the offer has ended at block %d, expected %d", actual.Sequence, expected.Sequence)
	}
}

func TestCertificateWithAWrongSignatureCausesANewCheckpoint(t *testing.T) {
	t.Parallel()
	for _, isForged := range []bool{false, true} {
		upstream, credentials := newSigningNode(t)
		chain, stored := blocktest.NewChain(), upstream.Store
		chain.Signer = credentials
		mark := chain.SealBody(&block.Body{Checkpoint: true})
		testutil.RequireNoError(t, stored.Apply(mark))
		upstream.waitUntil("it has written the checkpoint", func() bool { return !stored.Stats().IsCheckpointPending })
		if isForged {
			chain.Signer = forgingSigner{}
		}
		view := stored.Acquire()
		certificate := &block.CheckpointAttestation{Sequence: mark.Sequence, ManifestHash: view.GetManifestHash()}
		view.Release()
		testutil.RequireNoError(t, stored.Apply(chain.SealBody(&block.Body{Certificate: certificate})))

		isRequested := false
		upstream.source.config.RequestCheckpoint = func(sequence uint64) { isRequested = sequence == mark.Sequence }
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		request := StreamRequest{Position: block.Origin, PrefersSnapshot: true}
		err := upstream.source.ServeStream(ctx, request, Hello{}, io.Discard, io.Discard)
		cancel()
		if err != nil || isRequested != isForged {
			t.Errorf("isForged = %t, isRequested = %t, error = %v", isForged, isRequested, err)
		}
	}
}
