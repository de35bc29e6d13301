package logtime

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
)

func newPeerWithOffset(offset time.Duration) Peer {
	return func(context.Context) ([]byte, error) {
		return binary.LittleEndian.AppendUint64(nil, uint64(time.Now().Add(offset).UnixNano())), nil
	}
}

func TestFetchMajorityTime(t *testing.T) {
	var (
		ahead, behind = newPeerWithOffset(time.Hour), newPeerWithOffset(-time.Hour)
		nearby        = newPeerWithOffset(-80 * time.Millisecond)
		equal         = func(context.Context) ([]byte, error) { return EncodeTime(time.Now()), nil }
		malformed     = func(context.Context) ([]byte, error) { return []byte{1}, nil }
		silent        = func(ctx context.Context) ([]byte, error) { <-ctx.Done(); return nil, ctx.Err() }
	)
	const roundTrip = 2 * clockTolerance
	distant := func(ctx context.Context) ([]byte, error) {
		select {
		case <-time.After(roundTrip):
			return EncodeTime(time.Now().Add(-roundTrip / 2)), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	const unknown = time.Duration(math.MinInt64)
	tests := map[string]struct {
		peers                         []Peer
		expectedOffset, expectedDelay time.Duration
	}{
		"single voter":                 {nil, 0, 0},
		"clocks agree":                 {[]Peer{nearby, equal, silent, silent}, 0, 0},
		"leader and a peer are ahead":  {[]Peer{equal, behind, behind, behind}, -time.Hour, clockTolerance},
		"the same in a bare majority":  {[]Peer{equal, behind, silent, silent}, -time.Hour, clockTolerance},
		"two of four voters are ahead": {[]Peer{equal, behind, behind}, -time.Hour, clockTolerance},
		"two peers are behind":         {[]Peer{behind, behind, equal, equal}, 0, 0},
		"two peers are ahead":          {[]Peer{ahead, ahead, silent, silent}, 0, 0},
		"distant peers":                {[]Peer{distant, distant, silent, silent}, -roundTrip / 2, roundTrip},
		"no majority answers":          {[]Peer{behind, silent, silent, silent}, unknown, majorityTimeout},
		"nobody answers":               {[]Peer{silent, silent}, unknown, majorityTimeout},
		"malformed responses":          {[]Peer{malformed, malformed}, unknown, majorityTimeout},
	}
	for name, test := range tests {
		virtualtime.RunTest(t, func(t *testing.T) {
			start := time.Now()
			offset := unknown
			if majorityTime, isKnown := FetchMajorityTime(test.peers, slog.New(slog.DiscardHandler)); isKnown {
				offset = time.Until(majorityTime)
			}
			if delay := time.Since(start); offset != test.expectedOffset || delay != test.expectedDelay {
				t.Errorf("%s: offset %v after %v, expected %v after %v",
					name, offset, delay, test.expectedOffset, test.expectedDelay)
			}
		})
	}
}

func TestFetchInitialTime(t *testing.T) {
	var (
		ahead, behind = newPeerWithOffset(time.Hour), newPeerWithOffset(-time.Hour)
		equal, nearby = newPeerWithOffset(0), newPeerWithOffset(-20 * time.Second)
		silent        = func(ctx context.Context) ([]byte, error) { <-ctx.Done(); return nil, ctx.Err() }
	)
	const unknown = time.Duration(math.MinInt64)
	for name, test := range map[string]struct {
		peers                         []Peer
		expectedOffset, expectedDelay time.Duration
	}{
		"single voter":                 {nil, 0, 0},
		"a bare majority agrees":       {[]Peer{equal, equal, silent, silent}, 0, 0},
		"it nearly agrees":             {[]Peer{nearby, nearby, silent, silent}, -20 * time.Second, majorityTimeout},
		"it disagrees":                 {[]Peer{equal, behind, silent, silent}, unknown, majorityTimeout},
		"leader and a peer are ahead":  {[]Peer{equal, behind, behind, behind}, -time.Hour, 0},
		"leader and a peer are behind": {[]Peer{equal, ahead, ahead, ahead}, time.Hour, 0},
		"one of four is behind":        {[]Peer{behind, equal, equal, silent}, 0, 0},
		"two voters disagree":          {[]Peer{behind}, -time.Hour, 0},
		"no majority answers":          {[]Peer{equal, silent, silent, silent}, unknown, majorityTimeout},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			start, offset := time.Now(), unknown
			if initialTime, isKnown := FetchInitialTime(test.peers, slog.New(slog.DiscardHandler)); isKnown {
				offset = time.Until(initialTime)
			}
			if delay := time.Since(start); offset != test.expectedOffset || delay != test.expectedDelay {
				t.Errorf("%s: offset %v after %v, expected %v after %v",
					name, offset, delay, test.expectedOffset, test.expectedDelay)
			}
		})
	}
}

func TestBlockTimeFollowsOnlyAMajoritysClock(t *testing.T) {
	var (
		ahead, behind = newPeerWithOffset(time.Hour), newPeerWithOffset(-time.Hour)
		equal, nearby = newPeerWithOffset(0), newPeerWithOffset(-80 * time.Millisecond)
		silent        = func(ctx context.Context) ([]byte, error) { <-ctx.Done(); return nil, ctx.Err() }
	)
	// All offsets are from the local clock before its jump.
	const blockOffset, elapsed = -time.Minute, 5 * time.Second
	for name, test := range map[string]struct {
		peers                []Peer
		jump, expectedOffset time.Duration
	}{
		"single voter":              {nil, 0, 0},
		"clocks agree":              {[]Peer{nearby, nearby, silent, silent}, 0, 0},
		"two peers are wrong":       {[]Peer{ahead, behind, equal, equal}, 0, 0},
		"the leader's clock jumps":  {[]Peer{equal, equal}, time.Hour, 0},
		"it is ahead, with a peer":  {[]Peer{equal, behind, behind, behind}, 0, -time.Hour},
		"it is behind, with a peer": {[]Peer{equal, ahead, ahead, ahead}, 0, time.Hour},
		"a bare majority disagrees": {[]Peer{equal, behind, silent, silent}, 0, blockOffset},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			bounds, isKnown := FetchBounds(t.Context(), test.peers)
			now := time.Now().Add(elapsed)
			target := bounds.SelectTarget(now.Add(blockOffset).UnixNano(), now.Add(test.jump).UnixNano(), elapsed)
			if offset := time.Unix(0, target).Sub(now); !isKnown || offset != test.expectedOffset {
				t.Errorf("%s: offset = %v (known: %v), expected %v", name, offset, isKnown, test.expectedOffset)
			}
		})
	}
}
