package store

import (
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/wire"
)

// requestBucketSpan trades lookups per request (five) against how long expired
// records stay in memory.
const requestBucketSpan = int64(block.RequestRetention / 4)

// encodeRequests returns a value of requestSpace, or nil if no transaction has an ID.
func encodeRequests(transactions []block.Transaction) (encoded []byte) {
	for i := range transactions {
		if t := &transactions[i]; t.RequestID != "" {
			encoded = wire.AppendUvarints(wire.AppendBytes(encoded, t.RequestID), t.RequestDigest, packOutcome(t))
		}
	}
	return encoded
}

// An outcome is a transaction's index above these flags.
const (
	outcomeModifies = 1 << iota
	outcomeConditionFailed
	outcomeIndexUnit
)

func packOutcome(t *block.Transaction) uint64 {
	outcome := t.Index * outcomeIndexUnit
	if t.Modifies {
		outcome |= outcomeModifies
	}
	if t.ConditionFailed {
		outcome |= outcomeConditionFailed
	}
	return outcome
}

// requestKey is a randomly keyed 128-bit hash of a request ID. It keeps the
// index small and free of pointers.
type requestKey [2]uint64

type packedRequest struct{ digest, outcome uint64 }

type requestBucket struct {
	expiresAt int64 // No record in the bucket expires later.
	records   map[requestKey]packedRequest
}

// requestIndex finds the records of requestSpace by ID. It is safe for concurrent use.
type requestIndex struct {
	seeds   [2]maphash.Seed
	mutex   sync.RWMutex
	buckets []requestBucket // Oldest first.
}

func newRequestIndex() *requestIndex {
	return &requestIndex{seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}}
}

func (r *requestIndex) hashID(id []byte) requestKey {
	return requestKey{maphash.Bytes(r.seeds[0], id), maphash.Bytes(r.seeds[1], id)}
}

// addRecords indexes one item of requestSpace, and drops the buckets that had
// expired when its block was sealed.
func (r *requestIndex) addRecords(encoded []byte, expiresAt int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.buckets) == 0 || r.buckets[len(r.buckets)-1].expiresAt < expiresAt {
		r.buckets = append(r.buckets, requestBucket{expiresAt + requestBucketSpan, map[requestKey]packedRequest{}})
	}
	for len(r.buckets) > 1 && r.buckets[0].expiresAt < expiresAt-int64(block.RequestRetention) {
		r.buckets = slices.Delete(r.buckets, 0, 1)
	}
	records, reader := r.buckets[len(r.buckets)-1].records, wire.NewReader(encoded)
	for reader.Len() > 0 {
		key := r.hashID(reader.Bytes())
		records[key] = packedRequest{digest: reader.Uvarint(), outcome: reader.Uvarint()}
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("decode request records: %w: %w", ErrCorrupt, err)
	}
	return nil
}

func (r *requestIndex) find(requestID string) (block.RequestRecord, bool) {
	key := r.hashID([]byte(requestID))
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, bucket := range slices.Backward(r.buckets) {
		if found, ok := bucket.records[key]; ok {
			return block.RequestRecord{
				Digest: found.digest, Index: found.outcome / outcomeIndexUnit,
				Modifies: found.outcome&outcomeModifies != 0, ConditionFailed: found.outcome&outcomeConditionFailed != 0,
			}, true
		}
	}
	return block.RequestRecord{}, false
}
