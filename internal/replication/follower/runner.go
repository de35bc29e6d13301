package follower

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/bootclock"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
)

// currentTimeout is how far a follower that has just started may trail its upstream: the freshness promise.
const currentTimeout = 3 * time.Second

// minEarlyTickInterval lets every second block of a busy log cause the tick; see runEarlyTick.
const minEarlyTickInterval = bootclock.MaxRefreshInterval / 2

var errTokenReplaced = errors.New("the token was replaced")

// Receiver stores what the sessions bring. Its positions are those of the upstream's log.
type Receiver interface {
	// Receive uses session until that fails or ctx ends. No two calls overlap.
	Receive(ctx context.Context, session *Session) error
	// GetHead returns the position that readers see, and the elapsed time of its block.
	GetHead() (head block.Position, logTime time.Duration)
	// ContainsPosition reports whether position is known to precede the head in the same hash chain.
	ContainsPosition(position block.Position) bool
}

// Config configures a Runner.
type Config struct {
	Name string
	// Upstreams holds the base URLs of HTTP listeners, in order of preference.
	Upstreams []*url.URL
	// TLS and GetTLS may be nil; see tlstransport.New.
	TLS      *tls.Config
	GetTLS   func() *tls.Config
	GetToken func() string
	Receiver Receiver
	// GetClusterID returns "" until AcceptHello has first succeeded on this data directory.
	GetClusterID func() string
	// AcceptHello is called before the first block of each stream. An error ends the session.
	AcceptHello func(Hello) error
	// OnContradiction reports that the follower may hold blocks that the cluster has lost. It must not block.
	OnContradiction func()
	// CompletePoll, if set, adds to each report.
	CompletePoll func(*PollRequest)
	// OnPollResponse, if set, sees the answer to each poll. It must not block.
	OnPollResponse func(*Status)
	// Proxy defaults to the environment's, and Resolve to the system's resolver.
	Proxy   func(*http.Request) (*url.URL, error)
	Resolve func(ctx context.Context, host string) ([]netip.Addr, error)
	Logger  *slog.Logger
}

// Runner gives a Core its connections and its clock. It is safe for concurrent use.
type Runner struct {
	config Config
	// id is random, and identifies the Runner among the followers of a chain.
	id    string
	clock *bootclock.Clock
	// events wakes Run for a tick.
	events chan struct{}
	// tick is set by Run before the first session. It runs a tick, and postpones the next one.
	tick func()
	// tickedAt is the time of the last tick.
	tickedAt atomic.Int64
	// asOf and reachedAt are the asOf and askedAt of the Core's stalenessTracker.
	asOf, reachedAt             atomic.Int64
	isIsolated                  atomic.Bool
	lostRange                   atomic.Pointer[LostRange]
	receivedBytes, sessionCount atomic.Uint64
	copiedBytes                 atomic.Uint64
	// unnamedCallCount belongs to admitCall.
	unnamedCallCount atomic.Int64
	// checkpointAfter is the argument of a RequestCheckpoint that no poll has taken yet.
	checkpointAfter atomic.Pointer[uint64]

	// mutex guards the fields below.
	mutex     sync.Mutex
	core      *Core
	endpoints []*endpoint
	// resolveErrors holds the result of the last lookup of each of Config.Upstreams.
	resolveErrors []error
	// session is nil while the Core has no stream. lastStopped belongs to the last session.
	session     *Session
	lastStopped chan struct{}
	// heardAt is the time of the last successful poll.
	heardAt time.Duration
}

// NewRunner returns a Runner. It opens no connection.
func NewRunner(config Config) *Runner {
	if config.Proxy == nil {
		config.Proxy = http.ProxyFromEnvironment
	}
	if config.Resolve == nil {
		config.Resolve = func(ctx context.Context, host string) ([]netip.Addr, error) {
			return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		}
	}
	r := &Runner{
		id:     strconv.FormatUint(rand.Uint64(), 36),
		config: config, clock: bootclock.New(), events: make(chan struct{}, 1),
		core: NewCore(config.Receiver.ContainsPosition), resolveErrors: make([]error, len(config.Upstreams)),
	}
	r.asOf.Store(int64(unknownTime))
	r.reachedAt.Store(int64(unknownTime))
	return r
}

// Run follows the upstreams until ctx ends.
func (r *Runner) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	for rank := range r.config.Upstreams {
		tasks.Go(func() { r.trackAddresses(ctx, rank) })
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	r.tick = func() {
		if ctx.Err() == nil {
			timer.Reset(bootclock.MaxRefreshInterval)
			r.runTick(ctx, &tasks)
		}
	}
	for ctx.Err() == nil {
		select {
		case <-timer.C:
			timer.Reset(syncutil.GetTickDelay(bootclock.MaxRefreshInterval))
			r.runTick(ctx, &tasks)
		case <-r.events:
			r.tick()
		case <-ctx.Done():
		}
	}
	tasks.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, closed := range r.endpoints {
		closed.transport.CloseIdleConnections()
	}
	return nil
}

