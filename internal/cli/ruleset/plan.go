package ruleset

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/cli/ruleset/input"
	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
)

// Entry is one key of a rule set.
type Entry = input.Entry

// Action is what a Change does to its key.
type Action = policy.Action

// The actions.
const (
	Add    = policy.Add
	Update = policy.Update
	Delete = policy.Delete
)

// Change is one difference between the stored and the desired rule set.
type Change struct {
	Action Action
	// Stored is nil for Add. For Delete it is the entry if the key has one, and Desired is nil.
	Stored  *client.Item
	Desired *Entry
	// Remaining is the temporary value that a Delete leaves, or nil.
	Remaining *client.Item
}

func (c *Change) getKey() string {
	if c.Action == Delete {
		return c.Stored.Key
	}
	return c.Desired.Key
}

// Options select the keys that a Plan may change, and its conditions.
type Options struct {
	Prefix string
	// Prune includes nested rule sets and temporary values.
	Prune bool
	// Tag names the resulting version.
	Tag string
	// UnchangedSince, unless 0, makes the commit fail if the rule set has changed since that index.
	UnchangedSince uint64
	// Rollout, unless nil, makes the commit show the result only to some sites.
	Rollout *client.RolloutStart
	// IsForCommit lets a Plan drop its Changes once they are so many that Commit sends the whole input.
	IsForCommit bool
}

// Plan is the changes, in key order, that make the rule set under Prefix at BaseIndex equal to a desired one.
// It serves diff and the questions to the user. The leader plans again at the commit.
type Plan struct {
	Options
	BaseIndex uint64
	// Time is that with which expiry is judged: the cluster's, or this host's if the node does not report it.
	Time    time.Time
	Changes []Change
	// ChangeCount is the length of Changes, unless IsForCommit has dropped them.
	ChangeCount int
	Planner     policy.Planner

	// desired is the whole input.
	desired []Entry
	// undecidedEntries holds the entries that only the leader can judge: those that seem to
	// have expired, and those of nested rule sets, which must stay as they are.
	undecidedEntries []*Entry
	// unchangedHash is the sum of policy.HashKey over the unchanged keys.
	unchangedHash uint64
	// permanentKeyCount counts the stored permanent keys that the plan may change.
	permanentKeyCount uint64
	// replacedSize counts the stored keys and values that it changes.
	replacedSize int
	// scratch saves planKey its allocations.
	scratch struct {
		key                    []byte
		visible, hidden, input kv.Item
	}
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
	plan := &Plan{Options: options, Planner: policy.Planner{Prune: options.Prune}}
	pages, stop := syncutil.ReadAhead(ctx, pageCount, func(ctx context.Context) iter.Seq2[client.Page, error] {
		return scanStored(ctx, connection, options)
	})
	defer stop()
	desired, err := loadEntries()
	if err != nil {
		return nil, err
	}
	plan.Time = time.Now()
	plan.desired = desired
	for page, err := range pages {
		if err == nil && plan.BaseIndex == 0 {
			plan.BaseIndex, err = page.Index, plan.loadOwners(ctx, connection, page.Index)
		}
		if err == nil && !options.IsForCommit {
			err = requireOwners(&page)
		}
		if err != nil {
			return nil, fmt.Errorf("read prefix %q: %w", options.Prefix, err)
		}
		for i := range page.Items {
			if desired, err = plan.mergeItem(&page.Items[i], desired); err != nil {
				return nil, err
			}
		}
	}
	if err := plan.addEntries(desired); err != nil {
		return nil, err
	}
	return plan, plan.excludeEditedKeys(ctx, connection)
}

// requireOwners fails if page has an expiring key and does not say whose it is. It could be an entry that apply
// deletes, or another writer's key that it keeps.
func requireOwners(page *client.Page) error {
	for i := range page.Items {
		if item := &page.Items[i]; !page.HasOwners && !item.ExpiresAt.IsZero() {
			return fmt.Errorf("the node runs an older release, which does not say whether the expiring key %q belongs "+
				"to the rule set; name an upgraded node in --endpoints", item.Key)
		}
	}
	return nil
}

// scanStored yields the keys with which to compare. Those are the newest, because the leader knows when a rule set
// last changed. Outside any rule set it does not, and needs the number of keys at the reviewed index.
func scanStored(ctx context.Context, connection *client.Client, options Options) iter.Seq2[client.Page, error] {
	if options.UnchangedSince != 0 {
		ruleSet, err := connection.GetRuleSet(ctx, options.Prefix, client.WithLinearizable())
		if err != nil {
			return func(yield func(client.Page, error) bool) { yield(client.Page{}, err) }
		} else if ruleSet.LastChangeIndex == 0 {
			return connection.ScanPages(ctx, options.Prefix,
				client.WithOwners(), client.WithIndex(options.UnchangedSince), client.WithVersions())
		}
	}
	return connection.ScanPages(ctx, options.Prefix, client.WithOwners(), client.WithLinearizable())
}

