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

// checkRepeat returns the IsRepeat of v, which follows the versions in state. changedKeyHash is the
// sum of the hashes of the keys that v changes.
func (v *Version) checkRepeat(state kv.Reader, changedKeyHash uint64) (bool, error) {
	if v.hasChanges() {
		if v.TTLDigest == 0 || v.DeleteCount > 0 || changedKeyHash != v.ttlKeyHash {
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