func (r *Runner) runTick(ctx context.Context, tasks *sync.WaitGroup) {
	r.clock.Refresh()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var observed Observation
	observed.Head, observed.LogTime = r.config.Receiver.GetHead()
	observed.ReceivedBytes = r.receivedBytes.Load()
	now := r.clock.ReadTime()
	r.tickedAt.Store(int64(now))
	if r.session != nil {
		observed.Silence, observed.IsInSnapshot = r.session.measureSilence(now), r.session.progress.Load() != nil
		observed.IsUnresumable = r.session.isUnresumable.Load()
	}
	actions := r.core.Tick(now, observed)
	r.asOf.Store(int64(r.core.GetAsOf()))
	r.reachedAt.Store(int64(r.core.staleness.askedAt))
	if actions.MustCheckLeader {
		r.config.OnContradiction()
	}
	for _, poll := range actions.Polls {
		polled := r.findEndpoint(poll.ID)
		if poll.NeedsNewConnection {
			polled.transport.CloseIdleConnections()
		}
		request := PollRequest{Name: r.config.Name, Head: observed.Head, IsStandby: poll.IsStandby}
		if !poll.IsStandby {
			request.CheckpointAfter = r.checkpointAfter.Swap(nil)
		}
		tasks.Go(func() { r.sendPoll(ctx, polled, poll.Timeout, &request, now) })
	}
	if actions.Connect != "" {
		r.replaceSession(ctx, tasks, r.findEndpoint(actions.Connect), actions.Reason)
	}
}

// runEarlyTick lets a session run a tick that is due soon. Waking the process or a thread costs more than the tick.
func (r *Runner) runEarlyTick() {
	if r.tick != nil && r.clock.ReadTime()-time.Duration(r.tickedAt.Load()) >= minEarlyTickInterval {
		r.tick()
	}
}

// findEndpoint returns nil if id is not among the Core's upstreams. The caller holds mutex.
func (r *Runner) findEndpoint(id string) *endpoint {
	if index := slices.IndexFunc(r.endpoints, func(e *endpoint) bool { return e.ID == id }); index >= 0 {
		return r.endpoints[index]
	}
	return nil
}

// setAddresses replaces the endpoints of Config.Upstreams[rank].
func (r *Runner) setAddresses(rank int, addresses []netip.Addr, resolveErr error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.resolveErrors[rank] = resolveErr
	base, isListed := r.config.Upstreams[rank], map[string]bool{}
	for _, address := range addresses {
		id := formatID(base, address)
		if isListed[id] = true; r.findEndpoint(id) == nil {
			r.endpoints = append(r.endpoints, r.newEndpoint(rank, base, address))
		}
	}
	var candidates []Candidate
	for _, known := range r.endpoints {
		if known.Rank != rank || isListed[known.ID] || r.session != nil && r.session.endpoint == known {
			candidates = append(candidates, known.Candidate)
		}
	}
	r.core.SetCandidates(candidates)
	// The connections of a removed endpoint close at idleConnectionTimeout.
	r.endpoints = slices.DeleteFunc(r.endpoints, func(e *endpoint) bool { return r.core.findUpstream(e.ID) == nil })
	syncutil.Notify(r.events)
}

