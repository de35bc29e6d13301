package host

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

const (
	checkKeyCount = 16
	checkInterval = 100 * time.Millisecond
	// followerCheckInterval is longer because a host has up to a hundred followers.
	followerCheckInterval = 500 * time.Millisecond
	// hotSetLifetime is the time in which the drift replaces all of the hot keys.
	hotSetLifetime = 10 * time.Minute
	// maxIndexLead is how far a checking read's minimum index may be ahead of the
	// node: some tens of milliseconds of writes, so that the read has to wait.
	maxIndexLead = 50
	// maxSampleCount bounds the reservoir of answers for the report to check.
	maxSampleCount = 1 << 15
)

// The two readers of a node draw keys from different streams.
const (
	loadStream = iota
	checkStream
	streamCount
)

// reader reads from one node on one goroutine and validates every answer.
type reader struct {
	*nodeRunner
	random    *rand.Rand
	validator dataset.Validator
	// offeredSampleCount counts the answers offered to the reservoir.
	offeredSampleCount int
}

func newReader(runner *nodeRunner, stream int) *reader {
	data := runner.Plan.Dataset
	nodeSeed := uint64(runner.node.HostIndex)<<16 + uint64(runner.node.FirstPort)
	random := rand.New(rand.NewPCG(data.Seed, nodeSeed*streamCount+uint64(stream)))
	return &reader{nodeRunner: runner, random: random, validator: dataset.Validator{Dataset: data}}
}

// drawSkewedKey returns a key that the node would store. About 40% are absent.
func (r *reader) drawSkewedKey() dataset.KeyID {
	// The rest are Initial.
	classes := [10]dataset.Class{dataset.Missing, dataset.Missing, dataset.Missing, dataset.Inserted}
	row := r.Plan.Dataset.DrawRow(r.random)
	if r.node.Role.IsScoped() {
		row %= r.Plan.Dataset.CountScopedRows()
	}
	return dataset.NewKeyID(row, classes[r.random.IntN(len(classes))])
}

// drawDriftingKey returns an absent key from anywhere nine times in ten, and otherwise one of the hot keys.
func (r *reader) drawDriftingKey() dataset.KeyID {
	data, hotKeyCount := r.Plan.Dataset, r.Plan.HotKeyCount
	if r.random.IntN(10) > 0 {
		return dataset.NewKeyID(r.random.Uint64N(data.KeyCount), dataset.Missing)
	}
	firstRank := uint64(float64(hotKeyCount) * r.clock.now().Seconds() / hotSetLifetime.Seconds())
	return dataset.NewKeyID(data.ScatterRank(firstRank+r.random.Uint64N(hotKeyCount)), dataset.Initial)
}

