package logtime

import (
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// clockTolerance is how far two voters' wall clocks may differ and still agree. It
	// also bounds the wait for more of them than a majority.
	clockTolerance = time.Second
	// majorityTimeout bounds the wait for a majority. A slow response only makes its clock look earlier.
	majorityTimeout = 3 * time.Second
	// maxInitialUncertainty lets a bare majority start a cluster although its clocks are not synchronized.
	maxInitialUncertainty = time.Minute
)

// Peer returns the result of EncodeTime, or of AgeTracker.EncodeAge, on another voter.
type Peer func(context.Context) ([]byte, error)

// EncodeTime returns the response to a Peer call. now is the voter's block time if it
// knows that, and otherwise its wall time.
func EncodeTime(now time.Time) []byte {
	return binary.LittleEndian.AppendUint64(nil, uint64(now.UnixNano()))
}

// FetchMajorityTime returns the local wall time, or an earlier one if a majority of the voters' clocks
// has not reached it. It returns false unless a majority answers. peers are all other voters.
func FetchMajorityTime(peers []Peer, logger *slog.Logger) (time.Time, bool) {
	ctx, cancel := context.WithTimeout(context.Background(), majorityTimeout)
	defer cancel()
	voterCount := len(peers) + 1
	offset, isKnown := selectClockOffset(ctx, fetchOffsets(ctx, peers), voterCount/2+1)
	if offset != 0 {
		logger.Warn("this voter's wall clock is ahead of other voters', so block time starts from theirs",
			"offset", -offset)
	}
	return time.Now().Add(offset), isKnown
}

// fetchOffsets returns a channel that receives the offset from the local clock of each peer that answers.
func fetchOffsets(ctx context.Context, peers []Peer) <-chan time.Duration {
	offsets := make(chan time.Duration, len(peers))
	for _, fetchWallTime := range peers {
		go func() {
			response, err := fetchWallTime(ctx)
			reader := wire.NewReader(response)
			unixTime := int64(reader.Uint64())
			if err == nil && reader.Finish() == nil {
				offsets <- time.Until(time.Unix(0, unixTime))
			}
		}()
	}
	return offsets
}

// Bounds enclose the median of all voters' clocks, so no minority can move them past a correct one.
type Bounds struct {
	// Lower is the highest Unix time that a majority had reached at MeasuredAt, and Upper the lowest that it had
	// not passed.
	Lower, Upper int64
	// MeasuredAt has a monotonic reading.
	MeasuredAt time.Time
}

// SelectTarget returns the time toward which blockTime slews, when the local clock shows wallTime and elapsed has
// passed since MeasuredAt. That is wallTime if a majority agrees with it, and otherwise the nearest time within b.
func (b Bounds) SelectTarget(blockTime, wallTime int64, elapsed time.Duration) int64 {
	lower, upper := b.Lower+int64(elapsed), b.Upper+int64(elapsed)
	if wallTime-int64(clockTolerance) <= lower && upper <= wallTime+int64(clockTolerance) {
		return wallTime
	}
	return min(max(blockTime, lower), upper)
}

// clockOffsets are those of the voters that have answered, from the local clock and including its own.
type clockOffsets struct {
	sorted     []time.Duration
	voterCount int
}

// getBounds returns the offsets of Bounds, or false unless a majority has answered.
func (o clockOffsets) getBounds() (lower, upper time.Duration, isKnown bool) {
	quorumSize := o.voterCount/2 + 1
	if len(o.sorted) < quorumSize {
		return 0, 0, false
	}
	return o.sorted[len(o.sorted)-quorumSize], o.sorted[quorumSize-1], true
}

// isDecided reports whether no further answer could move the median by over tolerance.
func (o clockOffsets) isDecided(tolerance time.Duration) bool {
	lower, upper, isKnown := o.getBounds()
	return len(o.sorted) == o.voterCount || isKnown && upper-tolerance <= lower
}

// collectOffsets asks peers until their median is decided, for up to majorityTimeout.
func collectOffsets(ctx context.Context, peers []Peer) clockOffsets {
	ctx, cancel := context.WithTimeout(ctx, majorityTimeout)
	defer cancel()
	answers, offsets := fetchOffsets(ctx, peers), clockOffsets{[]time.Duration{0}, len(peers) + 1}
	for !offsets.isDecided(clockTolerance) && ctx.Err() == nil {
		select {
		case offset := <-answers:
			offsets.sorted = append(offsets.sorted, offset)
			slices.Sort(offsets.sorted)
		case <-ctx.Done():
		}
	}
	return offsets
}

// FetchBounds returns false unless a majority answers. peers are all other voters, and report their wall clocks.
func FetchBounds(ctx context.Context, peers []Peer) (Bounds, bool) {
	start := time.Now()
	lower, upper, isKnown := collectOffsets(ctx, peers).getBounds()
	now := time.Now()
	// The offsets mean nothing if the local clock has jumped among them.
	hasJumped := (now.Round(0).Sub(start.Round(0)) - now.Sub(start)).Abs() > clockTolerance
	upper += now.Sub(start) // A slow response makes its clock look earlier.
	return Bounds{now.Add(lower).UnixNano(), now.Add(upper).UnixNano(), now}, isKnown && !hasJumped
}

// FetchInitialTime returns the time of a cluster's first block: the median of the voters' clocks. No earlier block
// limits the error of a slow clock, so it returns false while the voters that do not answer could move that median by
// over maxInitialUncertainty. peers are all other voters.
func FetchInitialTime(peers []Peer, logger *slog.Logger) (time.Time, bool) {
	offsets := collectOffsets(context.Background(), peers)
	known := offsets.sorted
	if !offsets.isDecided(maxInitialUncertainty) {
		logger.Warn("the first block waits until a majority of the voters' clocks agree; correct them, or start the "+
			"other voters", "offsets", known)
		return time.Time{}, false
	}
	median := known[(len(known)-1)/2]
	if median.Abs() < clockTolerance {
		return time.Now(), true
	}
	logger.Warn("this voter's wall clock differs from other voters', so block time starts from theirs",
		"offset", -median)
	return time.Now().Add(median), true
}

// selectClockOffset receives the peers' offsets from the local clock. It returns 0
// once quorumSize clocks agree or are ahead. After clockTolerance, it returns the highest
// offset that quorumSize clocks have reached, or false if fewer are known when ctx ends.
func selectClockOffset(ctx context.Context, offsets <-chan time.Duration, quorumSize int) (time.Duration, bool) {
	known, toleranceTimer := []time.Duration{0}, time.After(clockTolerance)
	for {
		selected, hasQuorum := time.Duration(0), len(known) >= quorumSize
		if hasQuorum {
			if selected = known[len(known)-quorumSize]; selected > -clockTolerance {
				return 0, true
			} else if toleranceTimer == nil {
				return selected, true
			}
		}
		select {
		case offset := <-offsets:
			known = append(known, offset)
			slices.Sort(known)
		case <-toleranceTimer:
			toleranceTimer = nil
		case <-ctx.Done():
			return selected, hasQuorum
		}
	}
}
