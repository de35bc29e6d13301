// Package scale_test checks large operations and large states on real processes.
// The default sizes are small. docs/design/scale-tests.md gives the flags that make
// each test a measurement, whose figures -v prints.
package scale_test

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

var (
	// The default is large enough for a transaction to be staged and stacked.
	keyCount     = flag.Int("keys", 20_000, "number of keys in each operation")
	voterCount   = flag.Int("voters", 3, "number of voters")
	replicaCount = flag.Int("replicas", 1, "number of replicas")
)

const rulePrefix = "rules/"

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

func formatKey(prefix string, number int) string { return fmt.Sprintf("%s%010d", prefix, number) }

// formatValue returns 100 bytes that start with the one digit of version.
func formatValue(number, version int) string {
	random := rand.NewPCG(uint64(number), uint64(version))
	return fmt.Sprintf("%d action=block origin=%016x.example.net signature=%016x priority=%013d",
		version, random.Uint64(), random.Uint64(), number)
}

// writeRules writes *keyCount JSON Lines in random order.
func writeRules(output io.Writer, prefix string, version int) error {
	buffered := bufio.NewWriterSize(output, 1<<20)
	for _, number := range rand.New(rand.NewPCG(1, 1)).Perm(*keyCount) {
		fmt.Fprintf(buffered, `{"key":"%s","value":"%s"}`+"\n", formatKey(prefix, number), formatValue(number, version))
	}
	return buffered.Flush()
}

func createRuleFile(t testing.TB, prefix string, version int) string {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "rules.jsonl"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, writeRules(file, prefix, version))
	testutil.RequireNoError(t, file.Close())
	return file.Name()
}

// checkRules returns the version of items, and an error unless they are exactly
// the rules with numbers in that one version. No items are version 0.
func checkRules(items []client.Item, numbers []int) (version int, err error) {
	if len(items) == 0 {
		return 0, nil
	}
	if len(items) != len(numbers) {
		return 0, fmt.Errorf("read %d keys, expected %d", len(items), len(numbers))
	}
	version = int(items[0].Value[0] - '0')
	for i, item := range items {
		if item.Key != formatKey(rulePrefix, numbers[i]) || string(item.Value) != formatValue(numbers[i], version) {
			return 0, fmt.Errorf("key %q has value %q, expected rule %d of version %d", item.Key, item.Value,
				numbers[i], version)
		}
	}
	return version, nil
}

// scanRules is checkRules for a scan of the whole rule set.
func scanRules(ctx context.Context, connection *client.Client, options ...client.Option) (version int, err error) {
	items, numbers := make([]client.Item, 0, *keyCount), make([]int, *keyCount)
	for item, err := range connection.Scan(ctx, rulePrefix, options...) {
		if err != nil {
			return 0, err
		}
		items = append(items, item)
	}
	for i := range numbers {
		numbers[i] = i
	}
	return checkRules(items, numbers)
}

// sampleRules is checkRules for one read of a random key from each of up to 100
// equal ranges.
func sampleRules(ctx context.Context, connection *client.Client, random *rand.Rand) (version int, err error) {
	numbers := make([]int, min(100, *keyCount))
	keys, rangeSize := make([]string, len(numbers)), *keyCount/len(numbers)
	for i := range numbers {
		numbers[i] = i*rangeSize + random.IntN(rangeSize)
		keys[i] = formatKey(rulePrefix, numbers[i])
	}
	page, err := connection.Read(ctx, keys)
	if err != nil {
		return 0, err
	}
	return checkRules(page.Items, numbers)
}

func withLogRetention(retention time.Duration) func(*devcluster.Options) {
	return func(options *devcluster.Options) { options.LogRetention = retention }
}

func logDuration(t *testing.T, description string, operation func()) {
	t.Helper()
	startTime := time.Now()
	operation()
	t.Logf("%s: %.2f s", description, time.Since(startTime).Seconds())
}

func restartNode(t testing.TB, node *devcluster.Node) {
	t.Helper()
	node.Kill()
	testcluster.StartNodes(t, node)
}
