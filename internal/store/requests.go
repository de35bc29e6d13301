package store

import (
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// requestBucketSpan trades lookups per request (five) against how long expired
// records stay in memory.
const requestBucketSpan = int64(block.RequestRetention / 4)

// maxBlockTimeStep is the largest advance of block time that counts as elapsed.
// A larger one is an outage or a leader that started with a wrong clock, which
// the log cannot tell apart. So it begins a hold: no record expires for another
// block.RequestRetention.
const maxBlockTimeStep = int64(time.Minute)

// requestHoldKey is the item of requestSpace that expires when the last hold
// ends. Its value is empty, and it takes the unused sequence 0.
var requestHoldKey = make([]byte, 8)

// getRequestCutoff returns the time before which an item of requestSpace must expire to be dropped at elapsed.
func (v *View) getRequestCutoff(elapsed int64) int64 {
	if hold, found := v.GetItem(requestSpace, requestHoldKey); found && hold.ElapsedDeadline >= elapsed {
		return math.MinInt64
	}
	return elapsed
}

// appendRequests appends a value of requestSpace, which is empty if no transaction has an ID.
func appendRequests(encoded []byte, transactions []block.Transaction) []byte {
	for i := range transactions {
		if t := &transactions[i]; t.RequestID != "" {
			encoded = wire.AppendUvarints(wire.AppendBytes(encoded, t.RequestKey()), t.RequestDigest, packOutcome(t))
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
	holdEnd int64
}

func newRequestIndex() *requestIndex {
	return &requestIndex{seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}}
}

func (r *requestIndex) hashID(id []byte) requestKey {
	return requestKey{maphash.Bytes(r.seeds[0], id), maphash.Bytes(r.seeds[1], id)}
}

// addRecords indexes one item of requestSpace.
func (r *requestIndex) addRecords(encoded []byte, expiresAt int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(encoded) == 0 {
		r.holdEnd = max(r.holdEnd, expiresAt)
		return nil
	}
	if len(r.buckets) == 0 || r.buckets[len(r.buckets)-1].expiresAt < expiresAt {
		r.buckets = append(r.buckets, requestBucket{expiresAt + requestBucketSpan, map[requestKey]packedRequest{}})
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

func (r *requestIndex) dropExpiredBuckets(elapsed int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.buckets) > 0 && max(r.buckets[0].expiresAt, r.holdEnd) < elapsed {
		r.buckets = slices.Delete(r.buckets, 0, 1)
	}
}

func (r *requestIndex) find(requestID string) (block.RequestRecord, bool) {
	key := r.hashID([]byte(requestID))
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, bucket := range slices.Backward(r.buckets) {
		if found, ok := bucket.records[key]; ok {
			return block.RequestRecord{
				Digest: found.digest, Index: found.outcome / outcomeIndexUnit,
				Modifies:        found.outcome&outcomeModifies != 0,
				ConditionFailed: found.outcome&outcomeConditionFailed != 0,
			}, true
		}
	}
	return block.RequestRecord{}, false
}
