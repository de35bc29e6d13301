package transport

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport/reliable"
	"github.com/hulvane/epilog/internal/transport/secure"
	"github.com/hulvane/epilog/internal/transport/udp"
)

const (
	// A session in use is replaced after rekeyAge. Both peers forget it at
	// maxSessionAge, which is also how idle links end.
	rekeyAge      = time.Hour
	maxSessionAge = 90 * time.Minute
	// maxSessionCount covers a simultaneous open followed by a simultaneous rekey.
	maxSessionCount = 4
)

var (
	errPeerReset  = fmt.Errorf("%w: it restarted or dropped the connection", ErrUnreachable)
	errPeerClosed = fmt.Errorf("%w: it has stopped", ErrUnreachable)
	errUntrusted  = fmt.Errorf("%w: its session has expired, or its certificate is revoked or no longer trusted",
		ErrUnreachable)
)

// link is the state for one peer address. Its sessions only supply keys: they
// come and go without disturbing messages and calls, as long as both peers keep
// their link IDs.
type link struct {
	endpoint *Endpoint
	address  netip.AddrPort
	id       uint64

	mutex    sync.Mutex
	isClosed bool
	// isDialing is set from a handshake request until that handshake ends.
	isDialing bool
	// sessions is ordered by age; the newest one sends. The array is never
	// modified, so a copy of the slice can be read without the lock.
	// Invariant: all have the same PeerLinkID, first seen at boundAt, and an open
	// link that has had a session has one.
	sessions []*session
	boundAt  time.Duration
	// pending is what was sent before the first session.
	pending *pendingQueue

	path           reliable.Path
	probe          pathProbe
	mtu            mtuDiscovery
	lastReceivedAt time.Duration

	// exchange is nil until the first message or call.
	exchange *exchange
	// isFlushing is set while a goroutine runs flushFrames.
	isFlushing bool
	// timer is armed for timerDeadline, unless that is reliable.Never.
	timer         *time.Timer
	timerDeadline time.Duration
}

type session struct {
	*secure.Session
	identity      Identity
	establishedAt time.Duration
	// rekeyAt is when the next send requests a handshake.
	rekeyAt time.Duration
	// isConfirmed is set once the peer is known to have the session.
	isConfirmed bool
	// halves is nil until a split frame arrives.
	halves *frameReassembler
}

func (l *link) findSessionLocked(id secure.SessionID) *session {
	for _, s := range l.sessions {
		if s.ID == id {
			return s
		}
	}
	return nil
}

// prepareSendLocked returns the session to send with, or nil, and requests a
// handshake if one is due.
func (l *link) prepareSendLocked(now time.Duration) *session {
	if len(l.sessions) == 0 {
		l.requestHandshakeLocked()
		return nil
	}
	s := l.sessions[len(l.sessions)-1]
	if s.IsExhausted() {
		l.closeLocked(errUntrusted)
		return nil
	}
	if now >= s.rekeyAt || s.NeedsRekey() {
		l.requestHandshakeLocked()
	}
	l.mtu.prepareSend(now)
	return s
}

func (l *link) requestHandshakeLocked() {
	if !l.isDialing && !l.isClosed {
		l.isDialing = true
		l.endpoint.handshaker.requestDial(l)
	}
}

// addSessionLocked adopts the result of a handshake that started at startedAt.
// It returns false if the session may belong to a predecessor of the peer.
func (l *link) addSessionLocked(s *session, startedAt time.Duration) bool {
	switch {
	case l.isClosed:
		return false
	case len(l.sessions) == 0:
		l.boundAt, l.path.RoundTrip = s.establishedAt, s.establishedAt-startedAt
		l.endpoint.counters.sessions.Add(1)
		if x := l.exchange; x != nil && s.Peer.Role != peer.Voter &&
			slices.ContainsFunc(slices.Collect(maps.Values(x.calls)), (*pendingCall).requiresVoter) {
			l.resetExchangeLocked(errNotVoter) // Nothing has been sent, so the peer has no state to reset.
		}
	case s.PeerLinkID != l.sessions[0].PeerLinkID || s.Peer.Name != l.sessions[0].Peer.Name ||
		s.Peer.Role != l.sessions[0].Peer.Role:
		// A handshake proves that its peer was alive after startedAt. Only then
		// is that peer certain to be the successor of the one seen at boundAt.
		if startedAt < l.boundAt {
			return false
		}
		l.resetExchangeLocked(errPeerReset)
		l.sessions, l.boundAt, l.mtu = nil, s.establishedAt, mtuDiscovery{}
	}
	l.sessions = append(slices.Clip(l.sessions[max(0, len(l.sessions)+1-maxSessionCount):]), s)
	l.lastReceivedAt = s.establishedAt
	return true
}

