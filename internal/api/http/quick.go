package http

import (
	"errors"
	"net/http"
	"slices"
	"sync"
)

// quickPatterns are those of the GET routes that a proxy calls for each of its requests. Each is one lookup.
var quickPatterns = []string{keyPattern, "/v1/authorize*", "/v1/match/prefix", "/v1/match/cidr"}

// maxQuickItemSize keeps even an item whose every byte needs a JSON escape below writeSize, so it is not streamed.
const maxQuickItemSize = 8 << 10

// errNotQuick ends TryServeHTTP before a step that may wait, or that has an effect.
var errNotQuick = errors.New("the request needs ServeHTTP")

// quickExchanges holds those of TryServeHTTP, which starts nothing that could outlast it.
var quickExchanges = sync.Pool{New: func() any { return new(exchange) }}

// TryServeHTTP implements http1.QuickHandler. It runs the same code as ServeHTTP, but gives up at any error. So a
// min_index that the node has reached is quick, and one that it has not fails here at once and waits there.
func (h *Handler) TryServeHTTP(writer http.ResponseWriter, request *http.Request) (isServed bool) {
	for _, candidate := range h.quickRoutes {
		if wildcard, isMatch := matchPattern(candidate.pattern, request.URL.Path); isMatch {
			x := quickExchanges.Get().(*exchange)
			h.startExchange(x, writer, request)
			x.selectRoute(candidate, wildcard)
			x.isQuick = true
			if isServed = h.serveRoute(x, candidate) == nil; isServed {
				h.requestCount.Add(1)
			}
			quickExchanges.Put(x)
			return isServed
		}
	}
	return false
}

func listQuickRoutes(routes []route) (quick []*route) {
	for i := range routes {
		if routes[i].method == http.MethodGet && slices.Contains(quickPatterns, routes[i].pattern) {
			quick = append(quick, &routes[i])
		}
	}
	return quick
}

// checkQuickQuery refuses the parameters that make a read ask the leader or build a past state.
func (x *exchange) checkQuickQuery() error {
	if x.isQuick && (x.query.Has("consistency") || x.query.Has("index")) {
		return errNotQuick
	}
	return nil
}

// checkQuickSize refuses an item of size bytes if its response might have to wait for the client, or for memory.
func (x *exchange) checkQuickSize(size int) error {
	if x.isQuick && size > maxQuickItemSize {
		return errNotQuick
	}
	return nil
}

// MayWaitForDisk implements http1.QuickHandler.
func (h *Handler) MayWaitForDisk() bool { return h.service.IsPaging() }
