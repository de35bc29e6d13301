package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/leader/lease"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/store"
)

const damagedLeaseID, intactLeaseID, keylessLeaseID = 1, 2, 3

// leaseLog is a store whose first term has granted three leases, and given two of them a key.
type leaseLog struct {
	*store.Store
	t     *testing.T
	chain *blocktest.Chain
}

func openLeaseLog(t *testing.T) leaseLog {
	opened, err := store.Open(store.Options{Directory: t.TempDir()})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, opened.Close()) })
	log := leaseLog{opened, t, blocktest.NewChain()}
	log.startTerm(1)
	for _, id := range []int64{damagedLeaseID, intactLeaseID, keylessLeaseID} {
		change := &txn.LeaseChange{ID: id, TTL: time.Minute}
		log.commitOps(lease.BuildGrantOps(log.acquireView(), change, &system.Token{Admin: true})...)
	}
	log.putLeasedKey("first", damagedLeaseID)
	log.putLeasedKey("released", intactLeaseID)
	return log
}

func (l leaseLog) acquireView() *store.View {
	view := l.Acquire()
	l.t.Cleanup(view.Release)
	return view
}

func (l leaseLog) commitOps(ops ...kv.Op) {
	testutil.RequireNoError(l.t, l.Apply(l.chain.SealOps(ops...)))
}

func (l leaseLog) startTerm(startTime int64) {
	l.commitOps(system.TermStart{Index: l.Head().Index, Time: startTime}.BuildOps(l.acquireView())...)
}

func (l leaseLog) putLeasedKey(key string, id int64) {
	put := []kv.Op{{Kind: kv.Put, Key: []byte(key), LeaseID: id}}
	ops, err := lease.BuildAttachOps(l.acquireView(), writeset.New(put), (&system.Token{Admin: true}).WriteGrant(), 0)
	testutil.RequireNoError(l.t, err)
	l.commitOps(append(put, ops...)...)
}

// renewingLeader is at position, and renews every lease.
type renewingLeader struct {
	forward.Leader
	position block.Position
}

func (l renewingLeader) ReadPosition(context.Context) (block.Position, error) { return l.position, nil }

func (renewingLeader) QueryLeases(context.Context, []txn.LeaseQuery) ([]txn.LeaseAnswer, error) {
	return []txn.LeaseAnswer{{TTL: time.Minute}}, nil
}

type historyFeed struct {
	boundFeed
	knownHistory uint64
}

func (f *historyFeed) getKnownHistory() uint64 { return f.knownHistory }

func newLeaseState(log leaseLog, knownHistory uint64, staleness time.Duration) *localState {
	return &localState{
		config: Config{Logger: slog.New(slog.DiscardHandler)}, store: log.Store, divergence: &divergenceGuard{},
		feed: &historyFeed{boundFeed{confirmedAt: time.Now().Add(-staleness)}, knownHistory},
	}
}

func renewLease(t *testing.T, state *localState, committed block.Position, id int64) txn.LeaseAnswer {
	router := forward.NewFollowerRouter(func() string { return "upstream" },
		func(ctx context.Context, _ string, request []byte) ([]byte, error) {
			return forward.AnswerFollower(ctx, renewingLeader{position: committed}, request)
		})
	queries := []txn.LeaseQuery{{Kind: txn.RenewLease, ID: id}}
	answers, err := checkedLeader{router, state}.QueryLeases(t.Context(), queries)
	testutil.RequireNoError(t, err)
	return answers[0]
}

func TestRenewalIsUnconfirmedUntilTheStateOfAnEndedLogIsReplaced(t *testing.T) {
	log := openLeaseLog(t)
	head := log.Head()
	later := block.Position{History: head.History + 1, Sequence: 100, Index: 100}
	earlier := block.Position{History: head.History, Sequence: 1, Index: 1}
	for name, row := range map[string]struct {
		state         *localState
		committed     block.Position
		isUnconfirmed bool
	}{
		"current":                    {newLeaseState(log, head.History, 0), head, false},
		"stale":                      {newLeaseState(log, head.History, time.Hour), head, false},
		"a known later history":      {newLeaseState(log, later.History, 0), later, true},
		"an unknown later history":   {newLeaseState(log, head.History, time.Hour), later, true},
		"a leader with an old image": {newLeaseState(log, head.History, time.Hour), earlier, true},
	} {
		answer := renewLease(t, row.state, row.committed, damagedLeaseID)
		if (errcode.Of(answer.Err) == errcode.NotReady) != row.isUnconfirmed || (answer.TTL == 0) != row.isUnconfirmed {
			t.Errorf("%s: answer = %+v, expected isUnconfirmed = %t", name, answer, row.isUnconfirmed)
		}
		if answer := renewLease(t, row.state, row.committed, keylessLeaseID); answer.TTL == 0 {
			t.Errorf("%s: answer for a lease without a local key = %+v, expected a TTL", name, answer)
		}
	}
}

func TestLeaseThatLosesAKeyInAForkEndsAlsoAfterAHandover(t *testing.T) {
	forked, kept := openLeaseLog(t), openLeaseLog(t)
	forked.startTerm(2)
	forked.putLeasedKey("second", damagedLeaseID)
	kept.commitOps(kv.Op{Kind: kv.Delete, Key: []byte("released")})
	kept.putLeasedKey("other", intactLeaseID)
	kept.putLeasedKey("third", intactLeaseID)
	state, successor := newLeaseState(kept, kept.Head().History, 0), newLeaseState(kept, kept.Head().History, 0)
	state.noteLostLeaseKeys(forked.acquireView(), kept.acquireView())
	encoded, err := json.Marshal(state.BuildInheritance())
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, json.Unmarshal(encoded, &successor.config.Inheritance))
	successor.acceptInheritance()
	for name, program := range map[string]*localState{"first program": state, "successor": successor} {
		for id, expected := range map[int64]time.Duration{damagedLeaseID: 0, intactLeaseID: time.Minute} {
			if answer := renewLease(t, program, kept.Head(), id); answer.TTL != expected || answer.Err != nil {
				t.Errorf("%s: answer for lease %d = %+v, expected a TTL of %v", name, id, answer, expected)
			}
		}
	}
}
