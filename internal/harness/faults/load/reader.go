package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/checker"
)

const (
	// maxWatchDuration makes watchers resume often, and ends a watch of a host that lost power.
	maxWatchDuration = 15 * time.Second
	// notStoredRetryInterval keeps the watchers of prefixes outside a scope from dominating the load.
	notStoredRetryInterval = 500 * time.Millisecond
	// finalReadTimeout allows for a scan of the markers of a long run.
	finalReadTimeout = 30 * time.Second
	// maxPastDistance is how many indexes before the newest a read of a past state asks for.
	maxPastDistance = 1000
)

func (w *Workload) chooseQuery(random *rand.Rand, features Features) checker.Query {
	groupPrefix, groupKeys := w.chooseGroup(random)
	switch choice := random.IntN(100); {
	case choice < 1 && features.Ranges:
		return checker.Query{Prefix: w.getRulePrefix()}
	case choice < 20 && features.Ranges:
		return checker.Query{Prefix: groupPrefix}
	case choice < 40:
		return checker.Query{Keys: groupKeys}
	case choice < 60:
		// Rules that are far apart are in different fragments of a staged transaction.
		const stride = ruleCount / 4
		var keys []string
		for i := random.IntN(stride); i < ruleCount; i += stride {
			keys = append(keys, fmt.Sprint(w.getRulePrefix(), i))
		}
		return checker.Query{Keys: keys}
	case choice < 70:
		// Old markers are served from a checkpoint, and other keys mostly from recent changes.
		return checker.Query{Keys: []string{w.formatMarker(random.Uint64N(w.requestCount.Load() + 1))}}
	default:
		return checker.Query{Keys: []string{w.chooseRegister(random)}}
	}
}

func (w *Workload) sendLocalRead(random *rand.Rand, endpoint Endpoint) {
	query := w.chooseQuery(random, endpoint.GetFeatures())
	if random.IntN(4) == 0 {
		query.MaxStaleness = time.Duration(50+random.IntN(2000)) * time.Millisecond
	}
	w.Read(endpoint, query)
}

func (w *Workload) sendWaitingRead(random *rand.Rand, endpoint Endpoint) {
	features, highestIndex := endpoint.GetFeatures(), w.GetHighestIndex()
	query := w.chooseQuery(random, features)
	switch choice := random.IntN(10); {
	case choice < 5 && features.LinearizableReads:
		query.Linearizable = true
	case choice == 5 && features.Ranges && highestIndex > 0:
		// An index before the founding is not of this cluster.
		pastIndex := highestIndex - random.Uint64N(min(highestIndex, maxPastDistance))
		w.withLock(func() { query.ExactIndex = max(pastIndex, w.firstIndex) })
	default:
		query.MinIndex = highestIndex
	}
	w.Read(endpoint, query)
}

// Read makes one recorded read. The caller must not modify the result.
func (w *Workload) Read(endpoint Endpoint, query checker.Query) *checker.Read {
	read := w.sendQuery(endpoint, query, callTimeout)
	w.recordRead(read)
	return read
}

func (w *Workload) recordRead(read *checker.Read) {
	w.withLock(func() { w.history.Reads = append(w.history.Reads, read) })
}

func (w *Workload) sendQuery(endpoint Endpoint, query checker.Query, timeout time.Duration) *checker.Read {
	features := endpoint.GetFeatures()
	needsLeader := query.Linearizable || query.ExactIndex != 0 && features.PastReadsNeedLeader
	read := &checker.Read{Query: query, Protocol: features.Protocol, NeedsLeader: needsLeader}
	read.Call = w.timeCall(endpoint, timeout, func(ctx context.Context) error {
		answer, err := endpoint.Read(ctx, query)
		if err == nil {
			read.Answer = answer
		}
		return err
	})
	for i := range read.Items {
		read.Items[i].Value = checker.ShortenValue(read.Items[i].Value)
	}
	return read
}

