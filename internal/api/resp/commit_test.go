package resp

import (
	"strings"
	"testing"
	"time"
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
