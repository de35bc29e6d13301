package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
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
	node := servicetest.Start(t, servicetest.Options{})
	server := New(Config{Service: node.Service})
	defer server.Close()
	s := server.newSession()
	s.caller = node.Admin
	node.IsNotReady.Store(true)
	requireReply(t, s, "SET a 1 NX", "+OK")
	requireReply(t, s, "SREM s m", ":0")
	s.executeRequests([]byte("SET b 1\r\nSET c 1 NX\r\nSREM s m\r\n"))
	testutil.ExpectFailure(t, "At a stale site, some Redis writes fail only in a pipeline", func() error {
		if actual, expected := string(s.reply.data), "+OK\r\n+OK\r\n:0\r\n"; actual != expected {
			return fmt.Errorf("replies = %q, expected %q", actual, expected)
		}
		return nil
	})
}
