package admission

import (
	"slices"
	"time"
)

const (
	// initialWindow is the window of a fleet of which nothing is known. The slowest replica that the promise
	// covers, with a quarter more than the rated load, applies it in 0.8 s. Only a queue makes it smaller.
	initialWindow, minWindow = time.Second, 400 * time.Millisecond
	// maxWindow takes that replica 2.4 s, which leaves 0.6 s of the promise for its distance and for lost packets.
	// No measurement can foresee that a link narrows, so no proof of capacity raises the window further.
	maxWindow = 3 * time.Second
	// A link that narrows is flooded with attachments until its replica notices the delay and cancels them, which takes
	// up to 1 s. So while attachments are on their way, the window leaves out what the replica applies in that time.
	maxPrefetchWindow = maxWindow - 1250*time.Millisecond
	// paceGain spreads a window over two thirds of a round trip, since a link's queue would drop most of a burst.
	paceGain = 1.5
	// windowDecayDuration is the time constant with which a queue of three times maxQueueDelay shrinks the window.
	windowDecayDuration = 500 * time.Millisecond
	// For cautiousDuration after a queue, the window is near the capacity, and grows by only cautiousGain.
	cautiousDuration, cautiousGain = 3 * time.Second, 0.25
	// historyDuration exceeds the lag at which a replica leaves the live log.
	historyDuration = 10 * time.Second
)

// window bounds the cost of the log that the slowest replica has yet to confirm.
//
// Its size doubles in each round trip in which it is full and no replica has a queue, and it shrinks while one
// has. It keeps its size while it is not in use, so a publication starts at the speed that the last one proved.
type window struct {
	size time.Duration
	// charges lists the recent blocks' costs, oldest first. Those from confirmedCount on make up unconfirmed, and
	// the unconfirmed cost of each account.
	charges        []charge
	confirmedCount int
	unconfirmed    time.Duration
	// hasReports is set if the last update had any.
	hasReports    bool
	cautiousUntil time.Duration
	// isPrefetching is set from RecordAttachmentsInFlight until the first update after prefetchingUntil.
	isPrefetching    bool
	prefetchingUntil time.Duration
}

// getLimit returns the part of size that the log may use.
func (w *window) getLimit() time.Duration {
	if w.isPrefetching {
		return min(w.size, maxPrefetchWindow)
	}
	return w.size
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
	// A window that is not full proves nothing, and causes no queue.
	previouslyUnconfirmed, isFull := w.unconfirmed, w.unconfirmed > w.getLimit()*3/4
	w.isPrefetching = now < w.prefetchingUntil
	w.setConfirmedTime(fleet.confirmedTime)
	switch {
	case fleet.slowestReplica == "" || !w.hasReports:
		w.size = initialWindow
	case !isFull:
	case fleet.queueDelay > maxQueueDelay:
		w.cautiousUntil = now + cautiousDuration
		severity := min(float64(fleet.queueDelay-maxQueueDelay)/float64(2*maxQueueDelay), 1)
		w.size -= time.Duration(float64(w.size) * severity * computeWeight(elapsed, windowDecayDuration))
	default:
		// The age of a new confirmation shows a queue a fifth of a second before the reported lag does.
		queueDelay := max(fleet.queueDelay, now-fleet.confirmedTime-fleet.pathDelay)
		gain := max(1-float64(queueDelay)/float64(maxQueueDelay), 0)
		if now < w.cautiousUntil {
			gain *= cautiousGain
		}
		w.size += time.Duration(float64(max(previouslyUnconfirmed-w.unconfirmed, 0)) * gain)
	}
	w.hasReports = fleet.slowestReplica != ""
	if w.size = min(max(w.size, minWindow), maxWindow); now >= w.cautiousUntil {
		w.size = max(w.size, initialWindow)
	}
}

// getPace returns the highest rate at which one account may fill the window, in multiples of the rated load.
func (w *window) getPace(fleet *fleetState) float64 {
	return paceGain * float64(w.size) / float64(fleet.pathDelay)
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
