package catchup

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/peer"
)

const (
	// maxPacingDelay keeps the wait of an admitted transfer well below slowTransferTime.
	maxPacingDelay = 400 * time.Millisecond
	// maxAdmittedTransfers bounds a source's memory.
	maxAdmittedTransfers = 16
	maxRedirects         = 4
	// The shares of the uplink that catch-up payload may take. The rest is for
	// packet headers, retransmissions, gossip and, on a voter, Raft. On a link that
	// is slower than configured, the transport's congestion control yields instead.
	replicaEgressShare = 0.85
	voterEgressShare   = 0.5
)

// admission is the source's half of the Core.
type admission struct {
	// bytesPerSecond is zero if unlimited.
	bytesPerSecond float64
	admittedCount  int
	// idleAt is when the paced responses will have left.
	idleAt time.Duration
	// recentReceivers is replaced, never modified, because responses retain it.
	recentReceivers []string
}

func newAdmission(role peer.Role, egressBytesPerSecond float64) admission {
	if role == peer.Voter {
		return admission{bytesPerSecond: voterEgressShare * egressBytesPerSecond}
	}
	return admission{bytesPerSecond: replicaEgressShare * egressBytesPerSecond}
}

// AdmitTransfer decides whether to serve any request but a Poll. If it admits,
// call ReleaseTransfer once the response has left. Otherwise answer Busy with
// redirects.
func (a *admission) AdmitTransfer(now time.Duration, receiverName string) (redirects []string, admitted bool) {
	if a.admittedCount >= maxAdmittedTransfers || a.idleAt-now > maxPacingDelay {
		return a.recentReceivers, false
	}
	a.admittedCount++
	if !slices.Contains(a.recentReceivers, receiverName) {
		a.recentReceivers = append([]string{receiverName}, a.recentReceivers[:min(len(a.recentReceivers), maxRedirects-1)]...)
	}
	return nil, true
}

// PaceTransfer returns how long to delay an admitted response of size bytes.
func (a *admission) PaceTransfer(now time.Duration, size int) time.Duration {
	if a.bytesPerSecond == 0 {
		return 0
	}
	start := max(now, a.idleAt)
	a.idleAt = start + time.Duration(float64(size)/a.bytesPerSecond*float64(time.Second))
	return start - now
}

// ReleaseTransfer ends a transfer that AdmitTransfer admitted.
func (a *admission) ReleaseTransfer() { a.admittedCount-- }
