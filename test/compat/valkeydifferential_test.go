package compat

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/hulvane/epilog/test/testcluster"
)

// Each word with "|" stands for one of its alternatives. "_" stands for no argument.
var commandTemplates = []string{
	"SET k1|k2|k3 a|b|c NX|XX|_|_", "SET k1|k2|k3 a|b NX|XX|_ EX 1000|5000", "MSET k1|k2 a|b k2|k3 c|_",
	"SETEX k1|k2|k3 2000|6000|0|-5|soon a|b", "PSETEX k1|k2 3000000|0 c", "SETNX k1|k2|k3 a|b|_",
	"EXPIRE k1|k2|k3 1500|4000|9000|0|-1|1.5", "PEXPIRE k1|k2|k3 7000000|-1", "PERSIST k1|k2|k3",
	"EXPIRE k1|k2|k3 8000 NX|XX", "EXPIRE k1 500 NX GT|ZZ",
	// The second command replaces the time of the first, so that no key is compared with an almost equal one.
	"EXPIRE k1 4500 GT|LT XX|_ ; EXPIRE k1 2500|8500 XX",
	"DEL|UNLINK k1|k2|k3 k1|k2|_|_",
	"SADD s1|app:s2 a|b|c|_ a|d|_ e|_", "SREM s1|app:s2 a|b|c|d d|e|_",
	"HSET|HMSET h1|pools/h.2 f|g|h 1|2 f|i|_ 3", "HSETNX h1|pools/h.2 f|g 4", "HDEL h1|pools/h.2 f|g|h|i f|i|_",
}

var readTemplates = []string{
	"MGET k1 k2 k3", "TTL k1|k2|k3", "SMEMBERS|SCARD s1|app:s2", "SSCAN s1|app:s2 0 MATCH *|[a-c]",
	"HGET h1|pools/h.2 f|g|h|i",
	"HSCAN h1|pools/h.2 0 MATCH *|f NOVALUES|_", "HLEN h1|pools/h.2",
	"EXISTS|TYPE|TTL|GET s1|app:s2|h1|pools/h.2|k1",
}

func drawCommands(random *rand.Rand, templates []string) (commands [][]any) {
	for template := range strings.SplitSeq(templates[random.IntN(len(templates))], ";") {
		var arguments []any
		for word := range strings.FieldsSeq(template) {
			alternatives := strings.Split(word, "|")
			if chosen := alternatives[random.IntN(len(alternatives))]; chosen != "_" {
				arguments = append(arguments, chosen)
			}
		}
		commands = append(commands, arguments)
	}
	return commands
}

// formatReply removes what may differ: the order of members, and the time that has passed.
func formatReply(command *redis.Cmd) string {
	reply, err := command.Result()
	switch name := command.Name(); {
	case err != nil:
		return "error: " + err.Error()
	case name == "ttl" && reply.(int64) > 0:
		return fmt.Sprint((reply.(int64) + 499) / 500)
	case name == "smembers" || strings.HasSuffix(name, "scan"):
		words := strings.Fields(strings.NewReplacer("[", " [ ", "]", " ] ").Replace(fmt.Sprint(reply)))
		slices.Sort(words)
		return strings.Join(words, " ")
	}
	return fmt.Sprintf("%#v", reply)
}

func TestWritesAnswerLikeValkey(t *testing.T) {
	requireProgram(t, "valkey-server")
	t.Parallel()
	ctx, cluster, port := t.Context(), testcluster.Start(t, 1, 1), testcluster.ReservePorts(t)
	startProgram(t, nil, "valkey-server", "--bind", "127.0.0.1", "--port", strconv.Itoa(port), "--save", "",
		"--dir", t.TempDir())
	for _, protocol := range []int{2, 3} {
		valkey := redis.NewClient(&redis.Options{Addr: testcluster.FormatAddress(port), Protocol: protocol})
		defer valkey.Close()
		epilog := redis.NewClient(&redis.Options{
			Addr: cluster.Nodes[1].RESP, Password: cluster.AdminToken, Protocol: protocol,
			ReadTimeout: testcluster.Timeout,
		})
		defer epilog.Close()
		testcluster.WaitUntil(t, "valkey-server answers", func() bool { return valkey.Ping(ctx).Err() == nil })
		random := rand.New(rand.NewPCG(uint64(protocol), 0))
		for round := range 400 {
			var commands [][]any
			for range 1 + random.IntN(1<<random.IntN(6)) {
				commands = append(commands, drawCommands(random, commandTemplates)...)
			}
			commands = slices.Concat(commands, drawCommands(random, readTemplates), drawCommands(random, readTemplates))
			var replies [2][]string
			for i, server := range []*redis.Client{valkey, epilog} {
				results, _ := server.Pipelined(ctx, func(pipeline redis.Pipeliner) error { // Each has its own error.
					for _, command := range commands {
						pipeline.Do(ctx, command...)
					}
					return nil
				})
				for _, result := range results {
					replies[i] = append(replies[i], formatReply(result.(*redis.Cmd)))
				}
			}
			for i, expected := range replies[0] {
				if replies[1][i] != expected {
					t.Fatalf("RESP%d round %d: the last of %v = %s, expected %s", protocol, round, commands[:i+1],
						replies[1][i], expected)
				}
			}
		}
	}
}
