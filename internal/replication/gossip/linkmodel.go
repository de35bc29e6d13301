package gossip

import (
	"slices"
	"time"
)

// A stream of pulls alternates between phases above and below its estimate of the link's rate. A high phase fills
// the link, so the rate at which its shards arrive is the link's. A low phase leaves room, so what it loses is lost at
// random. Neither loss nor delay lowers the estimate, because each has other causes than a full link.
const (
	phaseDuration = 100 * time.Millisecond
	// The gains of two phases average 1, so that a queue that the first has filled drains in the second.
	highGain, lowGain = 1.2, 0.8
	// growthGain replaces highGain while the link delivers all of each high phase.
	growthGain = 1.5
	// drainGain replaces lowGain while round trips show a long queue, which every repeated pull has to pass. If the
	// route has grown instead, the high phases still measure the link.
	drainGain = 0.5
	// lossMemory is the number of bytes over which the loss is averaged. One phase counts for at most half of it.
	lossMemory = 100_000
	// maxStreamLoss bounds the loss for which the rate compensates, and so the rate at twice what arrives.
	maxStreamLoss = 0.5
	// minPullRate is in bytes per second.
	minPullRate = 64 << 10
)

// phase sums consecutive pulls with the same gain.
type phase struct {
	isHigh bool
	// plannedDuration is the sending time that was expected when the pulls were sent.
	plannedDuration time.Duration
	// The holder has sent sentSize bytes in sendDuration, and receivedSize of them have arrived in arrivalDuration.
	// Neither duration includes the time between two responses.
	sentSize, receivedSize        int
	sendDuration, arrivalDuration time.Duration
	// otherSize bytes of other shards arrived meanwhile, from a parent or an earlier holder.
	otherSize int
	// hasQueue is set if round trips showed a queue at the end.
	hasQueue bool
}

// linkModel estimates the rate and the random loss of the path from the holder.
type linkModel struct {
	// rates has the bytes per second that the latest high phases delivered, newest first.
	rates [3]float64
	loss  float64
	// hasSample is set once a high phase has replaced the initial rate. hasRoom is set if the latest one lost
	// no more than loss, and arrived as fast as it was sent.
	hasSample, hasRoom bool
}

func newLinkModel(rate, loss float64) linkModel {
	return linkModel{rates: [...]float64{rate, rate, rate}, loss: min(loss, maxStreamLoss)}
}

// getDeliveryRate returns the median of rates. A pause of either host lowers one sample and may raise the next.
func (m *linkModel) getDeliveryRate() float64 {
	sorted := m.rates
	slices.Sort(sorted[:])
	return sorted[len(sorted)/2]
}

// getSendRate returns the bytes per second at which the holder should send a phase. minRate is the least mean rate
// of two phases.
func (m *linkModel) getSendRate(isHigh bool, minRate float64, queueingDelay time.Duration) float64 {
	estimate, minRate := m.getDeliveryRate()/(1-m.loss), max(minRate, minPullRate)
	switch {
	case !isHigh && queueingDelay > phaseDuration:
		return drainGain * max(estimate, minRate)
	case !isHigh:
		return lowGain * max(estimate, minRate)
	case m.hasRoom:
		return max(growthGain*estimate, highGain*minRate)
	}
	return highGain * max(estimate, minRate)
}

// addPhase takes a phase whose responses have all ended.
func (m *linkModel) addPhase(p *phase) {
	// Shards that waited in a queue or a socket can arrive faster than they were sent, which proves nothing.
	sendSeconds := max(p.sendDuration, time.Microsecond).Seconds()
	rate := float64(p.receivedSize) / max(sendSeconds, p.arrivalDuration.Seconds())
	switch {
	case p.isHigh && !m.hasSample:
		m.rates, m.hasSample = [...]float64{rate, rate, rate}, true
	case p.isHigh:
		m.rates = [...]float64{rate, m.rates[0], m.rates[1]}
		// A link with room delivers all that survives the random loss, and a full one 1/highGain of that.
		m.hasRoom = rate >= (1+1/highGain)/2*(1-m.loss)*float64(p.sentSize)/sendSeconds
	case p.otherSize > 0 && p.otherSize >= p.sentSize-p.receivedSize:
		// The other shards may have taken the room that a low phase leaves, so its loss proves nothing.
	case m.hasSample:
		sample := 1 - float64(p.receivedSize)/float64(p.sentSize)
		// A low phase that fits delivers lowGain/highGain of what a high one does. If it is closer to delivering as
		// much, it has filled the link too. Counting that overflow as loss would raise the rate and the parity, and
		// with them the overflow. One that delivers far more only shows that the high one met a burst of loss.
		minFullRatio := (1 + lowGain/highGain) / 2
		if p.hasQueue {
			minFullRatio = lowGain // The high phase has left the queue full, so the first shards overflow.
		}
		highRate := max(m.getDeliveryRate(), m.rates[0])
		if min(rate, highRate) > minFullRatio*max(rate, highRate) {
			sample = 0
		}
		size := min(float64(p.sentSize), lossMemory/2)
		m.loss = min(m.loss+(sample-m.loss)*size/(size+lossMemory), maxStreamLoss)
	}
}
