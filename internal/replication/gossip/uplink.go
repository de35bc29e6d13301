package gossip

import "time"

const (
	// A replica has at most uplinkWindowDuration of its proven rate in flight. Before any proof it
	// has minUplinkWindow, which takes half a second at 500 kbit/s.
	uplinkWindowDuration = 500 * time.Millisecond
	minUplinkWindow      = 32 << 10
)

// uplinkMark is the total size of the shards that were sent before a probe.
type uplinkMark struct {
	sentBytes int64
	sentAt    time.Duration
}

// uplinkWindow keeps a replica's shards from filling the queue of an uplink that is slower than
// configured. Its own probes and pulls would wait there, and its staleness with them. The reply
// to a probe shows that the shards before it have left that queue.
type uplinkWindow struct {
	sentBytes int64
	// confirmed is the mark of the newest answered probe.
	confirmed uplinkMark
	// provenRate is the highest measured lower bound of the uplink, in bytes per second.
	provenRate float64
}

func (w *uplinkWindow) getMark(now time.Duration) uplinkMark { return uplinkMark{w.sentBytes, now} }

// confirmMark takes the mark of a probe that was answered now.
func (w *uplinkWindow) confirmMark(now time.Duration, mark uplinkMark) {
	if mark.sentAt <= w.confirmed.sentAt {
		return
	}
	if now-mark.sentAt > 4*uplinkWindowDuration {
		w.provenRate = 0 // The uplink has narrowed.
	}
	w.provenRate = max(w.provenRate, float64(mark.sentBytes-w.confirmed.sentBytes)/(now-w.confirmed.sentAt).Seconds())
	w.confirmed = mark
}

func (w *uplinkWindow) isFull() bool {
	size := max(w.provenRate*uplinkWindowDuration.Seconds(), minUplinkWindow)
	return float64(w.sentBytes-w.confirmed.sentBytes) >= size
}
