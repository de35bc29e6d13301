package expiry

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

var startTime = kv.Instant{Wall: int64(1000 * time.Hour), Elapsed: int64(7 * time.Hour)}

// leaderModel uses a Schedule as the sequencer does. Its blocks apply at once, and its scans take no time.
type leaderModel struct {
	schedule  *Schedule
	now       kv.Instant
	items     map[string]kv.Item
	scanCount int
}

func newLeaderModel() *leaderModel {
	return &leaderModel{schedule: NewSchedule(), now: startTime, items: map[string]kv.Item{}}
}

func (m *leaderModel) putKey(key []byte, deadline kv.Deadline) {
	m.items[string(key)] = kv.Item{Key: key, ExpiresAt: deadline.ExpiresAt, ElapsedDeadline: deadline.ElapsedDeadline}
	m.schedule.AddList(CollectOps([]kv.Op{{
		Key: key, ExpiresAt: deadline.ExpiresAt, ElapsedDeadline: deadline.ElapsedDeadline,
	}}, m.now))
}

func (m *leaderModel) expireKeys() {
	if m.schedule.StartScanIfDue(m.now, 1, 1) {
		m.scanCount++
		m.schedule.FinishScan(CollectItems(maps.Values(m.items), m.now))
	}
	for entry, isDue := m.schedule.PopDue(m.now); isDue; entry, isDue = m.schedule.PopDue(m.now) {
		if item := m.items[string(entry.Key)]; m.now.HasReached(item.GetDeadline()) {
			delete(m.items, string(entry.Key))
		}
	}
}

func TestEveryKeyIsDueOnTimeWhateverWallTimeDoes(t *testing.T) {
	const stepCount = 2000
	for seed := range uint64(50) {
		m, random := newLeaderModel(), rand.New(rand.NewPCG(seed, 0))
		drawDuration := func() time.Duration {
			return 1 + time.Duration(random.Int64N(int64(4*horizon)))>>random.IntN(8)
		}
		for step := range stepCount {
			key := fmt.Append(nil, random.IntN(30))
			switch percentile := random.IntN(100); {
			case percentile < 20:
				m.putKey(key, m.now.ComputeDeadline(drawDuration()))
			case percentile < 40:
				m.putKey(key, kv.Deadline{ExpiresAt: m.now.Add(drawDuration()).Wall})
			case percentile < 43:
				m.putKey(key, kv.Deadline{})
			case percentile < 50:
				m.now.Wall += int64(drawDuration()) * (2*random.Int64N(2) - 1)
			default:
				m.now = m.now.Add(drawDuration() / 100)
			}
			m.expireKeys()
			for _, item := range m.items {
				if m.now.HasReached(item.GetDeadline()) {
					t.Fatalf("seed %d, step %d: %+v has expired at %+v, but is not due", seed, step, item, m.now)
				}
			}
		}
		if m.scanCount > stepCount/20 {
			t.Errorf("seed %d: %d scans in %d steps, expected at most one in 20", seed, m.scanCount, stepCount)
		}
	}
}

func TestRenewalsOfOneKeyTakeBoundedMemory(t *testing.T) {
	const ttl = 30 * time.Second
	m, key := newLeaderModel(), bytes.Repeat([]byte("k"), kv.MaxKeySize)
	for range 3 * minRescanSize / kv.MaxKeySize {
		m.putKey(key, m.now.ComputeDeadline(ttl))
		m.expireKeys()
	}
	if queuedSize := m.schedule.current[elapsedClock].runs.Len() * len(key); queuedSize > minRescanSize {
		t.Errorf("the queue holds %d bytes for one key, expected at most %d", queuedSize, minRescanSize)
	}
	m.now = m.now.Add(ttl)
	if m.expireKeys(); len(m.items) > 0 {
		t.Error("the key did not expire after its last renewal")
	}
}

func TestScanWaitsForTheEntriesThatItReplaces(t *testing.T) {
	m := newLeaderModel()
	m.putKey([]byte("key"), m.now.ComputeDeadline(time.Second))
	if m.schedule.StartScanIfDue(m.now, 5, 4) || !m.schedule.StartScanIfDue(m.now, 9, 5) {
		t.Error("expected the scan to start exactly when block 5 is applied")
	}
	if !m.schedule.HasDue(m.now.Add(time.Second)) {
		t.Error("the key is not due while the scan runs")
	}
}

func TestBackwardStepEndsTheWaitForATurn(t *testing.T) {
	m := newLeaderModel()
	m.putKey([]byte("key"), kv.Deadline{ExpiresAt: m.now.Wall})
	var deferred Deferred
	entry, _ := m.schedule.PopDue(m.now)
	deferred.AddEntry(entry, 0)
	m.schedule.StartTurn(deferred, []*writeset.Set{writeset.New(nil)}, time.Second)
	for step, expected := range map[int64]bool{0: true, -1: false} {
		now := kv.Instant{Wall: m.now.Wall + step, Elapsed: m.now.Elapsed}
		if actual := m.schedule.HasTurn(now, func(*writeset.Set) bool { return true }); actual != expected {
			t.Errorf("HasTurn after a step of %d ns = %t, expected %t", step, actual, expected)
		}
	}
}
