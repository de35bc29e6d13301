package system

import (
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

// prefixIndexes holds, for a site of followers, the index at which an operator last stated its prefixes. A record
// counts only if it was written together with the site's current entry. So every write of an entry states its
// prefixes unless it says otherwise, and a release that does not know this table needs no rule for it.
const prefixIndexes Table[uint64] = "prefix-index/"

// getPrefixIndex returns the index at which the prefixes in entry, which is the record of the site name, were stated.
func getPrefixIndex(state kv.Reader, name string, entry kv.Item) uint64 {
	if record, found := state.GetItem(kv.System, prefixIndexes.Key(name)); found && record.ModIndex == entry.ModIndex {
		if index, err := prefixIndexes.Decode(record); err == nil {
			return index
		}
	}
	return entry.ModIndex
}

// KeepPrefixIndex returns what a write of the entry name must add if it does not state the site's prefixes. A
// narrowing that a vouch has lost can then still be repeated.
func KeepPrefixIndex(state kv.Reader, name string) []kv.Op {
	entry, found := state.GetItem(kv.System, Sites.Key(name))
	if site, _ := Sites.Decode(entry); !found || !site.IsFollower {
		return nil
	}
	return []kv.Op{prefixIndexes.Put(name, getPrefixIndex(state, name, entry))}
}

// ArePrefixesOlderThan reports whether one of restores has followed the last statement of the prefixes of the site
// name. It may have lost a narrowing, which only a write of the entry supersedes, even one that changes nothing.
func ArePrefixesOlderThan(state kv.Reader, name string, restores []Restore) bool {
	entry, _ := state.GetItem(kv.System, Sites.Key(name))
	index := getPrefixIndex(state, name, entry)
	return slices.ContainsFunc(restores, func(restore Restore) bool { return index < restore.FirstIndex })
}

// BuildPrefixIndexOps returns what accompanies the BuildOp of c, whose transaction at lostIndex was lost. After a
// repeated narrowing, the later ones can be repeated, and the earlier ones cannot.
func (c RevokedCredential) BuildPrefixIndexOps(state kv.Reader, lostIndex uint64) []kv.Op {
	switch {
	case len(c.Prefixes) > 0:
		return []kv.Op{prefixIndexes.Put(c.Name, lostIndex)}
	case c.SecretHash == "":
		return KeepPrefixIndex(state, c.Name)
	default:
		return nil
	}
}
