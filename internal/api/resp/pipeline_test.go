package resp

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/budget"
)

// generateWrites returns commands on few keys. No two have the same ttl, which GT and LT would compare by latency.
func generateWrites(seed uint64, count int) (commands []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	choose := func(options string) string {
		fields := strings.Fields(options)
		return fields[random.IntN(len(fields))]
	}
	templates := []string{
		"SET {key} {value}", "SET {key} {value} EX {ttl}", "SET {key} {value} {condition}", "SETNX {key} {value}",
		"DEL {key}", "DEL {key} {set}/b", "EXPIRE {key} {ttl}", "EXPIRE {key} {ttl} {rule}", "PERSIST {key}",
		"SADD {set} {member} c", "SREM {set} {member}", "HSET {set} {member} {value}", "SREM {set} a b c",
		"DEL {set}", "SETNX {set} {value}", "SET {set} {value} XX", "EXPIRE {set} {ttl}",
	}
	sets := choose("plain frozen small marked shares schema schema") + " " + choose("plain marked shares")
	for _, ttlStep := range random.Perm(count) {
		set, member := choose(sets), choose("a b c")
		commands = append(commands, strings.NewReplacer(
			"{set}", set, "{member}", member, "{key}", set+"/"+member, "{value}", choose("1 2 too-long"),
			"{ttl}", fmt.Sprint(1001+1000*ttlStep), "{condition}", choose("NX XX"), "{rule}", choose("NX XX GT LT"),
		).Replace(templates[random.IntN(len(templates))]))
	}
	return commands
}

// runWrites returns the replies to commands, and then the resulting state.
func runWrites(t *testing.T, commands []string, isPipelined, isUnreadable bool) (results []string) {
	f := startFixture(t, Config{}, func(f *fixture) { f.server.maxReplyDelay *= time.Duration(len(commands) % 2) })
	f.putPairs("frozen/a", "1", "shares/a", "1", "shares/b", "1", "marked/a", "1")
	f.CommitOps(system.Freezes.Put("frozen/", system.Freeze{}), versions.BuildMarkOp([]byte("marked/")),
		system.Guards.Put("schema/", system.Guard{Prefix: "schema/", Schema: `{"const": 1}`}),
		system.Guards.Put("small/", system.Guard{Prefix: "small/", MaxValueSize: 1}),
		system.Guards.Put("shares/", system.Guard{
			Prefix: "shares/", MaxDeletePercent: new(50), MaxAddPercent: new(50),
		}))
	c := f.connect()
	c.runScript(authenticate)
	f.IsNotReady.Store(isUnreadable)
	var requests strings.Builder
	for _, command := range commands {
		if requests.WriteString(encodeRequest(strings.Fields(command)...)); !isPipelined {
			results = append(results, command+" => "+c.call(command))
		}
	}
	if isPipelined {
		c.sendText(requests.String())
		for _, command := range commands {
			results = append(results, command+" => "+c.readReply())
		}
	}
	f.IsNotReady.Store(false)
	for key := range strings.FieldsSeq(strings.Trim(c.call("KEYS *"), "*[]")) {
		ttl := c.call("TTL " + key)
		results = append(results, fmt.Sprint(key, " ", c.call("GET "+key), " ", len(ttl), ttl[:2]))
	}
	return append(results, "end")
}

func comparePipelineWithSingleCommands(t *testing.T, commands []string, isUnreadable bool) {
	expected, actual := runWrites(t, commands, false, isUnreadable), runWrites(t, commands, true, isUnreadable)
	for i := range expected {
		// That error names an index, and an earlier command of the same commit can reveal the count.
		isCountUnknown := isUnreadable && strings.Contains(expected[i], "the number of changed keys is unknown")
		if actual[i] != expected[i] && !isCountUnknown {
			t.Fatalf("pipelined: %s\none by one: %s\nafter %q", actual[i], expected[i], expected[:i])
		}
	}
}

func TestRandomPipelinesEqualTheirCommandsInOrder(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			comparePipelineWithSingleCommands(t, generateWrites(seed, 2+int(seed)/2), false)
		})
	}
}

func TestPipelineChecksTheSchemaOfAnOverwrittenValue(t *testing.T) {
	f := startFixture(t, Config{})
	f.CommitOps(system.Guards.Put("s/", system.Guard{Prefix: "s/", Schema: `{"const": 1}`}))
	f.connect().runPipeline(authenticate + "SET s/a 2 => -ERR guard_failed...\nSET s/a 1 => +OK")
}

func TestPipelinedTTLDoesNotRemoveAPermanentKeyOfARuleSet(t *testing.T) {
	f := startFixture(t, Config{})
	f.CommitOps(versions.BuildMarkOp([]byte("s/")))
	f.connect().runPipeline(authenticate + `
		SADD s a => :1
		SET s/a reason EX 100 => -ERR guard_failed...
		TTL s/a => :-1`[1:])
}

// go-redis repeats a whole pipeline whose first reply is LOADING or MASTERDOWN.
func TestWriterGetsNoErrorThatRepeatsItsPipeline(t *testing.T) {
	f := startFixture(t, Config{})
	c := f.connect()
	c.runScript(authenticate + "EPILOG.MAXSTALENESS 1 => +OK")
	f.SetStaleness(1e9)
	c.runPipeline("GET k => -ERR too_stale...\nSETNX a 1 => :1")
	f.IsNotReady.Store(true)
	c.runPipeline("GET k => -ERR not_ready...\nPING => -ERR not_ready...")
}

