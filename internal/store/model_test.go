package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/undo"
	"github.com/hulvane/epilog/internal/store/codec"
)

// modelState is the reference implementation of one state: a map per space.
type modelState [2]map[string]kv.Item

func (m modelState) applyOps(ops []kv.Op, index uint64) modelState {
	next := modelState{maps.Clone(m[0]), maps.Clone(m[1])}
	for _, op := range ops {
		items := next[op.Space]
		if item, found := items[string(op.Key)]; op.Kind == kv.Restate {
			if item.SetAttributes(op.GetAttributes()); found {
				items[string(op.Key)] = item
			}
			continue
		}
		if op.Kind != kv.Put {
			maps.DeleteFunc(items, func(key string, _ kv.Item) bool { return op.Range().Contains([]byte(key)) })
			continue
		}
		item, found := items[string(op.Key)]
		if !found {
			item = kv.Item{Key: op.Key, CreateIndex: index}
		}
		item.Value, item.ModIndex, item.Version = op.Value, index, item.Version+1
		item.SetAttributes(op.GetAttributes())
		items[string(op.Key)] = item
	}
	return next
}

func (m modelState) listItems(space kv.Space, keys kv.Range) (items []kv.Item) {
	for _, key := range slices.Sorted(maps.Keys(m[space])) {
		if keys.Contains([]byte(key)) {
			items = append(items, m[space][key])
		}
	}
	return items
}

type modelStaging struct {
	reference block.StagedReference
	ops       []kv.Op
	pending   []byte
}

type modelRequest struct {
	id       string
	record   block.RequestRecord
	sequence uint64
}

// model generates a random log and records every state that it passes through.
type model struct {
	random   *rand.Rand
	chain    *blocktest.Chain
	blocks   []*block.Block
	states   map[uint64]modelState // By index.
	ops      map[uint64][]kv.Op    // By index.
	requests []modelRequest
	stagings map[uint64]*modelStaging
	// hasRestatements adds kv.Restate, after which a chunk may not be rebuilt from its difference.
	hasRestatements bool
	restatements    map[uint64][]kv.Op // By index.
}

func newModel(seed uint64) *model {
	return &model{
		random: rand.New(rand.NewPCG(seed, 0)), chain: blocktest.NewChain(), stagings: map[uint64]*modelStaging{},
		states: map[uint64]modelState{1: {{}, {}}}, ops: map[uint64][]kv.Op{}, restatements: map[uint64][]kv.Op{},
	}
}

// drawKey draws from a small set in which many keys are prefixes or direct successors of others.
func (m *model) drawKey() []byte {
	key := make([]byte, min(3, m.random.IntN(12)))
	for i := range key {
		key[i] = "\x00ab\xff"[m.random.IntN(4)]
	}
	return key
}

func (m *model) drawRange() kv.Range {
	if m.random.IntN(3) > 0 {
		return kv.PrefixRange(m.drawKey())
	}
	return kv.Range{Start: m.drawKey(), End: m.drawKey()}
}

func (m *model) drawValue() []byte {
	return bytes.Repeat([]byte{'a' + byte(m.random.IntN(8))}, m.random.IntN(40))
}

// getModelTables returns two compression tables that encode the model's values differently, and an invalid one.
var getModelTables = sync.OnceValue(func() [][]byte {
	samples := slices.Repeat([][]byte{[]byte("aaaaaa"), []byte("bb")}, 8)
	return [][]byte{codec.Train(nil).Bytes(), codec.Train(samples).Bytes(), []byte("invalid")}
})

func (m *model) drawTable() []byte { return getModelTables()[m.random.IntN(len(getModelTables()))] }

func (m *model) drawOps() (ops []kv.Op) {
	for range m.random.IntN(12) {
		op := kv.Op{Key: m.drawKey(), Space: kv.Space(m.random.IntN(8) / 7)}
		switch choice := m.random.IntN(30); {
		case choice == 0:
			keys := m.drawRange()
			op.Kind, op.Key, op.End = kv.DeleteRange, keys.Start, keys.End
		case choice < 4:
			op.Kind = kv.Delete
		default:
			op.Value, op.ExpiresAt = m.drawValue(), max(0, int64(choice)-27)
			op.ElapsedDeadline, op.IsPublished = op.ExpiresAt*int64(len(op.Value)%3), choice%4 == 0
			if choice == 5 || choice == 7 {
				op.LeaseID = int64(choice-6) << len(op.Key)
			}
		}
		if op.Space == kv.System && m.random.IntN(3) == 0 {
			op = system.CompressionTables.Put("", system.CompressionTable{Tokens: m.drawTable()})
		}
		ops = append(ops, op)
	}
	return ops
}

func (m *model) drawFragment() block.Fragment {
	fragment := block.Fragment{StagingID: m.random.Uint64N(3), Ops: m.drawOps()}
	if m.stagings[fragment.StagingID] == nil {
		m.stagings[fragment.StagingID] = &modelStaging{reference: block.StagedReference{ID: fragment.StagingID}}
	}
	open := m.stagings[fragment.StagingID]
	if m.random.IntN(4) == 0 {
		fragment.PartialValue = m.drawValue()
	}
	if len(open.pending) > 0 && len(fragment.Ops) > 0 && fragment.Ops[0].Kind != kv.Put {
		fragment.Ops = nil
	}
	ops, pending := fragment.Assemble(open.pending)
	open.ops, open.pending = append(open.ops, ops...), pending
	open.reference.FragmentCount, open.reference.Hash = open.reference.FragmentCount+1,
		fragment.ExtendHash(open.reference.Hash)
	return fragment
}

