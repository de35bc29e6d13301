package lease

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// Records has each lease, by formatID.
	Records system.Table[Record] = "lease/"
	// indexPrefix, formatID and a user key form the key of an index record, which has no value.
	indexPrefix = "lease-key/"
	// minIndexCapacity is the number of index records up to which stale ones are left alone.
	minIndexCapacity = 64
)

// Record is a lease.
type Record struct {
	ID  int64         `json:"id"`
	TTL time.Duration `json:"ttl_ns"`
	// Owner is the name of the token that was granted it, and Prefixes what that may write.
	Owner    string   `json:"owner"`
	Prefixes []string `json:"prefixes"`
	// IndexedCount counts its index records. The stale ones are deleted when that passes IndexCapacity, which then
	// becomes twice the rest. So a lease whose keys come and go costs a constant time for each put.
	IndexedCount  int `json:"indexed_count,omitempty"`
	IndexCapacity int `json:"index_capacity,omitempty"`
	// HasLostKey is set by a restore that is known to have lost a key of it; see isOrphaned.
	HasLostKey bool `json:"lost_key,omitempty"`
}

func formatID(id int64) string { return fmt.Sprintf("%016x", uint64(id)) }

// parseRecordKey reverses Records.Key and formatID.
func parseRecordKey(key []byte) int64 { return parseID(key[len(Records):]) }

func parseID(formatted []byte) int64 {
	id, _ := strconv.ParseUint(string(formatted), 16, 64) // No lease has the ID 0.
	return int64(id)
}

func formatIndexKey(id int64, key []byte) []byte {
	return append([]byte(indexPrefix+formatID(id)), key...)
}

// IndexRecord says that a key was put with a lease. The key may have left the lease since.
type IndexRecord struct {
	LeaseID  int64
	Key      string
	PutIndex uint64
}

// GetIndexRange returns the system keys of all index records.
func GetIndexRange() kv.Range { return kv.PrefixRange([]byte(indexPrefix)) }

// ParseIndexRecord decodes an item of GetIndexRange.
func ParseIndexRecord(item kv.Item) IndexRecord {
	keyOffset := min(len(formatIndexKey(0, nil)), len(item.Key))
	return IndexRecord{
		LeaseID: parseID(item.Key[len(indexPrefix):keyOffset]), Key: string(item.Key[keyOffset:]),
		PutIndex: item.ModIndex,
	}
}

// loadRecord returns the record of id, and the index of its grant, which tells it from an earlier lease with that ID.
func loadRecord(state kv.Reader, id int64) (record Record, grantIndex uint64, err error) {
	item, found := state.GetItem(kv.System, Records.Key(formatID(id)))
	if !found {
		return record, 0, newNotFoundError(id)
	}
	record, err = Records.Decode(item)
	return record, item.CreateIndex, err
}

func newNotFoundError(id int64) error {
	return errcode.New(errcode.NotFound, "lease %s does not exist", formatID(id))
}

// checkUser refuses a token, with writeGrant, that could not write every key that r may have.
func (r *Record) checkUser(writeGrant system.Grant) error {
	for _, prefix := range r.Prefixes {
		if !writeGrant.AllowsRange(kv.PrefixRange([]byte(prefix))) {
			return errcode.New(errcode.Forbidden, "lease %s needs the right to write prefix %q", formatID(r.ID), prefix)
		}
	}
	return nil
}

// scanIndex yields a copy of the user key of each index record of id, stale or not.
func scanIndex(state kv.Reader, id int64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		prefix := formatIndexKey(id, nil)
		for item := range state.Scan(kv.System, kv.PrefixRange(prefix)) {
			if !yield(bytes.Clone(item.Key[len(prefix):])) {
				return
			}
		}
	}
}

func isAttached(state kv.Reader, id int64, key []byte) bool {
	item, _ := state.GetItem(kv.User, key)
	return item.LeaseID == id
}

// Grant identifies the lease that had ID at Index.
type Grant struct {
	ID    int64
	Index uint64
}

// ListGrantsWithLostKeys returns the leases that next has kept, although one of restores has lost a put that attached
// a key to them in replaced.
func ListGrantsWithLostKeys(replaced, next kv.Reader, restores []system.Restore) (grants []Grant) {
	for item := range replaced.Scan(kv.System, GetIndexRange()) {
		put := ParseIndexRecord(item)
		isListed := len(grants) > 0 && grants[len(grants)-1].ID == put.LeaseID
		if isListed || system.CheckIndex(restores, put.PutIndex) == nil {
			continue
		}
		isLost := isAttached(replaced, put.LeaseID, []byte(put.Key)) && !isAttached(next, put.LeaseID, []byte(put.Key))
		if isLost && HasLastedSince(next, put.LeaseID, put.PutIndex) {
			grants = append(grants, Grant{put.LeaseID, put.PutIndex})
		}
	}
	return grants
}

