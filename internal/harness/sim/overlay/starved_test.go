package overlay

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/replication/capacity"
)

// starveHost pauses node at random for half of the time, up to maxPause at once.
func starveHost(fleet *Fleet, node *Node, maxPause time.Duration) {
	pause := time.Duration(fleet.Random.Int64N(int64(maxPause)))
	node.Host.Pause(pause)
	fleet.ScheduleAfter(2*pause, func() { starveHost(fleet, node, maxPause) })
}

func TestLeavesStayFreshWhileStarvedFeedersRestart(t *testing.T) {
	forEachSeed(t, []uint64{28}, func(t *testing.T, seed uint64) { checkStarvedParents(t, seed, 14) })
}

// The leaves of so small a group have no feeders.
func TestLeavesStayFreshWhileStarvedRelaysRestart(t *testing.T) {
	forEachSeed(t, []uint64{21}, func(t *testing.T, seed uint64) { checkStarvedParents(t, seed, 11) })
}

func checkStarvedParents(t *testing.T, seed uint64, replicaCount int) {
	const leafCount, maxPause = 4, 550 * time.Millisecond
	config := buildConfig(replicaCount, 1)
	config.Seed = seed
	fleet := startLoadedFleet(config)
	leaves := fleet.Replicas[:leafCount]
	for _, leaf := range leaves {
		leaf.Core.NoteSpare(capacity.Spare{})
	}
	fleet.RunFor(4 * time.Second)
	for _, node := range fleet.Replicas {
		starveHost(fleet, node, maxPause)
	}
	fleet.ScheduleEvery(4*time.Second, func() {
		for _, parent := range fleet.FilterReplicas(leaves[fleet.Random.IntN(leafCount)].hasParent) {
			if parent.Host.Index%3 != 0 && !parent.Core.Stats().IsBusy {
				restartNode(fleet, parent, time.Second)
			}
		}
	})
	report := measureFleet(t, fleet, 20*time.Second)
	requireAtMost(t, "latency", report.Max, freshnessPromise)
	requireFresh(t, report.MaxStaleness)
}
