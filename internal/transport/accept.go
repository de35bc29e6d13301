package transport

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/transport/secure"
	"github.com/hulvane/epilog/internal/transport/udp"
)

const (
	// Above these counts of unfinished handshakes, in total and for one address,
	// a hello must carry a cookie. Forged source addresses then cost no state.
	cookieAcceptCount        = 256
	cookieAddressAcceptCount = 2
	maxAcceptCount           = 1024
	maxAddressAcceptCount    = 4
	// cookiePeriod is half of a cookie's longest validity.
	cookiePeriod = 30 * time.Second
	// maxEarlyPackets data packets may overtake a finish packet without being lost.
	maxEarlyPackets = 32
)

// accept is the responder's side of a handshake. It answers each hello with one
// reply and never retransmits by itself.
type accept struct {
	attempt
	earlyPackets []udp.Packet
}

func (h *handshaker) findAccept(l *link, id secure.SessionID) *accept {
	for _, a := range h.accepts[l] {
		if a.id == id {
			return a
		}
	}
	return nil
}

func (h *handshaker) receiveHello(l *link, id secure.SessionID, hello udp.Packet) {
	a, addressCount := h.findAccept(l, id), len(h.accepts[l])
	switch {
	case a != nil:
		h.sendPacket(hello.From, a.flight, 1)
	case hasSession(l, id):
		// A late duplicate.
	case (h.acceptCount >= cookieAcceptCount || addressCount >= cookieAddressAcceptCount) && !h.hasValidCookie(hello):
		cookie := h.computeCookie(hello.From, h.endpoint.now())
		h.sendPacket(hello.From, append(secure.Header{Type: secure.TypeRetry, SessionID: id}.Append(nil), cookie[:]...),
			1)
	case h.acceptCount < maxAcceptCount || h.evictForHost(getHostPrefix(hello.From)):
		h.startAccept(id, hello)
		if len(h.accepts[l]) > maxAddressAcceptCount {
			h.endAccept(h.accepts[l][0])
		}
	}
}

// getHostPrefix returns the addresses that one host can use: it has every port,
// and with IPv6 a whole /64.
func getHostPrefix(address netip.AddrPort) netip.Prefix {
	const maxPrefixBits = 64
	return netip.PrefixFrom(address.Addr(), min(address.Addr().BitLen(), maxPrefixBits)).Masked()
}

// evictForHost ends the oldest handshake of the host that has the most, if that
// has more than its share beside host. A fixed limit for each host would instead
// slow many nodes behind one address.
func (h *handshaker) evictForHost(host netip.Prefix) bool {
	var largest []*accept
	for _, accepts := range h.hostAccepts {
		if len(accepts) > len(largest) {
			largest = accepts
		}
	}
	if len(largest) <= len(h.hostAccepts[host])+1 {
		return false
	}
	h.endAccept(largest[0])
	return true
}

func (h *handshaker) computeCookie(address netip.AddrPort, now time.Duration) secure.Cookie {
	mac := hmac.New(sha256.New, h.cookieKey[:])
	fmt.Fprintf(mac, "%d %v", now/cookiePeriod, address)
	return secure.Cookie(mac.Sum(nil))
}

func (h *handshaker) hasValidCookie(hello udp.Packet) bool {
	now, actual := h.endpoint.now(), secure.CookieField(hello.Data)
	current, previous := h.computeCookie(hello.From, now), h.computeCookie(hello.From, now-cookiePeriod)
	return hmac.Equal(actual[:], current[:]) || hmac.Equal(actual[:], previous[:])
}

func (h *handshaker) startAccept(id secure.SessionID, hello udp.Packet) {
	e := h.endpoint
	l, err := e.lockLink(hello.From)
	if err != nil {
		return
	}
	l.mutex.Unlock()
	a := &accept{attempt: attempt{link: l, id: id, startedAt: e.now()}}
	h.accepts[l] = append(h.accepts[l], a)
	h.acceptCount++
	host := getHostPrefix(l.address)
	h.hostAccepts[host] = append(h.hostAccepts[host], a)
	if a.handshake, a.flight, err = secure.Respond(e.config.Credentials, id, l.id, hello.Data); err != nil {
		e.counters.packetsRejected.Add(1)
		h.endAccept(a)
		return
	}
	h.sendPacket(hello.From, a.flight, 1)
}

func (h *handshaker) receiveFinish(l *link, id secure.SessionID, finish udp.Packet) {
	if a := h.findAccept(l, id); a != nil && secure.MatchesReply(finish.Data, a.flight) {
		if a.handshake == nil {
			return
		}
		err := h.establishSession(&a.attempt, finish.Data, func(s *session, _ []byte) {
			// The initiator rekeys first, which avoids two handshakes.
			s.rekeyAt += time.Minute
		})
		if err != nil && !errors.Is(err, errSuperseded) {
			// Staying silent until a expires keeps the peer from retrying at once.
			return
		}
		h.endAccept(a)
		for _, packet := range a.earlyPackets {
			h.receiveEarlyData(l, id, packet)
		}
	}
	if hasSession(l, id) {
		l.sendFrame(id, []byte{frameConfirm})
	} else {
		h.sendHint(finish.From, id)
	}
}

// receiveEarlyData handles a data packet whose session was unknown on arrival.
func (h *handshaker) receiveEarlyData(l *link, id secure.SessionID, packet udp.Packet) {
	if a := h.findAccept(l, id); a != nil {
		if a.handshake != nil && len(a.earlyPackets) < maxEarlyPackets {
			a.earlyPackets = append(a.earlyPackets, packet)
		}
		return
	}
	e := h.endpoint
	e.receiveMutex.Lock()
	isKnown := e.receiveData(id, packet, e.now())
	e.receiveMutex.Unlock()
	if !isKnown {
		h.sendHint(packet.From, id)
	}
}

func (h *handshaker) sendHint(to netip.AddrPort, id secure.SessionID) {
	if h.hintLimiter.Allow() {
		h.sendPacket(to, secure.Header{Type: secure.TypeUnknownSession, SessionID: id}.Append(nil), 1)
	}
}

// expireAccepts ends the handshakes that started at or before cutoff.
func (h *handshaker) expireAccepts(cutoff time.Duration) {
	for l := range h.accepts {
		for len(h.accepts[l]) > 0 && h.accepts[l][0].startedAt <= cutoff {
			h.endAccept(h.accepts[l][0])
		}
	}
}

// endAccept also removes a link that existed only for unfinished handshakes.
func (h *handshaker) endAccept(a *accept) {
	l := a.link
	a.closeHandshake()
	h.acceptCount--
	removeAccept(h.hostAccepts, getHostPrefix(l.address), a)
	removeAccept(h.accepts, l, a)
	if len(h.accepts[l]) > 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.sessions) == 0 && !l.isDialing {
		l.closeLocked(errHandshakeTimeout)
	}
}

func removeAccept[Key comparable](accepts map[Key][]*accept, key Key, removed *accept) {
	accepts[key] = slices.DeleteFunc(accepts[key], func(other *accept) bool { return other == removed })
	if len(accepts[key]) == 0 {
		delete(accepts, key)
	}
}
