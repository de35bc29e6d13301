package diskspace

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/store"
)

type fakeStore struct {
	usage        store.SpaceUsage
	requestCount int
}

func (s *fakeStore) MeasureSpace() (store.SpaceUsage, error) { return s.usage, nil }
func (s *fakeStore) RequestSpace()                           { s.requestCount++ }

func TestLevelFollowsTheReserve(t *testing.T) {
	for _, test := range []struct {
		freeMiB, checkpointMiB int64
		expected               Level
	}{
		{7, 0, Exhausted}, {23, 0, Short}, {24, 0, Low}, {55, 0, Low}, {56, 0, Ample},
		{999, 976, Short}, {1000, 976, Low}, {1499, 976, Low}, {1500, 976, Ample},
	} {
		usage := store.SpaceUsage{FreeSize: test.freeMiB << 20, CheckpointSize: test.checkpointMiB << 20}
		disk := &fakeStore{usage: usage}
		monitor := NewMonitor(disk)
		testutil.RequireNoError(t, monitor.UpdateLevel(t.Context()))
		if monitor.GetLevel() != test.expected || (disk.requestCount > 0) != (test.expected > Ample) {
			t.Errorf("%+v: level %d after %d requests for space", test, monitor.GetLevel(), disk.requestCount)
		}
	}
}

func TestExceededQuotaFreesSpaceForAWhile(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		monitor := NewMonitor(&fakeStore{usage: store.SpaceUsage{FreeSize: 1 << 40}})
		for _, step := range []struct {
			err      error
			delay    time.Duration
			expected Level
		}{
			{syscall.EIO, 0, Ample},
			{fmt.Errorf("write Raft log: %w", syscall.EDQUOT), writeErrorTTL / 2, Low},
			{nil, writeErrorTTL / 2, Ample},
		} {
			monitor.ReportWriteError(step.err)
			time.Sleep(step.delay)
			testutil.RequireNoError(t, monitor.UpdateLevel(t.Context()))
			if monitor.GetLevel() != step.expected {
				t.Errorf("%+v: level %d", step, monitor.GetLevel())
			}
		}
	})
}

func TestMajorityLevel(t *testing.T) {
	answerWith := func(response ...byte) Peer { return func(context.Context) ([]byte, error) { return response, nil } }
	ample, low, short := answerWith(byte(Ample)), answerWith(byte(Low)), answerWith(byte(Short))
	earlierRelease := answerWith(make([]byte, 80)...)
	silent := func(ctx context.Context) ([]byte, error) {
		<-ctx.Done()
		return nil, errors.New("no answer")
	}
	for name, test := range map[string]struct {
		own, expected    Level
		peers            []Peer
		isUnknown, waits bool
	}{
		"single voter":             {own: Short, expected: Short},
		"only the leader is short": {own: Short, peers: []Peer{ample, ample, ample, silent}},
		"only the leader is ample": {peers: []Peer{short, short, short, short}, expected: Short},
		"third best of five":       {peers: []Peer{short, low, ample, short}, expected: Low},
		"a short voter is needed":  {peers: []Peer{ample, short, short, silent}, expected: Short, waits: true},
		"silence changes nothing":  {own: Short, peers: []Peer{short, short, short, silent}, expected: Short},
		"earlier release":          {own: Short, peers: []Peer{earlierRelease, earlierRelease}},
		"no majority":              {peers: []Peer{silent, silent}, isUnknown: true, waits: true},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			monitor, start := NewMonitor(&fakeStore{}), time.Now()
			monitor.level.Store(uint32(test.own))
			level, isKnown := monitor.FetchMajorityLevel(t.Context(), test.peers)
			if level != test.expected || isKnown == test.isUnknown || (time.Since(start) > 0) != test.waits {
				t.Errorf("%s: level %d, isKnown %t after %v", name, level, isKnown, time.Since(start))
			}
		})
	}
}
