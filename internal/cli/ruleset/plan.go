package ruleset

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/cli/ruleset/input"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
)

// expiryTolerance is how far two deadlines may differ and still be equal. A
// deadline is written as a time to live, so it moves by the commit's latency.
const expiryTolerance = 5 * time.Second

// Entry is one key of a rule set.
type Entry = input.Entry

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

func (c *Change) getKey() string {
	if c.Action == Delete {
		return c.Stored.Key
	}
	return c.Desired.Key
}

// Summary counts the keys of a Plan by what happens to them.
type Summary struct {
	Added     int `json:"added"`
	Updated   int `json:"updated"`
	Deleted   int `json:"deleted"`
	Unchanged int `json:"unchanged"`
	// KeptExpiring counts other writers' expiring keys, and KeptNested the keys of
	// nested rule sets.
	KeptExpiring int `json:"kept_expiring"`
	KeptNested   int `json:"kept_nested"`
}

func (s Summary) String() string {
	text := fmt.Sprintf("%d added, %d updated, %d deleted, %d unchanged", s.Added, s.Updated, s.Deleted, s.Unchanged)
	if s.KeptExpiring > 0 {
		text += fmt.Sprintf(", %d kept (expiring keys of other writers)", s.KeptExpiring)
	}
	if s.KeptNested > 0 {
		text += fmt.Sprintf(", %d kept (nested rule sets)", s.KeptNested)
	}
	return text
}

// Options select the keys that a Plan may change, and its conditions.
type Options struct {
	Prefix string
	// Prune includes nested rule sets and other writers' expiring keys.
	Prune bool
	// Tag names the resulting version.
	Tag string
	// UnchangedSince, unless 0, is the index to compare with, instead of the newest.
	// The commit then fails if the rule set has changed since.
	UnchangedSince uint64
	// DeletesAdditions lets the commit remove permanent keys that are added after the plan was built.
	DeletesAdditions bool
}

// Plan is the changes, in key order, that make the rule set under Prefix at
// BaseIndex equal to a desired one.
type Plan struct {
	Options
	BaseIndex uint64
	// RestoredIndex is the target of a rollback, and otherwise 0.
	RestoredIndex uint64
	Changes       []Change
	Summary
	// OwnKeyCount counts the stored keys that belong to the rule set without Prune,
	// and OwnDeleteCount those of them that the plan deletes.
	OwnKeyCount, OwnDeleteCount int
	// RemovedAdditions holds, in order, the permanent keys that other writers have added since the
	// newest applied version, and that the plan deletes or gives an expiry. A rollback has none.
	RemovedAdditions []string

	ruleSet client.RuleSet
	scope   versions.Scope
	// desired is every key of the resulting rule set.
	desired []*Entry
	// renewals holds the unchanged keys with a deadline, which a complete transaction puts again.
	renewals []Change
	// otherWriterKeys holds the desired keys of a rollback that were another writer's at its target.
	otherWriterKeys map[string]bool
	// permanentKeyCount counts the stored permanent keys that the plan may change.
	permanentKeyCount uint64
}

// EmptiesRuleSet reports whether keys are deleted and none remains.
func (p *Plan) EmptiesRuleSet() bool { return p.Deleted > 0 && len(p.desired) == 0 }

// LooksTruncated reports whether p deletes more than half of the rule set's own
// keys and leaves fewer than before, as an input that was cut short does.
func (p *Plan) LooksTruncated() bool {
	return 2*p.OwnDeleteCount > p.OwnKeyCount && len(p.desired) < p.OwnKeyCount
}

// BuildPlan compares the rule set that options select with the result of loadEntries, which must
// be in key order and is retained. Expired entries are not desired. It reads the stored keys
// while loadEntries runs, and reports an error of loadEntries before any other.
func BuildPlan(
	ctx context.Context, connection *client.Client, options Options, loadEntries func() ([]Entry, error),
) (*Plan, error) {
	// This many pages hold the largest rule set.
	const pageCount = 100
	// Most of what a plan allocates stays live. This ballast is never resident, and delays the useless collections.
	defer runtime.KeepAlive(make([]byte, 192<<20))
	plan := &Plan{Options: options}
	pages, stop := syncutil.ReadAhead(ctx, pageCount, func(ctx context.Context) iter.Seq2[client.Page, error] {
		if err := plan.loadRuleSet(ctx, connection); err != nil {
			return func(yield func(client.Page, error) bool) { yield(client.Page{}, err) }
		}
		return plan.scanStoredKeys(ctx, connection)
	})
	defer stop()
	desired, err := loadEntries()
	if err != nil {
		return nil, err
	}
	if err := plan.compareEntries(pages, desired); err != nil {
		return nil, err
	}
	return plan, plan.findRemovedAdditions(ctx, connection)
}

func (p *Plan) loadRuleSet(ctx context.Context, connection *client.Client) (err error) {
	p.ruleSet, err = connection.GetRuleSet(ctx, p.Prefix, client.WithLinearizable())
	p.scope = versions.Scope{OwnerIndexes: p.ruleSet.OwnerIndexes, RestoredDeadlines: p.ruleSet.RestoredDeadlines}
	for _, nested := range p.ruleSet.NestedPrefixes {
		p.scope.NestedPrefixes = append(p.scope.NestedPrefixes, string(nested))
	}
	return err
}

