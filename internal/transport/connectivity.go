package transport

import (
	"errors"
	"net/netip"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/transport/udp"

	"github.com/hulvane/epilog/internal/transport/auth"
)

// SendFailure is a send that the kernel refused for another reason than congestion.
type SendFailure struct {
	From, To netip.AddrPort
	Err      error
	Time     time.Time
}

// Connectivity is the evidence of whether peers are reachable, and if not, why.
type Connectivity struct {
	// PacketsAuthenticated counts the received packets that belonged to a session.
	PacketsReceived, PacketsAuthenticated, HandshakesRejected uint64
	// SendFailure is the last one, or nil once a send to its destination has succeeded.
	SendFailure *SendFailure
	IsIsolated  bool
}

// GetConnectivity returns the current evidence.
func (e *Endpoint) GetConnectivity() Connectivity {
	c := &e.counters
	return Connectivity{
		PacketsReceived: c.packetsReceived.Load(), PacketsAuthenticated: c.packetsAuthenticated.Load(),
		HandshakesRejected: c.handshakesRejected.Load(), SendFailure: e.sendFailure.Load(),
		IsIsolated: e.isIsolated.Load(),
	}
}

func (e *Endpoint) recordSend(batch *udp.Batch, err error) {
	if err == nil {
		failure := e.sendFailure.Load()
		for index := 0; failure != nil && index < batch.Len(); index++ {
			if batch.Destination(index) == failure.To {
				e.sendFailure.CompareAndSwap(failure, nil)
			}
		}
		return
	}
	e.counters.sendErrors.Add(1)
	if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.ENOBUFS) {
		return
	}
	failure := &SendFailure{From: e.LocalAddress(), To: batch.Destination(0), Err: err, Time: time.Now()}
	if sendError, ok := errors.AsType[*udp.SendError](err); ok {
		failure.To, failure.Err = sendError.To, sendError.Err
	}
	e.sendFailure.Store(failure)
}

// FindSessionAddress returns the address of the newest session with the peer called
// name. It reaches a peer that is behind NAT or has moved, while that peer sends.
func (e *Endpoint) FindSessionAddress(name string) (address netip.AddrPort, found bool) {
	stored, _ := e.sessionAddresses.Load(name)
	address, _ = stored.(netip.AddrPort)
	_, found = e.PathStats(address)
	return address, found
}

// MeasureSilence returns how long ago the open session with the peer called name last received a packet.
func (e *Endpoint) MeasureSilence(name string) (silence time.Duration, isKnown bool) {
	address, _ := e.FindSessionAddress(name)
	l := e.findLink(address)
	if l == nil {
		return 0, false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isSamePeer := len(l.sessions) > 0 && l.sessions[0].Peer.Name == name // Another peer may have taken the address.
	return e.now() - l.lastReceivedAt, isSamePeer
}

// ListSessionAddresses returns the result of FindSessionAddress for each peer with an open session.
func (e *Endpoint) ListSessionAddresses() map[string]netip.AddrPort {
	addresses := map[string]netip.AddrPort{}
	for key := range e.sessionAddresses.Range {
		name, _ := key.(string)
		if address, found := e.FindSessionAddress(name); found {
			addresses[name] = address
		}
	}
	return addresses
}

// ListVoterCertificates returns the certificate of each voter's last session with e, even if that has ended.
func (e *Endpoint) ListVoterCertificates() (certificates []auth.VerifiedPeer) {
	for _, stored := range e.voterCertificates.Range {
		certificate, _ := stored.(auth.VerifiedPeer)
		certificates = append(certificates, certificate)
	}
	return certificates
}
