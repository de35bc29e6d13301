package service

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/service/registry"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// Node is the local node. Reads call every method but Status and MeasureLag, so none of those
// may lock or allocate while the node is ready.
type Node interface {
	// CheckReady returns a NotReady error while the node must not answer reads.
	CheckReady() error
	Staleness() (bound time.Duration, known bool)
	// EstimateStaleness stands in for an unknown or higher Staleness against Config.MaxStaleness. It comes
	// from the wall clock, so it must be unknown while Staleness is a bound from after the node's start.
	EstimateStaleness() (estimate time.Duration, isKnown bool)
	// MeasureLag returns how long ago the node had every commit that it knew of, which needs no leader. That
	// is unknown while it reaches neither a voter nor a majority of the sites.
	MeasureLag() (lag time.Duration, isKnown bool)
	Status() apitypes.Status
}

// Fleet observes the other nodes. *fleet.Fleet implements it. At the deadline of
// ctx, WaitIndex and VerifyState return what they have.
type Fleet interface {
	GetStatus(ctx context.Context, query apitypes.StatusQuery) (apitypes.FleetStatus, error)
	WaitIndex(ctx context.Context, query apitypes.WaitQuery) (apitypes.WaitResult, error)
	VerifyState(ctx context.Context, selector apitypes.SiteSelector, isFull bool) (apitypes.VerifyResult, error)
	// CheckToken asks the voters whether secret is that of a valid token.
	CheckToken(ctx context.Context, secret string) error
	// ListNamesakes returns the entries of all nodes for the followers with that site and name.
	ListNamesakes(ctx context.Context, siteName, name string) ([]registry.Follower, error)
	// ScanVoter returns a voter's first items of keys at index, at most limit.
	ScanVoter(ctx context.Context, index uint64, keys kv.Range, limit int) (items []kv.Item, hasMore bool, err error)
	// ScanVoterValues is ScanVoter with the owner of each item, and with hidden values.
	ScanVoterValues(ctx context.Context, index uint64, keys kv.Range) (items []txn.PastItem, hasMore bool, err error)
}

// Config configures a Service.
type Config struct {
	Store  *store.Store
	Node   Node
	Leader forward.Leader
	Fleet  Fleet
	// Source, if set, lets followers use this node as their upstream.
	Source *follower.Source
	// Followers, if set, is the table of those followers, which the Fleet reads.
	Followers *registry.Table
	// ClusterID is the same at every node of a cluster, also after a restore.
	ClusterID string
	// Site says whose state the node serves by default. It is zero on a voter.
	Site overlay.Site
	// MaxStaleness, if positive, applies to every read and to CheckReady.
	MaxStaleness time.Duration
	// AnonymousRead lists the prefixes that loopback clients may read without a
	// token. The empty prefix covers every key.
	AnonymousRead []string
	// MemoryLimit is that of the process in bytes, or 0 if it has none.
	MemoryLimit int64
}

// Service is safe for concurrent use.
type Service struct {
	// Budget is shared by all protocols. An adapter authenticates a request, reserves, and then reads it.
	Budget budget.Budget

	clusterID    atomic.Value
	site         atomic.Pointer[overlay.Site]
	store        *store.Store
	node         Node
	leader       forward.Leader
	fleet        Fleet
	source       *follower.Source
	maxStaleness time.Duration

	loopbackCaller *Caller
	callersMutex   sync.RWMutex
	callers        map[secretHash]*Caller
	// tokenLookups limits the leader round trips that unknown tokens can cause.
	tokenLookups *rate.Limiter
	restores     atomic.Pointer[restoreList]
	terms        atomic.Pointer[termList]
	logClock     logClock
	backupMutex  sync.Mutex
	// hasBackupMetDamage is set if the last backup did. backupMutex guards it.
	hasBackupMetDamage bool
	// lastBackupTime is the result of FindLastBackupTime in Unix nanoseconds, or 0.
	lastBackupTime atomic.Int64
	renderers      rendererTable
	denyLists      denyLists
	barrier        sharedBarrier
	renewals       renewalQueue

	draining   context.Context
	startDrain context.CancelFunc

	watchCount, authenticationFailures atomic.Int64
}

