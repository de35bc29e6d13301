package forward

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// routePollInterval adds at most this to the write gap at a failover.
	routePollInterval = 20 * time.Millisecond
	// probeTimeout covers a handshake and a relayed call between the farthest regions.
	probeTimeout = time.Second
	// detourLifetime exceeds a search, so a detour that is in use never expires.
	detourLifetime = 4*probeTimeout + routePollInterval
)

// path is the first hop of a request. The zero path is unknown.
type path struct {
	Route
	// isRelay is set if the voter at Address may pass the request on to the leader.
	isRelay bool
}

// pathFinder searches for a path to the leader while any request needs one. It is
// safe for concurrent use.
type pathFinder struct {
	getRoute func() Route
	// listVoters and listTunnels may be nil.
	listVoters, listTunnels func() []netip.AddrPort
	// probePath reports whether a leader answers through the path.
	probePath func(context.Context, path) bool

	mutex sync.Mutex
	// userCount counts the waiting requests and the watched calls.
	userCount int
	isRunning bool
	detour    detour
	// found is closed and cleared when a probe succeeds or the route changes.
	found chan struct{}
	// watched holds a context for each path with slow calls. It ends once another
	// path has replaced that one.
	watched map[path]watchedPath
}

// detour is a path that answered in place of route.
type detour struct {
	path      path
	route     Route
	expiresAt time.Time
}

type watchedPath struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// getPath returns the path for a new attempt.
func (f *pathFinder) getPath() path {
	route := f.getRoute()
	if route.IsLocal {
		return path{Route: route}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	current := f.getPathLocked(route)
	if current != (path{Route: route}) {
		f.startLocked() // The search renews the detour, or ends it once route answers.
	}
	return current
}

func (f *pathFinder) getPathLocked(route Route) path {
	if f.detour.route == route && time.Now().Before(f.detour.expiresAt) {
		return f.detour.path
	}
	return path{Route: route}
}

// waitForPath waits until it is time to retry a request that did not succeed on the
// path failed. It returns false if ctx ends first.
func (f *pathFinder) waitForPath(ctx context.Context, failed path) bool {
	f.mutex.Lock()
	if f.found == nil {
		f.found = make(chan struct{})
	}
	found := f.found
	f.userCount++
	f.startLocked()
	f.mutex.Unlock()
	defer f.removeUser()
	if current := f.getPath(); current != failed && current != (path{}) {
		return ctx.Err() == nil
	}
	select {
	case <-found:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// waitForReplacement waits until another path has replaced used, or ctx ends.
func (f *pathFinder) waitForReplacement(ctx context.Context, used path) {
	f.mutex.Lock()
	watched, isWatched := f.watched[used]
	if !isWatched {
		watched.ctx, watched.cancel = context.WithCancel(context.Background())
		f.watched[used] = watched
	}
	f.userCount++
	f.startLocked()
	f.mutex.Unlock()
	defer f.removeUser()
	select {
	case <-watched.ctx.Done():
	case <-ctx.Done():
	}
}

func (f *pathFinder) removeUser() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.userCount--
	if f.userCount == 0 {
		clear(f.watched)
	}
}

func (f *pathFinder) startLocked() {
	if !f.isRunning {
		f.isRunning = true
		go f.runSearches()
	}
}

// runSearches repeats the search until no request needs it.
func (f *pathFinder) runSearches() {
	ticker := time.NewTicker(routePollInterval)
	defer ticker.Stop()
	for route, isNeeded := f.getRoute(), true; isNeeded; {
		route = f.superviseSearch(route, ticker.C)
		f.mutex.Lock()
		f.isRunning = f.userCount > 0
		isNeeded = f.isRunning
		f.mutex.Unlock()
	}
}

// superviseSearch runs one search for route, and abandons it if the route changes.
// It returns the route at the first tick after either.
func (f *pathFinder) superviseSearch(route Route, ticks <-chan time.Time) Route {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	results := make(chan path, 1)
	go func() { results <- f.searchPath(ctx, route) }()
	for isSearching := true; ; {
		select {
		case answered := <-results:
			isSearching = false
			f.publishPath(route, answered)
		case <-ticks:
			current := f.getRoute()
			if current != route {
				f.publishPath(current, path{Route: current})
			} else {
				f.cancelReplacedCalls(current)
			}
			if current != route || !isSearching {
				return current
			}
		}
	}
}

// searchPath returns a path through which the leader answers, or the zero path. It
// prefers route, and then the paths in use, because a change repeats the slow calls.
func (f *pathFinder) searchPath(ctx context.Context, route Route) path {
	f.mutex.Lock()
	inUse := append(slices.Collect(maps.Keys(f.watched)), f.getPathLocked(route))
	f.mutex.Unlock()
	isProbed := map[path]bool{{}: true}
	for _, candidates := range [][]path{{{Route: route}}, inUse, listRelayPaths(f.listVoters),
		listRelayPaths(f.listTunnels)} {
		if answered := f.probePaths(ctx, candidates, isProbed); answered != (path{}) {
			return answered
		}
	}
	return path{}
}

func listRelayPaths(listAddresses func() []netip.AddrPort) (relays []path) {
	if listAddresses == nil {
		return nil
	}
	for _, address := range listAddresses() {
		relays = append(relays, path{Route: Route{Address: address}, isRelay: true})
	}
	return relays
}

// probePaths returns the first of candidates to answer, or the zero path. It skips
// those in isProbed, and adds the others.
func (f *pathFinder) probePaths(ctx context.Context, candidates []path, isProbed map[path]bool) path {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	results, probeCount := make(chan path, len(candidates)), 0
	for _, candidate := range candidates {
		if isProbed[candidate] {
			continue
		}
		isProbed[candidate] = true
		probeCount++
		go func() {
			if f.probePath(ctx, candidate) {
				results <- candidate
			} else {
				results <- path{}
			}
		}()
	}
	for range probeCount {
		if answered := <-results; answered != (path{}) {
			return answered
		}
	}
	return path{}
}

// publishPath makes next the path while the node's route is route, and wakes the
// waiting requests. The zero path only ends a detour.
func (f *pathFinder) publishPath(route Route, next path) {
	f.mutex.Lock()
	f.detour = detour{}
	if next != (path{}) {
		f.detour = detour{path: next, route: route, expiresAt: time.Now().Add(detourLifetime)}
		if f.found != nil {
			close(f.found)
			f.found = nil
		}
	}
	f.mutex.Unlock()
	f.cancelReplacedCalls(route)
}

// cancelReplacedCalls ends the slow calls along other paths than the current one,
// because a dead leader never responds. An unknown path proves nothing: a node that
// misses heartbeats forgets a live leader.
func (f *pathFinder) cancelReplacedCalls(route Route) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	current := f.getPathLocked(route)
	for used, watched := range f.watched {
		if current != used && current != (path{}) {
			watched.cancel()
			delete(f.watched, used)
		}
	}
}