// HasLastedSince reports whether the lease that had id at index still exists.
func HasLastedSince(state kv.Reader, id int64, index uint64) bool {
	item, found := state.GetItem(kv.System, Records.Key(formatID(id)))
	return found && item.CreateIndex <= index
}

// isOrphaned reports whether r has lost a key, or has none and its grantIndex precedes firstIndex, the start of the
// history.
//
// Such a lease is neither renewed nor given a key. The restore or vouch may have lost a key of it, such as a lock that
// another client can take now, and only a failed renewal tells its holder. A lease that has kept a key, and is not
// known to have lost another, goes on: its end would pass a lock on while `etcdctl lock` still runs its command.
func (r *Record) isOrphaned(state kv.Reader, grantIndex, firstIndex uint64) bool {
	if r.HasLostKey || grantIndex >= firstIndex {
		return r.HasLostKey
	}
	return !HasKey(state, r.ID)
}

// HasKey reports whether a key is attached to the lease with id.
func HasKey(state kv.Reader, id int64) bool {
	for key := range scanIndex(state, id) {
		if isAttached(state, id, key) {
			return true
		}
	}
	return false
}

func buildIndexDeletion(id int64, key []byte) kv.Op {
	return kv.Op{Kind: kv.Delete, Space: kv.System, Key: formatIndexKey(id, key)}
}

// ListRecordKeys returns the system keys that a change of the leases with ids reads and may write.
func ListRecordKeys(ids []int64) *writeset.Set {
	var ranges []kv.Op
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		ranges = append(ranges, Records.Delete(formatID(id)), kv.DeletePrefix(kv.System, formatIndexKey(id, nil)))
	}
	return writeset.New(ranges)
}

// BuildGrantOps returns the operations that grant change to token, or none if its ID exists.
func BuildGrantOps(state kv.Reader, change *txn.LeaseChange, token *system.Token) []kv.Op {
	if _, exists := state.GetItem(kv.System, Records.Key(formatID(change.ID))); exists {
		return nil
	}
	record := Record{ID: change.ID, TTL: change.TTL, Owner: token.Name}
	for _, keys := range token.WriteGrant() {
		record.Prefixes = append(record.Prefixes, string(keys.Start))
	}
	return []kv.Op{Records.Put(formatID(change.ID), record)}
}

// BuildAttachOps returns the operations on records that must accompany writes of a token with writeGrant.
// firstIndex is the start of the history, or 0 if no restore or vouch began that.
func BuildAttachOps(
	state kv.Reader, writes *writeset.Set, writeGrant system.Grant, firstIndex uint64,
) (ops []kv.Op, err error) {
	keysByID := map[int64][][]byte{}
	for put := range writes.ScanPuts(kv.User, kv.Range{}) {
		if put.LeaseID != 0 {
			keysByID[put.LeaseID] = append(keysByID[put.LeaseID], put.Key)
		}
	}
	next := &writeset.Stack{Base: state}
	next.Push(writeset.Layer{Set: writes})
	for _, id := range slices.Sorted(maps.Keys(keysByID)) {
		record, grantIndex, err := loadRecord(state, id)
		if err == nil && record.isOrphaned(state, grantIndex, firstIndex) {
			err = newNotFoundError(id)
		}
		if err == nil {
			err = record.checkNewKeys(state, keysByID[id], writeGrant)
		}
		if err == nil {
			ops, err = record.appendIndexOps(ops, next, keysByID[id])
		}
		if err != nil {
			return nil, err
		}
	}
	return ops, nil
}

// checkNewKeys ignores the keys that r already has: any writer of one may change its value and keep its lease.
func (r *Record) checkNewKeys(state kv.Reader, keys [][]byte, writeGrant system.Grant) error {
	allowed, refusal := (&system.Token{WritePrefixes: r.Prefixes}).WriteGrant(), r.checkUser(writeGrant)
	for _, key := range keys {
		switch {
		case refusal == nil && allowed.AllowsKey(key), isAttached(state, r.ID, key):
		case refusal != nil:
			return refusal
		default:
			return errcode.New(errcode.Forbidden, "token %q, which has lease %s, may not write %q", r.Owner,
				formatID(r.ID), key)
		}
	}
	return nil
}

