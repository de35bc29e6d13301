package service

import (
	"bytes"
	"context"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
)

// A write over Redis or etcd may depend on stored keys, for its conditions or for its reply. Outside its scope, a
// follower asks its upstream for those, with the client's token, and keeps nothing. No client's read goes this way.

// maxKeyPageSize bounds the keys of one call, and its result apart from the last key. Each entry counts
// keyPageOverhead more.
const maxKeyPageSize, keyPageOverhead = 256 << 10, 64

// KeyQuery names a key of a RemoteRead.
type KeyQuery struct {
	Key        []byte `json:"key"`
	NeedsValue bool   `json:"needs_value,omitzero"`
	// MemberPrefix, if set, asks for the first MaxMemberCount keys under it too.
	MemberPrefix   []byte `json:"member_prefix,omitzero"`
	MaxMemberCount int    `json:"max_member_count,omitzero"`
	// CountedKeys, if set, asks for the number of keys in that range.
	CountedKeys *kv.Range `json:"counted_keys,omitzero"`
}

// keyState answers a KeyQuery. It has the results of the methods of Read.
type keyState struct {
	Exists         bool          `json:"exists,omitzero"`
	Value          []byte        `json:"value,omitzero"`
	ModIndex       uint64        `json:"mod_index,omitzero"`
	ExpiresAt      int64         `json:"expires_at,omitzero"`
	Lifetime       time.Duration `json:"lifetime_ns,omitzero"`
	HiddenLifetime time.Duration `json:"hidden_lifetime_ns,omitzero"`
	IsDropped      bool          `json:"is_dropped,omitzero"`
	IsIndexLost    bool          `json:"is_index_lost,omitzero"`
	Members        [][]byte      `json:"members,omitzero"`
	KeyCount       uint64        `json:"key_count,omitzero"`
	// HasCollectionType is about KeyQuery.MemberPrefix.
	HasCollectionType bool `json:"has_collection_type,omitzero"`
}

// keyPage has the states of the first queries of a call, at least one. A call without queries gets WriteGrant.
type keyPage struct {
	Index     uint64         `json:"index"`
	Staleness *time.Duration `json:"staleness_ns,omitzero"`
	States    []keyState     `json:"states"`
	// WriteGrant is that of the client's token.
	WriteGrant system.Grant `json:"write_grant,omitzero"`
}

// RemoteRead is some keys of the base at one index. For those, its methods are the ones of Read.
type RemoteRead struct {
	Freshness
	states map[string]*keyState
	// members is by the MemberPrefix, and isIndexLost by the ModIndex of a key.
	members     map[string][][]byte
	isIndexLost map[uint64]bool
}

// StoresKey reports whether key is in the node's scope.
func (s *Service) StoresKey(key []byte) bool { return s.store.GetScope().ContainsKey(key) }

// StoresRange reports whether all of keys are in the node's scope.
func (s *Service) StoresRange(keys kv.Range) bool { return s.store.GetScope().ContainsRange(keys) }

// CountKeysRemotely is CountKeys at the upstream. The index 0 selects its current state.
func (s *Service) CountKeysRemotely(ctx context.Context, caller *Caller, keys kv.Range, index uint64) (uint64, error) {
	queries := []KeyQuery{{Key: keys.Start, CountedKeys: &keys}}
	read, err := s.ReadRemotely(ctx, caller, queries, index, 0, func(int) error { return nil })
	if err != nil {
		return 0, err
	}
	return read.states[string(keys.Start)].KeyCount, nil
}

