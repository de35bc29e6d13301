package follower

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/model/errcode"
)

// Followers may be each other's fallback, and one may list itself. The streams must still form no cycle, because each
// follower passes the calls of those below it to its own upstream, and a call in a cycle would take one more connection
// with each round.
//
// So each Status names the followers from which its sender has the log, and a follower refuses an upstream that names
// it. Two may select each other at the same moment, and learn of that only from the next Status. For that interval
// each call also names the followers that it has passed, and none passes it on twice.
//
// A follower of 40c47cac does neither, so a cycle through one cannot be seen. Its calls are limited in number instead.
// The limit is low while this follower is stale, which a cycle soon makes it, because no log enters one.

// callersHeader has the ID of each follower that has sent or passed on a request, separated by spaces.
const callersHeader = "Epilog-Follower"

// These limit the concurrent calls that a follower passes on for those that name no caller.
const maxUnnamedCallCount, maxStaleUnnamedCallCount = 256, 32

var (
	errUpstreamIsBelow = errors.New("the upstream takes its log from this follower, or is this follower")
	errCallHasLooped   = fmt.Errorf("%w: it has returned to this follower through its upstreams", ErrNotAttempted)
)

type callersKey struct{}

// WithCallers returns the context in which to serve a follower's request with header.
func WithCallers(ctx context.Context, header http.Header) context.Context {
	return context.WithValue(ctx, callersKey{}, strings.Fields(header.Get(callersHeader)))
}

// addCallers fails if the context of request is that of a call which r has already passed on.
func (r *Runner) addCallers(request *http.Request) error {
	callers, _ := request.Context().Value(callersKey{}).([]string)
	if slices.Contains(callers, r.id) {
		return errCallHasLooped
	}
	request.Header.Set(callersHeader, strings.Join(append(slices.Clone(callers), r.id), " "))
	return nil
}

// admitCall counts a call in ctx that a follower of 40c47cac has sent. Call release unless it fails.
func (r *Runner) admitCall(ctx context.Context) (release func(), err error) {
	if callers, isPassedOn := ctx.Value(callersKey{}).([]string); !isPassedOn || len(callers) > 0 {
		return func() {}, nil
	}
	limit := int64(maxUnnamedCallCount)
	if staleness, isKnown := r.Staleness(); !isKnown || staleness > slowStaleness {
		limit = maxStaleUnnamedCallCount
	}
	release = func() { r.unnamedCallCount.Add(-1) }
	if r.unnamedCallCount.Add(1) > limit {
		release()
		return nil, errcode.New(errcode.Overloaded, "follower %s passes on at most %d requests of older followers at "+
			"once; its upstreams may form a cycle", r.config.Name, limit)
	}
	return release, nil
}

// ListSources is SourceConfig.ListSources on a follower.
func (r *Runner) ListSources() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.session == nil {
		return []string{r.id}
	}
	return append([]string{r.id}, r.session.sources...)
}
