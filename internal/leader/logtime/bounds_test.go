package logtime

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/kv"
)

func newPeerWithOffset(offset time.Duration) Peer {
	return func(context.Context) ([]byte, error) { return EncodeTime(time.Now().Add(offset)), nil }
}

var (
	ahead, behind = newPeerWithOffset(time.Hour), newPeerWithOffset(-time.Hour)
	equal, nearby = newPeerWithOffset(0), newPeerWithOffset(-80 * time.Millisecond)
	malformed     = func(context.Context) ([]byte, error) { return []byte{1}, nil }
	silent        = func(ctx context.Context) ([]byte, error) { <-ctx.Done(); return nil, ctx.Err() }
)

func TestWallTimeFollowsOnlyAMajoritysClock(t *testing.T) {
	const roundTrip = 2 * clockTolerance
	distant := func(ctx context.Context) ([]byte, error) {
		select {
		case <-time.After(roundTrip):
			return EncodeTime(time.Now().Add(-roundTrip / 2)), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	// All offsets are from the local clock. Before the poll, the cluster's wall time has lastOffset.
	const lastOffset, unknown = -time.Minute, time.Duration(math.MinInt64)
	for name, test := range map[string]struct {
		peers                         []Peer
		expectedOffset, expectedDelay time.Duration
	}{
		"single voter":                 {nil, 0, 0},
		"clocks agree":                 {[]Peer{nearby, equal, silent, silent}, -80 * time.Millisecond, 0},
		"leader and a peer are ahead":  {[]Peer{equal, behind, behind, behind}, -time.Hour, 0},
		"leader and a peer are behind": {[]Peer{equal, ahead, ahead, ahead}, time.Hour, 0},
		"two peers are wrong":          {[]Peer{ahead, behind, equal, equal}, 0, 0},
		"two peers are behind":         {[]Peer{behind, behind, equal, equal}, 0, 0},
		"a bare majority disagrees":    {[]Peer{equal, behind, silent, silent}, lastOffset, clockTolerance},
		"two of four voters are ahead": {[]Peer{equal, behind, behind}, lastOffset, 0},
		"two peers are ahead":          {[]Peer{ahead, ahead, silent, silent}, 0, clockTolerance},
		"distant peers":                {[]Peer{distant, distant, silent, silent}, -roundTrip / 2, roundTrip},
		"no majority answers":          {[]Peer{behind, silent, silent, silent}, unknown, majorityTimeout},
		"malformed responses":          {[]Peer{malformed, malformed}, unknown, majorityTimeout},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			start, offset := time.Now(), unknown
			bounds, isKnown := fetchBounds(t.Context(), test.peers, func() time.Duration { return time.Since(start) })
			last, delay := kv.Instant{Wall: start.Add(lastOffset).UnixNano(), Elapsed: 7}, time.Since(start)
			if now := StartClock(last, 0, bounds).ReadTime(delay); isKnown {
				offset = time.Until(now.GetWallTime())
				if now.Elapsed != last.Add(delay).Elapsed {
					t.Errorf("%s: elapsed time = %d, expected it to ignore wall clocks", name, now.Elapsed)
				}
			}
			if offset != test.expectedOffset || delay != test.expectedDelay {
				t.Errorf("%s: offset %v after %v, expected %v after %v",
					name, offset, delay, test.expectedOffset, test.expectedDelay)
			}
		})
	}
}

func TestFirstBlockWaitsForAMajorityThatAgrees(t *testing.T) {
	const unknown, skew = time.Duration(math.MinInt64), -20 * time.Second
	for name, test := range map[string]struct {
		peers          []Peer
		expectedOffset time.Duration
	}{
		"single voter":                 {nil, 0},
		"a bare majority agrees":       {[]Peer{equal, equal, silent, silent}, 0},
		"it nearly agrees":             {[]Peer{newPeerWithOffset(skew), equal, silent, silent}, skew},
		"it disagrees":                 {[]Peer{equal, behind, silent, silent}, unknown},
		"leader and a peer are ahead":  {[]Peer{equal, behind, behind, behind}, -time.Hour},
		"leader and a peer are behind": {[]Peer{equal, ahead, ahead, ahead}, time.Hour},
		"one of four is behind":        {[]Peer{behind, equal, equal, silent}, 0},
		"two voters disagree":          {[]Peer{behind}, -time.Hour},
		"no majority answers":          {[]Peer{equal, silent, silent, silent}, unknown},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			start, offset := time.Now(), unknown
			bounds, isKnown := fetchBounds(t.Context(), test.peers, func() time.Duration { return time.Since(start) })
			if isKnown && bounds.CanStartCluster() {
				offset = time.Until(StartClock(kv.Instant{}, 0, bounds).ReadTime(time.Since(start)).GetWallTime())
			}
			if offset != test.expectedOffset {
				t.Errorf("%s: offset = %v, expected %v", name, offset, test.expectedOffset)
			}
		})
	}
}
