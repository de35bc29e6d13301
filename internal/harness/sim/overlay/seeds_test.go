package overlay

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var seedCountFlag = flag.Uint64("seeds", 1, "number of seeds, from -seed on, of each link simulation")

// forEachSeed runs test in parallel for the seeds that -seed and -seeds select, and for regressionSeeds, which
// failed with an earlier design.
func forEachSeed(t *testing.T, regressionSeeds []uint64, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	seeds := slices.Clone(regressionSeeds)
	for offset := range *seedCountFlag {
		seeds = append(seeds, *seedFlag+offset)
	}
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

// requireFresh checks staleness against the promise. It logs the value, so that -v shows the margin of each seed.
func requireFresh(t *testing.T, staleness time.Duration) {
	t.Helper()
	t.Logf("staleness = %v", staleness)
	if staleness > freshnessPromise {
		t.Errorf("staleness exceeds the promise of %v", freshnessPromise)
	}
}
