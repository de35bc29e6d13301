package report

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
	"github.com/hulvane/epilog/internal/harness/bench/workload"
)

// transaction is a scheduled write and its outcome.
type transaction struct {
	workload.Transaction
	record.Outcome
	windowIndex int
	// isInScope is set if a scoped follower holds one of the keys.
	isInScope bool
	// rank is the position in history.committed, if isCommitted.
	rank int
}

func (t *transaction) isCommitted() bool { return t.Index != 0 }

func (t *transaction) getAcknowledgementTime() time.Duration {
	if !t.isCommitted() {
		return never
	}
	return t.ScheduledAt + t.CommitLatency
}

// keyState is a key's value after a transaction. The key is absent if valueSize is 0.
type keyState struct {
	index, version   uint64
	valueSize        int
	isIncompressible bool
}

// history is the order of writes as the writer's acknowledgements define it.
type history struct {
	plan *plan.Plan
	data dataset.Dataset
	// steps are those of the plan's operations.
	steps      []record.Step
	guarantees driver.Guarantees
	// transactions, which excludes the omitted, ascends in ScheduledAt, and committed in Index.
	transactions, committed []*transaction
	omitted                 []*transaction
	// states holds each written key's states in index order.
	states map[dataset.KeyID][]keyState
	// uncertainKeys belong to unacknowledged transactions, which may have been applied.
	uncertainKeys map[dataset.KeyID]bool
	// firstAcknowledgements[rank] is the earliest acknowledgement in committed[rank:].
	firstAcknowledgements []time.Duration
}

func buildHistory(p *plan.Plan, writer *record.Writer) (*history, error) {
	h := &history{
		plan: p, data: p.Dataset, steps: writer.Steps, guarantees: writer.Guarantees,
		states: map[dataset.KeyID][]keyState{}, uncertainKeys: map[dataset.KeyID]bool{},
	}
	for scheduled := range workload.GenerateSchedule(p.Dataset, p.GetPhases()) {
		h.transactions = append(h.transactions, &transaction{
			Transaction: scheduled, windowIndex: p.FindWindow(scheduled.ScheduledAt),
			isInScope: slices.ContainsFunc(scheduled.Changes, func(change workload.Change) bool {
				return p.Dataset.IsInScope(change.Key)
			}),
		})
	}
	if len(writer.Outcomes) != len(h.transactions) {
		return nil, fmt.Errorf("the writer recorded %d transactions, expected the plan's %d", len(writer.Outcomes),
			len(h.transactions))
	}
	for i, t := range h.transactions {
		t.Outcome = writer.Outcomes[i]
		switch {
		case t.isCommitted():
			h.committed = append(h.committed, t)
		case t.Omission != 0:
			h.omitted = append(h.omitted, t)
		default:
			for _, change := range t.Changes {
				h.uncertainKeys[change.Key] = true
			}
		}
	}
	h.transactions = slices.DeleteFunc(h.transactions, func(t *transaction) bool { return t.Omission != 0 })
	slices.SortFunc(h.committed, func(a, b *transaction) int { return cmp.Compare(a.Index, b.Index) })
	for rank, t := range h.committed {
		t.rank = rank
		for _, change := range t.Changes {
			state := keyState{t.Index, t.Version, change.ValueSize, t.IsIncompressible}
			h.states[change.Key] = append(h.states[change.Key], state)
		}
	}
	h.firstAcknowledgements = append(make([]time.Duration, len(h.committed)), never)
	for rank, t := range slices.Backward(h.committed) {
		h.firstAcknowledgements[rank] = min(t.getAcknowledgementTime(), h.firstAcknowledgements[rank+1])
	}
	return h, nil
}

// getScheduledBetween returns the transactions scheduled in [start, end).
func (h *history) getScheduledBetween(start, end time.Duration) []*transaction {
	find := func(at time.Duration) int {
		return sort.Search(len(h.transactions), func(i int) bool { return h.transactions[i].ScheduledAt >= at })
	}
	return h.transactions[find(start):find(max(start, end))]
}

// getSupersededTime returns when an index above index was first acknowledged, or never.
func (h *history) getSupersededTime(index uint64) time.Duration {
	return h.firstAcknowledgements[sort.Search(len(h.committed), func(i int) bool {
		return h.committed[i].Index > index
	})]
}

func (h *history) getState(key dataset.KeyID, index uint64) keyState {
	states := h.states[key]
	if count := sort.Search(len(states), func(i int) bool { return states[i].index > index }); count > 0 {
		return states[count-1]
	}
	if key.Class() == dataset.Initial {
		return keyState{valueSize: h.data.ChooseValueSize(key, 0)}
	}
	return keyState{}
}

// computeDigests generates the keys that the load has written up to index: all of them, and the scope.
func (h *history) computeDigests(index uint64) digestBuilder {
	// 30 GB take one core over a minute. A digest ignores the order, so each worker takes a range of the rows.
	workerCount := uint64(runtime.GOMAXPROCS(0))
	parts := make([]digestBuilder, workerCount)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			var part digestBuilder
			for row := worker * h.data.KeyCount / workerCount; row < (worker+1)*h.data.KeyCount/workerCount; row++ {
				part.addKey(h, dataset.NewKeyID(row, dataset.Initial), index)
			}
			parts[worker] = part
		})
	}
	workers.Wait()
	var total digestBuilder
	for _, part := range parts {
		total.merge(part)
	}
	for id := range h.states {
		if id.Class() != dataset.Initial {
			total.addKey(h, id, index)
		}
	}
	return total
}

// digestBuilder is not safe for concurrent use.
type digestBuilder struct {
	whole, scoped dataset.Digest
	key, value    []byte
}

func (b *digestBuilder) merge(other digestBuilder) {
	b.whole.Merge(other.whole)
	b.scoped.Merge(other.scoped)
}

func (b *digestBuilder) getDigest(isScoped bool) dataset.Digest {
	if isScoped {
		return b.scoped
	}
	return b.whole
}

func (b *digestBuilder) addItem(key, value []byte, isInScope bool) {
	b.whole.AddItem(key, value)
	if isInScope {
		b.scoped.AddItem(key, value)
	}
}

// addKey adds the item that the key has at index, if any.
func (b *digestBuilder) addKey(h *history, id dataset.KeyID, index uint64) {
	if state := h.getState(id, index); state.valueSize > 0 {
		data := h.data.WithIncompressible(state.isIncompressible)
		b.key = data.AppendKey(b.key[:0], id)
		b.value = data.AppendValue(b.value[:0], id, state.version, state.valueSize)
		b.addItem(b.key, b.value, h.data.IsInScope(id))
	}
}

// overlapsOperation reports whether an operation may have committed between start and end. Its commits
// have indexes that no acknowledgement names. The leader's last ones can follow the command's exit.
func (h *history) overlapsOperation(start, end time.Duration) bool {
	const cleanupTime = 5 * time.Second
	return slices.ContainsFunc(h.steps, func(step record.Step) bool {
		return h.plan.Operations[step.OperationIndex].GetPrefix() != "" && step.Start <= end &&
			start <= step.End+cleanupTime
	})
}
