package audit

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

const (
	// MaxClassSize bounds the keys and values of one class. It holds about 60,000 typical entries.
	MaxClassSize = 16 << 20
	// maxOrdinarySize bounds the entries that a token other than an administrator's adds to a shared class.
	maxOrdinarySize = 2 << 10
)

// class selects the entries that share a size limit.
type class string

const (
	classAdministration class = "administration"
	classOverride       class = "override"
	classRuleSet        class = "rule-set"
	// classOverlay is for rollouts and the overrides of sites, and classOverlayOverride for those that bypassed guards.
	classOverlay         class = "overlay"
	classOverlayOverride class = "overlay-override"
	// classOwner and classLarge take entries of tokens that are no administrator's; see Draft.RestrictClass.
	classOwner class = "owner"
	classLarge class = "large"
)

var allClasses = [...]class{
	classAdministration, classOverride, classRuleSet, classOverlay, classOverlayOverride, classOwner, classLarge,
}

const (
	// entries is followed by formatName.
	entries system.Table[system.AuditEntry] = "audit/"
	extents system.Table[extent]            = "audit-extent/"
)

// extent says that a class has the entries numbered from First up to End, in Size bytes.
type extent struct {
	First uint64 `json:"first"`
	End   uint64 `json:"end"`
	Size  int    `json:"size"`
}

func (c class) formatName(number uint64) string { return fmt.Sprintf("%s/%d", c, number) }

// Draft is an entry without its index and time.
type Draft struct {
	entry system.AuditEntry
	class class
	// changesSize estimates the encoded size of entry.Changes.
	changesSize int
}

// RestrictClass limits what d, a result of DescribeCommit for a token that is no administrator's, can displace: no
// entry of the administration, and only a few ordinary ones. d may be nil.
func (d *Draft) RestrictClass() {
	switch {
	case d == nil:
	case d.changesSize+len(d.entry.Message) > maxOrdinarySize:
		d.class = classLarge
	case d.class == classAdministration:
		d.class = classOwner
	}
}

// BuildOps returns the operations that add d to the audit in state, for the transaction
// at index, and that drop the entries it displaces. A nil d has none.
func (d *Draft) BuildOps(state kv.Reader, index uint64, blockTime int64) []kv.Op {
	if d == nil {
		return nil
	}
	entry := d.entry
	entry.Index, entry.Time = index, time.Unix(0, blockTime).UTC()
	// Only a damaged state fails to decode, and the leader proposes no block that has read one.
	kept, _, _ := extents.Get(state, string(d.class))
	ops := []kv.Op{entries.Put(d.class.formatName(kept.End), entry)}
	for kept.Size += ops[0].Size(); kept.Size > MaxClassSize && kept.First < kept.End; kept.First++ {
		deletion := entries.Delete(d.class.formatName(kept.First))
		oldest, _ := state.GetItem(kv.System, deletion.Key)
		kept.Size -= len(deletion.Key) + len(oldest.Value)
		ops = append(ops, deletion)
	}
	kept.End++
	return append(ops, extents.Put(string(d.class), kept))
}

func matchesEntry(f *system.AuditFilter, entry *system.AuditEntry) bool {
	if entry.Time.Before(f.Since) || f.Author != "" && entry.Author != f.Author {
		return false
	}
	overlapsFilter := func(prefix string) bool {
		return strings.HasPrefix(prefix, f.Prefix) || strings.HasPrefix(f.Prefix, prefix)
	}
	return f.Prefix == "" || slices.ContainsFunc(entry.Changes, func(change system.AuditChange) bool {
		isOneKey := change.Action == opNames[kv.Put] || change.Action == opNames[kv.Delete]
		if isOneKey && slices.Contains(change.Prefixes, change.Subject) { // A binary key has only its start there.
			return strings.HasPrefix(change.Subject, f.Prefix)
		}
		return slices.ContainsFunc(change.Prefixes, overlapsFilter)
	})
}

// List returns the entries that filter selects. The caller sets Index.
func List(state kv.Reader, filter system.AuditFilter) (listing system.Audit, err error) {
	for _, listed := range allClasses {
		kept, _, err := extents.Get(state, string(listed))
		if err != nil {
			return system.Audit{}, err
		}
		for number := kept.End; number > kept.First; number-- {
			entry, _, err := entries.Get(state, listed.formatName(number-1))
			if err != nil {
				return system.Audit{}, err
			}
			if matchesEntry(&filter, &entry) {
				listing.Entries = append(listing.Entries, entry)
			}
			if listing.StartsAt.IsZero() || entry.Time.Before(listing.StartsAt) {
				listing.StartsAt = entry.Time
			}
			if kept.First > 0 && number-1 == kept.First && entry.Time.After(listing.CompleteSince) {
				listing.CompleteSince = entry.Time
			}
		}
	}
	sortNewestFirst(listing.Entries)
	return listing, nil
}

func sortNewestFirst(listed []system.AuditEntry) {
	slices.SortStableFunc(listed, func(a, b system.AuditEntry) int { return cmp.Compare(b.Index, a.Index) })
}

// FindAdministration returns the entry of the commit at index that changed a guard or a freeze, or the zero value if
// none is kept.
func FindAdministration(state kv.Reader, index uint64) (entry system.AuditEntry) {
	for _, searched := range [...]class{classAdministration, classOwner, classLarge} {
		if entry = searched.findEntry(state, index); entry.Index != 0 {
			break
		}
	}
	return entry
}

func (c class) findEntry(state kv.Reader, index uint64) system.AuditEntry {
	// Only a damaged state fails to decode, which its reader reports.
	kept, _, _ := extents.Get(state, string(c))
	getEntry := func(offset int) system.AuditEntry {
		entry, _, _ := entries.Get(state, c.formatName(kept.First+uint64(offset)))
		return entry
	}
	// The cluster's own entries take no index, and follow the commit whose index they have.
	entry := getEntry(sort.Search(int(kept.End-kept.First), func(offset int) bool {
		return getEntry(offset).Index >= index
	}))
	if entry.Index != index || entry.Author == ClusterAuthor {
		return system.AuditEntry{}
	}
	return entry
}
