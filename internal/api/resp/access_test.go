package resp

import (
	"cmp"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/accesstest"
)

// accessTable holds pipelines. Each runs on a connection of its own, after AUTH if the caller has a token.
var accessTable = []struct {
	needed    accesstest.Right
	pipelines []string
}{
	{accesstest.Public, []string{"QUIT"}},
	{accesstest.Token, []string{"AUTH SECRET", "AUTH default SECRET", "HELLO 3 AUTH default SECRET"}},
	{accesstest.Status, []string{
		"HELLO 3", "PING", "ECHO a", "SELECT 0", "CLIENT ID", "CONFIG GET a", "COMMAND", "INFO", "MULTI; DISCARD",
		"EPILOG.INDEX", "EPILOG.STALENESS", "EPILOG.WRITEINDEX", "EPILOG.MININDEX 2", "EPILOG.MAXSTALENESS 1000",
		"EPILOG.CONSISTENCY LINEARIZABLE",
	}},
	{accesstest.Read, []string{
		"GET own/key", "GET own/key; GET own/last; GET own/absent", "MGET own/key own/last", "EXISTS own/key",
		"TYPE own/key", "STRLEN own/key", "TTL own/key", "PTTL own/key", "SCAN 0 MATCH own/*", "KEYS own/*",
		"SISMEMBER own/set a", "SMISMEMBER own/set a b", "SMEMBERS own/set", "SCARD own/set", "SSCAN own/set 0",
		"HSCAN own/set 0", "HGET own/set a", "HMGET own/set a b", "HEXISTS own/set a", "HGETALL own/set",
		"HKEYS own/set", "HVALS own/set", "HLEN own/set", "EPILOG.MATCHPREFIX own/ key",
		"EPILOG.MATCHCIDR own/ 10.0.0.1", "MULTI; GET own/key; EXEC",
	}},
	{accesstest.ReadAll, []string{
		"GET own/key; GET public", "MGET own/key public", "EXISTS own/key public", "SCAN 0", "SCAN 0 MATCH own*",
		"KEYS *", "KEYS own[/]*", "DBSIZE", "EPILOG.MATCHPREFIX own /key", "MULTI; GET own/key; GET public; EXEC",
	}},
	{accesstest.Write, []string{
		"SET own/key 1", "SET own/key 1 NX", "SET own/absent 1 XX", "SETEX own/a 600 1", "PSETEX own/a 600000 1",
		"SETNX own/key 1", "MSET own/a 1 own/b 2", "EXPIRE own/absent 600", "PEXPIRE own/absent 600000",
		"PERSIST own/key", "DEL own/a", "DEL own/absent", "UNLINK own/b", "SADD own/set a", "SADD own/set a",
		"SREM own/set absent", "HSET own/set a 1", "HMSET own/set a 1", "HSETNX own/set a 1", "HDEL own/set a",
		"MULTI; SET own/a 1; DEL own/set; EXEC",
	}},
	{accesstest.WriteAll, []string{
		"MSET own/a 1 public 2", "DEL own/a public", "MULTI; SET own/a 2; SET public 1; EXEC", "SETNX public 1",
	}},
}

var refusalPattern = regexp.MustCompile(`^-(NOAUTH|NOPERM|WRONGPASS) `)

// sendPipeline returns the outcome of the first reply that is an error.
func (c *testClient) sendPipeline(pipeline string) (outcome accesstest.Outcome, replies string) {
	var requests []string
	for command := range strings.SplitSeq(pipeline, ";") {
		requests = append(requests, encodeRequest(strings.Fields(command)...))
	}
	c.sendText(strings.Join(requests, ""))
	outcome = accesstest.Succeeded
	for range requests {
		reply := c.readReply()
		replies += reply + "\n"
		if outcome == accesstest.Succeeded && refusalPattern.MatchString(reply) {
			outcome = accesstest.Refused
		} else if outcome == accesstest.Succeeded && (strings.HasPrefix(reply, "-") || reply == "closed") {
			outcome = accesstest.Failed
		}
	}
	return outcome, replies
}

func checkAccessTable(t *testing.T, caller *accesstest.Caller, config Config) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	config.Service = caller.Service
	f := &fixture{Node: caller.Node, t: t, server: New(config), address: listener.Addr().String()}
	go func() { _ = f.server.Serve(listener) }()
	defer f.server.Close()
	for _, row := range accessTable {
		for _, pipeline := range row.pipelines {
			client := f.connect()
			if caller.Secret != "" && row.needed != accesstest.Token {
				client.call("AUTH " + caller.Secret)
			}
			caller.CheckRequest(t, pipeline, row.needed, func() (accesstest.Outcome, string) {
				return client.sendPipeline(strings.ReplaceAll(pipeline, "SECRET", cmp.Or(caller.Secret, "none")))
			})
			client.Close()
		}
	}
}

func TestEachCommandAgainstEachCaller(t *testing.T) {
	accesstest.RunForEachCaller(t, func(t *testing.T, caller *accesstest.Caller) {
		// As in Redis, a connection whose AUTH fails keeps the rights that it had.
		isAuthRefused := caller.Secret != "" && caller.Rights&accesstest.Token == 0
		checkAccessTable(t, caller, Config{IsLoopback: caller.IsLoopback && !isAuthRefused})
		if caller.Secret == "" {
			caller.Rights = accesstest.Public | accesstest.Status | accesstest.Read | accesstest.ReadAll
			checkAccessTable(t, caller, Config{IsUnixSocket: true})
		}
	})
}

func TestAccessTableHasEveryCommand(t *testing.T) {
	var covered []string
	for _, row := range accessTable {
		for command := range strings.SplitSeq(strings.Join(row.pipelines, ";"), ";") {
			covered = append(covered, strings.Fields(command)[0])
		}
	}
	accesstest.RequireRows(t, slices.Collect(maps.Keys(commands)), covered)
}