// loadOwners prepares Planner and Time for the keys at index. The node describes a later state.
func (p *Plan) loadOwners(ctx context.Context, connection *client.Client, index uint64) error {
	ruleSet, err := connection.GetRuleSet(ctx, p.Prefix, client.WithMinIndex(index))
	if !ruleSet.Time.IsZero() {
		p.Time = ruleSet.Time
	}
	p.Planner.Ownership = versions.NewOwnership([]byte(p.Prefix), ruleSet.NestedPrefixes)
	for _, version := range ruleSet.Versions {
		if version.Index <= index {
			p.Planner.Baseline = versions.Baseline{Index: version.Index, KeptIndex: version.Index}
			break
		}
	}
	if ruleSet.InheritedIndex != 0 && ruleSet.InheritedIndex <= index {
		p.Planner.Baseline = versions.Baseline{
			Index: ruleSet.InheritedIndex, KeptIndex: ruleSet.KeptIndex, AdoptedIndex: ruleSet.AdoptedIndex,
		}
	}
	return err
}

func (p *Plan) excludeEditedKeys(ctx context.Context, connection *client.Client) error {
	return p.Planner.ExcludeEditedKeys(func(index uint64, visit func(key string, modIndex uint64) bool) error {
		options := []client.Option{client.WithIndex(index), client.WithVersions(), client.WithSite(client.BaseSite)}
		for item, err := range connection.Scan(ctx, p.Prefix, options...) {
			if client.CodeOf(err) == client.HistoryMismatch {
				// A vouch has kept that version, but no read may name its index. Every edited key then counts as added.
				break
			} else if err != nil {
				return fmt.Errorf("read prefix %q at index %d: %w", p.Prefix, index, err)
			}
			if item.ExpiresAt.IsZero() && !visit(item.Key, item.ModIndex) {
				break
			}
		}
		return nil
	})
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
		return desired, p.planKey(stored.Key, stored, nil)
	}
	return desired[1:], p.planKey(stored.Key, stored, &desired[0])
}

func (p *Plan) addEntries(entries []Entry) error {
	for i := range entries {
		if err := p.planKey(entries[i].Key, nil, &entries[i]); err != nil {
			return err
		}
	}
	return nil
}

// convertItem stores in converted what a policy.Planner needs of item, and returns it. It returns nil for nil.
func convertItem(item *client.Item, converted *kv.Item) *kv.Item {
	if item == nil {
		return nil
	}
	*converted = kv.Item{Value: item.Value, ModIndex: item.ModIndex, IsPublished: item.IsPublished}
	if !item.ExpiresAt.IsZero() {
		converted.ExpiresAt = item.ExpiresAt.UnixNano()
	}
	return converted
}

// convertEntry is convertItem for an entry of the input. The result is valid until the next call.
func (p *Plan) convertEntry(entry *Entry) *kv.Item {
	if entry == nil {
		return nil
	}
	input := &p.scratch.input
	*input = kv.Item{Value: append(input.Value[:0], entry.Value...), ExpiresAt: entry.ExpiresAt}
	if entry.TTL != 0 { // Any ElapsedDeadline says that it is a ttl.
		input.ExpiresAt, input.ElapsedDeadline = p.Time.Add(entry.TTL).UnixNano(), int64(entry.TTL)
	}
	input.IsPublished = input.ExpiresAt != 0
	return input
}

// planKey plans one key. item is nil if it is not stored, and entry if it is not desired. It may retain both.
func (p *Plan) planKey(key string, item *client.Item, entry *Entry) error {
	var stored versions.Values
	if item != nil {
		stored.Visible = convertItem(item, &p.scratch.visible)
		stored.Hidden = convertItem(item.Hidden, &p.scratch.hidden)
	}
	if entry != nil && entry.HasExpired(p.Time) {
		p.undecidedEntries, entry = append(p.undecidedEntries, entry), nil
	}
	p.scratch.key = append(p.scratch.key[:0], key...)
	next, action, err := p.Planner.PlanApply(p.scratch.key, &stored, p.convertEntry(entry))
	if p.IsForCommit && entry != nil && entry.ExpiresAt != 0 {
		err = nil // It would change a nested rule set only if it has not expired by the cluster's time.
	}
	if action != policy.Keep && item != nil && item.ExpiresAt.IsZero() {
		p.permanentKeyCount++
	}
	switch {
	case action == policy.Keep && entry != nil:
		p.undecidedEntries = append(p.undecidedEntries, entry)
	case action == policy.Unchanged:
		p.unchangedHash += policy.HashKey(p.scratch.key)
	case action == Add:
		p.addChange(Change{Action: Add, Desired: entry})
	case action == Update:
		p.addChange(Change{Action: Update, Stored: item, Desired: entry})
	case action == Delete:
		change := Change{Action: Delete, Stored: item, Remaining: item.Hidden}
		if item.Hidden != nil && item.Hidden.IsPublished {
			change.Stored, change.Remaining = change.Remaining, change.Stored
		}
		if next.Visible == nil {
			change.Remaining = nil
		}
		p.addChange(change)
	}
	return err
}

func (p *Plan) addChange(change Change) {
	if p.ChangeCount++; change.Stored != nil {
		p.replacedSize += len(change.Stored.Key) + len(change.Stored.Value)
	}
	// At most the other entries of the input are unchanged.
	maxUnchangedCount := len(p.desired) - p.Planner.Added - p.Planner.Updated
	if p.IsForCommit && p.ChangeCount >= maxUnchangedCount {
		p.Changes = nil
	} else {
		p.Changes = append(kv.GrowList(p.Changes, 1), change)
	}
}
