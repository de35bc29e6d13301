package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
	"github.com/hulvane/epilog/internal/store"
)

// chunkRepairInterval bounds how long a follower's damaged chunk waits for its request.
const chunkRepairInterval = 250 * time.Millisecond

// FollowerConfig is what a follower has in place of a bundle.
type FollowerConfig struct {
	// Name defaults to the host's.
	Name string
	// Ephemeral is how long checks wait for the follower after it has vanished. 0 selects the default.
	Ephemeral time.Duration
	// Upstreams holds HTTP listeners, as host:port or URLs, in order of preference.
	Upstreams []string
	// GetToken is called for each request, possibly concurrently.
	GetToken func() string
	// TLS, if set, replaces the default configuration for the upstreams, such as the trusted roots.
	TLS *tls.Config
	// GetTLS, if set, replaces TLS for each request.
	GetTLS func() *tls.Config
	// AuthorityFile, if set, is a copy of the cluster's ca.pem. Otherwise each upstream names the authorities.
	AuthorityFile string
}

// Follower is a node that takes the log from an upstream. It is not on the roster, and has no certificate.
type Follower struct {
	localState
	name         string
	trust        *followerTrust
	receiver     *follower.StoreReceiver
	runner       *follower.Runner
	leader       checkedLeader
	registration *registration
	// siteNamedBy is nil until the first upstream has named the site of this run. It then has that node's name; see
	// acceptSite.
	siteNamedBy atomic.Pointer[string]
	// contradicted signals that an upstream's position does not fit the store.
	contradicted chan struct{}
}

// OpenFollower loads a follower's state. Of config it uses the data directory and the settings of reads. The
// caller must then call Run, which releases the directory.
func OpenFollower(config Config, upstream FollowerConfig) (*Follower, error) {
	config.Role = peer.Follower
	f := &Follower{contradicted: make(chan struct{}, 1)}
	f.localState = localState{config: config.withDefaults(), startTime: time.Now(), feed: f}
	if err := f.openParts(&upstream); err != nil {
		return nil, errors.Join(err, f.closeParts())
	}
	return f, nil
}

func (f *Follower) openParts(config *FollowerConfig) error {
	upstreams, err := config.resolveSettings()
	if err != nil {
		return err
	}
	f.name = config.Name
	if err := f.holdLock(f.config.lockDataDirectory()); err != nil {
		return err
	}
	if f.trust, err = loadFollowerTrust(f.config.DataDirectory, config.AuthorityFile); err != nil {
		return err
	}
	site, isSiteKnown, err := loadFollowerSite(f.config.DataDirectory)
	if err != nil {
		return err
	}
	f.lacksSite.Store(!isSiteKnown)
	if inherited := f.config.Inheritance; inherited != nil && isSiteKnown {
		f.siteNamedBy.Store(inherited.SiteNamedBy)
	}
	if err := f.openStoreWithHooks(store.Options{
		BeforeReplace: f.saveLostWrites, BeforeDiscard: f.saveLostWrites, AllowsScope: true,
	}); err != nil {
		return err
	}
	if err := f.openApplier(applier.Config{}); err != nil {
		return err
	}
	f.receiver = &follower.StoreReceiver{
		Store: f.store, Applier: f.applier, Verifier: f.trust,
		HasDiverged: func() bool { return f.divergence.hasDiverged(f.store) },
		OnLostHead:  f.divergence.recordDivergence,
	}
	f.registration = newRegistration(f, config.Ephemeral)
	f.runner = follower.NewRunner(follower.Config{
		CompletePoll: f.registration.completePoll, OnPollResponse: f.registration.handlePollResponse,
		Name: f.name, Upstreams: upstreams, TLS: config.TLS, GetToken: config.GetToken, Receiver: f.receiver,
		GetTLS:       config.GetTLS,
		GetClusterID: f.trust.getClusterID, AcceptHello: f.acceptHello, Logger: f.config.Logger,
		OnContradiction: func() { syncutil.Notify(f.contradicted) },
	})
	f.store.SetCheckpointSource(f.runner)
	router := forward.NewFollowerRouter(f.runner.GetUpstream, f.callLeader)
	f.leader = checkedLeader{Router: router, state: &f.localState}
	return f.startService(service.Config{
		Node: f, Leader: f.leader, Fleet: service.UpstreamFleet{Runner: f.runner}, ClusterID: f.trust.getClusterID(),
		Site: site,
	}, follower.SourceConfig{
		Name: f.name, GetAuthorities: f.trust.authorities.Load, RequestCheckpoint: f.runner.RequestCheckpoint,
		ListSources: f.runner.ListSources,
	})
}

