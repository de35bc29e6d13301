package logtime

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// clockTolerance is how far two clocks may differ and still agree, and how long to wait for a minority.
	clockTolerance = time.Second
	// majorityTimeout bounds the wait for a majority.
	majorityTimeout = 3 * time.Second
	// maxInitialUncertainty lets a bare majority start a cluster although its clocks are not synchronized.
	maxInitialUncertainty = time.Minute
)

// Peer returns the result of EncodeTime, or of AgeTracker.EncodeAge, on another voter.
type Peer func(context.Context) ([]byte, error)

// EncodeTime returns the response to a Peer call of FetchBounds.
func EncodeTime(wallTime time.Time) []byte {
	return binary.LittleEndian.AppendUint64(nil, uint64(wallTime.UnixNano()))
}

// Sample is the Unix time that a voter read between two host times.
type Sample struct {
	WallTime           int64
	SentAt, ReceivedAt time.Duration
}

// Bounds enclose the median of all voters' wall clocks, whatever those that did not answer show.
// Every majority has a correct clock, so no minority can raise Lower or lower Upper past that.
type Bounds struct {
	// Lower is the highest Unix time that a majority has reached, and Upper the lowest that a majority
	// has not passed. Both are for host time 0, so they stay valid until a wall clock steps.
	Lower, Upper int64
	// HasAllVoters is set if every voter has answered.
	HasAllVoters bool
}

// ComputeBounds returns false unless samples are from a majority of voterCount voters.
func ComputeBounds(samples []Sample, voterCount int) (Bounds, bool) {
	quorumSize := voterCount/2 + 1
	if len(samples) < quorumSize {
		return Bounds{}, false
	}
	var lower, upper []int64
	for _, s := range samples {
		lower, upper = append(lower, s.WallTime-int64(s.ReceivedAt)), append(upper, s.WallTime-int64(s.SentAt))
	}
	slices.Sort(lower)
	slices.Sort(upper)
	return Bounds{lower[len(lower)-quorumSize], upper[quorumSize-1], len(samples) == voterCount}, true
}

// isDecided reports whether no further answer could move the median by over tolerance.
func (b Bounds) isDecided(tolerance time.Duration) bool {
	return b.HasAllVoters || b.Upper-b.Lower <= int64(tolerance)
}

// CanStartCluster reports whether b suffices for a first block, whose error no earlier block limits.
func (b Bounds) CanStartCluster() bool { return b.isDecided(maxInitialUncertainty) }

// AgreesWith reports whether a clock that shows wallTime at hostTime is within or near b.
func (b Bounds) AgreesWith(wallTime int64, hostTime time.Duration) bool {
	origin := wallTime - int64(hostTime)
	return b.Lower-int64(clockTolerance) <= origin && origin <= b.Upper+int64(clockTolerance)
}

// FetchBounds polls peers, which are all other voters. It returns false unless a majority answers.
func FetchBounds(ctx context.Context, peers []Peer) (Bounds, bool) {
	return fetchBounds(ctx, peers, ReadHostTime)
}

func fetchBounds(ctx context.Context, peers []Peer, readHostTime func() time.Duration) (bounds Bounds, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, majorityTimeout)
	defer cancel()
	sentAt, answers := readHostTime(), make(chan Sample, len(peers))
	samples := []Sample{{time.Now().UnixNano(), sentAt, readHostTime()}}
	for _, fetchWallTime := range peers {
		go func() {
			response, err := fetchWallTime(ctx)
			reader := wire.NewReader(response)
			if wallTime := int64(reader.Uint64()); err == nil && reader.Finish() == nil {
				answers <- Sample{wallTime, sentAt, readHostTime()}
			}
		}()
	}
	for minorityTimer := time.After(clockTolerance); ctx.Err() == nil; {
		bounds, isKnown = ComputeBounds(samples, len(peers)+1)
		if isKnown && (minorityTimer == nil || bounds.isDecided(clockTolerance)) {
			break
		}
		select {
		case sample := <-answers:
			samples = append(samples, sample)
		case <-minorityTimer:
			minorityTimer = nil
		case <-ctx.Done():
		}
	}
	return bounds, isKnown
}
