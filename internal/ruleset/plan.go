package ruleset

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/kv"
)

// expiryTolerance is how far two deadlines may differ and still be equal. A
// deadline is written as a time to live, so it moves by the commit's latency.
const expiryTolerance = 5 * time.Second

// Action is what a Change does to its key.
type Action string

// The actions.
const (
	Add    Action = "add"
	Update Action = "update"
	Delete Action = "delete"
)

// Change is one difference between the stored and the desired rule set.
type Change struct {
	Action Action
	// Stored is nil for Add, and Desired for Delete.
	Stored  *client.Item
	Desired *Entry
}

// Summary counts the keys of a Plan by what happens to them.
type Summary struct {
	Added     int `json:"added"`
	Updated   int `json:"updated"`
	Deleted   int `json:"deleted"`
	Unchanged int `json:"unchanged"`
}

func (s Summary) String() string {
	return fmt.Sprintf("%d added, %d updated, %d deleted, %d unchanged", s.Added, s.Updated, s.Deleted, s.Unchanged)
}

// EmptiesPrefix reports whether keys are deleted and none remains.
func (s Summary) EmptiesPrefix() bool { return s.Deleted > 0 && s.Added+s.Updated+s.Unchanged == 0 }

// Plan is the changes, in key order, that make the keys under Prefix at
// BaseIndex equal to a desired rule set.
type Plan struct {
	Prefix    string
	BaseIndex uint64
	Changes   []Change
	Summary
	desired []Entry
	// isBaseNewest is set if BaseIndex was the newest index when it was read.
	isBaseNewest bool
}

// NeedsCommit is false if the prefix is already known to be as desired.
func (p *Plan) NeedsCommit() bool { return len(p.Changes) > 0 || !p.isBaseNewest }

// BuildPlan compares the keys under prefix with desired, which must be in key
// order and is retained. It reads them at baseIndex, or at the newest committed
// index if baseIndex is 0. Expired entries are not desired.
func BuildPlan(ctx context.Context, connection *client.Client, prefix string, desired []Entry, baseIndex uint64) (*Plan, error) {
	now := time.Now()
	desired = slices.DeleteFunc(desired, func(entry Entry) bool { return entry.HasExpired(now) })
	plan := &Plan{Prefix: prefix, desired: desired, isBaseNewest: baseIndex == 0}
	consistency := []client.Option{client.WithLinearizable()}
	if baseIndex != 0 {
		consistency = []client.Option{client.WithIndex(baseIndex), client.WithVersions()}
	}
	for page, err := range connection.ScanPages(ctx, prefix, consistency...) {
		if err != nil {
			return nil, fmt.Errorf("read prefix %q: %w", prefix, err)
		}
		plan.BaseIndex = page.Index
		for i := range page.Items {
			desired = plan.mergeItem(&page.Items[i], desired)
		}
	}
	plan.addEntries(desired)
	return plan, nil
}

// mergeItem plans every key up to that of stored, and returns the later entries.
func (p *Plan) mergeItem(stored *client.Item, desired []Entry) []Entry {
	for len(desired) > 0 && desired[0].Key < stored.Key {
		p.addEntries(desired[:1])
		desired = desired[1:]
	}
	switch {
	case len(desired) == 0 || desired[0].Key != stored.Key:
		p.Deleted++
		p.Changes = append(p.Changes, Change{Action: Delete, Stored: new(*stored)})
		return desired
	case isStoredAs(&desired[0], stored):
		p.Unchanged++
	default:
		p.Updated++
		p.Changes = append(p.Changes, Change{Action: Update, Stored: new(*stored), Desired: &desired[0]})
	}
	return desired[1:]
}

func (p *Plan) addEntries(entries []Entry) {
	p.Added += len(entries)
	p.Changes = slices.Grow(p.Changes, len(entries))
	for i := range entries {
		p.Changes = append(p.Changes, Change{Action: Add, Desired: &entries[i]})
	}
}

// isStoredAs reports whether writing e would leave stored as it is. An entry
// with a TTL always renews its key.
func isStoredAs(e *Entry, stored *client.Item) bool {
	if e.Value != string(stored.Value) || e.TTL != 0 || (e.ExpiresAt == 0) != stored.ExpiresAt.IsZero() {
		return false
	}
	return e.ExpiresAt == 0 || stored.ExpiresAt.Sub(time.Unix(0, e.ExpiresAt)).Abs() <= expiryTolerance
}

// buildOp returns the operation that makes the key of e as desired at now.
func buildOp(e *Entry, now time.Time) client.Op {
	if e.HasExpired(now) {
		return client.Op{Kind: client.OpDelete, Key: e.Key}
	}
	op := client.Op{Kind: client.OpPut, Key: e.Key, Value: []byte(e.Value), TTL: e.TTL}
	if e.ExpiresAt != 0 {
		op.TTL = time.Unix(0, e.ExpiresAt).Sub(now)
	}
	return op
}

// Commit carries out p in one transaction, which is txn plus the operations of
// p. It fails if any key under the prefix has changed since BaseIndex.
func (p *Plan) Commit(ctx context.Context, connection *client.Client, txn client.Txn) (uint64, error) {
	keyCount := uint64(p.Updated + p.Deleted + p.Unchanged)
	txn.Conditions = []client.Condition{{Prefix: p.Prefix, UnchangedSince: p.BaseIndex, KeyCount: &keyCount}}
	txn.Ops, txn.KeepVersions = p.buildOps(time.Now()), &p.Prefix
	index, err := connection.Txn(ctx, txn)
	if client.CodeOf(err) == client.ConditionFailed {
		err = errcode.New(errcode.ConditionFailed, "prefix %q has changed since index %d, so nothing was applied", p.Prefix, p.BaseIndex)
	}
	return index, err
}

func (p *Plan) buildOps(now time.Time) []client.Op {
	// Replacing one large set by another can need more operations than either has keys.
	if len(p.Changes) > kv.MaxTransactionOps || p.EmptiesPrefix() {
		ops := append(make([]client.Op, 0, 1+len(p.desired)), client.Op{Kind: client.OpDeletePrefix, Key: p.Prefix})
		for i := range p.desired {
			ops = append(ops, buildOp(&p.desired[i], now))
		}
		return ops
	}
	ops := make([]client.Op, len(p.Changes))
	for i, change := range p.Changes {
		if change.Action == Delete {
			ops[i] = client.Op{Kind: client.OpDelete, Key: change.Stored.Key}
		} else {
			ops[i] = buildOp(change.Desired, now)
		}
	}
	return ops
}
