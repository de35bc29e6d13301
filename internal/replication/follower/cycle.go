package follower

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// Followers may be each other's fallback, and one may list itself. The streams must still form no cycle, because each
// follower passes the calls of those below it to its own upstream, and a call in a cycle would take one more connection
// with each round.
//
// So each Status names the followers from which its sender has the log, and a follower refuses an upstream that names
// it. Two may select each other at the same moment, and learn of that only from the next Status. For that interval
// each call also names the followers that it has passed, and none passes it on twice.

// callersHeader has the ID of each follower that has sent or passed on a request, separated by spaces.
const callersHeader = "Epilog-Follower"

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

// ListSources is SourceConfig.ListSources on a follower.
func (r *Runner) ListSources() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.session == nil {
		return []string{r.id}
	}
	return append([]string{r.id}, r.session.sources...)
}
