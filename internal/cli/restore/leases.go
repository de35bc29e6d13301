package restore

import (
	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/leader/lease"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// A session that keeps one lock and loses another learns of that only from a failed renewal. The later states show
// which keys were put with each lease after the backup. If the backup lacks one of them, the restore marks the lease.
// A plan does not read the backup's user keys, so it lists the candidates, and the restore compares them.

// listLaterLeaseKeys returns Plan.LaterLeaseKeys. It omits the leases that never had a key in saved, which cannot be
// renewed anyway.
func listLaterLeaseKeys(saved *AccessState, laterStates []*AccessState) map[int64][]uint64 {
	hasKey, hashes := map[int64]bool{}, map[int64][]uint64{}
	for _, record := range saved.leaseKeys {
		hasKey[record.LeaseID] = true
	}
	for _, state := range laterStates {
		for _, record := range state.leaseKeys {
			if hasKey[record.LeaseID] && record.PutIndex > saved.Index {
				hashes[record.LeaseID] = append(hashes[record.LeaseID], xxhash.Sum64String(record.Key))
			}
		}
	}
	return hashes
}

// missingLeaseKeys holds the hashes of Plan.LaterLeaseKeys that no user record has matched yet.
type missingLeaseKeys map[int64]map[uint64]bool

func newMissingLeaseKeys(hashesByID map[int64][]uint64) missingLeaseKeys {
	missing := missingLeaseKeys{}
	for id, hashes := range hashesByID {
		missing[id] = map[uint64]bool{}
		for _, hash := range hashes {
			missing[id][hash] = true
		}
	}
	return missing
}

func (m missingLeaseKeys) removeRecord(record *chunk.Record) {
	if hashes := m[record.LeaseID]; len(hashes) > 0 {
		delete(hashes, xxhash.Sum64(record.Key))
	}
}

// markLease takes a system item, after all user records.
func (m missingLeaseKeys) markLease(item *kv.Item) error {
	if len(m) == 0 || !lease.Records.Contains(item.Key) {
		return nil
	}
	record, err := lease.Records.Decode(*item)
	if record.HasLostKey = len(m[record.ID]) > 0; err == nil && record.HasLostKey {
		item.Value = lease.Records.Put("", record).Value
	}
	return err
}
