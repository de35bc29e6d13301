package pacing

import (
	"slices"
	"sort"
	"time"

	"github.com/hulvane/epilog/internal/model/system"
)

// RatedLogBytesPerSecond is the rated load after compression.
const RatedLogBytesPerSecond = 550_000

// ComputeCost returns the work that a replica has with a part of the log, in seconds of the rated load. At the
// default guaranteed rate, that is 3,000 keys and 2.3 MB a second, which compress to 0.55 MB, and it grows
// with rate. Receiving and relaying grow with compressedSize, and take most of a small host's time. Decoding
// and storing grow with size and keyCount.
func ComputeCost(rate system.GuaranteedRate, compressedSize float64, size, keyCount int) float64 {
	const secondsPerCompressedByte, secondsPerByte, secondsPerKey = 1.4e-6, 1e-6 / 16, 15e-6
	byteScale := float64(rate.BytesPerSecond) / float64(system.DefaultGuaranteedRate.BytesPerSecond)
	keyScale := float64(rate.ChangesPerSecond) / float64(system.DefaultGuaranteedRate.ChangesPerSecond)
	return (secondsPerCompressedByte*compressedSize+secondsPerByte*float64(size))/byteScale +
		secondsPerKey*float64(keyCount)/keyScale
}

// ComputeLinkCost returns the cost of as much of the rated load as has compressedSize. On a link, any log costs that.
func ComputeLinkCost(rate system.GuaranteedRate, compressedSize float64) float64 {
	const ratedCost = 0.959 // That of a second of the rated load.
	byteScale := float64(rate.BytesPerSecond) / float64(system.DefaultGuaranteedRate.BytesPerSecond)
	return ratedCost * compressedSize / RatedLogBytesPerSecond / byteScale
}

// historyDuration exceeds the lag at which a replica leaves the live log.
const historyDuration = 10 * time.Second

// history records the Controller's recent updates, oldest first.
type history []historyPoint

type historyPoint struct {
	time time.Duration
	// totalCost is that of all blocks up to time.
	totalCost float64
	// fleetTime is the block time up to which the reports at time cover the fleet.
	fleetTime time.Duration
	// confirmedTime is the block time up to which the fleet has certainly applied the log. fleetTime can
	// be ahead of that, because a replica's log time continues while it waits for a block.
	confirmedTime time.Duration
}

func (h *history) addPoint(point historyPoint) {
	*h = append(*h, point)
	if point.time-(*h)[0].time > 2*historyDuration {
		*h = slices.Delete(*h, 0, h.findIndex(point.time-historyDuration))
	}
}

// findIndex returns the index of the last point at or before at, or else 0.
func (h history) findIndex(at time.Duration) int {
	return max(sort.Search(len(h), func(i int) bool { return h[i].time > at })-1, 0)
}

// sumCost returns the cost of the blocks between two block times. It is negative if end is before start.
func (h history) sumCost(start, end time.Duration) float64 {
	return h[h.findIndex(end)].totalCost - h[h.findIndex(start)].totalCost
}

// measureRate returns the mean cost per second between two block times.
func (h history) measureRate(start, end time.Duration) float64 {
	return h.sumCost(start, end) / (end - start).Seconds()
}

// predictDrainTime returns how long the fleet needs for the log after confirmedTime, at the
// rate that it has confirmed in the last second, or at the rated load if that is higher.
func (h history) predictDrainTime() time.Duration {
	latest := h[len(h)-1]
	earlier := h[h.findIndex(latest.time-time.Second)]
	rate := max(h.sumCost(earlier.confirmedTime, latest.confirmedTime), 1)
	return time.Duration(h.sumCost(latest.confirmedTime, latest.time) / rate * float64(time.Second))
}