// appendIndexOps appends the operations that index keys. next is the state with the user operations applied.
func (r *Record) appendIndexOps(ops []kv.Op, next kv.Reader, keys [][]byte) ([]kv.Op, error) {
	previousCount := r.IndexedCount
	for _, key := range keys {
		indexKey := formatIndexKey(r.ID, key)
		if _, isIndexed := next.GetItem(kv.System, indexKey); !isIndexed {
			r.IndexedCount++
		}
		ops = append(ops, kv.Op{Space: kv.System, Key: indexKey})
	}
	if r.IndexedCount == previousCount {
		return ops, nil
	}
	if r.IndexedCount > max(r.IndexCapacity, minIndexCapacity) {
		for key := range scanIndex(next, r.ID) {
			if !isAttached(next, r.ID, key) {
				ops, r.IndexedCount = append(ops, buildIndexDeletion(r.ID, key)), r.IndexedCount-1
			}
		}
		r.IndexCapacity = min(2*r.IndexedCount, txn.MaxLeaseKeyCount)
	}
	switch {
	case r.IndexedCount > txn.MaxLeaseKeyCount:
		return nil, errcode.New(errcode.TooLarge, "lease %s would have %d keys, over the limit of %d", formatID(r.ID),
			r.IndexedCount, txn.MaxLeaseKeyCount)
	case len(ops) >= kv.MaxSystemOps/2:
		return nil, errcode.New(errcode.TooLarge, "the transaction changes %d records of leases; split it", len(ops))
	}
	return append(ops, Records.Put(formatID(r.ID), *r)), nil
}

// PlanEnd returns the deletes of everything that the end of lease id may delete. It reads only the index. The leader
// finds the rules and the locks of a request from its operations, and so needs these before it decides.
func PlanEnd(state kv.Reader, id int64) []kv.Op {
	ops := []kv.Op{Records.Delete(formatID(id))}
	for key := range scanIndex(state, id) {
		ops = append(ops, kv.Op{Kind: kv.Delete, Key: key}, buildIndexDeletion(id, key))
	}
	return ops
}

// End is a request to end a lease.
type End struct {
	ID int64
	// GrantIndex, unless 0, spares a later lease with the same ID.
	GrantIndex uint64
	// Planned is the result of PlanEnd, in this state or an earlier one.
	Planned    *writeset.Set
	WriteGrant system.Grant
}

// BuildOps returns the operations of the one transaction that ends the lease and its keys.
func (e *End) BuildOps(state kv.Reader) (ops []kv.Op, err error) {
	record, grantIndex, err := loadRecord(state, e.ID)
	if err != nil {
		return nil, err
	} else if e.GrantIndex != 0 && e.GrantIndex != grantIndex {
		return nil, newNotFoundError(e.ID)
	} else if err := record.checkUser(e.WriteGrant); err != nil {
		return nil, err
	}
	for key := range scanIndex(state, e.ID) {
		if !e.Planned.ContainsKey(kv.User, key) {
			return nil, errcode.New(errcode.Overloaded, "lease %s got a key while it was being revoked; retry",
				formatID(e.ID))
		}
		if isAttached(state, e.ID, key) {
			ops = append(ops, kv.Op{Kind: kv.Delete, Key: key})
		}
		ops = append(ops, buildIndexDeletion(e.ID, key))
	}
	return append(ops, Records.Delete(formatID(e.ID))), nil
}

// CompleteAnswer adds the keys or the IDs that query asks for to answer, which is from Table.AnswerQuery.
// That takes too long for the leader's loop, so state is a later, committed one.
func CompleteAnswer(state kv.Reader, query *txn.LeaseQuery, answer *txn.LeaseAnswer) error {
	needsKeys := query.Kind == txn.DescribeLeaseKeys && answer.TTL != 0
	if answer.Err != nil || !needsKeys && query.Kind != txn.ListLeases {
		return nil
	}
	token, err := system.Authenticate(state, query.Token)
	if err != nil {
		return err
	}
	if !needsKeys {
		answer.IDs, err = listUsableLeases(state, token.WriteGrant())
		return err
	}
	if _, exists := state.GetItem(kv.System, Records.Key(formatID(query.ID))); !exists {
		*answer = txn.LeaseAnswer{}
	}
	readGrant := token.ReadGrant()
	for key := range scanIndex(state, query.ID) {
		if !isAttached(state, query.ID, key) {
			continue
		} else if !readGrant.AllowsKey(key) {
			return errcode.New(errcode.Forbidden, "token %q may not read every key of lease %s", token.Name,
				formatID(query.ID))
		}
		answer.Keys = append(answer.Keys, key)
	}
	return nil
}

func listUsableLeases(state kv.Reader, writeGrant system.Grant) (ids []int64, err error) {
	for item := range state.Scan(kv.System, Records.Range()) {
		record, err := Records.Decode(item)
		if err != nil {
			return nil, err
		} else if record.checkUser(writeGrant) == nil {
			ids = append(ids, record.ID)
		}
	}
	return ids, nil
}
