package resp

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/api/eventloop"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

const authenticate = "AUTH " + servicetest.AdminToken + " => +OK\n"

func TestReadCommands(t *testing.T) {
	runInBothModes(t, func(_ *testing.T, f *fixture, c *testClient) {
		f.putPairs("a", "1", "empty", "", "h/x", "X", "h/y", "Y", "hh/z", "Z", "u:1", "U",
			"r/", "default", "r/a.com/api", "api", "net/10.0.0.0/8", "wide", "net/10.1.2.3", "host")
		c.runScript(`
			gEt a => 1
			GET empty =>
			GET b => $-1
			MGET a b h/x => *[1 $-1 X]
			EXISTS a a b empty => :3
			TYPE a => +string
			TYPE absent => +none
			STRLEN r/ => :7
			TTL a => :-1
			PTTL b => :-2
			SISMEMBER h x => :1
			SMISMEMBER h/ x z => *[:1 :0]
			SMEMBERS h => *[x y]
			SCARD none => :0
			HGET u: 1 => U
			HMGET h y z => *[Y $-1]
			HGETALL h => *[x X y Y]
			HKEYS h => *[x y]
			HVALS h => *[X Y]
			HLEN h => :2
			KEYS h*/[^y] => *[h/x hh/z]
			SCAN 0 MATCH h/* COUNT 1 => *[0 *[h/x h/y]]
			SCAN 0 TYPE hash => *[0 *[]]
			SCAN 0 MATCH => -ERR invalid_request...
			EPILOG.MATCHPREFIX r/ a.com/api/v1 => *[a.com/api api]
			EPILOG.MATCHPREFIX r/ b.com => *[ default]
			EPILOG.MATCHCIDR net/ 10.9.9.9 => *[10.0.0.0/8 wide]
			EPILOG.MATCHCIDR net/ 10.1.2.3 => *[10.1.2.3 host]
			EPILOG.MATCHCIDR net/ ::1 => $-1
			EPILOG.MATCHCIDR net/ host => -ERR invalid_request...
			GET => -ERR wrong number of arguments for 'get' command
			FLUSHALL => -ERR unknown command 'FLUSHALL'
			PSUBSCRIBE * => -ERR invalid_request: keyspace notifications...
			CONFIG SET notify-keyspace-events KEA => -ERR invalid_request: keyspace notifications...
			SELECT 1 => -ERR DB index...
			HELLO 4 => -NOPROTO...
			HELLO 3 SETNAME proxy => %[server epilog...
			CLIENT GETNAME => proxy
			GET b => _
			SMEMBERS h => ~[x y]
			HGETALL h => %[x X y Y]
			INFO epilog => txt:# Epilog...
			QUIT => +OK
			PING => closed`)
	})
}

func TestWriteCommands(t *testing.T) {
	runInBothModes(t, func(_ *testing.T, f *fixture, c *testClient) {
		c.runScript("SET a 1 => -NOAUTH...\nAUTH wrong => -WRONGPASS...\n" + authenticate)
		c.runScript(`
			SET a 1 XX => $-1
			SET a 1 NX EX 1000 => +OK
			SET a 2 NX => $-1
			SET a 2 EX 0 => -ERR invalid_request...
			SET a 2 EX 99999999999999 => -ERR invalid_request...
			SET a 2 KEEPTTL => -ERR invalid_request...
			MSET b 2 c => -ERR wrong number...
			MSET b 2 c 3 d 4 => +OK
			MGET a b c => *[1 2 3]
			DEL a => :1
			DEL a => :0
			DEL a x => :0
			DEL a b b c => :2
			MULTI => +OK
			DEL d e => +QUEUED
			SET e 5 => +QUEUED
			DEL d e => +QUEUED
			SET f 6 => +QUEUED
			EXEC => *[:1 +OK :1 +OK]
			MULTI => +OK
			SET f 7 => +QUEUED
			GET f => -ERR invalid_request: a MULTI block cannot mix...
			EXEC => -EXECABORT...
			MULTI => +OK
			SET f 7 => +QUEUED
			SET g 7 EX 0 => +QUEUED
			EXEC => -ERR invalid_request...
			MULTI => +OK
			DEL f => +QUEUED
			DISCARD => +OK
			EXEC => -ERR EXEC without MULTI
			KEYS * => *[f]
			GET f => 6`)
		c.runScript("EPILOG.MININDEX 0 => +OK")
		c.runScript(fmt.Sprint("EPILOG.WRITEINDEX => :", f.Store.Head().Index))
	})
}

