package upgrade_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/test/upgrade/fixture"
)

func TestDataOfEachReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	sources := map[string]func(*testing.T, *upgradedCluster, *devcluster.Node){
		"data_directory": installDataDirectory, "backup": installBackup,
	}
	for _, release := range fixture.Releases {
		for name, installData := range sources {
			t.Run(release+"/"+name, func(t *testing.T) {
				t.Parallel()
				cluster := startUpgradedCluster(t, release, installData)
				checkRecordedAnswers(t, cluster)
				checkItems(t, cluster)
				checkAccessRules(t, cluster)
				checkAppliesAndRollbacks(t, cluster)
				checkRedisSets(t, cluster)
			})
		}
	}
}

// readUserItems describes each user item of a backup, without what the migration adds.
func readUserItems(t *testing.T, content []byte) string {
	t.Helper()
	var items strings.Builder
	_, err := store.ReadBackup(bytes.NewReader(content), func(space kv.Space, record *chunk.Record) error {
		if item := record.BuildItem(record.Value.Decode()); space == kv.User {
			fmt.Fprintf(&items, "%s=%s %d %d %d %d\n", item.Key, item.Value, item.ModIndex, item.CreateIndex,
				item.Version, item.ExpiresAt)
		}
		return nil
	})
	testutil.RequireNoError(t, err)
	return items.String()
}

// checkItems also covers CreateIndex and Version, which no command prints.
func checkItems(t *testing.T, cluster *upgradedCluster) {
	t.Helper()
	cluster.RequireSuccess("backup", "--output", "new.backup")
	actual, expected := readUserItems(t, []byte(cluster.ReadFile("new.backup"))), readUserItems(t, cluster.Backup)
	if actual != expected {
		t.Errorf("the items are\n%s\nexpected\n%s", actual, expected)
	}
}

func checkAccessRules(t *testing.T, cluster *upgradedCluster) {
	t.Helper()
	cluster.requireExit(t, 6, "incident", "put frozen/key 2")
	cluster.requireExit(t, 6, "guard", "put routes/api ")
	cluster.requireExit(t, 0, "", "put bot/key 1 --token "+cluster.Secrets["bot"])
	cluster.requireExit(t, 5, "may not write", "put other 1 --token "+cluster.Secrets["bot"])
	cluster.requireExit(t, 5, "revoked", "put bot/key 1 --token "+cluster.Secrets["revoked"])
}

// checkAppliesAndRollbacks continues the history of the fixture across the upgrade.
func checkAppliesAndRollbacks(t *testing.T, cluster *upgradedCluster) {
	t.Helper()
	requireValue := func(key, expected string) {
		t.Helper()
		cluster.requireExit(t, 0, expected, "get --linearizable "+key)
	}
	cluster.requireExit(t, 6, "routes/added", "apply --prefix routes/ routes-last.jsonl")
	cluster.requireExit(t, 0, "", "rollback --prefix routes/ --to previous --yes")
	requireValue("routes/api", "pool-23")
	cluster.requireExit(t, 0, "", "rollback --prefix routes/ --to previous --yes")
	requireValue("routes/api", "pool-22")

	// The apply deletes the published entries and keeps the temporary key. The rollback restores them as entries.
	for range 2 {
		cluster.requireExit(t, 0, "4 deleted", "apply --prefix block/ other.jsonl --keys relative --yes")
		cluster.requireExit(t, 3, "", "get --linearizable block/published-ttl")
		requireValue("block/temporary-3", "1")
		cluster.requireExit(t, 0, "", "rollback --prefix block/ --to previous --yes")
		requireValue("block/published-ttl", "3")
		cluster.requireExit(t, 0, "", "put block/added 1")
	}

	// A renewal of the bad feed must never become the version to which `previous` returns.
	cluster.requireExit(t, 0, "", "apply --prefix feed/ feed-last.jsonl")
	if cluster.isAtLeast(fixture.Release2d8a7d4) {
		cluster.requireExit(t, 0, "", "rollback --prefix feed/ --to previous --yes")
		requireValue("feed/published-ttl", "good")
	} else {
		cluster.requireExit(t, 3, "one of the indexes", "rollback --prefix feed/ --to previous --yes")
	}
	requireValue("feed/temporary-3", "1")
}
