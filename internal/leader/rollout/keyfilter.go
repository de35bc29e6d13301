package rollout

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// Hundreds of sites can each have an override under one prefix, and an ordinary write concerns only those that have
// one of its keys. A lookup in each would cost more than the rest of the write, so the leader keeps the hashes of their
// keys. A filter only saves lookups: the result of Match does not depend on which filters exist. It stays valid with
// its record, because the entries of an override change only together with that.

const (
	// maxFilteredKeyCount bounds the entries that one call of Match reads for filters to a few milliseconds.
	maxFilteredKeyCount = 16 << 10
	// maxMatchedKeyCount bounds the keys of a write that Match compares with the filters.
	maxMatchedKeyCount = 256
)

// keyFilter holds the hashes of the user keys of an override, in order.
type keyFilter []uint32

// writtenKey is a user key and its hash.
type writtenKey struct {
	key  []byte
	hash uint32
}

func hashKey(key []byte) uint32 { return uint32(xxhash.Sum64(key)) }

func buildKeyFilter(state kv.Reader, override *system.Overlay) keyFilter {
	filter := make(keyFilter, 0, override.Override.KeyCount)
	for entry := range state.Scan(kv.System, override.ID.BuildEntryRange(kv.Range{})) {
		filter = append(filter, hashKey(entry.Key[system.OverlayEntryPrefixSize:]))
	}
	slices.Sort(filter)
	return filter
}

// mayContain reports false only if the override lacks the key with hash. A nil filter may contain any.
func (f keyFilter) mayContain(hash uint32) bool {
	_, found := slices.BinarySearch(f, hash)
	return found || f == nil
}

// inheritFilters takes the filters of the unchanged records from previous, which may be nil.
func (c *Catalog) inheritFilters(previous *Catalog) {
	if c.filters = make([]keyFilter, len(c.live)); previous == nil {
		return
	}
	built := map[*system.Overlay]keyFilter{}
	for i, filter := range previous.filters {
		if filter != nil {
			built[previous.live[i]] = filter
		}
	}
	for i, overlay := range c.live {
		c.filters[i] = built[overlay]
	}
}

// listWrittenKeys returns the user keys of branches, unless those delete a range or have too many.
func listWrittenKeys(branches []*writeset.Set) (keys []writtenKey, areAllListed bool) {
	for _, writes := range branches {
		if len(writes.ListDeletedRanges(kv.User, kv.Range{})) > 0 {
			return nil, false
		}
		for op := range writes.ScanPoints(kv.User, kv.Range{}) {
			if keys = append(keys, writtenKey{op.Key, hashKey(op.Key)}); len(keys) > maxMatchedKeyCount {
				return nil, false
			}
		}
	}
	return keys, true
}

// matchKeys returns the rollouts whose prefix has one of keys, and the overrides that have an entry for one.
func (c *Catalog) matchKeys(state kv.Reader, keys []writtenKey) (matched Overlays) {
	remainingKeyCount := maxFilteredKeyCount
	for i, overlay := range c.live {
		isMatch := func(written writtenKey) bool {
			if !c.filters[i].mayContain(written.hash) || !bytes.HasPrefix(written.key, overlay.Prefix) {
				return false
			} else if overlay.Kind == system.OverlayRollout {
				return true
			}
			if c.filters[i] == nil && overlay.Override.KeyCount <= remainingKeyCount {
				c.filters[i] = buildKeyFilter(state, overlay)
				remainingKeyCount -= overlay.Override.KeyCount
			}
			_, found := state.GetItem(kv.System, overlay.ID.BuildEntryKey(written.key))
			return found
		}
		if slices.ContainsFunc(keys, isMatch) {
			matched = append(matched, overlay)
		}
	}
	return matched
}
