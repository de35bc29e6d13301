package resp

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestUnreadableStateFailsOnlyThePipelinedWritesThatReadIt(t *testing.T) {
	f := startFixture(t, Config{})
	f.putPairs("b", "1")
	c := f.connect()
	c.runScript(authenticate + "GET b => 1")
	f.IsNotReady.Store(true)
	c.runPipeline(strings.Repeat("SET a 1 => +OK\nDEL b => -ERR not_ready...\n", 1000) +
		"SET c 1 => +OK\nEXPIRE b 1 => -ERR not_ready...")
	c.runPipeline("DEL a => -ERR not_ready...\nDEL b => -ERR not_ready...")
	c.runPipeline("MULTI => +OK\nSET d 1 => +QUEUED\nDEL b => +QUEUED\nEXEC => -ERR not_ready...")
	f.IsNotReady.Store(false)
	c.runScript("MGET a b c d => *[1 1 1 $-1]\nTTL b => :-1")
}

func TestLostWriteFailsOneCommandOfAPipeline(t *testing.T) {
	s := startRestoredSession(t, time.Now())
	s.lastWriteIndex, s.options.MinIndex = 50, 50
	requireReply(t, s, "DEL k\r\nSET a 1", "-ERR history_mismatch")
	requireReply(t, s, "EXISTS a k", ":2")
}

func TestUnknownCountFailsOnlyThePipelinedWritesThatReturnIt(t *testing.T) {
	f := startFixture(t, Config{})
	f.putPairs("b", "1")
	c := f.connect()
	c.runScript(authenticate + "SADD s m => :1")
	f.IsNotReady.Store(true)
	c.runPipeline("SET a 1 => +OK\nSREM s m n => -ERR outcome_unknown...\nDEL b => -ERR not_ready...\n" +
		"HSET h f 1 => -ERR outcome_unknown...\nSET c 1 => +OK")
	c.runPipeline("MULTI => +OK\nSET d 1 => +QUEUED\nHSET h g 1 => +QUEUED\nEXEC => -ERR outcome_unknown...")
	f.IsNotReady.Store(false)
	c.runScript("MGET a b c d => *[1 1 1 1]\nSISMEMBER s m => :0\nHGET h f => 1")
}

func TestPipelineWithUnreadableStateRepliesLikeSingleCommands(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			comparePipelineWithSingleCommands(t, generateWrites(seed, 10+int(seed)), true)
		})
	}
}

// startLaggingFixture returns a fixture whose node applies none of the commits of leader.
func startLaggingFixture(t *testing.T) (f *fixture, leader *servicetest.Node) {
	leader = servicetest.Start(t, servicetest.Options{})
	return startFixture(t, Config{}, func(f *fixture) {
		f.server.service = service.New(service.Config{Store: f.Store, Node: f.Node, Leader: leader})
	}), leader
}

func TestPipelineAtALaggingNodeGetsTheRepliesOfTheLeader(t *testing.T) {
	t.Parallel()
	f, leader := startLaggingFixture(t)
	leader.CommitOps(blocktest.Put("s/a", "1"), blocktest.Put("s/b", "1"))
	c := f.connect()
	c.runScript(authenticate)
	c.runPipeline("SET k 1 => +OK\nSREM s a => :1\nSREM s a => :0")
	c.runPipeline("SADD s b => :0\nSADD s c => :1\nSET s/d 1 XX => $-1\nSREM s x y => :0\nSET k 2 NX => $-1")
}

func TestConflictAtALaggingNodeFailsNoEarlierCommand(t *testing.T) {
	t.Parallel()
	f, leader := startLaggingFixture(t)
	leader.CommitOps(blocktest.Put("a", "1"))
	c := f.connect()
	c.runScript(authenticate)
	c.runPipeline("DEL a => :1\nDEL b => -ERR index_not_reached...")
}

func TestPipelinedDeletesAreCountedAtANodeThatStopsApplying(t *testing.T) {
	t.Parallel()
	f, leader := startLaggingFixture(t)
	f.putPairs("s/a", "1", "k", "1")
	leader.CommitOps(blocktest.Put("s/a", "1"), blocktest.Put("k", "1"))
	leader.CommitOps(blocktest.Put("unapplied", "1"))
	c := f.connect()
	c.runScript(authenticate)
	c.runPipeline("SET other 1 => +OK\nSREM s a b => :1\nDEL k => :1\nHDEL h f => :0")
}

// stallingLeader calls catchUp after each write.
type stallingLeader struct {
	*servicetest.Node
	catchUp func()
}

func (l stallingLeader) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	defer l.catchUp()
	return l.Node.Write(ctx, request)
}

