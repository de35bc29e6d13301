package versions

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// SetTTLDigest records the puts with a ttl among requestOps, which are those that a client sent for v.
// The stored keys cannot tell a renewal: they lack their ttl, and may have expired.
func (v *Version) SetTTLDigest(requestOps []kv.Op) {
	var encoded []byte
	for i := range requestOps {
		if op := &requestOps[i]; op.Kind == kv.Put && op.TTL != 0 {
			keyHash := xxhash.Sum64(op.Key)
			encoded = wire.AppendUvarints(encoded[:0], keyHash, xxhash.Sum64(op.Value), uint64(op.TTL))
			v.ttlKeyHash += keyHash
			v.TTLDigest += xxhash.Sum64(encoded)
		}
	}
}

// FindTTLDigest returns the TTLDigest of the Root's version in effect at index, or 0 if edits
// up to index replaced one of its expiring keys. applied is the result of SelectApplied.
func (o *Ownership) FindTTLDigest(applied []Version, index uint64) (digest uint64, failure error) {
	position := slices.IndexFunc(applied, func(version Version) bool { return version.Index <= index })
	if position < 0 || applied[position].TTLDigest == 0 {
		return 0, nil
	}
	version, prefix := &applied[position], o.Root.Prefix
	edits := scanUndoEntries(o.state, formatEditPrefix(prefix, version.Index), kv.PrefixRange(prefix), &failure)
	for _, entry := range edits {
		if entry.index > index || !entry.wasLiveAt(version.Index) || entry.Previous.ExpiresAt == 0 ||
			o.FindRuleSet(entry.Key) != o.Root {
			continue
		}
		if isTemporary, err := o.WasTemporary(&entry.Previous, version.Index); !isTemporary {
			return 0, err
		}
	}
	return version.TTLDigest, failure
}

// checkRepeat returns the IsRepeat of v, which follows the versions in state. changedKeyHash is the
// sum of the hashes of the keys that v changes, and changesPermanentKey is set if one had no expiry.
func (v *Version) checkRepeat(state kv.Reader, changedKeyHash uint64, changesPermanentKey bool) (bool, error) {
	if v.hasChanges() {
		if v.TTLDigest == 0 || v.DeleteCount > 0 || changesPermanentKey || changedKeyHash != v.ttlKeyHash {
			return false, nil
		}
		kept, err := List(state, v.prefix)
		index := slices.IndexFunc(kept, func(version Version) bool { return version.IsApplied() })
		if err != nil || index < 0 || kept[index].TTLDigest != v.TTLDigest {
			return false, err
		}
	}
	return IsUnedited(state, v.prefix)
}
