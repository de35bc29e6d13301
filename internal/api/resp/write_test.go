package resp

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
)

// runPipeline is runScript with every command sent before the first reply is read.
func (c *testClient) runPipeline(script string) {
	c.t.Helper()
	lines := slices.Collect(strings.Lines(strings.TrimSpace(script)))
	var requests strings.Builder
	for _, line := range lines {
		command, _, _ := strings.Cut(line, " =>")
		requests.WriteString(encodeRequest(strings.Fields(command)...))
	}
	go func() { _, _ = c.Write([]byte(requests.String())) }() // The replies show a failure.
	for _, line := range lines {
		c.checkReply(line, c.readReply())
	}
}

func TestBlocklistCommands(t *testing.T) {
	const script = `
		SETEX s/a 1000 reason => +OK
		SADD s a b b c => :2
		HGETALL s => *[a reason b 1 c 1]
		TTL s/a => :1000
		EXPIRE s/b 500 => :1
		EXPIRE s/b 400 GT => :0
		EXPIRE s/c 400 XX => :0
		EXPIRE s 10 => -ERR invalid_request: "s" is a set or hash...
		EXPIRE absent 10 => :0
		DEL s => -ERR invalid_request: "s" is a set or hash...
		MULTI => +OK
		UNLINK s => +QUEUED
		SADD s new => +QUEUED
		EXEC => -ERR invalid_request: "s" is a set or hash...
		SISMEMBER s new => :0
		PERSIST s/a => :1
		PERSIST s/a => :0
		SETEX k 0 v => -ERR invalid expire time in 'setex' command
		SETNX s/a other => :0
		HSET s c 2 d 3 d 4 => :1
		HSET s c 2 d => -ERR wrong number of arguments for 'hset' command
		INCR k => -ERR invalid_request: counters and scripts...
		SREM s c c x => :1
		EXPIRE s/d -1 => :1
		SETNX k 1 => :1
		MGET s/a s/b s/c s/d => *[reason 1 $-1 $-1]
		TTL s/a => :-1
		TTL s/b => :500
		SSCAN s 0 MATCH [b-z] => *[0 *[b]]
		HSCAN s 0 COUNT 5 => *[0 *[a reason b 1]]
		HSCAN s 0 NOVALUES MATCH a* => *[0 *[a]]
		DBSIZE => :3
		MULTI => +OK
		SETNX k 2 => +QUEUED
		UNLINK k absent => +QUEUED
		SET k 3 NX => +QUEUED
		HDEL s a b c => +QUEUED
		EXEC => *[:0 :1 +OK :2]
		KEYS * => *[k]`
	for _, run := range []func(*testClient, string){(*testClient).runScript, (*testClient).runPipeline} {
		runInBothModes(t, func(_ *testing.T, _ *fixture, c *testClient) {
			c.runScript(authenticate)
			run(c, script)
		})
	}
}

func TestLeaderRefusesDELOfASetThatTheLocalStateLacks(t *testing.T) {
	f := startFixture(t, Config{})
	staleRead, err := f.Service.OpenRead(t.Context(), f.Admin, &service.ReadOptions{})
	testutil.RequireNoError(t, err)
	defer staleRead.Release()
	f.putPairs("s/member", "1")
	plan := newWritePlan([]writeCommand{{effect: effectDelete, names: [][]byte{[]byte("s")}}}, false)
	plan.read = &staleRead
	testutil.RequireNoError(t, staleRead.Guard(func() error { return plan.planCommands(f.Admin) }))
	if result, err := f.Service.Write(t.Context(), f.Admin, &plan.request); !result.ConditionFailed {
		t.Errorf("result = %+v, error = %v, expected a failed condition", result, err)
	}
}

func TestPipelinedWritesShareCommits(t *testing.T) {
	const memberCount = 2500
	f := startFixture(t, Config{IsLoopback: true})
	var script strings.Builder
	for i := range memberCount {
		fmt.Fprintf(&script, "SADD s %[1]d => :1\nEXPIRE s/%[1]d 100 => :1\nSET last %[1]d => +OK\n", i)
	}
	fmt.Fprintf(&script, "GET last => %d\nSCARD s => :%d", memberCount-1, memberCount)
	f.connect().runPipeline(authenticate + script.String())
	if commitCount := f.Store.Head().Index - 1; commitCount > memberCount/25 {
		t.Errorf("%d writes took %d commits", 3*memberCount, commitCount)
	}
}

