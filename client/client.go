// Package client is the Go client of Epilog's HTTP API.
//
// A Client retries failed requests, fails over from endpoints that are down or
// stale, keeps reading the state of its first endpoint's site, and never reads older data than it has
// already written or read. If every endpoint is stale, it reads the freshest and logs a warning.
// A write that returns OutcomeUnknown may still commit; after any other error nothing was applied.
package client

import (
	"cmp"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/tlstransport"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// defaultRetryTimeout outlasts an election and the restart of a node.
	defaultRetryTimeout = 30 * time.Second
	// maxRetryTimeout keeps retries well inside the 10 minutes for which the
	// cluster remembers request IDs.
	maxRetryTimeout = 5 * time.Minute
	// maxIdleConnections lets that many concurrent callers reuse connections.
	maxIdleConnections = 1024
	// idleConnectionTimeout is below the server's, so that the server does not
	// close a connection just as a write is sent on it.
	idleConnectionTimeout = time.Minute
)

// Config configures a Client.
type Config struct {
	// Endpoints are URLs or host:port pairs, in order of preference. A pair uses
	// HTTPS, unless its host is loopback and TLS is nil.
	Endpoints []string
	Token     string
	// GetToken, if set, replaces Token. It is called for each request, possibly
	// concurrently, so that a token can be rotated. A write that may have committed keeps its token.
	GetToken func() string
	// TLS overrides the default TLS configuration, such as the trusted roots.
	TLS *tls.Config
	// GetTLS, if set, replaces TLS. It is called for each request, so that the trusted roots can be rotated. Once it
	// returns another pointer, requests use new connections.
	GetTLS func() *tls.Config
	// RetryTimeout bounds the retries of one call, from its first failure. Every
	// endpoint is tried at least once. The default is 30 s, the maximum 5 min.
	RetryTimeout time.Duration
	// ProbeTimeout detects a hung endpoint. A request that is unanswered for this
	// long triggers a health check, and fails over if the check is unanswered for
	// as long again. The default is 2 s.
	ProbeTimeout time.Duration
	// ExactKeys allows a put of a key that ends in an address or network which no
	// CIDR lookup matches, such as "eth0/10.1.2.3/24". By default it is refused.
	ExactKeys bool
	// Logger receives a warning when every endpoint becomes stale, and an
	// informational record at each failover from a stale endpoint. The default is
	// slog.Default().
	Logger *slog.Logger
}

// Client is safe for concurrent use.
type Client struct {
	endpoints    []string
	getToken     func() string
	logger       *slog.Logger
	retryTimeout time.Duration
	probeTimeout time.Duration
	resendWindow time.Duration
	hasExactKeys bool
	// hasUnreportedLoss is set while only a stream has reported that an index of the client was lost.
	hasUnreportedLoss atomic.Bool
	transport         *tlstransport.Transport
	// preferred is the position in endpoints at which calls start.
	preferred atomic.Int64
	// preferredForLeader replaces it for calls that need the leader. It is -1 until one of those has timed out.
	preferredForLeader atomic.Int64
	highestIndex       atomic.Uint64
	unchecked          gapList
	logs               logRangeList
	indexes            indexTracker
	clusterID          atomic.Value
	// clusterMutex keeps clusterID from changing while an index of that cluster raises highestIndex.
	clusterMutex   sync.RWMutex
	issuedDeadline atomic.Pointer[issuedDeadline]
	siteName       atomic.Value
	freshness      freshnessTracker
}

// New returns a Client. It opens no connection.
func New(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no endpoints are configured")
	}
	if config.GetToken == nil {
		config.GetToken = func() string { return config.Token }
	}
	c := &Client{
		getToken:     config.GetToken,
		logger:       cmp.Or(config.Logger, slog.Default()),
		retryTimeout: min(cmp.Or(config.RetryTimeout, defaultRetryTimeout), maxRetryTimeout),
		probeTimeout: cmp.Or(config.ProbeTimeout, defaultProbeTimeout),
		resendWindow: defaultResendWindow,
		hasExactKeys: config.ExactKeys,
		transport: tlstransport.New(&http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			TLSClientConfig:     config.TLS,
			MaxIdleConnsPerHost: maxIdleConnections,
			IdleConnTimeout:     idleConnectionTimeout,
			DisableCompression:  true,
			DialContext:         (&net.Dialer{Timeout: baseAttemptTimeout}).DialContext,
			TLSHandshakeTimeout: baseAttemptTimeout,
		}, config.GetTLS),
	}
	c.preferredForLeader.Store(-1)
	for _, endpoint := range config.Endpoints {
		base, err := apitypes.ParseEndpoint(endpoint, config.TLS != nil || config.GetTLS != nil)
		if err != nil {
			return nil, err
		}
		c.endpoints = append(c.endpoints, base)
	}
	return c, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// HighestIndex returns the highest index that c has written or read. Every read
// presents it as min_index. After HistoryMismatch it is an index of the new history, or 0.
func (c *Client) HighestIndex() uint64 { return c.highestIndex.Load() }

// ObserveIndex raises HighestIndex, for example to an index from another process.
func (c *Client) ObserveIndex(index uint64) { c.raiseIndex(index, 0) }
