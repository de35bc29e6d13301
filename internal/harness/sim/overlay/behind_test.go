package overlay

import (
	"testing"
	"time"
)

// startFleetWithTooNarrowLink returns a site whose link carries two thirds of the log, and loses nothing at random.
func startFleetWithTooNarrowLink(seed uint64) (*Fleet, *Node) {
	config := buildConfig(3, 1)
	config.Seed, config.Conditions.Loss = seed, 0
	fleet := startLoadedFleet(config)
	site := fleet.Replicas[0]
	site.Host.LinkRate = int64(ReferenceLoad.BytesPerSecond) * 2 / 3
	return fleet, site
}

// The site receives only the oldest blocks that it lacks, so no block shows it how far the log has grown. In the end
// those leave its holder's window, and its pulls get no response.
func TestSiteOnTooNarrowLinkReportsItsLagAndNoHighLoss(t *testing.T) {
	forEachSeed(t, nil, func(t *testing.T, seed uint64) {
		fleet, site := startFleetWithTooNarrowLink(seed)
		fleet.RunFor(12 * time.Second)
		for deadline := fleet.Now() + time.Minute; site.Core.Stats().Jumps == 0; {
			if site.Core.IsCurrent(fleet.Now()) || fleet.Now() > deadline {
				t.Fatalf("at %v, the site is current or has not jumped", fleet.Now())
			}
			committed := fleet.Voters[0].Applied
			fleet.RunFor(time.Second)
			if available := site.Core.GetAvailableHead(); available.Compare(committed) < 0 {
				t.Fatalf("the available head is block %d, although block %d was committed 1 s ago", available.Sequence,
					committed.Sequence)
			}
		}
		fleet.RunFor(500 * time.Millisecond)
		requireAtMost(t, "loss after the jump", site.Core.Stats().Loss, 0.2)
	})
}

func TestOverflowOfTooNarrowLinkCountsAsNoLoss(t *testing.T) {
	forEachSeed(t, nil, func(t *testing.T, seed uint64) {
		fleet, site := startFleetWithTooNarrowLink(seed)
		fleet.RunFor(5 * time.Second)
		for range 100 {
			fleet.RunFor(100 * time.Millisecond)
			requireAtMost(t, "loss that sizes parity", site.Core.Stats().Loss, 0.02)
		}
	})
}

func TestSiteOnTooNarrowLinkOverstatesItsStalenessOnlySlightly(t *testing.T) {
	forEachSeed(t, nil, func(t *testing.T, seed uint64) {
		fleet, site := startFleetWithTooNarrowLink(seed)
		// committedAt has, for each sequence, a time at which that block was no longer the newest.
		var committedAt []time.Duration
		for site.Core.Stats().Jumps == 0 {
			fleet.RunFor(100 * time.Millisecond)
			for uint64(len(committedAt)) < fleet.Voters[0].Applied.Sequence {
				committedAt = append(committedAt, fleet.Now())
			}
			if site.Applied.Sequence < uint64(len(committedAt)) {
				reported, _ := site.Core.Staleness(fleet.Now())
				requireAtMost(t, "staleness", reported, fleet.Now()-committedAt[site.Applied.Sequence]+time.Second)
			}
		}
	})
}
