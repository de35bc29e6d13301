package ownership

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/client"
)

// storedValue is a value as the cluster shows it.
type storedValue struct {
	Text      string
	ExpiresAt int64 // Unix nanoseconds, or 0.
}

func (v storedValue) isShortLived() bool {
	return v.ExpiresAt != 0 && time.Until(time.Unix(0, v.ExpiresAt)) < longLifetime/2
}

func (v value) isShortLived() bool {
	stored := storedValue{ExpiresAt: v.ExpiresAt * int64(time.Microsecond)}
	return v.TTL != 0 && v.TTL < longLifetime || stored.isShortLived()
}

type storedKey struct {
	Entry, Temporary storedValue
	IsEntryHidden    bool
}

type keysByRoot map[string]map[string]storedKey

// commit is what the cluster says about one index.
type commit struct {
	// execution is nil for an expiry, or a commit of the cluster's own.
	execution *execution
	// wallTime is zero if neither a watch nor the audit has the commit.
	wallTime time.Time
	// keys holds the keys after the commit.
	keys keysByRoot
}

// record is everything that a run has observed.
type record struct {
	executions []*execution
	// commits is indexed by the cluster's index.
	commits []commit
}

// fetchRecord reads back each commit of a run whose commands have finished.
func (d *driver) fetchRecord(ctx context.Context) (*record, error) {
	lastIndex, err := d.fetchIndex(ctx)
	if err != nil {
		return nil, err
	}
	r := &record{executions: d.executions, commits: make([]commit, lastIndex+1)}
	if err := d.attributeCommits(ctx, r); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4)
	for index := uint64(1); index <= lastIndex; index++ {
		group.Go(func() (err error) {
			if r.commits[index].keys, err = d.fetchKeys(ctx, "", client.WithIndex(index)); err != nil {
				return fmt.Errorf("scan at index %d: %w", index, err)
			}
			return nil
		})
	}
	return r, group.Wait()
}

var messagePattern = regexp.MustCompile(`command (\d+)$`)

// attributeCommits finds the command of each commit by its message. A watch has the commits that change a visible
// value, and the audit has versions, marks and freezes.
func (d *driver) attributeCommits(ctx context.Context, r *record) error {
	executionsByID := map[string]*execution{}
	for _, executed := range r.executions {
		executionsByID[strconv.Itoa(executed.ID)] = executed
	}
	attribute := func(index uint64, wallTime time.Time, message string) {
		if index < uint64(len(r.commits)) {
			r.commits[index].wallTime = wallTime
			if match := messagePattern.FindStringSubmatch(message); match != nil {
				r.commits[index].execution = executionsByID[match[1]]
			}
		}
	}
	audit, err := d.client.GetAudit(ctx, client.AuditFilter{}, client.WithLinearizable())
	if err != nil {
		return fmt.Errorf("read the audit: %w", err)
	}
	for _, entry := range audit.Entries {
		attribute(entry.Index, entry.Time, entry.Message)
	}
	for event, err := range d.client.Watch(ctx, "", 2) {
		if err != nil {
			return fmt.Errorf("watch the log: %w", err)
		}
		if !event.Progress {
			attribute(event.Index, event.Time, event.Message)
		}
		if event.Index+1 >= uint64(len(r.commits)) {
			break
		}
	}
	return nil
}

// fetchKeys returns both values of every key under prefix.
func (d *driver) fetchKeys(ctx context.Context, prefix string, option client.Option) (keysByRoot, error) {
	keys := keysByRoot{}
	for item, err := range d.client.Scan(ctx, prefix, option, client.WithOwners()) {
		if err != nil {
			return nil, err
		}
		var stored storedKey
		for _, current := range []*client.Item{&item, item.Hidden} {
			switch {
			case current == nil:
			case current.ExpiresAt.IsZero():
				stored.Entry, stored.IsEntryHidden = storedValue{Text: string(current.Value)}, current == item.Hidden
			case current.IsPublished:
				stored.Entry = storedValue{string(current.Value), current.ExpiresAt.UnixNano()}
				stored.IsEntryHidden = current == item.Hidden
			default:
				stored.Temporary = storedValue{string(current.Value), current.ExpiresAt.UnixNano()}
			}
		}
		root := getRoot(item.Key)
		if keys[root] == nil {
			keys[root] = map[string]storedKey{}
		}
		keys[root][item.Key] = stored
	}
	return keys, nil
}

func (v storedValue) String() string {
	if v.ExpiresAt == 0 {
		return v.Text
	}
	return fmt.Sprintf("%s(until %s)", v.Text, time.Unix(0, v.ExpiresAt).UTC().Format("2006-01-02 15:04:05.000"))
}

// formatKeys prints each key as entry|temporary value. A * marks a hidden entry.
func formatKeys[K storedKey | keyState](keys map[string]K) string {
	var parts []string
	for _, key := range listKeys("", keys) {
		parts = append(parts, fmt.Sprintf("%s=%v", key, keys[key]))
	}
	return strings.Join(parts, " ")
}

func (k storedKey) getVisible() storedValue {
	if k.IsEntryHidden || k.Entry.Text == "" {
		return k.Temporary
	}
	return k.Entry
}

func (k storedKey) String() string { return formatKey(k.Entry, k.Temporary, k.IsEntryHidden) }
func (k keyState) String() string  { return formatKey(k.Entry, k.Temporary, k.IsEntryHidden) }

func formatKey(entry, temporary fmt.Stringer, isEntryHidden bool) string {
	separator := "|"
	if isEntryHidden {
		separator = "*|"
	}
	return strings.TrimSuffix(entry.String()+separator+temporary.String(), "|")
}
