package follower

import (
	"bytes"
	"context"
	"errors"
	"net/http"

	"github.com/hulvane/epilog/internal/model/errcode"
)

// RelayRequest makes one attempt to send a client's request to the current upstream. target is its path and query.
// It adds no token, so header must hold the client's. The caller closes the body of the response. Its errors have
// codes with which a client repeats the request, and so reaches the next upstream.
func (r *Runner) RelayRequest(
	ctx context.Context, method, target string, header http.Header, body []byte,
) (response *http.Response, err error) {
	id := r.GetUpstream()
	r.mutex.Lock()
	to, session := r.findEndpoint(id), r.session
	r.mutex.Unlock()
	isRead := method == http.MethodGet || method == http.MethodHead
	if to == nil {
		return nil, errcode.New(errcode.NotReady, "this follower cannot ask its upstream: none is reachable")
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer func() {
		if err != nil {
			cancel(err)
		}
	}()
	if isRead && session != nil {
		// A wait at an upstream that has paused must not outlast the stream. A change is left to its own timeout,
		// because it may itself end the stream, as a new scope does.
		defer context.AfterFunc(session.lifetime, func() { cancel(errors.New("the stream has ended")) })()
	}
	request, err := http.NewRequestWithContext(ctx, method, to.base.String()+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	response, err = r.exchangeHTTP(to, request)
	switch {
	case err == nil:
		return response, nil
	case isRead || errors.Is(err, ErrNotAttempted):
		return nil, errcode.New(errcode.NotReady, "this follower cannot ask its upstream %s: %v", id, err)
	}
	return nil, errcode.New(errcode.OutcomeUnknown, "the upstream %s has not answered: %v", id, err)
}
