package versions

import (
	"bytes"
	"cmp"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// GetLastChangeIndex returns an index after which no version up to v has changed a key of the rule set.
func (v *Version) GetLastChangeIndex() uint64 { return cmp.Or(v.UnchangedSince, v.Index) }

// keptKeyCheck tells which changes of an edit concern only temporary blocks and nested rule sets.
type keptKeyCheck struct {
	state  kv.Reader
	writes *writeset.Set
	prefix []byte
	// nestedPrefix is that of the last change in a nested rule set, or nil.
	nestedPrefix []byte
	// owners is nil until it is needed.
	owners *Scope
}

// isKept reports whether the key of change belongs to the rule set neither before nor after it.
func (c *keptKeyCheck) isKept(change *writeset.Change) bool {
	if c.nestedPrefix != nil && bytes.HasPrefix(change.Key, c.nestedPrefix) || c.isTemporary(change) {
		return true
	}
	marked, _ := findInnermostMark(c.state, change.Key)
	if len(marked) <= len(c.prefix) {
		return false
	}
	c.nestedPrefix = bytes.Clone(marked)
	return true
}

func (c *keptKeyCheck) isTemporary(change *writeset.Change) bool {
	if change.Existed && change.Previous.ExpiresAt == 0 {
		return false
	}
	for put := range c.writes.ScanPuts(kv.User, kv.KeyRange(change.Key)) {
		if put.ExpiresAt == 0 {
			return false
		}
	}
	if !change.Existed {
		return true
	}
	if c.owners == nil {
		owners, err := loadOwners(c.state, c.prefix)
		if err != nil {
			return false // A publication reports the malformed record.
		}
		c.owners = &owners
	}
	return c.owners.IsTemporary(change.Previous.ModIndex, change.Previous.ExpiresAt)
}
