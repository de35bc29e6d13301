package lease

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestOneTokenCannotTakeEveryLease(t *testing.T) {
	state, table := &writeset.Stack{Base: blocktest.NewState()}, NewTable()
	commitOps := func(ops []kv.Op) {
		writes := writeset.New(ops)
		state.Push(writeset.Layer{Set: writes, Index: 2})
		table.FollowWrites(state, writes, 0)
	}
	var grants []kv.Op
	for id := range int64(MaxCountPerToken) {
		change := &txn.LeaseChange{ID: id + 1, TTL: time.Hour}
		grants = append(grants, BuildGrantOps(state, change, &system.Token{Name: "greedy"})...)
	}
	commitOps(grants)
	if own, other := table.CheckCapacity("greedy"), table.CheckCapacity("other"); errcode.Of(own) != errcode.TooLarge ||
		other != nil {
		t.Fatalf("errors = %v and %v, expected too_large only for the token at its limit", own, other)
	}
	if commitOps(PlanEnd(state, 1)); table.CheckCapacity("greedy") != nil {
		t.Error("the end of a lease did not make room for another")
	}
}

// The end of a lease can wait for a lock, or for its evaluation, after it was planned.
func TestOutdatedEndIsRefused(t *testing.T) {
	state, admin, index := &writeset.Stack{Base: blocktest.NewState()}, &system.Token{Admin: true}, uint64(1)
	commitOps := func(ops []kv.Op) {
		index++
		state.Push(writeset.Layer{Set: writeset.New(ops), Index: index})
	}
	grant := &txn.LeaseChange{ID: 1, TTL: time.Hour}
	commitOps(BuildGrantOps(state, grant, admin))
	end := End{ID: 1, GrantIndex: index, Planned: writeset.New(PlanEnd(state, 1)), WriteGrant: admin.WriteGrant()}

	puts := []kv.Op{{Key: []byte("late"), LeaseID: 1}}
	recordOps, err := BuildAttachOps(state, writeset.New(puts), admin.WriteGrant(), 0)
	testutil.RequireNoError(t, err)
	commitOps(append(puts, recordOps...))
	if _, err := end.BuildOps(state); errcode.Of(err) != errcode.Overloaded {
		t.Errorf("error after a new key = %v, expected overloaded", err)
	}
	commitOps(PlanEnd(state, 1))
	commitOps(BuildGrantOps(state, grant, admin))
	if _, err := end.BuildOps(state); errcode.Of(err) != errcode.NotFound {
		t.Errorf("error after a new grant = %v, expected not_found", err)
	}
}