// readFinalState waits until the endpoint and its watchers have lastIndex, and records its keys under prefix.
func (w *Workload) readFinalState(endpoint Endpoint, prefix string, lastIndex uint64) {
	query := checker.Query{Prefix: prefix, MinIndex: lastIndex}
	read := w.sendQuery(endpoint, query, finalReadTimeout)
	for read.ErrorCode != "" && syncutil.Sleep(w.watchContext, retryInterval) {
		// The node's last error says more than that of a cancelled call.
		if next := w.sendQuery(endpoint, query, finalReadTimeout); w.watchContext.Err() == nil {
			w.recordRead(read)
			read = next
		}
	}
	_, watchers := w.listWatchers(endpoint)
	for _, next := range watchers {
		for read.ErrorCode == "" && w.getWatchIndex(next) < lastIndex {
			if !syncutil.Sleep(w.watchContext, retryInterval) {
				read.ErrorCode = codeNoResponse
				read.ErrorMessage = fmt.Sprintf("its %s watch is at index %d, expected %d", read.Protocol,
					w.getWatchIndex(next), lastIndex)
			}
		}
	}
	read.IsFinal = true
	w.recordRead(read)
}

// watcher follows the keys under prefix or, without one, all the workload's keys.
type watcher struct {
	Endpoint
	prefix string
}

func (w *Workload) getWatchIndex(source watcher) (index uint64) {
	w.withLock(func() { index = w.watchIndexes[source] })
	return index
}

func (w *Workload) advanceWatchIndex(source watcher, index uint64) {
	w.withLock(func() { w.watchIndexes[source] = max(w.watchIndexes[source], index) })
}

// runWatcher follows its keys as a mirror would: it resumes after an
// error, and takes a new starting index from a read when the node says so.
func (w *Workload) runWatcher(source watcher) {
	for mustList := true; w.watchContext.Err() == nil; syncutil.Sleep(w.watchContext, retryInterval) {
		if w.areWatchesPaused.Load() {
			continue
		}
		if mustList {
			read := w.Read(source.Endpoint, checker.Query{Prefix: cmp.Or(source.prefix, w.GetPrefix()+"group/")})
			if read.ErrorCode != "" && read.ErrorCode != checker.CodeNotStored { // Then the watch must fail too.
				continue
			}
			w.advanceWatchIndex(source, read.Index)
		}
		// After not_stored it keeps its index, so that it asks for the time in which the node lacked its prefix.
		code := w.recordWatch(source).ErrorCode
		mustList = code == "compacted" || code == "history_mismatch"
		if code == checker.CodeNotStored {
			syncutil.Sleep(w.watchContext, notStoredRetryInterval)
		}
	}
}

func (w *Workload) recordWatch(source watcher) *checker.Watch {
	watch := &checker.Watch{
		Protocol: source.GetFeatures().Protocol, Prefix: source.prefix, FromIndex: w.getWatchIndex(source) + 1,
	}
	prefix := cmp.Or(source.prefix, w.GetPrefix())
	watch.Call = w.timeCall(source.Endpoint, maxWatchDuration, func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		return source.Watch(ctx, prefix, watch.FromIndex, func(index uint64, ops []checker.Op) {
			watch.Events = append(watch.Events, buildEvent(w.GetTime(), index, ops))
			w.advanceWatchIndex(source, index)
			if w.areWatchesPaused.Load() {
				cancel()
			}
		})
	})
	w.withLock(func() { w.history.Watches = append(w.history.Watches, watch) })
	return watch
}

func buildEvent(now time.Duration, index uint64, ops []checker.Op) checker.Event {
	event := checker.Event{Time: now, Index: index}
	if len(ops) > 0 {
		event.RequestID, event.Digest = checker.UnnamedRequest, checker.DigestOps(ops)
		if offset := slices.IndexFunc(ops, func(op checker.Op) bool { return op.Value != "" }); offset >= 0 {
			event.RequestID = checker.ParseRequestID(checker.ShortenValue(ops[offset].Value))
		}
	}
	return event
}
