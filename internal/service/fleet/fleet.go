package fleet

import (
	"cmp"
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/replication/membership"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// callsPerSecond bounds the direct calls of one node, whatever the size of the roster
	// and the number of requesters. The responses then take about 40 Mbit/s.
	callsPerSecond = 2500
	callBurst      = 250
	// maxUnansweredCalls slows a node that cannot complete callsPerSecond, which
	// would otherwise take its own queue for the silence of healthy sites. It allows
	// that rate at a mean round trip of 200 ms.
	maxUnansweredCalls = 512
	// answerTimeout is how long a call counts as unanswered, so that dead sites do
	// not stop the calls to others.
	answerTimeout = time.Second
)

// Config configures a Fleet.
type Config struct {
	// Name is the local node's.
	Name     string
	Endpoint *transport.Endpoint
	Store    *store.Store
	// ResolveAddress looks up a host:port, or returns a result that is at most maxAge old.
	ResolveAddress func(ctx context.Context, address string, maxAge time.Duration) (netip.AddrPort, error)
	// Status returns the local node's report.
	Status func() apitypes.Status
	// FindMember returns what SWIM believes of a node.
	FindMember func(name string) (member membership.Member, isKnown bool)
	// ListVoters returns the voters even while the store has no roster.
	ListVoters func() []system.Site
	// CopyDirectory, on a voter, holds a copy of each other node's registry.
	CopyDirectory string
	// Followers, if set, is the followers of the local node.
	Followers *registry.Table
}

// Fleet is both sides of the protocol. It is safe for concurrent use.
type Fleet struct {
	config  Config
	limiter *rate.Limiter
	// unanswered is a semaphore of maxUnansweredCalls.
	unanswered chan struct{}
	// relayLimiter and the semaphore relayedCalls bound the calls that the node makes for others.
	relayLimiter *rate.Limiter
	relayedCalls chan struct{}
	// minGatherSiteCount is the constant of that name, except in tests.
	minGatherSiteCount int
	// lifetime ends at Close, which then waits for tasks.
	lifetime context.Context
	stop     context.CancelFunc
	tasks    sync.WaitGroup
	past     pastReader
	// countHandshakes returns how many sessions the node has opened.
	countHandshakes func() uint64

	contacts contactTable
	// contactReplies passes the sender of each contactReply to Run.
	contactReplies chan string
	// needsTunnel is set while no voter answers directly, although one answers through a tunnel or the node is fresh.
	needsTunnel atomic.Bool

	// batchMutex guards the batches: those that still take requests, and by their ID those that await results.
	batchMutex  sync.Mutex
	openBatches map[batchKey]*batch
	sentBatches map[uint64]*batch

	// copyMutex guards the files of Config.CopyDirectory, and heldCopies, which is nil until they were read.
	copyMutex  sync.Mutex
	heldCopies map[string]heldCopy

	// mutex guards the fields below and the mutable fields of each site.
	mutex  sync.Mutex
	roster *roster
	// directory is nil until it was first fetched.
	directory                               *directory
	isFetchingDirectory                     bool
	directoryFailedAt, nextDirectoryFetchAt time.Time
	// verifications holds those in progress, by the names of their sites.
	verifications map[string]*verification
}

// New returns a Fleet that already answers other nodes' calls.
func New(config Config) *Fleet {
	config.Followers = cmp.Or(config.Followers, &registry.Table{})
	f := &Fleet{
		config: config, limiter: rate.NewLimiter(callsPerSecond, callBurst),
		unanswered: make(chan struct{}, maxUnansweredCalls), roster: &roster{},
		relayLimiter: rate.NewLimiter(relayedCallsPerSecond, callBurst),
		relayedCalls: make(chan struct{}, maxRelayedCalls), minGatherSiteCount: minGatherSiteCount,
		openBatches: map[batchKey]*batch{}, sentBatches: map[uint64]*batch{},
		contacts: contactTable{times: map[string]time.Time{}}, contactReplies: make(chan string, relayCount),
		verifications:   map[string]*verification{},
		countHandshakes: func() uint64 { return config.Endpoint.Stats().Handshakes },
	}
	f.lifetime, f.stop = context.WithCancel(context.Background())
	f.past.store, f.past.slots = config.Store, make(chan struct{}, maxPastReads)
	config.Endpoint.HandleCalls(transport.ChannelFleet, f.handleCall)
	config.Endpoint.HandleDatagrams(transport.ChannelFleet, f.handleDatagram)
	return f
}

// Close stops all calls. Call it before closing the store.
func (f *Fleet) Close() {
	f.mutex.Lock()
	f.stop()
	f.mutex.Unlock()
	f.tasks.Wait()
}

// addTaskLocked registers a task, which must call tasks.Done, unless f is closed.
func (f *Fleet) addTaskLocked() bool {
	if f.lifetime.Err() != nil {
		return false
	}
	f.tasks.Add(1)
	return true
}

// waitForTurn returns when another call may start, or ctx ends. Call finish after
// the call.
func (f *Fleet) waitForTurn(ctx context.Context, isAnswerExpected bool) (finish func()) {
	if f.limiter.Wait(ctx) != nil || !isAnswerExpected {
		return func() {}
	}
	select {
	case f.unanswered <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	expiry := time.AfterFunc(answerTimeout, func() { <-f.unanswered })
	return func() {
		if expiry.Stop() {
			<-f.unanswered
		}
	}
}

// getSweepDuration returns how long the rate limit takes to call every site once.
func (r *roster) getSweepDuration() time.Duration {
	return time.Duration(len(r.sites)) * time.Second / callsPerSecond
}