func TestPipelineReadsItsOwnWrites(t *testing.T) {
	runInBothModes(t, func(t *testing.T, _ *fixture, c *testClient) {
		c.runScript(authenticate)
		const readCount = 2*eventloop.JoinThreshold + 1
		for i := range 10 {
			value := strconv.Itoa(i)
			c.sendText(encodeRequest("GET", "other") + encodeRequest("SET", "k", value) +
				strings.Repeat(encodeRequest("GET", "k"), readCount))
			for _, expected := range strings.Fields("$-1 +OK" + strings.Repeat(" "+value, readCount)) {
				if actual := c.readReply(); actual != expected {
					t.Fatalf("reply = %q, expected %q", actual, expected)
				}
			}
		}
	})
}

func TestReadsFailUnlessTheirRequirementsHold(t *testing.T) {
	runInBothModes(t, func(t *testing.T, f *fixture, c *testClient) {
		index := f.putPairs("k", "old")
		f.IsNotReady.Store(true)
		c.sendText(strings.Repeat(encodeRequest("GET", "k"), 2))
		if first, second := c.readReply(), c.readReply(); first != second || !strings.HasPrefix(first, "-LOADING") {
			t.Errorf("pipelined replies = %q and %q, expected LOADING", first, second)
		}
		for _, command := range []string{
			"GET x", "MGET x", "EXISTS x", "SISMEMBER s x", "PING", "SMEMBERS s", "SCAN 0",
		} {
			c.runScript(command + " => -LOADING not_ready...")
		}
		f.IsNotReady.Store(false)
		f.SetStaleness(2 * time.Second)
		c.runScript(fmt.Sprintf(`
			EPILOG.STALENESS => :2000
			EPILOG.MAXSTALENESS 1000 => +OK
			GET k => -MASTERDOWN too_stale...
			EPILOG.MAXSTALENESS 0 => +OK
			EPILOG.CONSISTENCY linearizable => +OK
			GET k => old
			EPILOG.CONSISTENCY local => +OK
			EPILOG.MININDEX %d 1 => +OK
			GET k => -ERR index_not_reached...
			EPILOG.MININDEX %[1]d 60000 => +OK`, index+1))
		c.sendText(encodeRequest("GET", "k"))
		f.putPairs("k", "new")
		if actual := c.readReply(); actual != "new" {
			t.Errorf("GET = %q, expected the value at the minimum index", actual)
		}
	})
}

func TestMultiKeyReadsSeeOneIndex(t *testing.T) {
	runInBothModes(t, func(t *testing.T, f *fixture, c *testClient) {
		putIndex := func(index uint64) { f.putPairs("a", fmt.Sprint(":", index), "b", fmt.Sprint(":", index)) }
		firstIndex, finished := f.Store.Head().Index+1, make(chan struct{})
		putIndex(firstIndex)
		go func() {
			defer close(finished)
			for index := firstIndex + 1; index <= firstIndex+50; index++ {
				putIndex(index)
			}
		}()
		for index := uint64(0); index < firstIndex+50 && !t.Failed(); {
			c.runScript("MULTI => +OK\nEPILOG.INDEX => +QUEUED\nGET a => +QUEUED\nMGET a b => +QUEUED")
			reply := c.call("EXEC")
			_, _ = fmt.Sscanf(reply, "*[:%d", &index)
			if reply != fmt.Sprintf("*[:%d :%[1]d *[:%[1]d :%[1]d]]", index) {
				t.Errorf("EXEC = %q, expected one index", reply)
			}
		}
		<-finished
	})
}