// ReadRemotely returns the keys of queries at index if that is set, and otherwise at minIndex or later. It passes the
// size of each part of the result to reserveMemory.
func (s *Service) ReadRemotely(
	ctx context.Context, caller *Caller, queries []KeyQuery, index, minIndex uint64, reserveMemory func(size int) error,
) (*RemoteRead, error) {
	read := &RemoteRead{states: map[string]*keyState{}, members: map[string][][]byte{}, isIndexLost: map[uint64]bool{}}
	call := fleetCall{Method: fleetReadKeys, Token: caller.secret, Index: index, MinIndex: minIndex}
	for startTime := time.Now(); len(queries) > 0; call.Index = read.Index {
		count := 1
		for size := 0; count < len(queries) && size < maxKeyPageSize; count++ {
			size += len(queries[count].Key) + len(queries[count].MemberPrefix) + keyPageOverhead
		}
		call.KeyQueries = queries[:count]
		page, err := s.readKeysAtUpstream(ctx, call)
		if err != nil {
			return nil, err
		} else if len(page.States) == 0 || len(page.States) > count {
			return nil, errcode.New(errcode.Internal, "the upstream answered %d of %d keys", len(page.States), count)
		}
		if read.Index = page.Index; page.Staleness != nil && len(read.states) == 0 {
			read.Staleness, read.IsStalenessKnown = *page.Staleness+time.Since(startTime), true
		}
		size := 0
		for i := range page.States {
			state := &page.States[i]
			read.states[string(queries[i].Key)], read.isIndexLost[state.ModIndex] = state, state.IsIndexLost
			if size += state.measureSize(); queries[i].MemberPrefix != nil {
				read.members[string(queries[i].MemberPrefix)] = state.Members
			}
		}
		if err := reserveMemory(size); err != nil {
			return nil, err
		}
		queries = queries[len(page.States):]
	}
	return read, nil
}

func (s *Service) readKeysAtUpstream(ctx context.Context, call fleetCall) (keyPage, error) {
	upstream, isFollower := s.fleet.(UpstreamFleet)
	if !isFollower {
		return keyPage{}, errcode.New(errcode.NotStored, "this node has no upstream that could answer")
	}
	ctx, cancel := context.WithTimeout(ctx, DefaultReadTimeout)
	defer cancel()
	page, err := callUpstream[keyPage](ctx, upstream, call)
	if errcode.Of(err) == errcode.NotStored { // That is the answer of 40c47cac.
		err = errcode.New(errcode.NotStored, "the command needs a key that this follower does not store, and its "+
			"upstream is too old to supply it"+notStoredAdvice)
	}
	return page, err
}

// answerKeyQueries is the upstream's side of ReadRemotely.
func (s *Service) answerKeyQueries(ctx context.Context, call fleetCall) (page keyPage, err error) {
	caller, err := s.Authenticate(ctx, call.Token)
	if err != nil {
		return page, err
	} else if s.IsScoped() {
		return s.readKeysAtUpstream(ctx, call)
	}
	if len(call.KeyQueries) == 0 {
		return keyPage{WriteGrant: caller.getGrants().write}, nil
	}
	read, err := s.OpenRead(ctx, caller, &ReadOptions{Index: call.Index, MinIndex: call.MinIndex, Site: Base})
	if err != nil {
		return page, err
	}
	defer read.Release()
	if page.Index = read.Index; read.IsStalenessKnown {
		page.Staleness = &read.Staleness
	}
	err = read.Guard(func() error {
		for i, size := 0, 0; i < len(call.KeyQueries) && size < maxKeyPageSize; i++ {
			state, err := read.describeKey(&call.KeyQueries[i])
			if err != nil {
				return err
			}
			page.States, size = append(page.States, state), size+state.measureSize()
		}
		return nil
	})
	return page, err
}

func (k *keyState) measureSize() int {
	size := len(k.Value) + keyPageOverhead
	for _, member := range k.Members {
		size += len(member) + keyPageOverhead
	}
	return size
}

