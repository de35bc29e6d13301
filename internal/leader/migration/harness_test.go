package migration_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/migration"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/test/upgrade/fixture"
)

// harness plays Raft and the store for successive leaders, in virtual time.
type harness struct {
	*testing.T
	record *fixture.Record
	state  blocktest.State
	// clusterTime stands still, so that two runs with the same writes end in the same state.
	clusterTime kv.Instant
	now         time.Duration
	term        uint64
	core        *sequencer.Core
	// random, unless nil, delays the Tasks and the commits.
	random *rand.Rand
	// steps holds the background work of the leader, and proposed its blocks that have yet to commit.
	steps    []func()
	proposed []*block.Block
	// The leader dies once fatalBlockCount blocks have committed, unless that is 0.
	blockCount, fatalBlockCount int
	requests                    map[string]block.RequestRecord
	replies                     map[*sequencer.Submission]sequencer.Reply
}

// newHarness has the state of a release's backup, and no leader yet.
func newHarness(t *testing.T, release string) *harness {
	t.Helper()
	loaded, err := fixture.Load(release)
	testutil.RequireNoError(t, err)
	items := map[kv.Space][]kv.Item{}
	summary, err := backup.Read(bytes.NewReader(loaded.Backup), func(space kv.Space, item kv.Item) error {
		item.Key, item.Value = bytes.Clone(item.Key), bytes.Clone(item.Value)
		items[space] = append(items[space], item)
		return nil
	}, backup.SkipChunk) // No release that needs a migration has written chunks.
	testutil.RequireNoError(t, err)
	position := block.Position{History: summary.History, Sequence: 1, Index: summary.Index}
	state := blocktest.NewState().StartHistory(position)
	state.Model = state.WithItems(kv.User, items[kv.User]...).WithItems(kv.System, items[kv.System]...)
	return &harness{
		T: t, record: &loaded.Record, state: state,
		clusterTime: kv.Instant{Wall: summary.Time.UnixNano(), Elapsed: summary.Elapsed},
		requests:    map[string]block.RequestRecord{}, replies: map[*sequencer.Submission]sequencer.Reply{},
	}
}

// FindRequest implements sequencer.Log.
func (h *harness) FindRequest(key string) (block.RequestRecord, bool) {
	record, found := h.requests[key]
	return record, found
}

// ReadBlocks implements sequencer.Log. Only a leader that outlives its term would call it.
func (h *harness) ReadBlocks(uint64, int) ([]*block.Block, error) { return nil, nil }

// electLeader ends the term without warning, and loses the blocks that have not committed.
func (h *harness) electLeader() {
	h.Helper()
	h.term, h.steps, h.proposed = h.term+1, nil, nil
	// The limit on keys leaves a few changes for each block, so that a leader can die between any of them.
	settings := sequencer.Settings{Signer: blocktest.Key{}, CheckpointInterval: time.Hour, MaxKeysPerSecond: 100}
	settings.Genesis.HasShortIndexes = true
	core, err := sequencer.NewCore(settings, h, h.term, h.state, h.now, h.clusterTime)
	testutil.RequireNoError(h, err)
	h.core = core
}

func (h *harness) isDelayed() bool { return h.random != nil && h.random.IntN(3) > 0 }

func (h *harness) tickLeader() {
	h.Helper()
	const tickInterval, timeout = 20 * time.Millisecond, 10 * time.Minute
	if h.now += tickInterval; h.now > timeout {
		h.Fatalf("no result within %s of virtual time", timeout)
	}
	core := h.core
	core.SetTime(h.now, h.clusterTime)
	effects := core.Tick()
	testutil.RequireNoError(h, effects.Failure)
	for _, reply := range effects.Replies {
		h.replies[reply.Submission] = reply
	}
	for _, draft := range effects.Drafts {
		core.SealDrafts(draft)
	}
	for _, evaluation := range effects.Evaluations {
		h.steps = append(h.steps, func() { evaluation.Run(h.state) }, func() { core.FinishEvaluation(evaluation) })
	}
	if task := effects.MigrationTask; task != nil {
		h.steps = append(h.steps, func() { task.Run(h.state) },
			func() { testutil.RequireNoError(h, core.FinishMigrationTask(task)) })
	}
	for ; len(h.steps) > 0 && !h.isDelayed(); h.steps = h.steps[1:] {
		h.steps[0]()
	}
	for h.proposed = append(h.proposed, effects.Blocks...); len(h.proposed) > 0 && !h.isDelayed(); {
		h.commitBlock()
	}
}