func TestScanStaysAtOneIndexAcrossConnections(t *testing.T) {
	f := startFixture(t, Config{IsLoopback: true})
	var pairs, expected, actual []string
	for i := range 2*minScanCount + 1 {
		key := fmt.Sprintf("p/%05d", i)
		pairs, expected = append(pairs, key, ""), append(expected, key)
	}
	f.putPairs(pairs...)
	for cursor := "0"; cursor != "0" || actual == nil; {
		f.connect().call("SCAN " + cursor + " MATCH p/*") // A page whose reply is lost can be retried.
		fields := strings.FieldsFunc(f.connect().call("SCAN "+cursor+
			" MATCH p/*"), func(r rune) bool { return strings.ContainsRune("*[] ", r) })
		cursor, actual = fields[0], append(actual, fields[1:]...)
		if cursor[0] == '-' {
			t.Fatal(fields)
		} else if cursor != "0" {
			f.connect().runScript("SCAN " + cursor + " MATCH q/* => -ERR invalid_request...")
		}
		f.CommitOps(kv.DeletePrefix(kv.User, []byte("p/")), kv.Op{Key: []byte("p/new")})
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("scan returned %d keys, expected the %d keys at its first index", len(actual), len(expected))
	}
	f.connect().runScript("SCAN 12345 => -ERR compacted...")
}

func TestTokensLimitReads(t *testing.T) {
	f := startFixture(t, Config{})
	f.putPairs("open/a", "1", "secret/a", "2")
	secret := f.CreateToken(apitypes.Token{Name: "edge", ReadPrefixes: []string{"open/"}})
	c := f.connect()
	c.sendText(strings.Repeat(encodeRequest("GET", "open/a"), 2))
	if replies := c.readReply() + c.readReply(); strings.Count(replies, "-NOAUTH") != 2 {
		t.Errorf("replies before AUTH = %q, expected NOAUTH", replies)
	}
	c.runScript(`
		INFO => -NOAUTH...
		MULTI => -NOAUTH...
		HELLO 3 => -NOAUTH...
		HELLO 2 AUTH default ` + secret + ` => *[server...
		MGET open/a secret/a => -NOPERM...
		HGETALL secret => -NOPERM...
		SCAN 0 => -NOPERM...
		SCAN 0 MATCH open/* => *[0 *[open/a]]
		EPILOG.MATCHPREFIX secret/ a => -NOPERM...
		SET open/a 2 => -NOPERM...`)
	c.enterEventLoop()
	c.sendText(encodeRequest("GET", "open/a") + encodeRequest("GET", "secret/a"))
	if replies := c.readReply() + c.readReply(); !strings.HasPrefix(replies, "1-NOPERM") {
		t.Errorf("pipelined replies = %q, expected 1 and NOPERM", replies)
	}
	if _, err := f.Service.RevokeToken(t.Context(), f.Admin, "edge"); err != nil {
		t.Fatal(err)
	}
	c.runScript("GET open/a => -NOAUTH...")
	if reply := c.readReply(); reply != "closed" {
		t.Errorf("reply after the revocation = %q, expected a closed connection", reply)
	}
}

func TestGlobMatchesKey(t *testing.T) {
	for pattern, keys := range map[string][2]string{
		"a":         {"a", "ab"},
		"a*":        {"a a/b", "b"},
		"a*b*c":     {"abc a-b-b-c abcbc", "ab acb abcd"},
		"?[a-c]":    {"xa xc", "a xd xaa"},
		"[^ab]**":   {"c cab", "a b1"},
		`a\*[\]]`:   {"a*]", "ab]"},
		`[c-a][xy\`: {"bx", "dx b"},
	} {
		parsed, err := parseGlob([]byte(pattern))
		for i, expected := range []bool{true, false} {
			for key := range strings.FieldsSeq(keys[i]) {
				actual := strings.HasPrefix(key, string(parsed.prefix)) && parsed.matchesKey([]byte(key))
				if actual != expected || err != nil {
					t.Errorf("%q matches %q = %v (%v), expected %v", pattern, key, actual, err, expected)
				}
			}
		}
	}
}
