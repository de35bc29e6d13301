package node

import (
	"context"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/syncutil/virtualtime"
)

func TestSelectClockOffset(t *testing.T) {
	const hour = time.Hour
	tests := map[string]struct {
		offsets  []time.Duration
		expected time.Duration
	}{
		"clocks agree":                {[]time.Duration{-80 * time.Millisecond, time.Millisecond}, 0},
		"leader and a peer are ahead": {[]time.Duration{0, -hour, -hour, -hour}, -hour},
		"the same in a bare majority": {[]time.Duration{0, -hour}, -hour},
		"two peers are behind":        {[]time.Duration{-hour, -hour, 0, 0}, 0},
		"two peers are ahead":         {[]time.Duration{hour, hour}, 0},
		"no majority answers":         {[]time.Duration{-hour}, -hour},
	}
	for name, test := range tests {
		virtualtime.RunTest(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), clockTolerance)
			defer cancel()
			offsets := make(chan time.Duration, len(test.offsets))
			for _, offset := range test.offsets {
				offsets <- offset
			}
			if actual := selectClockOffset(ctx, offsets, 3); actual != test.expected {
				t.Errorf("%s: offset = %v, expected %v", name, actual, test.expected)
			}
		})
	}
}