// drawTransaction returns a transaction that follows the one at index.
func (m *model) drawTransaction(index uint64) block.Transaction {
	transaction := block.Transaction{
		Index: index, RequestID: fmt.Sprint("request-", len(m.requests)), RequestDigest: m.random.Uint64(),
		ConditionFailed: m.random.IntN(8) == 0,
	}
	if !transaction.ConditionFailed {
		transaction.Index, transaction.Modifies, transaction.Ops = index+1, true, m.drawOps()
		ops := transaction.Ops
		if open := m.stagings[m.random.Uint64N(9)]; open != nil && len(open.pending) == 0 {
			transaction.Staged, ops = &open.reference, slices.Concat(open.ops, ops)
			delete(m.stagings, open.reference.ID)
		}
		if index%4 == 0 {
			reference, record := m.drawUndoRecord(ops, index+1)
			transaction.Ops, ops = append(slices.Clip(transaction.Ops), reference), append(slices.Clip(ops), record)
		}
		m.ops[index+1], m.states[index+1] = ops, m.states[index].applyOps(ops, index+1)
	}
	m.requests = append(m.requests, modelRequest{
		transaction.RequestID, transaction.RequestRecord(), m.chain.Head.Sequence + 1,
	})
	return transaction
}

// drawUndoRecord returns the put of an undo reference for the transaction at index, which has ops, and the put of the
// record that it stands for. It has a generator of its own, so it leaves the rest of the seed's log as it is.
func (m *model) drawUndoRecord(ops []kv.Op, index uint64) (reference, record kv.Op) {
	source := model{random: rand.New(rand.NewPCG(index, 2))}
	firstKey, lastKey := append(source.drawKey(), 0), source.drawKey()
	before, after := m.states[index-1][kv.User], m.states[index-1].applyOps(ops, index)[kv.User]
	record = kv.Op{Space: kv.System, Key: fmt.Append(nil, undo.KeyPrefix, index%3)}
	keys := slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))))
	for _, key := range slices.Compact(keys) {
		previous, existed := before[key]
		next, exists := after[key]
		switch {
		case key < string(firstKey) || key > string(lastKey) || exists && next.ModIndex < index:
		case existed:
			record.Value = undo.AppendEntry(record.Value, []byte(key), &previous)
		default:
			record.Value = undo.AppendEntry(record.Value, []byte(key), nil)
		}
	}
	return kv.Op{Space: kv.System, Key: record.Key, Value: undo.BuildReference(firstKey, lastKey)}, record
}

// drawRestatements returns a transaction that changes the state at index, of keys that may be absent. It has
// a generator of its own, so it leaves the rest of the seed's log as it is.
func (m *model) drawRestatements(index uint64) (transaction block.Transaction) {
	source := model{random: rand.New(rand.NewPCG(index, 1))}
	for range 8 {
		key := source.drawKey()
		item := m.states[index][kv.User][string(key)]
		expiresAt, leaseID := item.ExpiresAt, item.LeaseID
		transaction.Ops = append(transaction.Ops, kv.Op{
			Kind: kv.Restate, Key: key, ExpiresAt: expiresAt, ElapsedDeadline: expiresAt * source.random.Int64N(9),
			IsPublished: source.random.IntN(2) == 0 && leaseID == 0, LeaseID: leaseID,
		})
	}
	m.states[index], m.restatements[index] = m.states[index].applyOps(transaction.Ops, index), transaction.Ops
	return transaction
}

// sealRandomBlock adds random content to body and seals it.
func (m *model) sealRandomBlock(body block.Body) *block.Block {
	m.chain.Time += m.random.Int64N(int64(20 * time.Second))
	if m.random.IntN(30) == 0 {
		m.chain.Term++
		clear(m.stagings)
	}
	for range m.random.IntN(3) {
		body.Fragments = append(body.Fragments, m.drawFragment())
	}
	for index, count := m.chain.Head.Index, m.random.IntN(3); count > 0; count-- {
		transaction := m.drawTransaction(index)
		body.Transactions, index = append(body.Transactions, transaction), transaction.Index
		if m.hasRestatements && transaction.Modifies && index%3 == 0 {
			body.Transactions = append(body.Transactions, m.drawRestatements(index))
		}
	}
	if id := m.random.Uint64N(40); id < 4 {
		body.AbortedStagings = []uint64{id}
		delete(m.stagings, id)
	}
	m.blocks = append(m.blocks, m.chain.SealBody(&body))
	return m.blocks[len(m.blocks)-1]
}

// extendLog seals count blocks, the last of which is a checkpoint if endsInCheckpoint is set.
func (m *model) extendLog(count int, endsInCheckpoint bool) {
	for i := range count {
		m.sealRandomBlock(block.Body{Checkpoint: endsInCheckpoint && i == count-1})
	}
}

// ReadBlocks implements BlockSource.
func (m *model) ReadBlocks(from uint64, _ int) ([]*block.Block, error) {
	return m.blocks[min(int(from)-1, len(m.blocks)):], nil
}
