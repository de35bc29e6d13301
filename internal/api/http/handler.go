package http

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/base/timeslice"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/store"
)

// Config configures a Handler.
type Config struct {
	Service *service.Service
	// IsLoopback says that only local processes can connect. They may then read the
	// node's status and the prefixes of anonymous-read without a token.
	IsLoopback bool
	// IsWildcard says that the listener has every address. A connection to loopback then counts as IsLoopback.
	IsWildcard bool
	Mounts     []Mount
	// NewLatencyRecorder, if set, is called once for each endpoint, such as
	// "GET /v1/kv/*". Its result receives the duration of each request.
	NewLatencyRecorder func(endpoint string) func(time.Duration)
	// ObserveWatch, if set, is called with the context of each request that has opened a watch.
	ObserveWatch func(context.Context)
	// ObserveFollower is the same for a request that streams to a follower.
	ObserveFollower func(context.Context) FollowerConnection
}

// Mount attaches a handler for GET and HEAD requests.
type Mount struct {
	// Pattern is a path. A final "*" matches any remainder.
	Pattern string
	Access  Access
	Handler http.Handler
}

// Access is who may use a route.
type Access uint8

// The access rules. The zero value is the strictest.
const (
	AccessAdmin Access = iota
	// AccessOwner is for the routes that change the policy of a prefix. The service checks which prefix.
	AccessOwner
	AccessBackup
	AccessWriter
	AccessReader
	// AccessFollower is for the routes that replicate to a follower.
	AccessFollower
	// AccessRoster is for the routes that describe other nodes.
	AccessRoster
	// AccessStatus is for the routes that hold no stored data. They are open on loopback.
	AccessStatus
	// AccessPublic needs no token, so the route must reveal nothing about the cluster.
	AccessPublic
)

type route struct {
	method string
	// pattern is a path with at most one "*", which matches any bytes.
	pattern string
	access  Access
	// parameters lists the query parameters. Any other is refused, because a
	// misspelled min_index would silently weaken a read.
	parameters []string
	serve      func(*exchange) error
	// isMount leaves the query to the mounted handler.
	isMount bool
	// isSubrequest marks a route that a proxy calls with parts of its own client's request; see authorize.go.
	isSubrequest bool
	// recordLatency is nil without Config.NewLatencyRecorder.
	recordLatency func(time.Duration)
}

// Handler is an http.Handler. It does its own routing, because http.ServeMux
// cleans paths and keys are never normalized.
type Handler struct {
	service         *service.Service
	isLoopback      bool
	isWildcard      bool
	routes          []route
	quickRoutes     []*route
	observeWatch    func(context.Context)
	observeFollower func(context.Context) FollowerConnection
	// requestCount and errorCounts count all requests and the failed ones.
	requestCount atomic.Uint64
	errorCounts  map[errcode.Code]*atomic.Uint64
	refusals     *refusalPacer
}

// New returns a Handler.
func New(config Config) *Handler {
	h := &Handler{
		service: config.Service, isLoopback: config.IsLoopback, isWildcard: config.IsWildcard,
		routes:      buildRoutes(),
		errorCounts: map[errcode.Code]*atomic.Uint64{}, observeWatch: config.ObserveWatch,
		observeFollower: config.ObserveFollower, refusals: newRefusalPacer(),
	}
	for code := range statusByCode {
		h.errorCounts[code] = new(atomic.Uint64)
	}
	for _, mount := range config.Mounts {
		serve := func(x *exchange) error {
			if mount.Access != AccessAdmin { // A profile takes as long as the administrator asks for.
				x.renewWriteDeadline()
			}
			mount.Handler.ServeHTTP(x.writer, x.request)
			return nil
		}
		h.routes = append(h.routes,
			route{method: http.MethodGet, pattern: mount.Pattern, access: mount.Access, isMount: true, serve: serve})
	}
	if config.NewLatencyRecorder != nil {
		for i, timed := range h.routes {
			h.routes[i].recordLatency = config.NewLatencyRecorder(timed.method + " " + timed.pattern)
		}
	}
	h.quickRoutes = listQuickRoutes(h.routes)
	return h
}

// Stats holds a Handler's counters.
type Stats struct {
	Requests uint64
	Errors   map[errcode.Code]uint64
}

// Stats returns the current counters.
func (h *Handler) Stats() Stats {
	stats := Stats{Requests: h.requestCount.Load(), Errors: map[errcode.Code]uint64{}}
	for code, count := range h.errorCounts {
		stats.Errors[code] = count.Load()
	}
	return stats
}

