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

// FetchInitialTime returns the time of a cluster's first block: the median of the voters' clocks. No earlier block
// limits the error of a slow clock, so it returns false while the voters that do not answer could move that median by
// over maxInitialUncertainty. peers are all other voters.
func FetchInitialTime(peers []Peer, logger *slog.Logger) (time.Time, bool) {
	ctx, cancel := context.WithTimeout(context.Background(), majorityTimeout)
	defer cancel()
	offsets, known, quorumSize := fetchOffsets(ctx, peers), []time.Duration{0}, (len(peers)+1)/2+1
	// The median is between the highest clock that a majority has reached, and the lowest that it has not passed.
	isDecided := func(tolerance time.Duration) bool {
		return len(known) > len(peers) ||
			len(known) >= quorumSize && known[quorumSize-1]-tolerance <= known[len(known)-quorumSize]
	}
	for !isDecided(clockTolerance) && ctx.Err() == nil {
		select {
		case offset := <-offsets:
			known = append(known, offset)
			slices.Sort(known)
		case <-ctx.Done():
		}
	}
	if !isDecided(maxInitialUncertainty) {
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
