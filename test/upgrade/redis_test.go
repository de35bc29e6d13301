package upgrade_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/hulvane/epilog/test/upgrade/fixture"
)

// checkRedisSets requires the commands on keys to find a set of the release, but no prefix that is filled later.
func checkRedisSets(t *testing.T, cluster *upgradedCluster) {
	t.Helper()
	client := redis.NewClient(&redis.Options{Addr: cluster.Nodes[0].RESP, Password: cluster.AdminToken})
	defer client.Close()
	expectedType, expectedSlashCount := "is a set or hash", "0 <nil>"
	if cluster.isAtLeast(fixture.Release40c47cac) { // It has recorded the type, for both spellings of the name.
		expectedType, expectedSlashCount = "set <nil>", "1 <nil>"
	}
	for _, step := range []struct {
		command  []any
		expected string
	}{
		{[]any{"EXISTS", "frozen"}, "1 <nil>"},
		{[]any{"GET", "frozen"}, "WRONGTYPE"},
		{[]any{"SETNX", "frozen", "1"}, "0 <nil>"},
		{[]any{"TYPE", "frozen"}, expectedType},
		{[]any{"EXISTS", "frozen/"}, expectedSlashCount},
		{[]any{"SET", "later/key", "1"}, "OK <nil>"},
		{[]any{"EXISTS", "later"}, "0 <nil>"},
	} {
		reply, err := client.Do(t.Context(), step.command...).Result()
		if actual := fmt.Sprintf("%v %v", reply, err); !strings.Contains(actual, step.expected) {
			t.Errorf("reply and error of %v = %s, expected %s", step.command, actual, step.expected)
		}
	}
}