func (r *Runner) sendPoll(
	ctx context.Context, to *endpoint, timeout time.Duration, request *PollRequest, askedAt time.Duration,
) {
	if r.config.CompletePoll != nil {
		r.config.CompletePoll(request)
	}
	pollContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var status Status
	token := r.config.GetToken()
	payload, err := json.Marshal(request)
	if err == nil {
		payload, err = r.exchangeFrame(pollContext, to, MethodPoll, payload, 0, FrameStatus)
	}
	if err == nil {
		status, err = r.decodeStatus(payload)
	} else if pollContext.Err() != nil {
		// A NAT that has forgotten this connection has forgotten the idle ones too, and each would cost a timeout.
		to.transport.CloseIdleConnections()
	}
	if err == nil && r.config.OnPollResponse != nil {
		r.config.OnPollResponse(&status)
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.clock.ReadTime()
	if err == nil {
		r.heardAt = now
	} else if polled := r.core.findUpstream(to.ID); polled != nil && polled.failure == nil && ctx.Err() == nil {
		r.config.Logger.Warn("an upstream is not usable", "upstream", to.ID, "error", err)
	}
	// The token decides the site and the scope, and only the start of a stream names those. A stream that outlasted its
	// token would serve one site while the polls register the follower under another. It ends only once an upstream
	// has accepted the new token, so a wrong one does not stop the log.
	if err == nil && r.session != nil && r.session.token != token {
		r.session.cancel()
		r.core.HandleSessionEnd(now, errTokenReplaced)
		r.session = nil
	}
	r.core.HandlePoll(now, to.ID, askedAt, status, err)
	syncutil.Notify(r.events)
}

// replaceSession starts a session once the Receiver has left the previous one. The caller holds mutex.
func (r *Runner) replaceSession(ctx context.Context, tasks *sync.WaitGroup, to *endpoint, reason string) {
	if r.session != nil {
		r.session.cancel()
	}
	started, previousStopped := &Session{runner: r, endpoint: to, stopped: make(chan struct{})}, r.lastStopped
	started.token, started.isFirstUpstream = r.config.GetToken(), to.Rank == 0
	started.sources = r.core.stream.upstream.status.Sources
	started.lifetime, started.cancel = context.WithCancel(ctx)
	started.stopWait()
	r.session, r.lastStopped = started, started.stopped
	r.sessionCount.Add(1)
	// A session that fails at once is repeated every second, and endSession logs each new cause.
	if reason != reasonNoStream || r.core.stream.upstream.failureCount < maxDoublingCount {
		r.config.Logger.Info("following an upstream", "upstream", to.ID, "reason", reason)
	}
	tasks.Go(func() {
		defer close(started.stopped)
		defer started.cancel()
		if previousStopped != nil {
			<-previousStopped
		}
		r.endSession(started, r.config.Receiver.Receive(started.lifetime, started))
	})
}

func (r *Runner) endSession(ended *Session, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ended.lifetime.Err() != nil { // Another session has replaced it, or the Runner stops.
		return
	}
	if last := r.core.stream.upstream.streamFailure; last == nil || last.Error() != err.Error() {
		r.config.Logger.Warn("the stream has failed", "upstream", ended.endpoint.ID, "error", err)
	}
	r.core.HandleSessionEnd(r.clock.ReadTime(), err)
	r.session = nil
	syncutil.Notify(r.events)
}

func (r *Runner) noteStreamStatus(from *Session, status Status) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.session == from {
		from.sources = status.Sources
		r.core.HandleStreamStatus(status)
	}
}

// PollNow reports to the current upstream without waiting for the next poll.
func (r *Runner) PollNow() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.core.RequestPoll()
	syncutil.Notify(r.events)
}

// RequestCheckpoint is SourceConfig.RequestCheckpoint on a follower. If the poll is lost, its cause repeats it.
func (r *Runner) RequestCheckpoint(sequence uint64) { r.checkpointAfter.Store(&sequence) }

// SendLastPoll sends request to every upstream, and ignores the outcomes. It works after Run has returned.
func (r *Runner) SendLastPoll(ctx context.Context, request *PollRequest) {
	payload, _ := json.Marshal(request) // It holds plain fields only.
	r.mutex.Lock()
	endpoints := slices.Clone(r.endpoints)
	r.mutex.Unlock()
	var polls sync.WaitGroup
	for _, to := range endpoints {
		polls.Go(func() {
			_, _ = r.exchangeFrame(ctx, to, MethodPoll, payload, 0, FrameStatus)
			to.transport.CloseIdleConnections()
		})
	}
	polls.Wait()
}

// SetIsolated makes all traffic with the upstreams fail, or work again.
func (r *Runner) SetIsolated(isIsolated bool) { r.isIsolated.Store(isIsolated) }

// Staleness returns a bound that holds for every view that is acquired after the call. It takes no lock.
func (r *Runner) Staleness() (bound time.Duration, isKnown bool) {
	asOf := time.Duration(r.asOf.Load())
	if asOf == unknownTime {
		return 0, false
	}
	return bootclock.AddDriftMargin(r.clock.ReadTime() - asOf), true
}

// MeasureLag returns an upstream's lag plus the follower's own. It is unknown while no upstream reports one.
func (r *Runner) MeasureLag() (lag time.Duration, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, tracker := r.clock.ReadTime(), &r.core.staleness
	return now - tracker.currentAt, tracker.currentAt != unknownTime && now-tracker.connectedAt <= currentTimeout
}

// MatchesUpstream reports whether the follower has all that an upstream had a moment ago, even a stale one.
func (r *Runner) MatchesUpstream() bool {
	return r.clock.ReadTime()-time.Duration(r.reachedAt.Load()) <= currentTimeout
}