// exchange is one request and its response.
type exchange struct {
	service *service.Service
	writer  http.ResponseWriter
	request *http.Request
	caller  *service.Caller
	access  Access
	// isSubrequest is that of the route.
	isSubrequest bool
	// isQuick is set during TryServeHTTP, when nothing may wait.
	isQuick bool
	// wildcard is the decoded part of the path that the route's "*" matched.
	wildcard      string
	query         query
	preconditions preconditions
	reservation   budget.Reservation
	// headerValues backs the values of setHeader.
	headerValues []string
	// maxBodyMemory is the most that the decoded body can take.
	maxBodyMemory int
	// responseMemory is the part of reservation that reserveResponse has added.
	responseMemory int
	// view is the state that the response keeps in memory, or nil. releaseStream is set once it is tracked.
	view          *store.View
	releaseStream func()
	// isAborted makes every further write of the response fail.
	isAborted atomic.Bool
	// writtenSize counts the bytes of the response so far.
	writtenSize int
	// task covers the lookups of getItem. isSliced makes it cover the response too. A scan has its own task.
	task     timeslice.Task
	isSliced bool
	// writeTimer measures the writes of the response, which wait for the client.
	writeTimer waitTimer
	// isBodyConsumed is set once the request body has been read to its end.
	isBodyConsumed bool
	bodyDeadline   time.Time
	// refusalDeadline is the latest time for answering that the write is overloaded, or zero before its attempt.
	refusalDeadline time.Time
	// These are Config.ObserveWatch and Config.ObserveFollower.
	observeWatch    func(context.Context)
	observeFollower func(context.Context) FollowerConnection
}

// startExchange overwrites x, and keeps only its storage.
func (h *Handler) startExchange(x *exchange, writer http.ResponseWriter, request *http.Request) {
	writer.Header()["X-Content-Type-Options"] = noSniff
	*x = exchange{
		service: h.service, writer: writer, request: request,
		query: query{parameters: x.query.parameters[:0]}, headerValues: x.headerValues[:0],
		observeWatch: h.observeWatch, observeFollower: h.observeFollower,
	}
}

func (x *exchange) selectRoute(matched *route, wildcard string) {
	x.wildcard, x.access, x.isSubrequest = wildcard, matched.access, matched.isSubrequest
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.requestCount.Add(1)
	x := new(exchange)
	h.startExchange(x, writer, request)
	matched, err := h.findRoute(x)
	if err == nil {
		if err = h.serveRoute(x, matched); err == nil {
			return
		}
		if slices.Contains(matched.parameters, "min_index") && writer.Header()[apitypes.HeaderIndex] == nil {
			x.setFreshness(h.service.GetFreshness())
		} else if x.access == AccessFollower {
			h.service.ReportLostHead(request.Header, writer.Header(), err)
		}
	}
	if count := h.errorCounts[errcode.Of(err)]; count != nil {
		count.Add(1)
	}
	if errcode.Of(err) == errcode.Overloaded && !x.refusalDeadline.IsZero() { // It holds no memory budget any more.
		now := time.Now()
		if delay := h.refusals.computeDelay(now, x.caller.Name(), x.refusalDeadline.Sub(now)); delay > 0 {
			syncutil.Sleep(request.Context(), delay)
		}
	}
	x.sendError(err)
}

func (h *Handler) serveRoute(x *exchange, matched *route) (err error) {
	defer x.reservation.Release()
	defer x.releaseView()
	defer x.task.Finish()
	if matched.recordLatency != nil {
		defer func(start time.Time) {
			if err == nil || !x.isQuick { // Otherwise ServeHTTP follows, and records the request.
				matched.recordLatency(time.Since(start))
			}
		}(time.Now())
	}
	if err := h.authorize(x); err != nil {
		if x.access != AccessFollower || !h.service.AdmitUnknownFollower(x.wildcard, x.request.Header) {
			return x.relayUnstoredToken(err)
		}
		x.caller = nil
	}
	if matched.method != http.MethodGet { // The index of a write belongs to this cluster, as does that of a read.
		x.writer.Header().Set(apitypes.HeaderCluster, h.service.GetClusterID())
	}
	encodedQuery := x.request.URL.RawQuery
	if matched.isSubrequest {
		if encodedQuery, err = x.isolateSubrequest(); err != nil {
			return err
		}
	}
	if !matched.isMount {
		if err := x.query.parseParameters(encodedQuery, matched.parameters); err != nil {
			return err
		}
	}
	if !matched.isSubrequest && (matched.method == http.MethodGet || matched.method == http.MethodDelete) {
		if err := x.skipBody(); err != nil {
			return err
		}
	}
	if err := cmp.Or(x.checkQuickQuery(), x.checkCluster(), x.parsePreconditions(matched)); err != nil {
		return err
	}
	serve := matched.serve
	if x.isQuick { // It neither relays nor waits.
		return serve(x)
	}
	if x.access != AccessFollower && h.service.IsScoped() {
		serve = relayUnstored(serve)
	}
	if x.mayWaitLong(matched) {
		return x.serveWhileTokenIsValid(serve)
	}
	return serve(x)
}

// mayWaitLong reports whether the token must end the waits of the request.
func (x *exchange) mayWaitLong(matched *route) bool {
	switch x.access {
	case AccessWriter: // The leader ends a write, and only it knows the outcome.
		return false
	case AccessReader, AccessFollower: // They check the token after their default wait, and while they stream.
		return x.query.Has("timeout")
	default:
		return x.caller != nil && slices.Contains(matched.parameters, "timeout")
	}
}

