package compat

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// checkTransactionsUnderLoad commits transactions that each give all keys under prefix the next generation as their
// value, while clients send requests. Every other one deletes the prefix first.
//
// fetchValues sends one request, which looks up the key at an index of keys and possibly others. All its values must
// be one generation. With isMonotonic, no client may see a generation go back either, which it would if it asked for a
// late key of a transaction after an early one. waitUntilServed returns once the proxy has the last commit.
func checkTransactionsUnderLoad(
	t *testing.T, connection *client.Client, prefix string, keys []string, waitUntilServed func(),
	fetchValues func(index int) []string, isMonotonic bool,
) {
	const generationCount = 30
	commitGeneration := func(generation int) {
		var ops []client.Op
		if generation%2 == 0 {
			ops = append(ops, client.Op{Kind: client.OpDeletePrefix, Key: prefix})
		}
		for _, key := range keys {
			ops = append(ops, buildPut(prefix+key, fmt.Sprint(generation)))
		}
		_, err := connection.Txn(t.Context(), client.Txn{Ops: ops})
		testutil.RequireNoError(t, err)
	}
	commitGeneration(0)
	waitUntilServed()

	var clients sync.WaitGroup
	var newestGeneration atomic.Int64
	var isDone atomic.Bool
	defer clients.Wait()
	defer isDone.Store(true)
	for range 4 {
		clients.Go(func() {
			for request, previous := 0, 0; !isDone.Load(); request++ {
				values := fetchValues(request % 2 * (len(keys) - 1)) // The first and the last key, in turn.
				generation, err := strconv.Atoi(values[0])
				if err != nil || values[0] != values[len(values)-1] || isMonotonic && generation < previous {
					t.Errorf("a request saw %q after generation %d, expected one whole generation", values, previous)
					return
				}
				previous = generation
				newestGeneration.Store(int64(generation))
			}
		})
	}
	for generation := 1; generation <= generationCount && !t.Failed(); generation++ {
		commitGeneration(generation)
		testcluster.WaitUntil(t, "a request sees the transaction", func() bool {
			return newestGeneration.Load() == int64(generation) || t.Failed()
		})
	}
}
