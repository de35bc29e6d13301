package roster

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/transport"
)

const (
	// confirmationCount is how many observations in a row change a state. Peers probe
	// each other several times a second. Counting, unlike timing, ignores a pause.
	confirmationCount = 5
	// sendFailureLifetime ends the failure of a destination that is no longer tried.
	sendFailureLifetime = time.Hour
)

// Observation is the input of a ConnectivityMonitor.
type Observation struct {
	transport.Connectivity
	Time     time.Time
	HasPeers bool
	// NameError is the result of Registry.CheckVoterNames.
	NameError error
	// CertificateError is set once this node's own certificate has expired.
	CertificateError error
}

// ConnectivityMonitor logs one warning when the node has lost every peer or cannot
// send to some, and one line when that ends. Call Observe about once a second. It is
// safe for concurrent use.
type ConnectivityMonitor struct {
	Logger *slog.Logger

	cause atomic.Pointer[string]

	// mutex guards the fields below.
	mutex sync.Mutex
	// latestContact is lastContact, except that MeasureSilence advances it too.
	latestContact Observation
	// lastContact is the last observation with a new authenticated packet.
	lastContact Observation
	silentCount int
	// Send failures before reconnectedAt belong to an outage that has been reported.
	reconnectedAt   time.Time
	areSendsFailing bool
	// contraryCount counts the observations in a row that contradict areSendsFailing.
	contraryCount int
}

// GetCause returns why no peer is reachable, or "". It is safe for concurrent use.
func (m *ConnectivityMonitor) GetCause() string {
	if cause := m.cause.Load(); cause != nil {
		return *cause
	}
	return ""
}

// MeasureSilence returns a lower bound on how long no peer has been heard, and the likely cause.
func (m *ConnectivityMonitor) MeasureSilence(observed Observation) (silence time.Duration, cause string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recordContact(observed)
	return observed.Time.Sub(m.latestContact.Time), m.explainSilence(observed)
}

func (m *ConnectivityMonitor) recordContact(observed Observation) {
	isNew := observed.PacketsAuthenticated > m.latestContact.PacketsAuthenticated
	if isNew || !observed.HasPeers || m.latestContact.Time.IsZero() {
		m.latestContact = observed
	}
}

// Observe updates the state, and logs its changes.
func (m *ConnectivityMonitor) Observe(observed Observation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recordContact(observed)
	if observed.HasPeers && observed.PacketsAuthenticated == m.lastContact.PacketsAuthenticated {
		m.silentCount++
		if m.silentCount >= confirmationCount {
			cause := m.explainSilence(observed)
			if m.cause.Swap(&cause) == nil {
				m.Logger.Warn("no peer is reachable", "cause", cause)
			}
		}
		return
	}
	if m.cause.Swap(nil) != nil {
		m.Logger.Info("peers are reachable again", "after", time.Duration(m.silentCount)*time.Second)
		m.reconnectedAt = observed.Time
	}
	m.lastContact, m.silentCount = observed, 0
	m.observeSends(observed)
}

func (m *ConnectivityMonitor) observeSends(observed Observation) {
	failure := observed.SendFailure
	isFailing := failure != nil && failure.Time.After(m.reconnectedAt) &&
		observed.Time.Sub(failure.Time) < sendFailureLifetime
	m.contraryCount++
	if isFailing == m.areSendsFailing {
		m.contraryCount = 0
	}
	if m.contraryCount < confirmationCount {
		return
	}
	m.areSendsFailing, m.contraryCount = isFailing, 0
	if isFailing {
		m.Logger.Warn("some peers cannot be sent to", "cause", describeSendFailure(failure))
	} else {
		m.Logger.Info("sends to peers no longer fail")
	}
}

func (m *ConnectivityMonitor) explainSilence(observed Observation) string {
	const maxFailureAge = confirmationCount * time.Second
	switch failure := observed.SendFailure; {
	case observed.IsIsolated:
		return "`epilog dev isolate` has cut this node off"
	case observed.CertificateError != nil:
		return observed.CertificateError.Error()
	case failure != nil && observed.Time.Sub(failure.Time) <= maxFailureAge:
		return describeSendFailure(failure)
	case observed.HandshakesRejected > m.latestContact.HandshakesRejected:
		return "this node rejects its peers' certificates; check that its bundle is current and of this cluster"
	case observed.PacketsReceived > m.latestContact.PacketsReceived:
		return "packets arrive but no session starts, as no peer replies; peers may have retired this node, revoked " +
			"its certificate, or run a release with another protocol, or UDP from this node does not pass"
	case observed.NameError != nil:
		return fmt.Sprintf("the voters' names cannot be resolved: %v", observed.NameError)
	default:
		return "no packet arrives; check that the peers run, and that UDP passes in both directions"
	}
}

func describeSendFailure(failure *transport.SendFailure) string {
	description := fmt.Sprintf("sending from %v to %v fails: %v", failure.From, failure.To, failure.Err)
	switch from, to := failure.From.Addr(), failure.To.Addr(); {
	case from.IsLoopback() && !to.IsLoopback():
		return description + "; set address and listen to an address other than loopback"
	case errors.Is(failure.Err, syscall.EPERM):
		return description
	case to.Is4():
		return description + "; check that this host has an IPv4 route there"
	default:
		return description + "; check that this host has an IPv6 route there"
	}
}