// describeKey must be called inside Guard.
func (r *Read) describeKey(query *KeyQuery) (state keyState, err error) {
	record, found, err := r.GetRecord(query.Key)
	if err != nil {
		return state, err
	}
	if found {
		state = keyState{
			Exists: true, ModIndex: record.ModIndex, ExpiresAt: record.ExpiresAt,
			IsIndexLost: r.IsIndexLost(record.ModIndex),
		}
		if record.ExpiresAt != 0 {
			state.Lifetime = r.MeasureLifetime(&record)
		}
		state.IsDropped, err = r.IsDroppedByRollout(query.Key)
		if err == nil && (query.NeedsValue || state.IsDropped) {
			state.Value = record.Value.AppendTo(nil)
			state.HiddenLifetime, err = r.MeasureHiddenLifetime(query.Key)
		}
	}
	if err == nil && query.CountedKeys != nil {
		err = r.ScanRecords(*query.CountedKeys, func(*chunk.Record) bool {
			state.KeyCount++
			return true
		})
	}
	if err != nil || query.MemberPrefix == nil {
		return state, err
	}
	collectionType, err := r.GetCollectionType(query.Key, query.MemberPrefix)
	if state.HasCollectionType = collectionType != ""; err != nil {
		return state, err
	}
	limit := min(query.MaxMemberCount, txn.MaxConditions+1)
	err = r.ScanRecords(kv.PrefixRange(query.MemberPrefix), func(member *chunk.Record) bool {
		state.Members = append(state.Members, bytes.Clone(member.Key))
		return len(state.Members) < limit
	})
	return state, err
}

func (r *RemoteRead) findState(key []byte) (*keyState, error) {
	if state := r.states[string(key)]; state != nil {
		return state, nil
	}
	return nil, errcode.New(errcode.Internal, "key %.200q was not fetched from the upstream", key)
}

// GetRecord has a value only after KeyQuery.NeedsValue, or for a key that a rollout drops.
func (r *RemoteRead) GetRecord(key []byte) (chunk.Record, bool, error) {
	state, err := r.findState(key)
	if err != nil {
		return chunk.Record{}, false, err
	}
	record := chunk.Record{Key: key, Value: codec.Plain(state.Value)}
	record.ModIndex, record.ExpiresAt = state.ModIndex, state.ExpiresAt
	return record, state.Exists, nil
}

// Get is GetRecord without the expiry.
func (r *RemoteRead) Get(key []byte) (value codec.Value, modIndex uint64, found bool, err error) {
	record, found, err := r.GetRecord(key)
	return record.Value, record.ModIndex, found, err
}

// ScanRecords visits the keys of a KeyQuery.MemberPrefix, without their values.
func (r *RemoteRead) ScanRecords(keys kv.Range, visit func(*chunk.Record) bool) error {
	members, found := r.members[string(keys.Start)]
	if !found {
		return errcode.New(errcode.Internal, "prefix %.200q was not fetched from the upstream", keys.Start)
	}
	for _, member := range members {
		if r.states[string(member)] == nil {
			r.states[string(member)] = &keyState{Exists: true}
		}
		if !visit(&chunk.Record{Key: member}) {
			break
		}
	}
	return nil
}

// MeasureLifetime takes a result of GetRecord.
func (r *RemoteRead) MeasureLifetime(record *chunk.Record) time.Duration {
	return r.states[string(record.Key)].Lifetime
}

// MeasureHiddenLifetime needs KeyQuery.NeedsValue.
func (r *RemoteRead) MeasureHiddenLifetime(key []byte) (time.Duration, error) {
	state, err := r.findState(key)
	if err != nil {
		return 0, err
	}
	return state.HiddenLifetime, nil
}

// IsDroppedByRollout is false for an absent key.
func (r *RemoteRead) IsDroppedByRollout(key []byte) (bool, error) {
	state, err := r.findState(key)
	return err == nil && state.IsDropped, err
}

// HasCollectionType takes the key of a KeyQuery with a MemberPrefix.
func (r *RemoteRead) HasCollectionType(name []byte) bool {
	return r.states[string(name)].HasCollectionType
}

// IsIndexLost takes the ModIndex of a key.
func (r *RemoteRead) IsIndexLost(index uint64) bool { return r.isIndexLost[index] }
