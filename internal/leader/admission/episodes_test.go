package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/system"
)

// newEpisodeFleet is newStolenFleet, except that the heavy steal moves from host to host. On average episodeCount hosts
// lose from half of their core to maxSteal, each for 10 to 40 s.
func newEpisodeFleet(t *testing.T, siteCount int, episodeCount, maxSteal float64, seed uint64) *stolenFleet {
	const minSteal, minDuration, maxDuration = 0.5, 10 * time.Second, 40 * time.Second
	f, random := newStolenFleet(t, siteCount, 0.3, seed), rand.New(rand.NewPCG(seed, 2))
	calmSteals, endTimes, drawSteals := slices.Clone(f.meanSteals), make([]time.Duration, siteCount), f.beforeStep
	f.beforeStep = func() {
		if random.Float64() < episodeCount*float64(step)/float64((minDuration+maxDuration)/2) {
			i := random.IntN(siteCount)
			f.meanSteals[i] = minSteal + (maxSteal-minSteal)*random.Float64()
			endTimes[i] = f.now + minDuration + time.Duration(random.Int64N(int64(maxDuration-minDuration)))
		}
		for i, endTime := range endTimes {
			if f.now >= endTime {
				f.meanSteals[i] = calmSteals[i]
			}
		}
		drawSteals()
	}
	f.offerLoad(maxDuration, 1)
	return f
}

// prefetchBesideRatedLoad is stageBesideRatedLoad with attachments. A replica fetches them in the time that its log
// leaves, and depends on no other replica. ownDuration is what the slowest would need without waiting for any other.
func (f *stolenFleet) prefetchBesideRatedLoad(size int) (duration, ownDuration time.Duration) {
	const prefetchID, fetchDelay = 1, 2 * oneWayDelay
	attachment := AttachmentSize{Size: FullBlockSize, KeyCount: FullBlockSize / keySize}
	attachment.CompressedSize = int(float64(attachment.Size) / ordinaryRatio)
	fetchCost := computeCPUCost(system.DefaultGuaranteedRate, float64(attachment.CompressedSize), 0, 0).Seconds()
	startTime, count := f.now, size/attachment.Size
	var availableTimes []time.Duration
	heldCounts, spareCosts := make([]int, len(f.replicas)), make([]float64, len(f.replicas))
	totalCost := float64(size) / 2.3e6
	for includedCount := 0; includedCount < count || slices.Min(spareCosts) < totalCost; {
		for len(availableTimes) < count && f.now >= f.GetAnnouncementTime() {
			f.ChargeAnnouncement(f.now, attachment)
			availableTimes = append(availableTimes, f.now+oneWayDelay+fetchDelay)
		}
		availableCount, _ := slices.BinarySearch(availableTimes, f.now)
		for i, replica := range f.replicas {
			fetchedCount := min(int(replica.idleCost/fetchCost), availableCount-heldCounts[i])
			heldCounts[i] += fetchedCount
			replica.usedCost += float64(fetchedCount) * fetchCost
			replica.idleCost = min(replica.idleCost-float64(fetchedCount)*fetchCost, fetchCost)
			replica.core.SetPrefetch(block.PrefetchPosition{ID: prefetchID, Count: uint64(heldCounts[i])}, true)
			if spareCosts[i] < totalCost {
				spareCosts[i], ownDuration = spareCosts[i]+(replica.rate-1)*step.Seconds(), f.now-startTime
			}
		}
		confirmedCount := int(f.GetPrefetchPosition().GetCount(prefetchID))
		if confirmedCount < len(availableTimes) {
			f.RecordAttachmentsInFlight()
		}
		if allowance := f.GetInclusionAllowance(f.now); allowance.OpenTime <= f.now {
			for room := allowance.GetSize(); room > 0 && includedCount < confirmedCount; room -= FullBlockSize {
				f.AddAttachmentUsage(attachment)
				includedCount, duration = includedCount+1, f.now-startTime
			}
		}
		if share := f.offerLoad(step, 1); share != 1 {
			f.Fatalf("accepted %.2f of the rated load beside a prefetch", share)
		}
	}
	return duration, ownDuration
}

// With -sites 900, the log alone is about as slow as on the hosts of journal/dense-fleet.md. -v prints the figures.
func TestPrefetchDoesNotAddUpTheStallsOfHosts(t *testing.T) {
	t.Parallel()
	const size, maxSteal, maxSlowdown = 106_000_000, 0.72, 1.5
	episodeCount := max(float64(*stolenSiteCount)/64, 3)
	for seed := range uint64(*stolenSeedCount) {
		logged := newEpisodeFleet(t, *stolenSiteCount, episodeCount, maxSteal, seed)
		steadyMedian, steadyP99 := logged.takeLags()
		logDuration := logged.stageBesideRatedLoad(size)
		logMedian, logP99 := logged.takeLags()
		f := newEpisodeFleet(t, *stolenSiteCount, episodeCount, maxSteal, seed)
		f.takeLags()
		duration, ownDuration := f.prefetchBesideRatedLoad(size)
		median, p99 := f.takeLags()
		t.Logf("seed %d: 100 MB in %v, and %v in the log; the slowest host needs %v", seed, duration, logDuration,
			ownDuration)
		t.Logf("lag %v, p99 %v; in the log %v, p99 %v; steady %v, p99 %v", median, p99, logMedian, logP99, steadyMedian,
			steadyP99)
		if float64(duration) > maxSlowdown*float64(ownDuration) && *stolenSiteCount == smallFleetSiteCount {
			t.Errorf("seed %d took %v, expected at most %g times %v", seed, duration, maxSlowdown, ownDuration)
		}
	}
}
