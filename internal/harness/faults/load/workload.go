package load

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/checker"
)

// retryInterval keeps a client of a dead node from spinning.
const retryInterval = 50 * time.Millisecond

// Config describes a workload.
type Config struct {
	// Endpoints must include an HTTP endpoint.
	Endpoints []Endpoint
	Seed      uint64
	// WriteRate is the most requests per second of all writers together, and
	// ReadRate the most reads per second at each endpoint.
	WriteRate, ReadRate int
	// FeedRate is the number of expiring keys that are put each second, FeedBatchSize in each request.
	FeedRate, FeedBatchSize int
	// RuleSetTimeout is the server's timeout for a rule set. 0 selects that of the other writes.
	RuleSetTimeout time.Duration
}

// Workload is a running set of clients. It is safe for concurrent use.
type Workload struct {
	config Config
	// runID makes keys and request IDs differ from those of earlier runs on the cluster.
	runID string
	epoch time.Time

	// Cancelling loadContext stops new writes and reads. Watches outlast it, to reach the last write.
	loadContext, watchContext context.Context
	stopLoad, stopWatches     context.CancelFunc
	loadGroup, watchGroup     sync.WaitGroup
	// writeGate is held for reading during each request.
	writeGate        sync.RWMutex
	areWatchesPaused atomic.Bool

	requestCount, streamCount atomic.Uint64
	// overlays is nil before StartOverlays.
	overlays *overlayLoad

	mutex     sync.Mutex
	history   checker.History
	endpoints []Endpoint
	// writerCounts holds the number of unfinished writes that began at each node.
	writerCounts    map[string]int
	ruleSetAttempts []checker.Attempt
	// firstIndex is the index in the first acknowledgement of a write, and highestIndex the highest in any.
	firstIndex, highestIndex uint64
	// watchIndexes holds the index that each watcher has reached.
	watchIndexes map[watcher]uint64
}

// Start starts the clients. The caller must call Finish, which closes the endpoints.
func Start(ctx context.Context, config Config) *Workload {
	w := &Workload{
		config: config, runID: cryptorand.Text()[:6], epoch: time.Now(),
		writerCounts: map[string]int{}, watchIndexes: map[watcher]uint64{},
	}
	w.watchContext, w.stopWatches = context.WithCancel(ctx)
	w.loadContext, w.stopLoad = context.WithCancel(w.watchContext)
	w.AddEndpoints(config.Endpoints)
	for range writerCount {
		w.startLoop(writerCount*time.Second/time.Duration(config.WriteRate), w.sendRandomWrite)
	}
	w.startLoop(ruleSetInterval, w.replaceRuleSet)
	if config.FeedRate > 0 {
		w.loadGroup.Go(w.runFeed)
	}
	return w
}

// AddEndpoints starts readers and watchers at each endpoint, and lets writers use it.
func (w *Workload) AddEndpoints(endpoints []Endpoint) {
	w.withLock(func() { w.endpoints = append(w.endpoints, endpoints...) })
	for _, endpoint := range endpoints {
		// Reads that can wait have their own loop, so that a stale node is still sampled often.
		interval := 2 * time.Second / time.Duration(w.config.ReadRate)
		w.startLoop(interval, func(random *rand.Rand) { w.sendLocalRead(random, endpoint) })
		w.startLoop(interval, func(random *rand.Rand) { w.sendWaitingRead(random, endpoint) })
		if endpoint.GetFeatures().Ranges {
			watchers, _ := w.listWatchers(endpoint)
			for _, next := range watchers {
				w.watchGroup.Go(func() { w.runWatcher(next) })
			}
		}
	}
}

// RemoveNode exempts a node that has left the cluster from writes and from the final comparison.
func (w *Workload) RemoveNode(node string) {
	for _, endpoint := range w.listEndpoints(func(Features) bool { return true }) {
		if endpoint.Node == node {
			context.AfterFunc(w.watchContext, endpoint.Close)
		}
	}
	w.withLock(func() {
		w.endpoints = slices.DeleteFunc(w.endpoints, func(endpoint Endpoint) bool { return endpoint.Node == node })
	})
}

