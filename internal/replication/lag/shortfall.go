package lag

import "time"

const (
	// shortfallPeriod exceeds the time that a replica with the guaranteed capacity needs for the most log that
	// the leader sends ahead. Its lag can grow for that long, but then it shrinks.
	shortfallPeriod = 3 * time.Second
	// minLagGrowth exceeds the interval between blocks, by which a sample of the lag varies.
	minLagGrowth = 60 * time.Millisecond
	// shortfallHoldDuration keeps a light load, which any replica carries, from clearing a shortfall at once.
	// Otherwise the replica would slow every later burst again until it was found out.
	shortfallHoldDuration = 5 * time.Minute
)

// shortfallDetector decides whether the local replica cannot carry the guaranteed rate.
//
// While a replica that counts is far behind, the leader sends no more than the guaranteed rate. So one that is
// outside the freshness promise, and still falls further behind, is too slow for a load that the leader must
// accept. Waiting for it would slow every writer without making it fresh.
//
// Several seconds of heavy loss look the same, and a light load afterwards cannot prove the replica's capacity. So
// after its first shortfall a replica counts again as soon as it is current. Otherwise the next flood would leave a
// healthy replica behind. Only a repeated shortfall excludes a replica that is current.
//
// The guaranteed rate counts bytes before compression, so values that do not compress make four times its usual log.
// A replica that falls behind on those, but applies at least the usual log, has no shortfall. It
// raises the alarm, and continues to count. Otherwise the leader would speed up, and the replica would never recover.
type shortfallDetector struct {
	hasAlarm, hasShortfall bool
	// isCarryingRate is set if the replica has applied the usual log of the guaranteed rate in the last period.
	isCarryingRate bool
	// hasRecovered is set once the replica has been current during the shortfall, and isRepeated if it has
	// fallen behind again since.
	hasRecovered, isRepeated bool
	// lastStaleAt is the last sample at which the replica was outside the promise.
	lastStaleAt time.Duration
	// periodStart is the first sample of the period that is being judged.
	periodStart shortfallSample
}

type shortfallSample struct {
	at time.Duration
	// offset is log time minus monotonic time, so it falls as the lag grows.
	offset       time.Duration
	appliedBytes uint64
	// isStale is set if the replica is outside the promise, and isKeepingUp if it follows the live log.
	isStale, isKeepingUp bool
	// isBacklogOverdue is the result of the backlogDetector.
	isBacklogOverdue bool
}

// addSample takes the compressed bytes a second of the guaranteed rate.
func (d *shortfallDetector) addSample(sample shortfallSample, guaranteedBytesPerSecond float64) {
	d.isCarryingRate = d.isCarryingRate && sample.isKeepingUp
	if sample.isBacklogOverdue {
		d.recordShortfall()
		d.lastStaleAt, d.periodStart = sample.at, sample
		return
	}
	if sample.isStale {
		d.lastStaleAt = sample.at
	} else if d.hasShortfall && sample.isKeepingUp {
		d.hasRecovered = true
	}
	start := d.periodStart
	// A period is judged only if all its samples agree, so a partition or a pause is no evidence.
	if !sample.isKeepingUp || !start.isKeepingUp || sample.isStale != start.isStale {
		d.periodStart = sample
		return
	}
	if sample.at-start.at < shortfallPeriod {
		return
	}
	d.periodStart = sample
	isFallingBehind := start.offset-sample.offset > minLagGrowth
	appliedRate := float64(sample.appliedBytes-start.appliedBytes) / (sample.at - start.at).Seconds()
	// The rated load is a tenth below the guaranteed rate, and must be able to clear a shortfall.
	hasCarriedRate := !isFallingBehind && appliedRate >= 0.85*guaranteedBytesPerSecond
	d.isCarryingRate = appliedRate >= guaranteedBytesPerSecond
	switch {
	case sample.isStale && d.isCarryingRate:
		d.hasAlarm = d.hasAlarm || isFallingBehind
		d.hasShortfall, d.hasRecovered, d.isRepeated = false, false, false
	case sample.isStale:
		if isFallingBehind {
			d.recordShortfall()
		}
	case hasCarriedRate || sample.at-d.lastStaleAt >= shortfallHoldDuration:
		d.hasAlarm, d.hasShortfall, d.hasRecovered, d.isRepeated = false, false, false, false
	}
}

func (d *shortfallDetector) recordShortfall() {
	d.hasAlarm, d.hasShortfall, d.isRepeated, d.isCarryingRate = true, true, d.hasRecovered, false
}

// isExcluded reports whether the leader should not wait for the replica.
func (d *shortfallDetector) isExcluded() bool {
	return d.hasShortfall && (!d.hasRecovered || d.isRepeated)
}
