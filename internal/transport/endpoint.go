// Package transport carries all traffic between nodes over one UDP socket per
// Endpoint: unreliable datagrams, ordered messages, calls and bulk responses,
// all mutually authenticated and encrypted. docs/design/transport.md describes it.
package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport/auth"
	"github.com/hulvane/epilog/internal/transport/reliable"
	"github.com/hulvane/epilog/internal/transport/secure"
	"github.com/hulvane/epilog/internal/transport/udp"
)

// Channel selects the handler at the receiver. Datagrams, messages and calls
// have separate handlers. The values are part of the wire format.
type Channel uint8

// The channels, by the component that owns them.
const (
	ChannelGossip Channel = iota
	ChannelMembership
	ChannelRaft
	ChannelCertificate
	ChannelForward
	ChannelCatchup
	ChannelFleet
	ChannelCheckpoint
	ChannelInstance
	ChannelClock
	ChannelLag
	ChannelLogAge
	ChannelReceipt
	ChannelBranch
	ChannelLocation
)

// Payload limits in bytes.
const (
	// MaxDatagramPayload works on every path. It takes two packets where the MTU is under
	// 1,500 bytes or not yet known.
	MaxDatagramPayload = udp.MaxPacketSize - secure.DataOverhead - 1
	// BaseDatagramPayload always takes one packet, which suits traffic to many peers in turn.
	BaseDatagramPayload = maxBaseFrameSize - 1
	// MaxMessageSize also limits requests and responses, except on ChannelForward.
	MaxMessageSize = 32 << 20
	MaxForwardSize = 300 << 20
)

const (
	// receiveBudgetSize admits the largest request beside ordinary traffic.
	receiveBudgetSize = 512 << 20
	maxLinkCount      = 1 << 15

	// closeLinger lets the last small messages and responses leave before Close.
	closeLinger = 50 * time.Millisecond
	// closeTimeout bounds the wait for handlers that ignore cancellation.
	closeTimeout = 5 * time.Second
)

var (
	// ErrNotSent is wrapped by a call's error if no handler ran or will run.
	ErrNotSent = errors.New("request was not delivered")
	// ErrUnreachable reports a peer that does not answer, fails authentication,
	// has stopped or has restarted.
	ErrUnreachable = reliable.ErrUnreachable
	// ErrQueueFull reports that too much data is waiting for one peer.
	ErrQueueFull = reliable.ErrQueueFull
	// ErrTooLarge reports a payload above its channel's limit.
	ErrTooLarge = errors.New("payload is too large")
	// ErrClosed reports that the local Endpoint is closed.
	ErrClosed = errors.New("endpoint is closed")
)

// Identity is an authenticated peer.
type Identity struct {
	Name    string
	Role    peer.Role
	Address netip.AddrPort
	// IssuedAt is when the peer's certificate was issued.
	IssuedAt  time.Time
	PublicKey auth.PublicKey
	// AdmittedAt, ReadmittedAfter and ReadmissionIndex are as in auth.Subject.
	AdmittedAt       time.Time
	ReadmittedAfter  time.Time
	ReadmissionIndex uint64
}

// NewIdentity returns the Identity of the holder of a certificate at address.
func NewIdentity(subject auth.Subject, address netip.AddrPort) Identity {
	return Identity{
		Name: subject.Name, Role: subject.Role, Address: address, IssuedAt: subject.IssuedAt,
		PublicKey: subject.PublicKey, ReadmittedAfter: subject.ReadmittedAfter,
		ReadmissionIndex: subject.ReadmissionIndex, AdmittedAt: subject.AdmittedAt,
	}
}

// Config configures an Endpoint.
type Config struct {
	// Address is the "host:port" to bind.
	Address string
	// Socket, if set, is used instead of binding Address.
	Socket udp.Socket
	// UseBothIPVersions lets an endpoint that is bound to an IPv4 address reach IPv6
	// peers, and the reverse, from a second socket with an ephemeral port.
	UseBothIPVersions bool
	Credentials       *auth.Credentials
	// IsRevoked, if set, is asked at each handshake and every few seconds for
	// each session. It must be quick.
	IsRevoked func(Identity) bool
	// MaxRequestSize, unless 0, bounds the memory of the large requests that the endpoint receives at once. One that
	// exceeds it alone fails with errcode.TooLarge, and is not received. It counts as at least MaxMessageSize.
	MaxRequestSize int
	Logger         *slog.Logger
}

// Endpoint is one node's end of the peer network. It is safe for concurrent use.
type Endpoint struct {
	config      Config
	sockets     socketSet
	startedAt   time.Time
	budget      *reliable.Budget
	uplink      reliable.Uplink
	downlink    reliable.Downlink
	handshaker  *handshaker
	isIsolated  atomic.Bool
	counters    counters
	sendFailure atomic.Pointer[SendFailure]
	// sessionAddresses maps the name of a peer to the address of its newest session.
	sessionAddresses sync.Map
	// peerVersions maps the name of a peer to the PeerMaxVersion of its newest session.
	peerVersions sync.Map
	// voterCertificates maps the name of a voter to the auth.VerifiedPeer of its newest session.
	voterCertificates sync.Map
	// tunnels is nil until RouteTunnels.
	tunnels atomic.Pointer[tunnelRouter]
	// warnings keeps a misconfigured peer from flooding the log.
	warnings rate.Sometimes

	datagramHandlers [reliable.ChannelCount]atomic.Pointer[datagramHandler]
	callHandlers     [reliable.ChannelCount]atomic.Pointer[CallHandler]
	inboxes          [reliable.ChannelCount]inbox
	// handlerSize is the memory charged to running call handlers.
	handlerSize atomic.Int64

	// Lock order: receiveMutex, link.mutex, linksMutex.
	// receiveMutex serializes the handling of data packets.
	receiveMutex sync.Mutex
	// mismatches is guarded by receiveMutex.
	mismatches mismatchLog
	linksMutex sync.RWMutex
	// links is nil once the endpoint is closed.
	links map[netip.AddrPort]*link

	closeOnce  sync.Once
	closed     chan struct{}
	goroutines sync.WaitGroup
}

