package node

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/fleet"
	"github.com/hulvane/epilog/internal/service/registry"
)

const (
	// leaveTimeout bounds how long an upstream that does not answer delays a stop.
	leaveTimeout = time.Second
	// digestRequestLifetime is how long a request outlasts its last mention, which each poll of a standby renews.
	digestRequestLifetime = 3 * time.Second
	recoveryRetryInterval = 100 * time.Millisecond
	// forwardIntervalPerFollower spaces the reports on the followers below, up to maxForwardInterval, so
	// that a large site behind a narrow link spends little of it on them.
	forwardIntervalPerFollower, maxForwardInterval = 25 * time.Millisecond, time.Second
)

// registration is a follower's side of package registry: its reports, and the digests that verify asks for.
type registration struct {
	follower *Follower
	// instance and startedAt outlast a reload.
	instance  uint64
	startedAt time.Time
	server    serverIdentity
	// twins is registry.Follower.Twins, and servedSite the site in the last report.
	twins      atomic.Pointer[[]uint64]
	servedSite atomic.Pointer[string]
	timeout    time.Duration
	digester   *fleet.Digester
	// requests passes the upstreams' digest requests to answerDigestRequests.
	requests chan []registry.DigestRequest

	// mutex guards the fields below.
	mutex       sync.Mutex
	digests     []registry.Digest
	forwardedAt time.Time
	// knownBelow has the Instance of each follower below at the last poll. grewAt is when it last gained one.
	knownBelow map[uint64]bool
	grewAt     time.Time
}

func newRegistration(f *Follower, timeout time.Duration) *registration {
	var twins []uint64
	instance, startedAt := rand.Uint64(), f.startTime
	if inherited := f.config.Inheritance; inherited != nil {
		instance, startedAt, twins = inherited.Instance, startedAt.Add(-inherited.Uptime), inherited.Twins
	}
	r := &registration{
		follower: f, instance: instance, timeout: timeout, digester: fleet.NewDigester(f.store),
		requests: make(chan []registry.DigestRequest, 1), startedAt: startedAt,
		server: loadServerIdentity(f.config.DataDirectory, instance, startedAt),
	}
	r.twins.Store(&twins)
	r.servedSite.Store(new(""))
	return r
}

// describeSelf completes report with the renderers. It leaves the site to the upstream, which takes it from the token.
func (r *registration) describeSelf(report *apitypes.Status, isStopping bool, now time.Time) registry.Follower {
	self := registry.Follower{
		Name: r.follower.name, Instance: r.instance, Timeout: r.timeout, StartedAt: r.startedAt, HeardAt: now,
		ServerID: r.server.ID, ServerCreatedAt: r.server.CreatedAt, Report: report, Twins: *r.twins.Load(),
		EarlierStarts: r.server.listEarlierStarts(now),
	}
	r.follower.service.DescribeRenderers(&self, isStopping)
	self.Revision = r.follower.service.GetRegistryRevision()
	return self
}

// completePoll is follower.Config.CompletePoll.
func (r *registration) completePoll(poll *follower.PollRequest) {
	now := time.Now()
	self := r.describeSelf(new(r.follower.service.GetStatus()), false, now)
	r.servedSite.Store(new(self.Report.Site))
	below := r.listBelow(now)
	r.mutex.Lock()
	self.Digests = slices.Clone(r.digests)
	if !poll.IsStandby {
		below = r.selectForwardedLocked(below, now)
	}
	r.mutex.Unlock()
	poll.Servers = fleet.EncodeFollowers(append(below, self), now)
}

// selectForwardedLocked returns below, or nil if a poll of the current upstream at now may omit it.
//
// An omitted follower that the upstream knows only delays a wait. An unknown one would let the wait pass on this
// follower's own report. So after a new one, every poll has the list for maxForwardInterval, since one may be lost.
func (r *registration) selectForwardedLocked(below []registry.Follower, now time.Time) []registry.Follower {
	known := make(map[uint64]bool, len(below))
	for i := range below {
		if known[below[i].Instance] = true; !r.knownBelow[below[i].Instance] {
			r.grewAt = now
		}
	}
	r.knownBelow = known
	interval := min(time.Duration(len(below))*forwardIntervalPerFollower, maxForwardInterval)
	if now.Sub(r.forwardedAt) < interval && now.Sub(r.grewAt) >= maxForwardInterval {
		return nil
	}
	r.forwardedAt = now
	return below
}

