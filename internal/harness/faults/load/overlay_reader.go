package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/checker"
)

const (
	rolloutListInterval = 100 * time.Millisecond
	// maxOverlayWatchDuration bounds the random duration of a stream, so that watchers resume at all kinds of indexes.
	maxOverlayWatchDuration = 4 * time.Second
	// recentStepCount is how many of the newest steps a read of a past state chooses from.
	recentStepCount = 40
)

func (o *overlayLoad) startReaders() {
	for _, endpoint := range o.listEndpoints(func(Features) bool { return true }) {
		o.startLoop(2*time.Second/time.Duration(o.config.ReadRate), func(random *rand.Rand) {
			o.recordSiteRead(o.sendQuery(endpoint, o.chooseSiteQuery(random, endpoint), callTimeout))
		})
		if endpoint.GetFeatures().Ranges {
			o.watcherGroup.Go(func() { o.runSiteWatcher("", func(*rand.Rand) Endpoint { return endpoint }) })
		}
	}
	// These name their site, and move to another node with each stream.
	for _, site := range append([]string{checker.BaseSite}, o.sites...) {
		o.watcherGroup.Go(func() { o.runSiteWatcher(site, o.chooseFullEndpoint) })
	}
	// Unlike the drivers, this loop sees the rollouts that the leader ends while writes are paused.
	o.startLoop(rolloutListInterval, func(random *rand.Rand) { o.fetchRollouts(random, checker.Query{}) })
}

func (o *overlayLoad) recordSiteRead(read *checker.Read) {
	o.withLock(func() { o.record.Reads = append(o.record.Reads, read) })
}

// getWatchedPrefix returns the widest prefix of the overlays' keys that node stores.
func (o *overlayLoad) getWatchedPrefix(node string) string {
	if _, isScoped := o.findLastScope(node); isScoped {
		return o.ListScopedOverlayPrefixes()[0]
	}
	return o.GetOverlayPrefix()
}

func (o *overlayLoad) chooseSiteQuery(random *rand.Rand, endpoint Endpoint) (query checker.Query) {
	features, prefix := endpoint.GetFeatures(), o.choosePrefix(random)
	switch choice := random.IntN(10); {
	case choice < 3 && features.Ranges:
		query.Prefix = prefix
	case choice < 8:
		for i := range overlayKeyCount {
			query.Keys = append(query.Keys, fmt.Sprint(prefix, i))
		}
	default:
		query.Keys = []string{chooseKey(random, prefix)}
	}
	if _, isScoped := o.findLastScope(endpoint.Node); features.RequestIDs && !isScoped && random.IntN(2) == 0 {
		// A node knows a site only once it has applied the commit that added it.
		query.Site, query.MinIndex = chooseElement(random, append([]string{checker.BaseSite}, o.sites...)), o.firstIndex
	}
	switch choice := random.IntN(10); {
	case choice < 2 && features.LinearizableReads:
		query.Linearizable = true
	case choice < 4 && features.Ranges:
		query.ExactIndex = o.chooseRecentIndex(random)
	case choice < 6:
		query.MinIndex = o.GetHighestIndex()
	}
	return query
}

// chooseRecentIndex returns the index of a recent step or the one before it, where a part of the step would show.
func (o *overlayLoad) chooseRecentIndex(random *rand.Rand) (index uint64) {
	o.withLock(func() {
		steps := o.record.Steps
		index = chooseElement(random, steps[max(0, len(steps)-recentStepCount):]).GetLastAttempt().Index
	})
	return max(index, o.firstIndex+1) - random.Uint64N(2)
}

// runSiteWatcher follows the keys as runWatcher does, until it has the last write. site is empty for the node's own.
func (o *overlayLoad) runSiteWatcher(site string, chooseEndpoint func(*rand.Rand) Endpoint) {
	var index uint64
	random, watch := o.newRandom(), new(checker.OverlayWatch)
	watch.Node = chooseEndpoint(random).Node
	for mustList := true; !o.includesLastWrite(index); {
		if !syncutil.Sleep(o.watchContext, retryInterval) {
			incomplete := &checker.OverlayWatch{Call: watch.Call, Site: site, FromIndex: index + 1, IsIncomplete: true}
			o.withLock(func() { o.record.Watches = append(o.record.Watches, incomplete) })
			return
		}
		endpoint := chooseEndpoint(random)
		prefix := o.getWatchedPrefix(endpoint.Node)
		if mustList {
			query := checker.Query{Prefix: prefix, Site: site, MinIndex: o.firstIndex}
			read := o.sendQuery(endpoint, query, callTimeout)
			if o.recordSiteRead(read); read.ErrorCode != "" {
				continue
			}
			index = read.Index
		}
		watch = &checker.OverlayWatch{
			Protocol: endpoint.GetFeatures().Protocol, Prefix: prefix, Site: site, FromIndex: index + 1,
		}
		o.recordSiteWatch(endpoint, watch, time.Duration(random.Int64N(int64(maxOverlayWatchDuration))))
		for _, event := range watch.Events {
			index = max(index, event.Index)
		}
		mustList = watch.ErrorCode == "compacted" || watch.ErrorCode == "history_mismatch"
	}
}

func (o *overlayLoad) includesLastWrite(index uint64) bool {
	lastIndex := o.lastIndex.Load()
	return lastIndex != 0 && index >= lastIndex
}

func (o *overlayLoad) recordSiteWatch(endpoint Endpoint, watch *checker.OverlayWatch, duration time.Duration) {
	source := endpoint.Client
	if watch.Site != "" {
		source = source.(*HTTPClient).withWatchSite(watch.Site)
	}
	watch.Call = o.timeCall(endpoint, duration, func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		return source.Watch(ctx, watch.Prefix, watch.FromIndex, func(index uint64, ops []checker.Op) {
			shortenValues(ops)
			watch.Events = append(watch.Events, checker.OverlayEvent{Time: o.GetTime(), Index: index, Ops: ops})
			if o.includesLastWrite(index) {
				cancel()
			}
		})
	})
	o.withLock(func() { o.record.Watches = append(o.record.Watches, watch) })
}

// finish commits a last write, and waits until each watcher and each node has it.
func (o *overlayLoad) finish() {
	random, step := o.newRandom(), o.newStep(checker.StepWrite)
	step.Ops = []checker.Op{newPut(step, o.ListScopedOverlayPrefixes()[0]+"last")}
	o.lastIndex.Store(o.sendStep(random, step))
	var group sync.WaitGroup
	for _, endpoint := range o.listEndpoints(func(features Features) bool { return features.Ranges }) {
		group.Go(func() {
			query := checker.Query{Prefix: o.getWatchedPrefix(endpoint.Node), MinIndex: o.lastIndex.Load()}
			read := o.sendQuery(endpoint, query, callTimeout)
			for read.ErrorCode != "" && syncutil.Sleep(o.watchContext, retryInterval) {
				read = o.sendQuery(endpoint, query, callTimeout)
			}
			read.IsFinal = true
			o.recordSiteRead(read)
		})
	}
	group.Wait()
	o.watcherGroup.Wait()
	// The leader may have ended a rollout since the last list, and the reads above may have seen that.
	for o.fetchRollouts(random, checker.Query{Linearizable: true}) == nil && o.watchContext.Err() == nil {
		syncutil.Sleep(o.watchContext, retryInterval)
	}
}
