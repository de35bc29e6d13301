package catchup

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
)

func FuzzDecodeRequest(f *testing.F) {
	f.Add(encodeRequest(Request{Kind: FetchLog, History: 1, Span: Span{3, 300}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if expected, err := decodeRequest(data); err == nil {
			if actual, err := decodeRequest(encodeRequest(expected)); err != nil || actual != expected {
				t.Errorf("round trip = %v, %v, expected %v", actual, err, expected)
			}
		}
	})
}

func FuzzReadTransfer(f *testing.F) {
	sealed := blocktest.NewChain().SealOps(blocktest.Put("key", "value"))
	f.Add(wire.AppendBytes(nil, sealed.Bytes()))
	f.Add(wire.AppendBytes(nil, wire.Compress([]byte("chunk"))))
	f.Fuzz(func(t *testing.T, data []byte) {
		blocks, err := readBlocks(wire.NewReader(data), Request{History: 1, Span: Span{1, 9}}, blocktest.Key{})
		if err == nil && (len(blocks) != 1 || !bytes.Equal(blocks[0].Bytes(), sealed.Bytes())) {
			t.Error("accepted a block that was not sealed")
		}
		if difference, err := readDifference(nil, wire.NewReader(data),
			len("chunk")); err == nil && len(difference) > len("chunk") {
			t.Errorf("accepted a difference of %d bytes", len(difference))
		}
		if names := readRedirects(wire.NewReader(data)); len(names) > maxRedirects {
			t.Errorf("accepted %d redirects", len(names))
		}
	})
}

// FuzzOffer checks that no offer makes a Core request blocks outside its gap.
func FuzzOffer(f *testing.F) {
	head := block.Position{History: 1, Sequence: 900}
	f.Add(appendOffer(nil, Offer{
		Head: head, Log: Spans{{1, 5}, {9, 900}}, Checkpoint: CheckpointSummary{Position: head}, Chunks: Bitmap{1},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		offer := readOffer(wire.NewReader(data))
		core := NewCore(peer.Info{Name: "receiver"}, 0, rand.New(rand.NewPCG(1, 1)))
		core.SetPeers([]peer.Info{{Name: "source"}})
		core.SetLocalState(LocalState{Head: block.Origin, History: 1, Log: Spans{{800, 900}}})
		for now := time.Duration(0); now < 2*time.Second; now += 10 * TickInterval {
			for _, action := range core.Advance(now) {
				if action.Kind == Poll {
					core.HandleResult(now, Result{ID: action.ID, Offer: offer})
				} else if action.Kind == FetchLog && (action.Span.First < 1 || action.Span.Last >= 800) {
					t.Errorf("requested %v, expected blocks 1 to 799", action.Span)
				}
			}
		}
	})
}

func TestSpoolAcceptsAnyOrderAndSurvivesRestart(t *testing.T) {
	chain, directory := blocktest.NewChain(), t.TempDir()
	var blocks []*block.Block
	for range 10 {
		blocks = append(blocks, chain.SealBody(&block.Body{}))
	}
	opened, err := openSpool(directory)
	requireNoError(t, err)
	for _, sequence := range []int{9, 10, 4, 2, 3, 5, 4, 7} {
		requireNoError(t, opened.addBlock(blocks[sequence-1]))
	}
	requireNoError(t, opened.close())
	opened, err = openSpool(directory)
	requireNoError(t, err)
	defer func() { requireNoError(t, opened.close()) }()
	opened.trimThrough(blocks[1].Position())
	actual, expected := MergeSpans(opened.getState().spans).listGaps(Span{1, 11}),
		(Spans{{1, 2}, {6, 6}, {8, 8}, {11, 11}})
	if !slices.Equal(actual, expected) {
		t.Errorf("gaps = %v, expected %v", actual, expected)
	}
}

func TestSourceAdmitsRedirectsAndPaces(t *testing.T) {
	core := NewCore(peer.Info{Role: peer.Voter}, 2000, nil)
	for i := range maxAdmittedTransfers {
		_, admitted := core.AdmitTransfer(0, "early")
		delay, expected := core.PaceTransfer(0, 1), time.Duration(i)*time.Millisecond
		if !admitted || delay != expected {
			t.Fatalf("transfer %d: admitted = %v, delay = %v, expected %v", i, admitted, delay, expected)
		}
	}
	if redirects, admitted := core.AdmitTransfer(0, "late"); admitted || !slices.Equal(redirects, []string{"early"}) {
		t.Errorf("admitted = %v, redirects = %v, expected a redirect to early", admitted, redirects)
	}
	core.ReleaseTransfer()
	if _, admitted := core.AdmitTransfer(0, "late"); !admitted {
		t.Error("a released slot was not reused")
	}
	core.ReleaseTransfer()
	core.PaceTransfer(0, 1000)
	if _, admitted := core.AdmitTransfer(0, "late"); admitted {
		t.Error("admitted a transfer behind a backlog of one second")
	}
}
