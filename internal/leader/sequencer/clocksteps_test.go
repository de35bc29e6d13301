package sequencer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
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

func TestSlewExpiresNoKeyOfASlowTransactionEarly(t *testing.T) {
	const ttl = 20 * time.Second
	h := newHarness(t)
	h.runFor(time.Second)
	var clock Clock
	clock.setTime(h.now, int64(h.now))
	advanceTime := func() {
		h.now += time.Millisecond
		h.core.SetTime(h.now, h.core.ReadClock(&clock, h.now, int64(h.now+time.Hour)))
	}
	start := h.now
	h.submitRequest(txn.Request{Ops: append(buildPuts("bulk/", 20_000, 100), buildExpiringPut("ban", ttl))})
	held := h.holdEvaluations()
	for h.now < start+10*time.Second {
		advanceTime()
		h.tickCore()
	}
	h.finishEvaluations(held)
	for wasStored := false; h.now < start+time.Minute; h.tickCore() {
		isStored := len(h.listItems("ban")) > 0
		if wasStored && !isStored {
			break
		}
		wasStored = isStored
		advanceTime()
	}
	if lifetime := h.now - start; lifetime < ttl || lifetime > ttl+time.Second {
		t.Errorf("the key was deleted %v after its submission, expected its ttl of %v", lifetime, ttl)
	}
	if slew := time.Duration(h.core.blockTime) - h.now; slew < 500*time.Millisecond {
		t.Errorf("block time has gained %v, expected the slew to resume after the commit", slew)
	}
}

func TestOnlyARestoreFromABackupExpiresKeysByTheWallClock(t *testing.T) {
	const ttl, jump, firstIndex = 10 * time.Second, 2 * time.Hour, 100
	for isVouch, expected := range map[bool]time.Duration{true: ttl, false: 0} {
		h := newHarness(t)
		h.runFor(time.Second)
		h.writeOps(buildExpiringPut("ban", ttl),
			system.PutRestore(2, system.Restore{BackupIndex: 10, FirstIndex: firstIndex, IsVouch: isVouch}))
		h.state = h.state.StartHistory(
			block.Position{History: 2, Sequence: h.state.Position().Sequence, Index: firstIndex})
		core, err := NewCore(h.core.settings, h, 2, h.state, h.now, int64(h.now+jump))
		if h.core = core; err != nil {
			t.Fatal(err)
		}
		h.tickCore()
		h.core.AddExpiries(CollectExpiries(h.state.Scan(kv.User, kv.Range{}), int64(h.now+jump)))
		if lifetime := h.measureLifetime("ban", jump, 0); (lifetime - expected).Abs() > 20*time.Millisecond {
			t.Errorf("with IsVouch %t the key lived for %v, expected %v", isVouch, lifetime, expected)
		}
	}
}

func TestMergedClockStepsNeverShortenADelay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var merged, exact clockSteps
	for index := range uint64(2000) {
		step := system.ClockStep{Index: index, Size: time.Millisecond << random.IntN(22)}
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
