// Package probe measures how long a host makes an ordinary process wait for a bare datagram. No
// replication protocol can avoid that wait, so it sets the limit of the last replica's latency.
//
// Two other hosts each send the host a datagram every Interval. A datagram holds the time of its
// sending, and is never answered or forwarded. See ComputeDelays for what counts as a delay.
package probe

import "time"

const (
	// Interval is the time between two datagrams of one path, and between two elements of Result.Delays.
	Interval = 40 * time.Millisecond
	// PathCount is the number of hosts that send to one host.
	PathCount = 2
)

// Config is one host's part of the measurement. All times count from Start.
type Config struct {
	// RunID is the same on every host. Datagrams with another are ignored.
	RunID         uint64        `json:"run_id"`
	Start         time.Time     `json:"start"`
	End           time.Duration `json:"end"`
	ListenAddress string        `json:"listen_address"`
	Targets       []Target      `json:"targets"`
}

// Target is a host to send to.
type Target struct {
	Address string `json:"address"`
	// PathIndex, below PathCount, distinguishes the target's senders.
	PathIndex int `json:"path_index"`
	// Phase is the first send time. It is equal on the paths of one target, so that both measure the same
	// moment, and differs between targets, so that the fleet does not send in bursts.
	Phase time.Duration `json:"phase"`
}

// Result is what one host measured.
type Result struct {
	// Delays has one element for each Interval, from time 0 on the host's clock.
	Delays []time.Duration `json:"delays"`
	// MeasuredCount of them had a datagram on every path.
	MeasuredCount int `json:"measured_count"`
}
