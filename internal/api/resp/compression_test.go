package resp

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestRepliesDoNotDependOnCompression(t *testing.T) {
	f := startFixture(t, Config{})
	value := strings.Repeat("origin=blue0.example;", 20)
	f.CommitOps(blocktest.Put("net/10.0.0.0/8", value), blocktest.Put("net/10.1.0.0/16", value+"2"))
	c := f.connect()
	c.runScript("AUTH " + servicetest.AdminToken + " => +OK")
	commands := []string{
		"GET net/10.0.0.0/8", "STRLEN net/10.0.0.0/8", "MGET net/10.1.0.0/16 absent", "HGET net 10.0.0.0/8",
		"HGETALL net", "HVALS net", "KEYS net/*", "EPILOG.MATCHCIDR net/ 10.1.2.3",
		"EPILOG.MATCHPREFIX net/ 10.0.0.0/8x",
	}
	expected := map[string]string{}
	for _, command := range commands {
		expected[command] = c.call(command)
		if !strings.ContainsAny(expected[command], "0") || strings.HasPrefix(expected[command], "-") {
			t.Fatalf("%s = %s, expected a key or a size", command, expected[command])
		}
	}
	f.CommitCompressed(blocktest.Put("net/10.0.0.0/8", value))
	for _, command := range commands {
		if actual := c.call(command); actual != expected[command] {
			t.Errorf("%s = %s, expected %s", command, actual, expected[command])
		}
	}
}
