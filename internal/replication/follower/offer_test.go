package follower

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/store"
)

type refusingVerifier struct{}

func (refusingVerifier) VerifyBlock(*block.Block) error { return errors.New("the signer is unknown") }

func sealOfferedChain(value string) (blocks []*block.Block) {
	for chain := blocktest.NewChain(); len(blocks) < 3; {
		blocks = append(blocks, chain.SealOps(blocktest.Put("key", strings.Repeat(value, 3))))
	}
	return blocks
}

func openOfferStore(t testing.TB, blocks []*block.Block) (*store.Store, *applier.Applier) {
	local, err := store.Open(store.Options{Directory: t.TempDir()})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { local.Close() })
	target, err := applier.Open(applier.Config{Store: local, Directory: t.TempDir()})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { target.Close() })
	for _, applied := range blocks {
		testutil.RequireNoError(t, local.Apply(applied))
	}
	return local, target
}

func encodeOffer(offered *block.Block) []byte { return wire.AppendBytes([]byte{4}, offered.Bytes()) }

func TestOfferIsTakenOnlyIfItIsSignedAndContinuesTheLog(t *testing.T) {
	own, foreign := sealOfferedChain("own"), sealOfferedChain("foreign")
	local, target := openOfferStore(t, own[:1])
	var receiver OfferReceiver
	now := time.Now()
	receiver.NoteSearch(now, local.Head())
	for _, row := range []struct {
		name              string
		verifier          block.Verifier
		offered, expected *block.Block
	}{
		{"foreign", blocktest.Key{}, foreign[1], own[0]},
		{"gap", blocktest.Key{}, own[2], own[0]},
		{"unsigned", refusingVerifier{}, own[1], own[0]},
		{"next", blocktest.Key{}, own[1], own[1]},
	} {
		response, _ := receiver.AnswerOffer(now, encodeOffer(row.offered), local, target, row.verifier)
		if local.Head() != row.expected.Position() || (len(response) > 0) != (row.offered == row.expected) {
			t.Errorf("%s: head = %+v with response %x, expected %+v", row.name, local.Head(), response,
				row.expected.Position())
		}
	}
}

func TestOfferIsTakenOnlyDuringASearchWhichWaitsForIt(t *testing.T) {
	own := sealOfferedChain("own")
	offering, _ := openOfferStore(t, own)
	forked, _ := openOfferStore(t, sealOfferedChain("foreign"))
	local, target := openOfferStore(t, own[:1])
	var receiver OfferReceiver
	now := time.Now()
	call := func(request []byte, _ time.Duration) ([]byte, error) {
		return receiver.AnswerOffer(now, request, local, target, blocktest.Key{})
	}
	requireState := func(step string, head *block.Block, expectsWait bool) {
		t.Helper()
		actual, awaitsBlocks := local.Head(), receiver.NoteSearch(now, local.Head()) != 0
		if actual != head.Position() || awaitsBlocks != expectsWait {
			t.Fatalf("%s: sequence = %d, awaitsBlocks = %t, expected %d and %t", step, actual.Sequence, awaitsBlocks,
				head.Sequence, expectsWait)
		}
	}
	runOffer(forked, blocktest.Key{}, call)
	requireState("a follower of another chain", own[0], false)

	now = now.Add(offerTimeout)
	runOffer(offering, blocktest.Key{}, call)
	_, err := call(encodeOffer(own[1]), 0)
	testutil.RequireNoError(t, err)
	requireState("an offer without a search", own[0], true)

	for _, step := range []struct {
		request     []byte
		head        *block.Block
		expectsWait bool
	}{{encodeOffer(own[1]), own[1], true}, {[]byte{4}, own[1], true}, {[]byte{4}, own[1], false}} {
		now = now.Add(offerTimeout * 2 / 3)
		_, err := call(step.request, 0)
		testutil.RequireNoError(t, err)
		requireState("a slow offer", step.head, step.expectsWait)
	}
	runOffer(offering, blocktest.Key{}, call)
	requireState("a complete offer", own[2], false)
}

func TestSearchWaitsForASignedBlockBeyondAGapWhileItIsRepeated(t *testing.T) {
	own := sealOfferedChain("own")
	local, target := openOfferStore(t, own[:1])
	var receiver OfferReceiver
	now := time.Now()
	for _, phase := range []struct {
		name     string
		verifier block.Verifier
		request  []byte
		duration time.Duration
		expected uint64
	}{
		{"an unsigned block", refusingVerifier{}, encodeOffer(own[2]), 3 * offerTimeout, 0},
		{"a signed block", blocktest.Key{}, encodeOffer(own[2]), 3 * offerTimeout, own[2].Index},
		{"a follower that has paused", blocktest.Key{}, nil, offerTimeout - time.Second, own[2].Index},
		{"a follower that has stopped", blocktest.Key{}, nil, time.Second, 0},
	} {
		var actual uint64
		for range phase.duration / time.Second {
			now = now.Add(time.Second)
			_, _ = receiver.AnswerOffer(now, phase.request, local, target, phase.verifier)
			actual = receiver.NoteSearch(now, local.Head())
		}
		if actual != phase.expected {
			t.Errorf("%s: NoteSearch = %d, expected %d", phase.name, actual, phase.expected)
		}
	}
}

func TestAnnouncementHoldsALongSearchOnceAStateHasArrived(t *testing.T) {
	own := sealOfferedChain("own")
	local, target := openOfferStore(t, own[:1])
	var receiver OfferReceiver
	now := time.Now()
	for range 2 * offerTimeout / time.Second {
		now = now.Add(time.Second)
		receiver.NoteSearch(now, block.Origin)
	}
	_, err := receiver.AnswerOffer(now, []byte{4}, local, target, blocktest.Key{})
	if actual := receiver.NoteSearch(now, local.Head()); err != nil || actual != 4 {
		t.Errorf("NoteSearch = %d (error %v), expected 4", actual, err)
	}
}

func TestUnknownFollowerIsAdmittedOnlyDuringASearchWhichWaitsForIt(t *testing.T) {
	own := sealOfferedChain("own")
	head, later := own[0].Position(), own[2].Position()
	var receiver OfferReceiver
	now := time.Now()
	if receiver.AdmitUnknownFollower(now, later, head) {
		t.Error("a follower is admitted without a search")
	}
	if actual := receiver.NoteSearch(now, head); actual != later.Index {
		t.Errorf("NoteSearch = %d, expected %d", actual, later.Index)
	}
	if !receiver.AdmitUnknownFollower(now, later, head) || receiver.AdmitUnknownFollower(now, head, head) {
		t.Error("a search must admit exactly the followers with later writes")
	}
}

func FuzzAnswerOffer(f *testing.F) {
	own := sealOfferedChain("own")
	local, target := openOfferStore(f, own[:1])
	for _, seed := range [][]byte{nil, {3}, {0x80}, encodeOffer(own[1])} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		var receiver OfferReceiver
		receiver.NoteSearch(time.Now(), local.Head())
		_, _ = receiver.AnswerOffer(time.Now(), request, local, target, refusingVerifier{})
		if local.Head() != own[0].Position() {
			t.Errorf("head = %+v after the unsigned request %x", local.Head(), request)
		}
	})
}