func TestCommandsOnKeysSeeASetWithMembers(t *testing.T) {
	f := startFixture(t, Config{})
	f.putPairs("routes/example.com/api", "1", "networks/10.0.0.0/8", "1")
	f.connect().runScript(authenticate + `
		SADD s a => :1
		HSET routes example.org 1 => :1
		EXISTS s absent => :1
		TTL s => :-1
		TYPE s => +set
		GET s => -WRONGTYPE...
		STRLEN s => -WRONGTYPE...
		MGET s => *[$-1]
		SETNX s x => :0
		SET s x NX => $-1
		SET s x XX => -ERR invalid_request: "s" is a set or hash...
		GET routes/example.com => $-1
		EXISTS networks/10.0.0.0 => :0
		SETNX routes/example.com x => :1
		SREM s a => :1
		EXISTS s => :0
		SETNX s x => :1`[1:])
	c := f.connect()
	c.runScript(authenticate)
	c.runPipeline("GET routes => -WRONGTYPE...\nGET routes => -WRONGTYPE...\nGET s => x\nGET absent => $-1")
}

func TestClientMayWriteALargePipelineBeforeItReads(t *testing.T) {
	const commandCount = 200_000
	runInBothModes(t, func(t *testing.T, f *fixture, c *testClient) {
		key, value := strings.Repeat("k", 100), strings.Repeat("v", 100)
		f.putPairs(key, value)
		c.sendText(strings.Repeat(encodeRequest("GET", key), commandCount))
		for i := range commandCount {
			if actual := c.readReply(); actual != value {
				t.Fatalf("reply %d = %q, expected the value", i, actual)
			}
		}
	})
}

func TestPipelineOverTheLimitEndsWithAnError(t *testing.T) {
	t.Parallel()
	f := startFixture(t, Config{IsLoopback: true}, func(f *fixture) {
		f.Service.Budget.Reads = budget.NewShare(budget.Tier{MaxSize: 1 << 20, Capacity: 1 << 20})
	})
	c, message := f.connect(), strings.Repeat("m", 1000)
	c.sendText(strings.Repeat(encodeRequest("ECHO", message), maxBufferSize/len(message))) // Over any socket buffers.
	reply := c.readReply()
	for reply == message {
		reply = c.readReply()
	}
	if next := c.readReply(); !strings.HasPrefix(reply, "-ERR too_large") || next != "closed" {
		t.Errorf("last replies = %q and %q, expected too_large and a closed connection", reply, next)
	}
}

func TestMultiOfSETNXMayDependOnAsManyKeysAsTheLimit(t *testing.T) {
	script := strings.Repeat("SETNX k%d 1 => +QUEUED\n", txn.MaxConditions)
	numbers := make([]any, txn.MaxConditions)
	for i := range numbers {
		numbers[i] = i
	}
	startFixture(t, Config{}).connect().runPipeline(authenticate + "MULTI => +OK\n" + fmt.Sprintf(script, numbers...) +
		"EXEC => *[:1 :1 ...")
}

func TestPipelineSharesCommitsAndIsChecked(t *testing.T) {
	const memberCount = 100
	f := startFixture(t, Config{})
	start := f.CommitOps(versions.BuildMarkOp([]byte("marked/")))
	var script strings.Builder
	for i := range memberCount {
		fmt.Fprintf(&script, "SADD s %[1]d => :1\nEXPIRE s/%[1]d 100 => :1\n", i)
	}
	c := f.connect()
	c.runPipeline(authenticate + script.String())
	if commitCount := f.Store.Head().Index - start; commitCount > memberCount/5 {
		t.Errorf("%d writes took %d commits", 2*memberCount, commitCount)
	}
	c.runPipeline("SADD marked a => :1\nEXPIRE marked/a 100 => -ERR guard_failed...")
}

func TestExistsOfASetWithASeparatorInItsName(t *testing.T) {
	c := startFixture(t, Config{}).connect()
	c.runScript(authenticate + "SADD app:blocklist a => :1")
	c.runScript(`
		EXISTS app:blocklist => :1
		TYPE app:blocklist => +set
		TTL app:blocklist => :-1
		GET app:blocklist => -WRONGTYPE...
		SETNX app:blocklist x => :0
		SET app:blocklist x XX => -ERR invalid_request: "app:blocklist" is a set or hash...
		SET app:other/a 1 => +OK
		EXISTS app:other => :0
		SREM app:blocklist a => :1
		EXISTS app:blocklist => :0`[1:])
	c.runPipeline("HSET pools/a.test f 1 => :1\nSETNX pools/a.test x => :0\nTYPE pools/a.test => +hash")
}

func TestPipelineDoesNotRepeatALargeValueInOneCommit(t *testing.T) {
	f := startFixture(t, Config{})
	start := f.putPairs("k", strings.Repeat("v", 2*maxPipelinedSize))
	f.connect().runPipeline(authenticate + strings.Repeat("EXPIRE k 100 => :1\n", 8))
	if commitCount := f.Store.Head().Index - start; commitCount != 8 {
		t.Errorf("8 copies of the value took %d commits, expected one each", commitCount)
	}
}

func TestRedisKeyCommandsIgnoreUndeclaredPrefixes(t *testing.T) {
	c := startFixture(t, Config{}).connect()
	c.runScript(authenticate + `
		SET a/b 1 => +OK
		EXISTS a => :0
		TYPE a => +none
		TTL a => :-2
		GET a => $-1
		SET a x XX => $-1
		SETNX a x => :1
		GET a => x`[1:])
	c.runPipeline("SET c/d 1 => +OK\nSETNX c x => :1")
}
