package versions

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// delayRecords holds, by prefix, the RestoredDelays of its last maxAppliedCount rollbacks that had any.
// The index 0 stands for the ModIndex of the record.
const delayRecords system.Table[RestoredDelays] = "version-delays/"

// maxDelayCount bounds the delays of one rollback. A key with an omitted one differs from its file.
const maxDelayCount = 256

// RestoredDelays holds, by the index of a rollback, the nanoseconds of clock steps by which the deadlines
// that it stored may exceed those that a request named. Such a key still equals its entry in a file.
type RestoredDelays map[uint64][]int64

// LoadRestoredDelays returns the delays of the rollbacks that can have written keys under prefix.
func LoadRestoredDelays(state kv.Reader, prefix []byte) (delays RestoredDelays, failure error) {
	delays = RestoredDelays{}
	addRecord := func(item kv.Item) {
		record, err := decodeDelayRecord(item)
		maps.Copy(delays, record)
		failure = cmp.Or(failure, err)
	}
	for item := range state.Scan(kv.System, kv.PrefixRange(delayRecords.Key(string(prefix)))) {
		addRecord(item)
	}
	for found := true; found && len(prefix) > 0; {
		if prefix, found = findInnermostMark(state, prefix[:len(prefix)-1]); found {
			if item, isStored := state.GetItem(kv.System, delayRecords.Key(string(prefix))); isStored {
				addRecord(item)
			}
		}
	}
	return delays, failure
}

func decodeDelayRecord(item kv.Item) (RestoredDelays, error) {
	record, err := delayRecords.Decode(item)
	if last, found := record[0]; found {
		record[item.ModIndex] = last
		delete(record, 0)
	}
	return record, err
}

// IsSameDeadline reports whether the ExpiresAt of a key that was put at modIndex is desired, apart from its delay.
func (d RestoredDelays) IsSameDeadline(modIndex uint64, expiresAt, desired int64) bool {
	return IsSameDeadline(expiresAt, desired) ||
		desired != 0 && isNamedDeadline(desired) && slices.Contains(d[modIndex], expiresAt-desired)
}

// computeNamedDeadline returns the latest ExpiresAt that a request can have named for item.
// An earlier one would take a live key for expired, and hide a shorter lifetime from a guard.
func (d RestoredDelays) computeNamedDeadline(item *kv.Item) int64 {
	if delays := d[item.ModIndex]; len(delays) > 0 && isNamedDeadline(item.ExpiresAt) {
		return item.ExpiresAt - slices.Min(delays)
	}
	return item.ExpiresAt
}

// Deadlines relates the stored deadlines under a prefix to the clock steps, for one transaction.
type Deadlines struct {
	Steps    system.ClockSteps
	Restored RestoredDelays
	// delays holds what RestoreDeadline has added to the named deadlines, by their mod_index.
	delays map[uint64]int64
}

// RestoreDeadline returns the ExpiresAt with which to put item again. That put gets a new mod_index, so it includes
// the steps since the old one. isNamedDeadline keeps its result, because the owner of a restored key depends on it.
func (d *Deadlines) RestoreDeadline(item *kv.Item) int64 {
	deadline := d.Steps.ComputeDeadline(item.ExpiresAt, item.ModIndex)
	switch isNamed := isNamedDeadline(item.ExpiresAt); {
	case !isNamed && isNamedDeadline(deadline):
		return AdjustTTLDeadline(deadline)
	case !isNamed || deadline == 0:
		return deadline
	}
	deadline = TruncateDeadline(max(deadline, deadline+deadlinePrecision-1)) // The sum can overflow.
	if d.delays == nil {
		d.delays = map[uint64]int64{}
	}
	d.delays[item.ModIndex] = max(d.delays[item.ModIndex], deadline-item.ExpiresAt)
	return deadline
}

// AppendOps appends the operation that records the delays for the rollback of prefix, if it has any.
func (d *Deadlines) AppendOps(ops []kv.Op, state kv.Reader, prefix []byte) (_ []kv.Op, err error) {
	var delays []int64
	for modIndex, delay := range d.delays {
		if len(d.Restored[modIndex]) == 0 {
			delays = append(delays, delay)
		}
		for _, earlier := range d.Restored[modIndex] {
			delays = append(delays, earlier+delay)
		}
	}
	slices.Sort(delays)
	if delays = slices.Compact(delays); len(delays) == 0 || delays[len(delays)-1] == 0 {
		return ops, nil
	}
	record := RestoredDelays{}
	if item, found := state.GetItem(kv.System, delayRecords.Key(string(prefix))); found {
		if record, err = decodeDelayRecord(item); err != nil {
			return nil, err
		}
	}
	if len(record) >= maxAppliedCount {
		delete(record, slices.Min(slices.Collect(maps.Keys(record))))
	}
	record[0] = delays[:min(len(delays), maxDelayCount)]
	return append(ops, delayRecords.Put(string(prefix), record)), nil
}

// ComputeAdvance returns by how many nanoseconds put moves the expiry of item earlier, and when item would expire.
// Both must have a deadline. The delay of the expiry does not count between named deadlines,
// or if put may be the same deadline as a ttl.
func (d *Deadlines) ComputeAdvance(item *kv.Item, put *kv.Op) (advance, deadline int64) {
	deadline = d.Steps.ComputeDeadline(item.ExpiresAt, item.ModIndex)
	switch {
	case d.Restored.IsSameDeadline(item.ModIndex, item.ExpiresAt, put.ExpiresAt):
		return 0, deadline
	case isNamedDeadline(item.ExpiresAt) && isNamedDeadline(put.ExpiresAt),
		time.Duration(item.ExpiresAt-put.ExpiresAt).Abs() <= earlierDeadlineTolerance:
		return d.Restored.computeNamedDeadline(item) - put.ExpiresAt, deadline
	}
	return deadline - put.ExpiresAt, deadline
}

// LoadDeadlines returns the Deadlines of the keys under prefix.
func LoadDeadlines(state kv.Reader, prefix []byte) (*Deadlines, error) {
	steps, stepsErr := system.LoadClockSteps(state)
	restored, err := LoadRestoredDelays(state, prefix)
	return &Deadlines{Steps: steps, Restored: restored}, cmp.Or(stepsErr, err)
}