func TestRefusedWriteFailsAloneInAPipeline(t *testing.T) {
	f := startFixture(t, Config{})
	f.putPairs("other/a", "1")
	f.CommitOps(system.Freezes.Put("s/frozen", system.Freeze{}))
	secret := f.CreateToken(apitypes.Token{
		Name: "bot", WritePrefixes: []string{"s/"}, ReadPrefixes: []string{"other/"},
	})
	f.connect().runPipeline(`AUTH ` + secret + ` => +OK
		SADD s a => :1
		SADD s b frozen => -ERR guard_failed...
		SADD s a b => :1
		SETNX other/a 2 => -NOPERM...
		SADD s ` + strings.Repeat("m", 5000) + ` => -ERR too_large...
		SREM s a => :1
		SMEMBERS s => *[b]`)
}

func TestConcurrentClientsCountEachMemberOnce(t *testing.T) {
	const memberCount = 60
	f := startFixture(t, Config{IsLoopback: true})
	for _, command := range []string{"SADD s %d x%[1]d", "HDEL s %d x%[1]d", "HSET s %d 1 x%[1]d 2"} {
		var clients sync.WaitGroup
		var total atomic.Int64
		for range 4 {
			c := f.connect()
			clients.Go(func() {
				c.runScript(authenticate)
				for i := range memberCount {
					c.sendText(encodeRequest(strings.Fields(fmt.Sprintf(command, i))...))
				}
				for range memberCount {
					var count int64
					if _, err := fmt.Sscanf(c.readReply(), ":%d", &count); err != nil {
						t.Error(err)
					}
					total.Add(count)
				}
			})
		}
		clients.Wait()
		if total.Load() != 2*memberCount {
			t.Errorf("the replies to %q add up to %d, expected %d", command, total.Load(), 2*memberCount)
		}
	}
}

func TestIdleConnectionEndsWithItsToken(t *testing.T) {
	f := startFixture(t, Config{})
	secret := f.CreateToken(apitypes.Token{Name: "edge", ReadPrefixes: []string{"a"}})
	idle, busy := f.connect(), f.connect()
	idle.runScript("AUTH " + secret + " => +OK")
	busy.runScript("AUTH " + secret + " => +OK")
	if _, err := f.Service.RotateToken(t.Context(), f.Admin, "edge", apitypes.Rotation{Grace: "1h"}); err != nil {
		t.Fatal(err)
	}
	busy.enterEventLoop()
	busy.runScript("GET a => $-1")
	if _, err := f.Service.RotateToken(t.Context(), f.Admin, "edge", apitypes.Rotation{Grace: "200ms"}); err != nil {
		t.Fatal(err)
	}
	for _, c := range []*testClient{idle, busy} {
		if replies := c.readReply() + c.readReply(); !strings.Contains(replies, "expired") ||
			!strings.HasSuffix(replies, "closed") {
			t.Errorf("replies = %q, expected the expiry and a closed connection", replies)
		}
	}
}

func TestStoredValuesOfAWriteAreChargedToTheBudget(t *testing.T) {
	const size = 1 << 20
	f := startFixture(t, Config{}, func(f *fixture) {
		f.Service.Budget.Writes = budget.NewShare(budget.Tier{MaxSize: size, Capacity: size})
	})
	f.putPairs("s/large", strings.Repeat("v", 2*size))
	f.connect().runScript(authenticate + "EXPIRE s/large 100 => -ERR too_large...\nSADD s large b => :1")
}

// The node's state may be up to its staleness old, so the key may have anything from 40 to 100 s left.
func TestExpireGTAtALaggingNodeNeverEndsAKeyEarly(t *testing.T) {
	f := startFixture(t, Config{})
	c := f.connect()
	c.runScript(authenticate + "SET k v EX 100 => +OK")
	f.SetStaleness(time.Minute)
	c.runScript("EXPIRE k 30 GT => :0\nEXPIRE k 70 GT => :1")
	f.SetStaleness(0)
	c.runScript("EXPIRE k 90 GT => :0")
}
