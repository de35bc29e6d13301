package sequencer

import (
	"math/rand/v2"
	"testing"
	"time"
)

// measureLifetime returns the real time until key is deleted, while block time is offset
// ahead and gains slew in each millisecond.
func (h *harness) measureLifetime(key string, offset, slew time.Duration) time.Duration {
	start := h.now
	for ; len(h.listItems(key)) > 0 && h.now < start+time.Minute; h.now += time.Millisecond {
		offset += slew
		h.core.SetTime(h.now, int64(h.now+offset))
		h.tickCore()
	}
	return h.now - start
}

func TestWrongClockExpiresNoKeyEarly(t *testing.T) {
	const ttl = 10 * time.Second
	for name, test := range map[string]struct {
		termCount  uint64
		jump, slew time.Duration
	}{
		"the next leader is two hours ahead": {termCount: 1, jump: 2 * time.Hour},
		"a third leader continues its time":  {termCount: 2, jump: 2 * time.Hour},
		"the leader slews forward":           {slew: time.Millisecond / clockSlewDivisor},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.runFor(time.Second)
			h.writeOps(buildExpiringPut("ban", ttl))
			for term := range test.termCount {
				core, err := NewCore(h.core.settings, h, term+2, h.state, h.now, int64(h.now+test.jump))
				if h.core = core; err != nil {
					t.Fatal(err)
				}
				h.tickCore()
			}
			const tolerance = 20 * time.Millisecond
			if lifetime := h.measureLifetime("ban", test.jump, test.slew); (lifetime - ttl).Abs() > tolerance {
				t.Errorf("the key lived for %v, expected its ttl of %v", lifetime, ttl)
			}
		})
	}
}

func TestMergedClockStepsNeverShortenADelay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var merged, exact clockSteps
	for index := range uint64(2000) {
		step := clockStep{Index: index, Size: time.Millisecond << random.IntN(22)}
		merged.addStep(step)
		exact.logged = append(exact.logged, step)
	}
	for modIndex := range uint64(2001) {
		actual, expected := merged.computeDelay(modIndex), exact.computeDelay(modIndex)
		if len(merged.logged) > maxClockStepCount || actual < expected || actual > 3*expected {
			t.Fatalf("%d steps delay index %d by %v, expected at least %v and at most three times that",
				len(merged.logged), modIndex, actual, expected)
		}
	}
}