func drawDistinctKeys(count int, drawKey func() dataset.KeyID) []dataset.KeyID {
	ids := make([]dataset.KeyID, 0, count)
	for len(ids) < count {
		if id := drawKey(); !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (r *reader) formatKeys(ids []dataset.KeyID) []string {
	keys := make([]string, len(ids))
	var buffer [64]byte
	for i, id := range ids {
		keys[i] = string(r.Plan.Dataset.AppendKey(buffer[:0], id))
	}
	return keys
}

// validateValues returns the valid answers and reports the others.
func (r *reader) validateValues(ids []dataset.KeyID, values [][]byte, index uint64) []record.Sample {
	samples := make([]record.Sample, 0, len(ids))
	for i, id := range ids {
		found := values[i] != nil
		if version, err := r.validator.ValidateAnswer(id, values[i], found); err != nil {
			r.reportWrongAnswer(err)
		} else {
			samples = append(samples, record.Sample{Key: id, Index: index, Found: found, Version: version})
		}
	}
	r.updateRecord(func(node *record.Node) { node.Checks.ValueCount += uint64(len(ids)) })
	return samples
}

// runLoad sends the open-loop read load while the node serves.
func (r *reader) runLoad(ctx context.Context) {
	interval := time.Second * time.Duration(r.Plan.ReadBatchSize) / time.Duration(r.Plan.ReadsPerSecond)
	drawKey := r.drawSkewedKey
	if r.Plan.HotKeyCount > 0 {
		drawKey = r.drawDriftingKey
	}
	for scheduledAt := r.Plan.StartupTime; scheduledAt < r.Plan.End() && ctx.Err() == nil; scheduledAt += interval {
		// Waiting behind an earlier batch counts as latency. A late timer does not.
		start := scheduledAt
		if r.clock.now() < scheduledAt {
			r.clock.sleepUntil(ctx, scheduledAt)
			start = r.clock.now()
		}
		if r.servedIndex.Load() == 0 {
			continue
		}
		ids := drawDistinctKeys(r.Plan.ReadBatchSize, drawKey)
		values, err := r.client.GetValues(ctx, r.formatKeys(ids))
		latency := r.clock.now() - start
		if errors.Is(err, driver.ErrWrongAnswer) {
			r.reportWrongAnswer(err)
		}
		if err != nil {
			r.updateUsage(scheduledAt, func(usage *record.Usage) { usage.FailedReadCount += uint64(len(ids)) })
			continue
		}
		r.updateUsage(scheduledAt, func(usage *record.Usage) {
			usage.ReadLatency.AddDuration(latency, uint64(len(ids)))
		})
		r.validateValues(ids, values, 0)
	}
}

// runChecks sends the reads that would expose a broken guarantee. They continue
// while the node starts or catches up, when it must refuse or be right.
func (r *reader) runChecks(ctx context.Context) {
	guarantees := r.System.GetGuarantees()
	if !guarantees.AtomicReads {
		return
	}
	checks := []func(context.Context, uint64) ([]record.Sample, error){r.readRandomKeys, r.readLargeRuleSet}
	if guarantees.MinIndex {
		checks = append(checks, r.readRandomKeys, r.scanSmallRuleSet)
	}
	interval := checkInterval
	if r.node.Role.IsFollower() {
		interval = followerCheckInterval
	}
	// highestIndex survives the node's restarts, as a client's would.
	var highestIndex uint64
	r.clock.sleepUntil(ctx, r.Plan.StartupTime)
	for round := 0; r.clock.now() < r.Plan.End() && syncutil.Sleep(ctx, interval); round++ {
		var minIndex uint64
		highestIndex = max(highestIndex, r.servedIndex.Load())
		if guarantees.MinIndex && r.random.IntN(2) == 0 {
			minIndex = highestIndex + r.random.Uint64N(maxIndexLead)
		}
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		samples, err := checks[round%len(checks)](requestContext, minIndex)
		cancel()
		switch {
		case errors.Is(err, driver.ErrWrongAnswer):
			r.reportWrongAnswer(err)
		case err != nil:
			r.updateRecord(func(node *record.Node) { node.Checks.RefusalCount++ })
		case len(samples) > 0:
			r.recordSamples(samples, minIndex)
		}
	}
}

func (r *reader) recordSamples(samples []record.Sample, minIndex uint64) {
	if index := samples[0].Index; index < minIndex {
		r.reportWrongAnswer(fmt.Errorf("a read with minimum index %d was answered at index %d", minIndex, index))
	}
	r.updateRecord(func(node *record.Node) {
		if minIndex > 0 {
			node.Checks.MinIndexCount++
		}
		for _, sample := range samples {
			r.offeredSampleCount++
			if len(node.Samples) < maxSampleCount {
				node.Samples = append(node.Samples, sample)
			} else if slot := r.random.IntN(r.offeredSampleCount); slot < maxSampleCount {
				node.Samples[slot] = sample
			}
		}
	})
}

func (r *reader) readKeys(ctx context.Context, ids []dataset.KeyID, minIndex uint64) ([]record.Sample, error) {
	values, index, err := r.client.Read(ctx, r.formatKeys(ids), minIndex)
	if err != nil {
		return nil, err
	}
	return r.validateValues(ids, values, index), nil
}

func (r *reader) readRandomKeys(ctx context.Context, minIndex uint64) ([]record.Sample, error) {
	return r.readKeys(ctx, drawDistinctKeys(checkKeyCount, r.drawSkewedKey), minIndex)
}

// readLargeRuleSet reads both ends of the large rule set and one key between them. That rule set is
// outside the scope, so any answer of a scoped follower is wrong.
func (r *reader) readLargeRuleSet(ctx context.Context, minIndex uint64) ([]record.Sample, error) {
	const lastMember = dataset.LargeRuleSetKeyCount - 1
	var ids []dataset.KeyID
	for _, member := range []int{0, 1 + r.random.IntN(lastMember-1), lastMember} {
		ids = append(ids, dataset.NewRuleSetKeyID(dataset.LargeRuleSet, member))
	}
	samples, err := r.readKeys(ctx, ids, minIndex)
	if r.node.Role.IsScoped() {
		if err == nil {
			err = fmt.Errorf("%w: a read outside the scope was answered", driver.ErrWrongAnswer)
		}
		return nil, err
	}
	return r.checkRuleSet(samples), err
}

func (r *reader) scanSmallRuleSet(ctx context.Context, minIndex uint64) ([]record.Sample, error) {
	ruleSet := r.random.IntN(dataset.SmallRuleSetCount)
	if r.node.Role.IsScoped() {
		ruleSet = dataset.ScopedRuleSet
	}
	ids := make([]dataset.KeyID, dataset.SmallRuleSetKeyCount)
	for member := range ids {
		ids[member] = dataset.NewRuleSetKeyID(ruleSet, member)
	}
	prefix := string(dataset.AppendRuleSetPrefix(nil, ruleSet))
	keys, values := r.formatKeys(ids), make([][]byte, len(ids))
	index, err := r.client.Scan(ctx, prefix, minIndex, func(key string, value []byte) {
		if member := slices.Index(keys, key); member >= 0 && values[member] == nil {
			values[member] = value
		} else {
			r.reportWrongAnswer(fmt.Errorf("a scan of %s returned the unknown or repeated key %q", prefix, key))
		}
	})
	if err != nil {
		return nil, err
	}
	return r.checkRuleSet(r.validateValues(ids, values, index)), nil
}

// checkRuleSet requires that all members have one version, and returns the
// first to stand for them all.
func (r *reader) checkRuleSet(members []record.Sample) []record.Sample {
	if len(members) == 0 {
		return nil
	}
	first := members[0]
	if slices.ContainsFunc(members, func(member record.Sample) bool { return member.Version != first.Version }) {
		r.reportWrongAnswer(fmt.Errorf("a read at index %d shows part of a transaction: %v", first.Index, members))
	}
	r.updateRecord(func(node *record.Node) { node.Checks.RuleSetCount++ })
	return members[:1]
}
