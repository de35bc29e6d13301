package cli_test

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

const (
	blockPrefix        = "block/"
	attackKeyCount     = 50_000
	attackBatchSize    = 250
	automationInterval = 10 * time.Millisecond
)

func formatAddress(network, number int) string {
	return fmt.Sprintf("%d.%d.%d.%d", network, number>>16, number>>8&255, number&255)
}

// writeBlocklist returns the path of a list of the addresses from first up to end.
func writeBlocklist(cluster *testcluster.Cluster, name string, first, end int) string {
	var list strings.Builder
	for number := first; number < end; number++ {
		list.WriteString(formatAddress(10, number) + "\n")
	}
	return cluster.WriteFile(name, list.String())
}

// incident is the writers that compete with an operator under blockPrefix.
type incident struct {
	attackCount, automationCount atomic.Int64
	cancel                       context.CancelFunc
	writers                      sync.WaitGroup
}

// startIncident starts an attack that adds expiring blocks, and automation that
// overwrites ten keys of the rule set and adds blocks that expire at once. Each
// writer ends at a freeze.
func startIncident(t *testing.T, connection *client.Client) *incident {
	ctx, cancel := context.WithCancel(t.Context())
	started := &incident{cancel: cancel}
	commitOps := func(ops ...client.Op) bool {
		time.Sleep(automationInterval)
		_, err := connection.Txn(t.Context(), client.Txn{Ops: ops})
		if err != nil && client.CodeOf(err) != client.GuardFailed && t.Context().Err() == nil {
			t.Errorf("a concurrent writer failed: %v", err)
		}
		return err == nil
	}
	buildPut := func(address, value string, ttl time.Duration) client.Op {
		return client.Op{Kind: client.OpPut, Key: blockPrefix + address, Value: []byte(value), TTL: ttl}
	}
	started.writers.Go(func() {
		for first := 0; first < attackKeyCount; first += attackBatchSize {
			ops := make([]client.Op, attackBatchSize)
			for i := range ops {
				ops[i] = buildPut(formatAddress(20, first+i), "attack", time.Hour)
			}
			if !commitOps(ops...) {
				return
			}
			started.attackCount.Add(attackBatchSize)
		}
	})
	started.writers.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			overwrite := buildPut(formatAddress(10, i%10), "automation", 0)
			if !commitOps(overwrite, buildPut(formatAddress(30, i), "brief", 100*time.Millisecond)) {
				return
			}
			started.automationCount.Add(1)
		}
	})
	t.Cleanup(started.stopWriters)
	testcluster.WaitUntil(t, "the automation has written more versions than are kept", func() bool {
		return started.attackCount.Load() > 0 && started.automationCount.Load() > 30
	})
	return started
}

// stopWriters stops the automation, and waits for the end of the attack.
func (i *incident) stopWriters() {
	i.cancel()
	i.writers.Wait()
}

// requireBlocklist requires that the permanent keys at index are exactly the first
// keyCount addresses, with the list's value. It returns the number of attack blocks.
func requireBlocklist(t *testing.T, connection *client.Client, index string, keyCount int) (attackCount int) {
	t.Helper()
	parsedIndex, err := strconv.ParseUint(index, 10, 64)
	testutil.RequireNoError(t, err)
	expected := make(map[string]bool, keyCount)
	for number := range keyCount {
		expected[blockPrefix+formatAddress(10, number)] = true
	}
	for item, err := range connection.Scan(t.Context(), blockPrefix, client.WithIndex(parsedIndex)) {
		testutil.RequireNoError(t, err)
		switch {
		case string(item.Value) == "attack":
			attackCount++
		case !item.ExpiresAt.IsZero():
		case !expected[item.Key] || string(item.Value) != "1":
			t.Fatalf("key %q = %q at index %s is not in the list", item.Key, item.Value, index)
		default:
			delete(expected, item.Key)
		}
	}
	requireEqual(t, "count of missing keys", len(expected), 0)
	return attackCount
}

func TestApplyKeepsTheBlocksOfAnAttack(t *testing.T) {
	const keyCount = 20_000
	cluster := testcluster.Start(t, 1, 1)
	connection := cluster.NewClient()
	token := strings.TrimSpace(cluster.RequireSuccess("token", "create", "ci", "--write", blockPrefix))
	cluster.RequireSuccess("apply", "--prefix", blockPrefix, writeBlocklist(cluster, "old.txt", 0, keyCount+100))
	list := writeBlocklist(cluster, "new.txt", 0, keyCount)

	writers := startIncident(t, connection)
	index := cluster.RequireCommit("apply", "--prefix", blockPrefix, list, "--token", token, "--wait")
	requireBlocklist(t, cluster.NewClient(cluster.Nodes[1]), index, keyCount)

	writers.stopWriters()
	index = cluster.RequireCommit("apply", "--prefix", blockPrefix, list, "--token", token, "--yes")
	requireEqual(t, "count of attack blocks", requireBlocklist(t, connection, index, keyCount), attackKeyCount)
}

func TestRollbackFreezesAtTheFirstAttempt(t *testing.T) {
	const keyCount = 100_000
	cluster := testcluster.Start(t, 1, 1)
	connection := cluster.NewClient()
	list := writeBlocklist(cluster, "good.txt", 0, keyCount)
	goodIndex := cluster.RequireCommit("apply", "--prefix", blockPrefix, list)
	cluster.RequireSuccess("apply", "--prefix", blockPrefix, list, "--value", "bad")

	writers := startIncident(t, connection)
	start := time.Now()
	index := cluster.RequireCommit("rollback", "--prefix", blockPrefix, "--to", goodIndex, "--freeze", "--wait")
	duration := time.Since(start)
	writers.stopWriters()
	t.Logf("the rollback took %s, among %d attack blocks and %d writes of automation",
		duration, writers.attackCount.Load(), writers.automationCount.Load())

	attackCount := requireBlocklist(t, cluster.NewClient(cluster.Nodes[1]), index, keyCount)
	requireEqual(t, "count of attack blocks", int64(attackCount), writers.attackCount.Load())
	cluster.RequireExit(6, "is frozen", "put", blockPrefix+"192.0.2.1", "1")
}
