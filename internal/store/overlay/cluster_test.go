package overlay_test

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
)

// testNode is a store under a service. The test takes the leader's part, and seals the blocks itself.
type testNode struct {
	service.Node
	t         testing.TB
	directory string
	store     *store.Store
	service   *service.Service
	chain     *blocktest.Chain
}

func (*testNode) CheckReady() error                { return nil }
func (*testNode) Staleness() (time.Duration, bool) { return 0, true }

func startNode(t testing.TB) *testNode {
	directory := t.TempDir()
	opened, err := store.Open(store.Options{
		Directory: directory, Retention: time.Hour, Voter: true, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	n := &testNode{t: t, directory: directory, store: opened, chain: blocktest.NewChain()}
	n.service = service.New(service.Config{Store: opened, Node: n})
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	group.Go(func() { _ = opened.Run(ctx) }) // A failure shows as a checkpoint that never comes.
	t.Cleanup(func() {
		cancel()
		group.Wait()
		opened.Close()
	})
	return n
}

// enrolSites puts siteNames on the roster, without labels. A node refuses the state of any other site.
func (n *testNode) enrolSites() *testNode {
	for _, name := range siteNames {
		n.commitOps(system.Sites.Put(name, system.Site{Name: name}))
	}
	return n
}

func (n *testNode) applyBody(body *block.Body) {
	if err := n.store.Apply(n.chain.SealBody(body)); err != nil {
		n.t.Fatal(err)
	}
}

func (n *testNode) commitOps(ops ...kv.Op) {
	n.applyBody(&block.Body{Transactions: []block.Transaction{{Modifies: true, Ops: ops}}})
}

// commitStaged commits ops as a large transaction, whose final record has no operation.
func (n *testNode) commitStaged(ops []kv.Op) {
	const maxFragmentOpCount = 5000
	staged := &block.StagedReference{ID: n.chain.Head.Sequence + 1}
	for ; len(ops) > 0; ops = ops[min(len(ops), maxFragmentOpCount):] {
		fragment := block.Fragment{StagingID: staged.ID, Ops: ops[:min(len(ops), maxFragmentOpCount)]}
		staged.FragmentCount, staged.Hash = staged.FragmentCount+1, fragment.ExtendHash(staged.Hash)
		n.applyBody(&block.Body{Fragments: []block.Fragment{fragment}})
	}
	n.applyBody(&block.Body{Transactions: []block.Transaction{{Modifies: true, Staged: staged}}})
}

// writeCheckpoint moves everything so far from the layers to the chunks.
func (n *testNode) writeCheckpoint() {
	count := n.store.Stats().CheckpointsWritten
	n.applyBody(&block.Body{Checkpoint: true})
	for deadline := time.Now().Add(2 * time.Minute); n.store.Stats().CheckpointsWritten == count; {
		if time.Sleep(time.Millisecond); time.Now().After(deadline) {
			n.t.Fatal("the store has written no checkpoint")
		}
	}
}

// selectSite takes "" for the base.
func selectSite(site string) service.SiteOption {
	return service.SiteOption{Name: cmp.Or(site, apitypes.BaseSite)}
}

// openRead takes 0 for the current index.
func (n *testNode) openRead(site string, index uint64) service.Read {
	options := &service.ReadOptions{Site: selectSite(site), Index: index}
	read, err := n.service.OpenRead(n.t.Context(), service.LocalReader, options)
	if err != nil {
		n.t.Fatal(err)
	}
	return read
}