// removeSessionLocked closes the link with cause if no other session remains.
func (l *link) removeSessionLocked(id secure.SessionID, cause error) {
	remaining := slices.DeleteFunc(slices.Clone(l.sessions), func(s *session) bool { return s.ID == id })
	if len(remaining) == 0 {
		l.closeLocked(cause)
		return
	}
	l.sessions = remaining
}

// closeLocked discards all state for the peer. Later traffic creates a link
// with a new ID, from which the peer learns to discard its state too.
func (l *link) closeLocked(cause error) {
	if l.isClosed {
		return
	}
	e := l.endpoint
	l.resetExchangeLocked(cause)
	if len(l.sessions) > 0 {
		e.counters.sessions.Add(-1)
	}
	if l.pending != nil {
		e.counters.datagramsDropped.Add(uint64(len(l.pending.datagrams)))
	}
	if l.timer != nil {
		l.timer.Stop()
	}
	l.isClosed, l.sessions, l.pending = true, nil, nil
	e.linksMutex.Lock()
	delete(e.links, l.address)
	e.linksMutex.Unlock()
}

// hasRoomForFrame reports whether batch can take both halves of a split frame, and a ping.
func hasRoomForFrame(batch *udp.Batch) bool { return batch.Len()+3 <= udp.MaxBatchCount }

// sealFrameLocked adds frame, which is built in getFrameBuffer(batch), to batch.
func (l *link) sealFrameLocked(s *session, batch *udp.Batch, frame []byte) {
	l.mtu.recordFrame(len(frame))
	if len(frame) > maxBaseFrameSize && !l.mtu.isLarge {
		l.sealSplitFrameLocked(s, batch, frame)
	} else {
		l.sealPacketLocked(s, batch, frame)
	}
}

func (l *link) sealPacketLocked(s *session, batch *udp.Batch, frame []byte) {
	route := udp.Route{To: l.address, AllowOffload: reliable.IsBulkShard(frame) || l.path.Loss() < maxOffloadLoss}
	batch.Commit(route, s.Seal(batch.NextBuffer(), frame, l.mtu.takeFeedback()))
	l.probe.sentCount++
	l.endpoint.uplink.RecordFrame(frame)
}

func getFrameBuffer(batch *udp.Batch) []byte { return secure.FrameBuffer(batch.NextBuffer()) }

// sendFrame sends one frame in the session id, if the link still has it.
func (l *link) sendFrame(id secure.SessionID, frame []byte) {
	batch := batches.Get().(*udp.Batch)
	defer batches.Put(batch)
	l.mutex.Lock()
	if s := l.findSessionLocked(id); s != nil {
		l.sealFrameLocked(s, batch, append(getFrameBuffer(batch), frame...))
	}
	l.mutex.Unlock()
	l.endpoint.sendBatch(batch)
}

// notifyAndClose tells the peer, so that its calls fail without a timeout.
func (l *link) notifyAndClose() {
	batch := batches.Get().(*udp.Batch)
	defer batches.Put(batch)
	l.mutex.Lock()
	for _, s := range l.sessions {
		l.sealFrameLocked(s, batch, append(getFrameBuffer(batch), frameClose))
	}
	l.closeLocked(ErrClosed)
	l.mutex.Unlock()
	l.endpoint.sendBatch(batch)
}

// maintainSessions removes the sessions that are too old or no longer trusted,
// and checks that a peer with open calls is alive.
func (l *link) maintainSessions(hasNewCertificate bool, wallTime time.Time, now time.Duration) {
	l.mutex.Lock()
	sessions := l.sessions
	if hasNewCertificate && len(sessions) > 0 {
		sessions[len(sessions)-1].rekeyAt = now
	}
	if x := l.exchange; x != nil && len(x.calls)+len(x.handlers) > 0 && now-l.lastReceivedAt > maintenanceInterval/2 {
		x.conn.SendKeepalive()
		l.scheduleFlushLocked()
	}
	l.mutex.Unlock()
	for _, s := range sessions {
		if now-s.establishedAt > maxSessionAge || !l.endpoint.isTrusted(s, wallTime) {
			l.mutex.Lock()
			l.removeSessionLocked(s.ID, errUntrusted)
			l.mutex.Unlock()
		}
	}
}

// isTrusted calls Config.IsRevoked, so no lock may be held.
func (e *Endpoint) isTrusted(s *session, wallTime time.Time) bool {
	return e.config.Credentials.IsTrusted(s.Peer, wallTime) &&
		(e.config.IsRevoked == nil || !e.config.IsRevoked(s.identity))
}