func (h *harness) commitBlock() {
	h.Helper()
	const maxBlockSize = 256 << 10
	state, transactions, err := h.state.ApplyBlock(h.proposed[0])
	if size := len(h.proposed[0].Bytes()); err != nil || size > maxBlockSize {
		h.Fatalf("invalid block of %d bytes: %v", size, err)
	}
	for i := range transactions {
		h.requests[transactions[i].RequestKey()] = transactions[i].RequestRecord()
	}
	h.state, h.proposed = state, h.proposed[1:]
	h.core.Advance(state)
	if h.blockCount++; h.blockCount == h.fatalBlockCount {
		h.electLeader()
	}
}

func (h *harness) getPhase() system.MigrationPhase {
	progress, _, err := system.Migrations.Get(h.state, "")
	testutil.RequireNoError(h, err)
	return progress.Phase
}

func (h *harness) runUntilPhase(phase system.MigrationPhase) {
	h.Helper()
	for h.getPhase() != phase {
		h.tickLeader()
	}
}

// submitRequest repeats request as a client does, at a new leader and after an overload.
func (h *harness) submitRequest(request txn.Request) sequencer.Reply {
	h.Helper()
	request.Token = h.record.Secrets["admin"]
	for {
		attempt := request
		attempt.Ops = slices.Clone(request.Ops)
		submission, err := sequencer.Prepare(&attempt, h.clusterTime)
		testutil.RequireNoError(h, err)
		h.core.Submit(submission)
		for term := h.term; term == h.term; h.tickLeader() {
			if reply, found := h.replies[submission]; errcode.Of(reply.Err) == errcode.Overloaded {
				break
			} else if found {
				return reply
			}
		}
	}
}

// describeState returns everything that a command can learn of the keys and rule sets in state, line by line.
func describeState(t *testing.T, state kv.Reader) (lines []string) {
	t.Helper()
	describeItem := func(item *kv.Item) string {
		if item == nil {
			return "none"
		}
		return fmt.Sprintf("%s=%.20q (%d bytes) %d %d %d %+v", item.Key, item.Value, len(item.Value), item.ModIndex,
			item.CreateIndex, item.Version, item.GetAttributes())
	}
	var failure error
	for _, values := range versions.ScanValues(state, kv.Range{}, &failure) {
		lines = append(lines, fmt.Sprintf("visible %s, hidden %s, removed %s", describeItem(values.Visible),
			describeItem(values.Hidden), describeItem(values.Removed)))
	}
	prefixes, err := versions.Marks.List(state)
	testutil.RequireNoError(t, err)
	for _, prefix := range prefixes {
		kept, err := versions.List(state, prefix)
		testutil.RequireNoError(t, err)
		for _, version := range kept {
			version.Summary, version.UndoID, version.UndoSize = nil, "", 0
			lines = append(lines, fmt.Sprintf("version %+v", version))
			testutil.RequireNoError(t, versions.ScanState(state, kept, kv.PrefixRange(prefix), version.Index-1,
				func(item kv.Item) bool {
					lines = append(lines, fmt.Sprintf("before %d: %s", version.Index, describeItem(&item)))
					return true
				}))
		}
	}
	testutil.RequireNoError(t, failure)
	return lines
}

func requireSameState(t *testing.T, description string, actual, expected []string) {
	t.Helper()
	for i := range max(len(actual), len(expected)) {
		if i >= min(len(actual), len(expected)) || actual[i] != expected[i] {
			t.Fatalf("%s: line %d differs:\n%q\nexpected:\n%q", description, i, actual[min(i, len(actual)-1)],
				expected[min(i, len(expected)-1)])
		}
	}
}

// describeView is describeState for what a site shows of a state at any stage of the migration.
func describeView(t *testing.T, state kv.Reader) []string {
	t.Helper()
	view, err := migration.WrapRuleSets(state, nil)
	testutil.RequireNoError(t, err)
	return describeState(t, view)
}
