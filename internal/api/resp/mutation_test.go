package resp

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
)

var randomArguments = slices.Concat(slices.Repeat([]string{"a", "s", "s/", "s/a", "g/a", "0", "1", "100"}, 4), []string{
	"", "-1", "\x00", "\xff", "NX", "XX", "GT", "LT", "EX", "PX", "MATCH", "COUNT", "TYPE", "NOVALUES", "GET",
	"10.0.0.1", "9223372036854775807", "-9223372036854775808", "18446744073709551616", "1e9999999",
	`{"weight": 1e9999999}`, "*", "[", "[^", `\`, strings.Repeat("*a", 2000) + "b", strings.Repeat("a", 4096),
	strings.Repeat("a", 4097), strings.Repeat("[", 100_000),
})

// The commands reach a schema guard and the leader, where a panic has the code internal.
func TestRandomCommandsFailCleanly(t *testing.T) {
	const baseAllocation, allocationPerByte = 32 << 20, 1000
	f, random := startFixture(t, Config{}), rand.New(rand.NewPCG(1, 2))
	f.putPairs("a", "1", "s/a", "2", "s/10.0.0.0/8", "3", strings.Repeat("a", 4096), "4")
	f.CommitOps(system.Guards.Put("g/", system.Guard{Schema: `{"properties": {"weight": {"minimum": 0}}}`}))
	// These end the connection, change its protocol, or make later reads wait.
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(commands)), func(name string) bool {
		return name == "QUIT" || name == "HELLO" || name == "EPILOG.MININDEX"
	})
	successCount := 0
	for range 100 {
		c := f.connect()
		c.runScript(authenticate)
		for range 40 {
			request := []string{names[random.IntN(len(names))]}
			limits := commands[request[0]]
			for range min(limits.minArguments+random.IntN(4), limits.maxArguments) {
				request = append(request, randomArguments[random.IntN(len(randomArguments))])
			}
			encoded, reply := encodeRequest(request...), ""
			size := testutil.MeasureAllocation(func() {
				c.sendText(encoded)
				reply = c.readReply()
			})
			if reply == "closed" || strings.Contains(reply, "-ERR internal") ||
				size > baseAllocation+allocationPerByte*len(encoded) {
				t.Fatalf("%.100q: reply %.400q after allocating %d bytes", request, reply, size)
			}
			if !strings.HasPrefix(reply, "-") {
				successCount++
			}
		}
		c.Close()
	}
	if successCount < 2000 {
		t.Errorf("%d of 4000 commands succeeded, expected at least half", successCount)
	}
}