// listBelow omits the entries that say nothing new: those from the file, which the nodes above have kept
// themselves, and those whose timeout has passed there too.
func (r *registration) listBelow(now time.Time) []registry.Follower {
	return slices.DeleteFunc(r.follower.followers.ListFollowers(now), func(entry registry.Follower) bool {
		return entry.IsLoaded || now.Sub(entry.HeardAt) >= entry.Timeout
	})
}

// leaveSite tells every upstream that this process has ended. If none hears it, the entry expires instead.
// It also does while a rendered file is registered, because the proxy may keep running, and can get no later change.
func (r *registration) leaveSite(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	now := time.Now()
	self := r.describeSelf(&apitypes.Status{RenderersIncomplete: r.follower.service.IsSuccessionPending()}, true, now)
	renderers := self.Report.Renderers
	if self.HasLeft, self.HasStopped = len(renderers) == 0, len(renderers) > 0; self.HasStopped {
		self.Report.Name, self.Report.Site = self.Name, *r.servedSite.Load()
		self.Report.NotReadyReason = "it was stopped while files were registered there"
		r.follower.config.Logger.Warn("the follower stays registered for its rendered files; to remove the server "+
			"at once, run `epilog site forget-render` for each before the stop", "ephemeral", r.timeout)
	}
	servers := fleet.EncodeFollowers(append(r.listBelow(now), self), now)
	r.follower.runner.SendLastPoll(ctx, &follower.PollRequest{Name: self.Name, IsStandby: true, Servers: servers})
}

// AbandonHandover does what Run has left out after KeepLocks, for a process that stops instead.
func (f *Follower) AbandonHandover(ctx context.Context) { f.registration.leaveSite(ctx) }

// AbandonHandover does nothing.
func (*Node) AbandonHandover(context.Context) {}

// recoverRenderers runs until the registry is complete.
func (r *registration) recoverRenderers(ctx context.Context) error {
	self, service := r.describeSelf(&apitypes.Status{}, false, time.Now()), r.follower.service
	if inherited := r.follower.config.Inheritance; inherited != nil && !inherited.IsSuccessionPending {
		service.SkipSuccession()
	}
	setTwins := func(twins []uint64) { r.twins.Store(&twins) }
	for service.IsSuccessionPending() && service.CompleteSuccession(ctx, &self, setTwins) != nil {
		if !syncutil.Sleep(ctx, recoveryRetryInterval) {
			return nil
		}
	}
	r.follower.runner.PollNow()
	return nil
}

// handlePollResponse is follower.Config.OnPollResponse.
func (r *registration) handlePollResponse(status *follower.Status) {
	var requests []registry.DigestRequest
	if json.Unmarshal(status.DigestRequests, &requests) == nil {
		select {
		case r.requests <- requests:
		default: // The next response repeats them.
		}
	}
}

// answerDigestRequests starts each request once, and cancels it when the upstreams no longer repeat it.
func (r *registration) answerDigestRequests(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var expiries sync.Map
	for {
		select {
		case <-ctx.Done():
			return nil
		case requests := <-r.requests:
			for _, request := range requests {
				if expiry, isKnown := expiries.Load(request.ID); isKnown {
					expiry.(*time.Timer).Reset(digestRequestLifetime)
					continue
				}
				requestContext, cancel := context.WithCancel(ctx)
				expiries.Store(request.ID, time.AfterFunc(digestRequestLifetime, cancel))
				tasks.Go(func() {
					defer cancel()
					defer expiries.Delete(request.ID)
					r.answerDigestRequest(requestContext, &request)
				})
			}
		}
	}
}

// answerDigestRequest passes request on to the followers below, and offers its own digest until ctx ends.
func (r *registration) answerDigestRequest(ctx context.Context, request *registry.DigestRequest) {
	f := r.follower
	defer f.followers.AddDigestRequest(*request)()
	if slices.Contains(request.Instances, r.instance) {
		digest := r.digester.ComputeDigest(ctx, request, f.listStoredPrefixes(), f.service.GetStatus)
		r.mutex.Lock()
		r.digests = append(r.digests, digest)
		r.mutex.Unlock()
		f.runner.PollNow()
	}
	<-ctx.Done()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.digests = slices.DeleteFunc(r.digests, func(d registry.Digest) bool { return d.RequestID == request.ID })
}

// listStoredPrefixes returns nil unless the follower is scoped.
func (f *Follower) listStoredPrefixes() []string {
	if scope := f.store.GetScope(); scope != nil {
		return scope.GetPrefixes()
	}
	return nil
}