// New returns a Service.
func New(config Config) *Service {
	s := &Service{
		store: config.Store, node: config.Node, leader: config.Leader, fleet: config.Fleet, source: config.Source,
		maxStaleness:   config.MaxStaleness,
		loopbackCaller: newLoopbackCaller(config.AnonymousRead),
		callers:        map[secretHash]*Caller{},
		tokenLookups:   rate.NewLimiter(tokenLookupsPerSecond, tokenLookupsPerSecond),
		Budget:         budget.New(config.MemoryLimit),
	}
	s.renderers.followers = cmp.Or(config.Followers, &registry.Table{})
	_, isFollower := config.Fleet.(UpstreamFleet)
	s.renderers.isSuccessionPending.Store(isFollower)
	s.SetClusterID(config.ClusterID)
	s.SetSite(config.Site)
	s.draining, s.startDrain = context.WithCancel(context.Background())
	return s
}

// GetClusterID returns Config.ClusterID, or the last argument of SetClusterID.
func (s *Service) GetClusterID() string { return s.clusterID.Load().(string) }

// SetClusterID is for a follower with an empty data directory, which learns its cluster from its first upstream.
func (s *Service) SetClusterID(clusterID string) { s.clusterID.Store(clusterID) }

var errDraining = errcode.New(errcode.NotReady, "the node is shutting down")

// Drain begins a shutdown: CheckReady fails, and watches and other long waits end
// with NotReady, so that their clients fail over. Other requests still succeed.
func (s *Service) Drain() { s.startDrain() }

// limitWait returns a context that ends after timeout, or at Drain.
func (s *Service) limitWait(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	stop := context.AfterFunc(s.draining, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// CheckReady returns nil if the node should receive traffic.
func (s *Service) CheckReady() error {
	if s.draining.Err() != nil {
		return errDraining
	}
	return s.CheckRead(context.Background(), LocalReader, &ReadOptions{})
}

// CheckLag is CheckReady with a limit on the node's lag instead of Config.MaxStaleness.
func (s *Service) CheckLag(maxLag time.Duration) error {
	if err := s.CheckReady(); err != nil && errcode.Of(err) != errcode.TooStale {
		return err
	}
	lag, isKnown := s.node.MeasureLag()
	if !isKnown {
		return errcode.New(errcode.TooStale,
			"the lag is unknown: the node reaches neither a voter nor a majority of the sites, or has not caught up")
	} else if lag > maxLag {
		return errcode.New(errcode.TooStale, "lag is %v, over max_lag of %v", lag.Round(time.Millisecond), maxLag)
	}
	return nil
}

// GetStatus returns the node's status, with Ready as CheckReady reports it.
func (s *Service) GetStatus() apitypes.Status {
	status := s.node.Status()
	status.StalenessEstimateMs = apitypes.ToMilliseconds(s.EstimateStaleness())
	status.RenderersIncomplete = s.renderers.isIncomplete()
	status.Renderers = s.renderers.listRenderers(time.Now())
	for _, renderer := range status.Renderers {
		if renderer.Failure != "" {
			status.Alarms = append(status.Alarms, renderer.DescribeFailure())
		}
	}
	status.Ready, status.NotReadyReason = true, ""
	if err := s.CheckReady(); err != nil {
		status.Ready, status.NotReadyReason = false, errcode.From(err).Message
	}
	return status
}

// Stats holds a Service's gauges and counters.
type Stats struct {
	OpenWatches, ReservedBytes             int64
	AuthenticationFailures, BudgetRefusals int64
	HasMemoryPressure                      bool
}

// Stats returns the current gauges and counters.
func (s *Service) Stats() Stats {
	stats := Stats{OpenWatches: s.watchCount.Load(), AuthenticationFailures: s.authenticationFailures.Load()}
	stats.HasMemoryPressure = s.Budget.Limit.HasPressure()
	for _, share := range []*budget.Share{
		s.Budget.Reads, s.Budget.Writes, s.Budget.WriteBuffers, s.Budget.ForwardedWrites,
	} {
		stats.ReservedBytes += share.ReservedBytes.Load()
		stats.BudgetRefusals += share.RefusalCount.Load()
	}
	return stats
}

// ReleaseCaches calls store.Store.ReleaseCaches.
func (s *Service) ReleaseCaches() { s.store.ReleaseCaches() }