func (p *Plan) scanStoredKeys(ctx context.Context, connection *client.Client) iter.Seq2[client.Page, error] {
	if p.UnchangedSince != 0 {
		return connection.ScanPages(ctx, p.Prefix, client.WithIndex(p.UnchangedSince), client.WithVersions())
	}
	return connection.ScanPages(ctx, p.Prefix, client.WithLinearizable())
}

// compareEntries uses the result of loadRuleSet only once pages has yielded.
func (p *Plan) compareEntries(pages iter.Seq2[client.Page, error], desired []Entry) error {
	now := time.Now()
	desired = slices.DeleteFunc(desired, func(entry Entry) bool { return entry.HasExpired(now) })
	p.desired = make([]*Entry, 0, len(desired))
	for page, err := range pages {
		if err != nil {
			return fmt.Errorf("read prefix %q: %w", p.Prefix, err)
		}
		p.BaseIndex = page.Index
		for i := range page.Items {
			if desired, err = p.mergeItem(&page.Items[i], desired); err != nil {
				return err
			}
		}
	}
	return p.addEntries(desired)
}

// mergeItem plans every key up to that of stored, and returns the later entries.
func (p *Plan) mergeItem(stored *client.Item, desired []Entry) ([]Entry, error) {
	addedCount := 0
	for addedCount < len(desired) && desired[addedCount].Key < stored.Key {
		addedCount++
	}
	if err := p.addEntries(desired[:addedCount]); err != nil {
		return nil, err
	}
	desired = desired[addedCount:]
	if len(desired) == 0 || desired[0].Key != stored.Key {
		return desired, p.planStoredKey(stored, nil)
	}
	return desired[1:], p.planStoredKey(stored, &desired[0])
}

// planStoredKey plans the key of stored. entry is nil if that key is not desired.
func (p *Plan) planStoredKey(stored *client.Item, entry *Entry) error {
	owner := p.findOwner(stored)
	// Only a put changes the owner of an expiring key.
	keepsOwner := owner == versions.OwnerNestedRuleSet ||
		(owner == versions.OwnerOtherWriter) == p.otherWriterKeys[stored.Key]
	isUnchanged := entry != nil && keepsOwner && isStoredAs(entry, stored)
	switch {
	case owner == versions.OwnerRuleSet:
		p.OwnKeyCount++
	case p.Prune:
	case owner == versions.OwnerNestedRuleSet:
		p.KeptNested++
		if entry == nil || isUnchanged {
			return nil
		}
		return p.checkNestedChange(stored.Key)
	// A rollback does not undo another writer's renewal of a key.
	case entry == nil || p.RestoredIndex != 0 && entry.ExpiresAt != 0:
		p.KeptExpiring++
		return nil
	}
	if stored.ExpiresAt.IsZero() {
		p.permanentKeyCount++
	}
	switch {
	case entry == nil:
		p.planDelete(new(*stored))
		return nil
	case isUnchanged:
		p.Unchanged++
		if entry.ExpiresAt != 0 {
			p.renewals = append(p.renewals, Change{Action: Update, Desired: entry})
		}
	default:
		p.Updated++
		p.Changes = append(p.Changes, Change{Action: Update, Stored: new(*stored), Desired: entry})
	}
	p.desired = append(p.desired, entry)
	return nil
}

func (p *Plan) findOwner(stored *client.Item) versions.Owner {
	return p.scope.FindOwner(stored.Key, stored.ModIndex, getDeadline(stored))
}

// planDelete retains stored.
func (p *Plan) planDelete(stored *client.Item) {
	p.Deleted++
	p.Changes = append(p.Changes, Change{Action: Delete, Stored: stored})
	if p.findOwner(stored) == versions.OwnerRuleSet {
		p.OwnDeleteCount++
	}
}

func (p *Plan) addEntries(entries []Entry) error {
	p.Changes = slices.Grow(p.Changes, len(entries))
	for i := range entries {
		if _, isNested := p.scope.FindNestedPrefix(entries[i].Key); isNested && !p.Prune {
			if err := p.checkNestedChange(entries[i].Key); err != nil {
				return err
			}
			continue
		}
		p.Added++
		p.Changes = append(p.Changes, Change{Action: Add, Desired: &entries[i]})
		p.desired = append(p.desired, &entries[i])
	}
	return nil
}

// checkNestedChange refuses an input that would change key in a nested rule set,
// because skipping the entry would drop it silently. A rollback skips it.
func (p *Plan) checkNestedChange(key string) error {
	if p.RestoredIndex != 0 {
		return nil
	}
	nested, _ := p.scope.FindNestedPrefix(key)
	return errcode.New(errcode.InvalidRequest, "the input would change key %.200q of the nested rule set %q; "+
		"apply it there, pass --prune to replace that rule set too, or end its separation with `epilog history unmark`",
		key, nested)
}

// isStoredAs reports whether writing entry would leave stored as it is. An entry
// with a TTL always renews its key.
func isStoredAs(entry *Entry, stored *client.Item) bool {
	if entry.Value != string(stored.Value) || entry.TTL != 0 || (entry.ExpiresAt == 0) != stored.ExpiresAt.IsZero() {
		return false
	}
	return entry.ExpiresAt == 0 || stored.ExpiresAt.Sub(time.Unix(0, entry.ExpiresAt)).Abs() <= expiryTolerance
}

// getDeadline returns the ExpiresAt of item as kv.Item has it.
func getDeadline(item *client.Item) int64 {
	if item.ExpiresAt.IsZero() {
		return 0
	}
	return item.ExpiresAt.UnixNano()
}