// CheckFollower does the part of OpenFollower that does not change dataDirectory.
func CheckFollower(dataDirectory string, config FollowerConfig) error {
	if _, err := config.resolveSettings(); err != nil {
		return err
	}
	clusterID, err := readClusterID(dataDirectory)
	if clusterID != "" { // Otherwise the authority file would be recorded as the directory's cluster.
		_, err = loadFollowerTrust(dataDirectory, config.AuthorityFile)
	}
	_, _, siteErr := loadFollowerSite(dataDirectory)
	return cmp.Or(err, siteErr, checkWritable(dataDirectory))
}

// resolveSettings validates c, and replaces each missing setting with its default.
func (c *FollowerConfig) resolveSettings() (upstreams []*url.URL, err error) {
	upstreams, err = c.parseUpstreams()
	if err == nil && c.Name == "" {
		c.Name, err = os.Hostname()
	}
	if c.Ephemeral = cmp.Or(c.Ephemeral, registry.DefaultTimeout); err == nil {
		err = service.ValidateFollower(c.Name, c.Ephemeral)
	}
	return upstreams, err
}

func (c *FollowerConfig) parseUpstreams() (upstreams []*url.URL, err error) {
	if len(c.Upstreams) == 0 {
		return nil, errors.New("a follower needs at least one upstream")
	}
	for _, upstream := range c.Upstreams {
		base, err := apitypes.ParseEndpoint(upstream, c.TLS != nil || c.GetTLS != nil)
		if err != nil {
			return nil, fmt.Errorf("upstream: %w", err)
		}
		parsed, _ := url.Parse(base) // ParseEndpoint has parsed it.
		upstreams = append(upstreams, parsed)
	}
	return upstreams, nil
}

func (f *Follower) acceptHello(hello follower.Hello) error {
	err := f.trust.acceptAuthorities(hello.Authorities)
	f.service.SetClusterID(f.trust.getClusterID())
	if err != nil {
		return err
	}
	return f.acceptSite(&hello)
}

// callLeader is a forward.UpstreamCaller. An upstream that refuses the follower, as for a revoked token, has
// not judged the client's request. So the client gets NoQuorum, and tries another node.
func (f *Follower) callLeader(ctx context.Context, upstream string, request []byte) ([]byte, error) {
	response, err := f.runner.CallUpstream(ctx, upstream, follower.MethodLeader, request)
	if errors.Is(err, follower.ErrNotAttempted) && errcode.Of(err) != errcode.Overloaded {
		return nil, errcode.New(errcode.NoQuorum, "cannot reach the leader through %s: %v", upstream, err)
	}
	return response, err
}

// Run follows until ctx ends or a part fails, and then closes the follower.
func (f *Follower) Run(ctx context.Context) error {
	parts := append(f.listLocalParts(), f.runner.Run, f.checkContradictions,
		f.repeatTask("compare the log with the leader's", leaderInterval, f.resolveContradiction),
		f.repeatTask("repeat lost revocations", receiptInterval, func(ctx context.Context) error {
			if f.store.GetScope() != nil {
				return nil
			}
			return f.submitReceipts(ctx, "", f.SendReceipt)
		}),
		f.offerBlocks,
		f.registration.recoverRenderers, f.registration.answerDigestRequests,
		f.repeatTask("reload the cluster's authorities", settingsInterval, f.trust.reloadAuthorityFile),
		f.repeatTask("train a compression table", settingsInterval, f.receiver.TrainTable),
		f.repeatTask("repair damaged chunks", chunkRepairInterval, func(ctx context.Context) error {
			return f.receiver.RepairChunks(ctx, f.runner)
		}))
	if f.config.IsolationFile != "" {
		parts = append(parts, f.repeatTask("poll the isolation file", isolationInterval, func(context.Context) error {
			_, err := os.Stat(f.config.IsolationFile)
			f.runner.SetIsolated(err == nil)
			return nil
		}))
	}
	group, partContext := errgroup.WithContext(ctx)
	for _, runPart := range parts {
		group.Go(func() error { return runPart(partContext) })
	}
	err := group.Wait()
	// One that has failed still belongs to its site, whose checks must notice. So does one that hands over.
	if ctx.Err() != nil && !f.isHandingOver.Load() {
		f.registration.leaveSite(ctx)
	}
	return errors.Join(err, f.closeParts())
}

