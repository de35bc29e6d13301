package transport

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/transport/secure"
)

const (
	// The responder answers each copy of a flight. At 20% loss, three copies get
	// an answer with probability 0.95, and two with 0.87.
	firstCopyCount  = 3
	repeatCopyCount = 2
	// The round trip is unknown, so a distant peer gets a spurious repetition.
	firstRepeatDelay = 150 * time.Millisecond
	repeatDelay      = 250 * time.Millisecond
	// rejectionBackoff spaces the attempts to a peer that fails authentication.
	rejectionBackoff = time.Second
	// maxDialCount bounds the TLS state, about 30 KB for each handshake.
	maxDialCount = 2048
)

var errHandshakeTimeout = fmt.Errorf("%w: no handshake within %v", ErrUnreachable, handshakeTimeout)

// dial is the initiator's side of a handshake. Only the initiator retransmits:
// its hello until the reply, then its finish until any packet of the session.
type dial struct {
	attempt
	repeatAt, deadline time.Duration
	// err is why the link closes if it has no session at the deadline.
	err error
}

func (h *handshaker) requestDial(l *link) {
	h.requestMutex.Lock()
	h.requests = append(h.requests, l)
	h.requestMutex.Unlock()
	h.signalRequest()
}

func (h *handshaker) signalRequest() {
	syncutil.Notify(h.hasRequest)
}

// startRequestedDial starts one dial, so that answers are handled between the
// dials of a burst.
func (h *handshaker) startRequestedDial() {
	h.requestMutex.Lock()
	if len(h.requests) == 0 || len(h.dials) >= maxDialCount {
		h.requestMutex.Unlock()
		return
	}
	l := h.requests[0]
	h.requests[0], h.requests = nil, h.requests[1:]
	h.requestMutex.Unlock()
	h.signalRequest()
	h.startDial(l)
}

func (h *handshaker) startDial(l *link) {
	d := &dial{
		attempt:  attempt{link: l, id: secure.SessionID(rand.Uint32()), startedAt: h.endpoint.now()},
		deadline: h.endpoint.now() + handshakeTimeout, err: errHandshakeTimeout,
	}
	h.dials[l] = d
	handshake, hello, err := secure.Initiate(h.endpoint.config.Credentials, d.id, l.id)
	if err != nil {
		h.failDial(d, err)
		return
	}
	d.handshake = handshake
	h.sendFlight(d, hello)
}

func (h *handshaker) sendFlight(d *dial, flight []byte) {
	now := h.endpoint.now()
	d.flight, d.repeatAt, d.deadline = flight, now+firstRepeatDelay, now+handshakeTimeout
	h.sendPacket(d.link.address, flight, firstCopyCount)
}

func (h *handshaker) failDial(d *dial, cause error) {
	d.flight, d.deadline = nil, min(d.deadline, h.endpoint.now()+rejectionBackoff)
	d.err = fmt.Errorf("%w: %w", ErrUnreachable, cause)
}

// receiveAnswer handles the reply or retry packet that answers d's hello.
func (h *handshaker) receiveAnswer(d *dial, packetType secure.PacketType, packet []byte) {
	if packetType == secure.TypeRetry {
		cookie := secure.CookieField(d.flight)
		isFirst := *cookie == secure.Cookie{}
		*cookie = *secure.CookieField(packet)
		if isFirst && *cookie != (secure.Cookie{}) {
			h.sendFlight(d, d.flight)
		}
		return
	}
	if err := h.establishSession(&d.attempt, packet, func(_ *session, finish []byte) {
		h.sendFlight(d, finish)
	}); err != nil {
		h.failDial(d, err)
	}
}

// receiveHint handles an unknown-session packet. Anyone on the path can forge
// one, so it only starts a handshake, whose authenticated link ID tells whether
// the peer has lost its state.
func (h *handshaker) receiveHint(l *link, id secure.SessionID) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.sessions) == 0 || l.sessions[len(l.sessions)-1].ID != id {
		return
	}
	if d := h.dials[l]; d != nil && l.findSessionLocked(d.id) != nil {
		h.endDialLocked(d)
	}
	l.requestHandshakeLocked()
}

func (h *handshaker) advanceDials(now time.Duration) {
	for l, d := range h.dials {
		l.mutex.Lock()
		switch s := l.findSessionLocked(d.id); {
		case l.isClosed || s != nil && s.isConfirmed:
			h.endDialLocked(d)
		case now >= d.deadline:
			h.endDialLocked(d)
			l.removeSessionLocked(d.id, d.err)
		case now >= d.repeatAt && d.flight != nil:
			d.repeatAt = now + repeatDelay
			h.sendPacket(l.address, d.flight, repeatCopyCount)
		}
		l.mutex.Unlock()
	}
}

func (h *handshaker) endDialLocked(d *dial) {
	d.closeHandshake()
	d.link.isDialing = false
	delete(h.dials, d.link)
	h.signalRequest()
}
