package admission

import (
	"slices"
	"time"
)

const (
	// initialWindow is the window of a fleet of which nothing is known. The slowest replica that the promise
	// covers, with a quarter more than the rated load, applies it in 0.8 s.
	initialWindow = time.Second
	// minWindow is two marks, which a replica may have applied without the leader knowing: one that is not complete
	// yet, and one whose report was lost.
	minWindow = 400 * time.Millisecond
	// maxWindow takes that replica 2.4 s, which leaves 0.6 s of the promise for its distance and for lost packets.
	// No measurement can foresee that a link narrows, so no proof of capacity raises the window further.
	maxWindow = 3 * time.Second
	// A link that narrows is flooded with attachments until its replica notices the delay and cancels them, which takes
	// up to 1 s. So while attachments are on their way, the window leaves out what the replica applies in that time.
	maxPrefetchWindow = maxWindow - 1250*time.Millisecond
	// paceGain spreads a window over two thirds of a round trip, since a link's queue would drop most of a burst.
	paceGain = 1.5
	// The window covers roundTripGain usual round trips. The part beyond the first waits at the slowest replica, and
	// keeps it busy when a confirmation is late. With 1, every delay would lower the rate, and nothing would raise it.
	roundTripGain = 1.5
	// smoothingRoundTrips is the time constant of the size. With less than the feedback's delay it would oscillate.
	smoothingRoundTrips = 2
	// A confirmation that has met no queue shows that the replicas have more capacity, so probeGain adds to its gain.
	probeGain = 0.7
	// historyDuration exceeds the lag at which a replica leaves the live log.
	historyDuration = 10 * time.Second
)

// window bounds the cost of the log that the slowest replica has yet to confirm.
//
// Its size is minWindow plus the cost that the fleet confirms in roundTripGain usual round trips. For example, a
// replica that applies four rated loads, and whose confirmations take 250 ms, gets a window of 1.9 s. One second of
// that is on its way, and the rest is unreported marks and a queue of about 150 ms.
//
// The size follows what is confirmed, and not the reported lag. A replica that stalls confirms nothing, and then all of
// it at once, which restores the size. Among dozens of hosts some replica always lags, so a window that shrank with
// each lag and grew only without any would stay at its minimum.
type window struct {
	// provenCost is the size beyond minWindow. It may exceed what maxWindow allows, so that the size of a fast
	// fleet stays constant between two confirmations.
	provenCost time.Duration
	// charges lists the recent blocks' costs, oldest first. Those from confirmedCount on make up unconfirmed, and
	// the unconfirmed cost of each account.
	charges        []charge
	confirmedCount int
	unconfirmed    time.Duration
	// hasReports is set if the last update had any. A first report confirms earlier log at once, which proves no rate.
	hasReports bool
	// isPrefetching is set from RecordAttachmentsInFlight until the first update after prefetchingUntil.
	isPrefetching    bool
	prefetchingUntil time.Duration
}

func (w *window) getSize() time.Duration { return min(minWindow+w.provenCost, maxWindow) }

// getLimit returns the part of the size that the log may use.
func (w *window) getLimit() time.Duration {
	if w.isPrefetching {
		return min(w.getSize(), maxPrefetchWindow)
	}
	return w.getSize()
}

// charge is the part of one block that one account has caused.
type charge struct {
	blockTime time.Duration
	account   *Account
	cost      time.Duration
}

func (w *window) addCharge(added charge) {
	w.charges = append(w.charges, added)
	w.changeUnconfirmed(added.account, added.cost)
	if oldest := added.blockTime - historyDuration; w.charges[0].blockTime < oldest-historyDuration {
		count := slices.IndexFunc(w.charges, func(recent charge) bool { return recent.blockTime >= oldest })
		for ; w.confirmedCount < count; w.confirmedCount++ {
			w.changeUnconfirmed(w.charges[w.confirmedCount].account, -w.charges[w.confirmedCount].cost)
		}
		w.charges, w.confirmedCount = slices.Delete(w.charges, 0, count), w.confirmedCount-count
	}
}

func (w *window) changeUnconfirmed(account *Account, cost time.Duration) {
	w.unconfirmed += cost
	account.unconfirmed += cost
}

// setConfirmedTime records that the fleet has applied the blocks up to blockTime. That time falls when a
// replica starts to count that is further behind, and the log that it lacks then fills the window again.
func (w *window) setConfirmedTime(blockTime time.Duration) {
	for ; w.confirmedCount < len(w.charges) && w.charges[w.confirmedCount].blockTime <= blockTime; w.confirmedCount++ {
		w.changeUnconfirmed(w.charges[w.confirmedCount].account, -w.charges[w.confirmedCount].cost)
	}
	for ; w.confirmedCount > 0 && w.charges[w.confirmedCount-1].blockTime > blockTime; w.confirmedCount-- {
		w.changeUnconfirmed(w.charges[w.confirmedCount-1].account, w.charges[w.confirmedCount-1].cost)
	}
}

// update follows fleet, which describes the time elapsed after the previous update.
func (w *window) update(now, elapsed time.Duration, fleet *fleetState) {
	// A window that is not full proves nothing. So a publication starts at the speed that the last one proved.
	previouslyUnconfirmed, isFull := w.unconfirmed, w.unconfirmed > w.getLimit()*3/4
	w.isPrefetching = now < w.prefetchingUntil
	w.setConfirmedTime(fleet.confirmedTime)
	if fleet.slowestReplica == "" || !w.hasReports {
		w.provenCost = initialWindow - minWindow
	} else if isFull {
		// The age of a new confirmation shows a queue a fifth of a second before the reported lag does.
		queueDelay := max(now-fleet.confirmedTime-fleet.pathDelay, 0)
		gain := roundTripGain/smoothingRoundTrips + probeGain*max(1-float64(queueDelay)/float64(maxQueueDelay), 0)
		decay := computeWeight(elapsed, smoothingRoundTrips*fleet.getUsualRoundTrip())
		change := gain*float64(previouslyUnconfirmed-w.unconfirmed) - decay*float64(w.provenCost)
		w.provenCost = min(max(w.provenCost+time.Duration(change), 0), maxWindow)
	}
	w.hasReports = fleet.slowestReplica != ""
}

// getPace returns the highest rate at which one account may fill the window, in multiples of the rated load.
func (w *window) getPace(fleet *fleetState) float64 {
	return paceGain * float64(w.getSize()) / float64(fleet.pathDelay)
}

// getRoom returns the cost that account may add. An account may hold weight times as much of the window as it
// leaves free. So one account never fills it, busy accounts of one weight get equal shares, and one that
// holds less than those always finds room.
func (w *window) getRoom(account *Account, weight time.Duration) time.Duration {
	return (weight*(w.getLimit()-w.unconfirmed) - account.unconfirmed) / (weight + 1)
}

// computeWeight returns the weight of a new sample in an exponential moving average.
func computeWeight(elapsed, timeConstant time.Duration) float64 {
	return float64(elapsed) / float64(elapsed+timeConstant)
}