// GetPrefix returns the prefix of all the workload's keys.
func (w *Workload) GetPrefix() string { return "epilog-check/" + w.runID + "/" }

// GetTime returns the current time on the history's clock.
func (w *Workload) GetTime() time.Duration { return time.Since(w.epoch) }

// GetHighestIndex returns the highest acknowledged index.
func (w *Workload) GetHighestIndex() (index uint64) {
	w.withLock(func() { index = w.highestIndex })
	return index
}

// InspectHistory calls inspect with the completed calls, which it must not retain.
func (w *Workload) InspectHistory(inspect func(*checker.History)) {
	w.withLock(func() { inspect(&w.history) })
}

// PauseWrites waits for the requests in flight, and holds back new ones until resume is called.
func (w *Workload) PauseWrites() (resume func()) {
	w.writeGate.Lock()
	return sync.OnceFunc(w.writeGate.Unlock)
}

// SetWatchesPaused ends each watch at its next event. It later resumes from there.
func (w *Workload) SetWatchesPaused(isPaused bool) { w.areWatchesPaused.Store(isPaused) }

// Finish stops the load, commits a last write, reads every node's final state
// and returns the history. Whatever has not converged within timeout is recorded as failed.
func (w *Workload) Finish(timeout time.Duration) *checker.History {
	defer time.AfterFunc(timeout, w.stopWatches).Stop()
	w.stopLoad()
	w.loadGroup.Wait()
	if w.overlays != nil {
		w.overlays.finish()
	}
	random, lastRequest := w.newRandom(), w.newMarkedRequest()
	for _, prefix := range w.listPartialWatchPrefixes() {
		appendPut(lastRequest, prefix+"last", "") // Every watch gets an event.
	}
	w.sendUntilSettled(random, w.chooseEndpoint(random, hasRequestIDs), lastRequest, 0)
	lastIndex := w.GetHighestIndex()
	var group sync.WaitGroup
	for _, endpoint := range w.listEndpoints(func(features Features) bool { return features.Ranges }) {
		for _, prefix := range w.ListStoredPrefixes(endpoint.Node) {
			group.Go(func() { w.readFinalState(endpoint, prefix, lastIndex) })
		}
	}
	group.Wait()
	w.stopWatches()
	w.watchGroup.Wait()
	for _, endpoint := range w.endpoints {
		endpoint.Close()
	}
	return &w.history
}

func (w *Workload) withLock(action func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	action()
}

func (w *Workload) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(w.config.Seed, w.streamCount.Add(1)))
}

// startLoop calls step at random intervals with the given mean, or back to back if it takes longer.
func (w *Workload) startLoop(meanInterval time.Duration, step func(*rand.Rand)) {
	random := w.newRandom()
	w.loadGroup.Go(func() {
		for w.loadContext.Err() == nil {
			next := time.Now().Add(time.Duration(2 * random.Float64() * float64(meanInterval)))
			step(random)
			syncutil.Sleep(w.loadContext, time.Until(next))
		}
	})
}

func hasRequestIDs(features Features) bool { return features.RequestIDs }

func (w *Workload) listEndpoints(isSuitable func(Features) bool) (endpoints []Endpoint) {
	w.withLock(func() { endpoints = slices.Clone(w.endpoints) })
	return slices.DeleteFunc(endpoints, func(endpoint Endpoint) bool { return !isSuitable(endpoint.GetFeatures()) })
}

func (w *Workload) chooseEndpoint(random *rand.Rand, isSuitable func(Features) bool) Endpoint {
	endpoints := w.listEndpoints(isSuitable)
	return endpoints[random.IntN(len(endpoints))]
}

// timeCall runs exchange with a timeout and describes the result.
func (w *Workload) timeCall(
	endpoint Endpoint, timeout time.Duration, exchange func(context.Context) error,
) checker.Call {
	ctx, cancel := context.WithTimeout(w.watchContext, timeout)
	defer cancel()
	call := checker.Call{Node: endpoint.Node, Start: w.GetTime()}
	call.ErrorCode, call.ErrorMessage = describeError(exchange(ctx))
	call.End = w.GetTime()
	return call
}