// Listen starts an Endpoint. The caller must close it.
func Listen(config Config) (*Endpoint, error) {
	if config.Credentials == nil {
		return nil, errors.New("listen for peers: Credentials is nil")
	}
	socket := config.Socket
	if socket == nil {
		var err error
		if socket, err = udp.Listen(config.Address); err != nil {
			return nil, fmt.Errorf("listen for peers: %w", err)
		}
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	e := &Endpoint{
		config: config, startedAt: time.Now(), budget: reliable.NewBudget(receiveBudgetSize),
		warnings: rate.Sometimes{First: 5, Interval: 10 * time.Second},
		links:    map[netip.AddrPort]*link{}, closed: make(chan struct{}),
	}
	if config.MaxRequestSize != 0 {
		e.config.MaxRequestSize = max(config.MaxRequestSize, MaxMessageSize)
		e.budget.LimitTo(e.config.MaxRequestSize)
	}
	e.handshaker = newHandshaker(e)
	e.sockets.bound.Store(e.startSocket(socket))
	e.goroutines.Go(e.handshaker.run)
	return e, nil
}

// SetIsolated makes the endpoint drop all packets in both directions, or stop
// doing so.
func (e *Endpoint) SetIsolated(isIsolated bool) { e.isIsolated.Store(isIsolated) }

// Close notifies the peers, fails pending calls, cancels running handlers and
// waits for them.
func (e *Endpoint) Close() (err error) {
	e.closeOnce.Do(func() {
		deadline := e.now() + closeLinger
		for slices.ContainsFunc(e.listLinks(), (*link).hasSmallPending) && e.now() < deadline {
			time.Sleep(closeLinger / 20)
		}
		e.linksMutex.Lock()
		links := e.links
		e.links = nil
		e.linksMutex.Unlock()
		for _, l := range links {
			l.notifyAndClose()
		}
		close(e.closed)
		err = errors.Join(e.sockets.closeAll(), e.waitForGoroutines())
	})
	return err
}

func (e *Endpoint) waitForGoroutines() error {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	if syncutil.StartCall(e.goroutines.Wait)(ctx) != nil {
		return fmt.Errorf("close endpoint: a handler is still running after %v", closeTimeout)
	}
	return nil
}

// now returns the monotonic time since the endpoint started.
func (e *Endpoint) now() time.Duration { return time.Since(e.startedAt) }

func (e *Endpoint) findLink(address netip.AddrPort) *link {
	e.linksMutex.RLock()
	defer e.linksMutex.RUnlock()
	return e.links[udp.Unmap(address)]
}

func (e *Endpoint) listLinks() []*link {
	e.linksMutex.RLock()
	defer e.linksMutex.RUnlock()
	return slices.AppendSeq(make([]*link, 0, len(e.links)), maps.Values(e.links))
}

// lockLink returns the open link to address, locked, creating it if necessary.
func (e *Endpoint) lockLink(address netip.AddrPort) (*link, error) {
	for {
		if l := e.findLink(address); l != nil {
			l.mutex.Lock()
			if !l.isClosed {
				return l, nil
			}
			l.mutex.Unlock()
		} else if err := e.addLink(udp.Unmap(address)); err != nil {
			return nil, err
		}
	}
}

func (e *Endpoint) addLink(address netip.AddrPort) error {
	e.linksMutex.Lock()
	defer e.linksMutex.Unlock()
	switch {
	case e.links == nil:
		return ErrClosed
	case !address.IsValid() || address.Port() == 0 || address.Addr().IsUnspecified():
		return fmt.Errorf("%w: %v is not a peer address", ErrUnreachable, address)
	case len(e.links) >= maxLinkCount:
		return fmt.Errorf("%w: the endpoint has %d peers", ErrQueueFull, maxLinkCount)
	case e.links[address] == nil:
		e.links[address] = &link{endpoint: e, address: address, id: rand.Uint64(), timerDeadline: reliable.Never}
	}
	return nil
}

var batches = sync.Pool{New: func() any { return new(udp.Batch) }}

// sendBatch transmits and empties batch, whose destinations have one IP version, or are one tunnel address.
func (e *Endpoint) sendBatch(batch *udp.Batch) {
	switch {
	case batch.Len() == 0 || e.isIsolated.Load():
	case IsTunnelAddress(batch.Destination(0)):
		if tunnels := e.tunnels.Load(); tunnels != nil {
			tunnels.sendBatch(batch)
		}
	default:
		e.counters.packetsSent.Add(uint64(batch.Len()))
		e.counters.bytesSent.Add(uint64(batch.Size()))
		socket, err := e.selectSocket(batch.Destination(0).Addr())
		if err == nil {
			err = socket.Send(batch)
		}
		e.recordSend(batch, err)
	}
	batch.Reset()
}

func (e *Endpoint) logWarning(message string, address netip.AddrPort, err error) {
	e.warnings.Do(func() { e.config.Logger.Warn(message, "address", address, "error", err) })
}