// checkContradictions lets the leader decide whether the store has diverged; see checkedLeader.
func (f *Follower) checkContradictions(ctx context.Context) error {
	for syncutil.Wait(ctx, f.contradicted) {
		if !f.divergence.hasDiverged(f.store) {
			callContext, cancel := context.WithTimeout(ctx, service.DefaultReadTimeout)
			_, _ = f.leader.ReadPosition(callContext) // The next poll repeats a contradiction that stays.
			cancel()
		}
	}
	return nil
}

// resolveContradiction asks the leader about a block that did not follow the store, since its upstream may be the one
// that has diverged.
func (f *Follower) resolveContradiction(ctx context.Context) error {
	if f.findContradiction() == nil || f.divergence.hasDiverged(f.store) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, service.DefaultReadTimeout)
	defer cancel()
	return f.leader.compareStore(ctx, true, func(block.Position) {}) // The block has ended its session.
}

// SendReceipt implements service.ReceiptRelay.
func (f *Follower) SendReceipt(ctx context.Context, receipt system.RevocationReceipt) error {
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	request, err := json.Marshal(receipt)
	if err == nil {
		_, err = f.runner.Call(ctx, follower.MethodReceipt, request)
	}
	return err
}

// saveLostWrites is store.Options.BeforeReplace and BeforeDiscard. A site may have only followers, so one
// can hold the last copy of writes that the voters have lost.
func (f *Follower) saveLostWrites(replaced, next *store.View) error {
	const advice = "free disk space, or save them with `epilog backup --allow-stale` and empty the data directory"
	if replaced.GetScope() != nil {
		return nil // A restore from such a backup would delete every other key, and it would outlast a narrower scope.
	}
	if next == nil {
		// The state must make room before the snapshot shows what it lacks, so only a plain repair may go on.
		position := replaced.Position()
		if f.divergence.coversPosition(position) || f.getKnownHistory() > position.History {
			return f.reportLostWritesFailure(errors.New("the disk cannot hold both states"), advice)
		}
		return nil
	}
	later, err := loadLineage(next)
	if err == nil && next.GetScope() == nil { // A scoped state lacks the records that a receipt is compared with.
		err = f.saveLostReceipts(replaced, next)
	}
	if err != nil {
		return err
	}
	if f.hasForked(replaced, later) || f.savesWritesAt(replaced.Position(), later) {
		err = f.writeLostState(replaced)
	}
	return f.reportLostWritesFailure(err, advice)
}

// GetLostRange implements service.LostRangeHolder.
func (f *Follower) GetLostRange() follower.LostRange { return f.runner.GetLostRange() }

// Staleness implements feed.
func (f *Follower) Staleness() (bound time.Duration, isKnown bool) {
	return f.limitStaleness(f.runner.Staleness())
}

func (f *Follower) requestCheckpoint(sequence uint64) { f.runner.RequestCheckpoint(sequence) }

func (f *Follower) isCurrent() bool {
	return f.runner.MatchesUpstream() && (f.config.ServeStaleOnStart || f.isConfirmedSinceStart())
}

func (f *Follower) describeUnreachability() string {
	if stats := f.runner.Stats(); stats.Upstream == "" && stats.Failures != "" {
		return "no upstream is usable: " + stats.Failures
	}
	return ""
}

func (f *Follower) getKnownHistory() uint64 {
	return max(f.runner.Stats().KnownHead.History, f.store.Head().History)
}