// serveWhileTokenIsValid ends the waits of serve with the caller's token.
func (x *exchange) serveWhileTokenIsValid(serve func(*exchange) error) error {
	ctx, cancel := x.service.LimitToToken(x.request.Context(), x.caller)
	defer cancel()
	x.request = x.request.WithContext(ctx)
	err := serve(x)
	if cause := context.Cause(ctx); err != nil && errcode.Of(cause) == errcode.Unauthenticated {
		return cause
	}
	return err
}

// checkCaller fails once the caller's token has been revoked or has expired.
func (x *exchange) checkCaller() error {
	if x.caller == nil {
		return nil
	}
	if err := x.service.CheckCaller(x.caller); errcode.Of(err) == errcode.Unauthenticated {
		return err
	}
	return nil
}

func (h *Handler) findRoute(x *exchange) (*route, error) {
	method, path := x.request.Method, x.request.URL.Path
	if method == http.MethodHead {
		method = http.MethodGet
	}
	allowed := map[string]bool{}
	for i := range h.routes {
		candidate := &h.routes[i]
		wildcard, isMatch := matchPattern(candidate.pattern, path)
		if isMatch && (candidate.method == method || candidate.isSubrequest) {
			x.selectRoute(candidate, wildcard)
			return candidate, nil
		} else if isMatch {
			allowed[candidate.method] = true
		}
	}
	if len(allowed) == 0 {
		return nil, errcode.New(errcode.NotFound, "no endpoint has the path %.200q", path)
	}
	methods := strings.Join(slices.Sorted(maps.Keys(allowed)), ", ")
	x.writer.Header().Set("Allow", methods)
	return nil, errcode.New(errcode.InvalidRequest, "method is %.20s, expected one of %s", method, methods)
}

func matchPattern(pattern, path string) (wildcard string, isMatch bool) {
	prefix, suffix, hasWildcard := strings.Cut(pattern, "*")
	if !hasWildcard {
		return "", path == pattern
	}
	if wildcard, isMatch = strings.CutPrefix(path, prefix); !isMatch {
		return "", false
	}
	return strings.CutSuffix(wildcard, suffix)
}

func (h *Handler) authorize(x *exchange) (err error) {
	if x.access == AccessPublic {
		return nil
	}
	x.caller, err = h.authenticate(x)
	if x.access == AccessStatus && errcode.Of(err) == errcode.NotReady {
		// A node that is catching up cannot check the token itself.
		if !h.isLocalClient(x.request) {
			secret, _ := parseBearerToken(x.request)
			return h.service.CheckTokenAtVoters(x.request.Context(), secret)
		}
		x.caller, err = h.admitWithoutToken(x.request)
	}
	if err != nil {
		return err
	}
	switch x.access {
	case AccessReader:
		return x.caller.CheckReader()
	case AccessFollower:
		_, err := h.service.AuthorizeFollower(x.caller)
		return err
	case AccessRoster:
		return x.caller.CheckRosterReader()
	case AccessWriter:
		return x.caller.CheckWriter()
	case AccessOwner:
		return x.caller.CheckOwner()
	case AccessBackup:
		return x.caller.CheckBackup()
	case AccessAdmin:
		return x.caller.CheckAdmin()
	default:
		return nil
	}
}

func (h *Handler) authenticate(x *exchange) (*service.Caller, error) {
	request := x.request
	if len(request.Header["Authorization"]) == 0 && h.isLocalClient(request) {
		return h.admitWithoutToken(request)
	}
	if secret, found := parseBearerToken(request); found && x.access == AccessFollower {
		return h.service.AuthenticateFollower(request.Context(), secret)
	} else if found && x.isQuick {
		return h.service.AuthenticateLocally(secret)
	} else if found {
		return h.service.Authenticate(request.Context(), secret)
	}
	return nil, errcode.New(errcode.Unauthenticated, `this request needs the header "Authorization: Bearer TOKEN"`)
}

func (h *Handler) isLocalClient(request *http.Request) bool {
	if !h.isWildcard {
		return h.isLoopback
	}
	address, found := request.Context().Value(http.LocalAddrContextKey).(net.Addr)
	return found && apitypes.IsLoopbackHost(address.String())
}

func parseBearerToken(request *http.Request) (secret string, found bool) {
	credentials := request.Header["Authorization"]
	if len(credentials) != 1 {
		return "", false
	}
	scheme, secret, _ := strings.Cut(credentials[0], " ")
	return strings.TrimSpace(secret), strings.EqualFold(scheme, "Bearer")
}

func (h *Handler) admitWithoutToken(request *http.Request) (*service.Caller, error) {
	// A web page can point a DNS name of its own at a loopback address, but it
	// cannot change the Host header that the browser then sends.
	if !apitypes.IsLoopbackHost(request.Host) && request.Host != "" {
		return nil, errcode.New(errcode.Forbidden,
			"Host is %.200q; without a token it must be localhost or a loopback address", request.Host)
	}
	return h.service.GetLoopbackCaller(), nil
}