func TestPipelinedDeletesAreCountedAtANodeThatStopsAfterAConflict(t *testing.T) {
	t.Parallel()
	leader := servicetest.Start(t, servicetest.Options{})
	leader.CommitOps(blocktest.Put("s/a", "1"))
	f := startFixture(t, Config{}, func(f *fixture) {
		f.server.service = service.New(service.Config{
			Store: f.Store, Node: f.Node, Leader: stallingLeader{leader, sync.OnceFunc(func() {
				f.putPairs("s/a", "1")
				leader.CommitOps(blocktest.Put("unapplied", "1"))
			})},
		})
	})
	c := f.connect()
	c.runScript(authenticate)
	c.runPipeline("SET k 1 => +OK\nSREM s a => :1")
}

// blockingLeader commits one write for each element of permits.
type blockingLeader struct {
	*servicetest.Node
	permits chan struct{}
}

func (l blockingLeader) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	syncutil.Wait(ctx, l.permits)
	return l.Node.Write(ctx, request)
}

func TestPipelineOfManyCommitsSendsRepliesBetweenThem(t *testing.T) {
	for name, test := range map[string]struct{ lastRequest, expectedReply string }{
		"other command":   {"ECHO last", "last"},
		"invalid write":   {"SET k 1 EX 0", "-ERR invalid_request..."},
		"invalid framing": {"*2\r\n$3\r\nGET\r\n:1", "-ERR invalid_request: protocol error..."},
	} {
		t.Run(name, func(t *testing.T) { checkRepliesBetweenCommits(t, test.lastRequest, test.expectedReply) })
	}
}

func checkRepliesBetweenCommits(t *testing.T, lastRequest, expectedReply string) {
	permits := make(chan struct{}, 1)
	f := startFixture(t, Config{}, func(f *fixture) {
		f.server.maxReplyDelay = 0
		f.server.service = service.New(service.Config{
			Store: f.Store, Node: f.Node, Leader: blockingLeader{f.Node, permits},
		})
	})
	c := f.connect()
	c.runScript(authenticate)
	f.IsNotReady.Store(true)
	c.sendText("SETNX a 1\r\nSETNX a 2\r\nSETNX b 1\r\n" + lastRequest + "\r\n")
	for _, expected := range []string{":1", ":0", ":1"} {
		permits <- struct{}{}
		c.checkReply("SETNX => "+expected, c.readReply())
	}
	c.checkReply("the last request => "+expectedReply, c.readReply())
}

func TestPipelinePausesAfterASlowCommand(t *testing.T) {
	for name, test := range map[string]struct{ setup, slowRequests string }{
		"read that waits": {"EPILOG.MININDEX 100 1", "GET a\r\n"},
		"MULTI block":     {"MULTI", "SET a 1\r\nEXEC\r\n"},
		"scan":            {"EPILOG.MININDEX 0", "SCARD a\r\n"},
	} {
		s := startAdminSession(t, servicetest.Start(t, servicetest.Options{}))
		requireReply(t, s, test.setup, "+OK")
		s.server.maxReplyDelay = 0
		if size := s.executeRequests([]byte(test.slowRequests + "GET b\r\n")); size > len(test.slowRequests) {
			t.Errorf("%s: %d bytes were executed, expected at most %d", name, size, len(test.slowRequests))
		}
		s.releaseBuffers()
	}
}

// The node may become ready before it has applied the write.
func TestWriteAtANodeThatIsNotReadyWaitsForTheLocalApply(t *testing.T) {
	t.Parallel()
	f, _ := startLaggingFixture(t)
	c := f.connect()
	c.runScript(authenticate)
	f.IsNotReady.Store(true)
	startTime := time.Now()
	c.runScript("SET k 1 => +OK")
	if duration := time.Since(startTime); duration < localApplyTimeout {
		t.Errorf("the unapplied write was acknowledged after %v, expected at least %v", duration, localApplyTimeout)
	}
}

func TestPipelineWaitsForTheLocalStateAgainOnceTheNodeHasCaughtUp(t *testing.T) {
	s := startAdminSession(t, servicetest.Start(t, servicetest.Options{}))
	requireReply(t, s, "SET k 1", "+OK")
	s.writes.readErr, s.hasUnawaitedWrite = context.DeadlineExceeded, true
	s.waitForLocalApply()
	if timeout := s.writes.chooseReadTimeout(); timeout != 0 {
		t.Errorf("read timeout = %v, expected the default", timeout)
	}
}

func TestOnlyACurrentNodeClearsTheReadErrorBetweenPauses(t *testing.T) {
	for staleness, expectedTimeout := range map[time.Duration]time.Duration{0: 0, time.Hour: time.Nanosecond} {
		node := servicetest.Start(t, servicetest.Options{})
		node.SetStaleness(staleness)
		s := startAdminSession(t, node)
		s.writes.readErr = context.DeadlineExceeded
		plan := newWritePlan([]writeCommand{{effect: effectDelete, names: [][]byte{[]byte("k")}}}, false)
		if err := s.completePlan(plan, 0); err != nil || s.writes.chooseReadTimeout() != expectedTimeout {
			t.Errorf("staleness %v: read timeout = %v, error = %v, expected %v",
				staleness, s.writes.chooseReadTimeout(), err, expectedTimeout)
		}
	}
}
