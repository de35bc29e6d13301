package logtime

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

func buildHeader(term uint64, elapsed time.Duration) (header block.Header) {
	header.History, header.Term, header.Time, header.Elapsed = 1, term, int64(1000*time.Hour), int64(elapsed)
	return header
}

func TestAgeOfTheLogIsProvedAcrossAnOutage(t *testing.T) {
	const outage = time.Hour
	const savedAge = outage * 999 / 1000 // The hardware's clock may be 0.1% fast.
	seen := buildHeader(7, 0)
	for name, test := range map[string]struct {
		bootID      string
		hasPeer     bool
		last        block.Header
		expectedAge time.Duration
	}{
		"restart":                       {"first", false, seen, savedAge},
		"reboot":                        {"second", false, seen, 0},
		"reboot beside a running voter": {"second", true, seen, outage},
		"a later block of a slow clock": {"first", false, buildHeader(7, 9*time.Second), savedAge - 10*time.Second},
		"a much later block":            {"first", true, buildHeader(7, maxProofSpan+1), 0},
		"a block of an unseen term":     {"first", true, buildHeader(8, 0), 0},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			path, bootTime := filepath.Join(t.TempDir(), "log-age"), time.Now().Add(-time.Minute)
			hardwareStart := bootTime.Add(time.Second)
			readHostTime := func() time.Duration { return time.Since(bootTime) }
			readPeerTime := func() time.Duration { return time.Since(hardwareStart) + 100*time.Hour }
			readHardwareTime := func() time.Duration { return time.Since(hardwareStart) }
			peer := openAgeTracker(path+"-peer", "peer", readPeerTime, readPeerTime)
			testutil.RequireNoError(t, peer.RecordBlock(seen))
			testutil.RequireNoError(t, openAgeTracker(path, "first", readHostTime, readHardwareTime).RecordBlock(seen))
			time.Sleep(outage)
			peers := []Peer{malformed}
			if test.hasPeer {
				peers = append(peers, func(context.Context) ([]byte, error) { return peer.EncodeAge(), nil })
			}
			// An NTP daemon has slewed the clock from which the next process starts.
			bootTime = bootTime.Add(-outage / 12)
			restarted := openAgeTracker(path, test.bootID, readHostTime, readHardwareTime)
			testutil.RequireNoError(t, restarted.RecordBlock(test.last))
			wallOrigin := seen.Time + int64(outage-readHostTime())
			bounds := Bounds{Lower: wallOrigin, Upper: wallOrigin}
			if age := readHostTime() - restarted.FetchSealTime(test.last, bounds, peers); age != test.expectedAge {
				t.Errorf("%s: age = %v, expected %v", name, age, test.expectedAge)
			}
		})
	}
}

func TestNoSingleVoterDecidesTheAgeOfTheLog(t *testing.T) {
	const short, long = 2 * time.Second, 2 * time.Hour
	type ages = []time.Duration
	for name, test := range map[string]struct {
		// claimedAges starts with the leader's. The voters after the last one are down.
		claimedAges                     ages
		lowerGap, upperGap, expectedAge time.Duration
	}{
		"the leader's boot clock has jumped":     {ages{long, short, short, short, short}, short, short, short},
		"a peer's boot clock has jumped":         {ages{0, long}, short, short, short},
		"two of five have jumped":                {ages{long, long, 0}, short, short, short},
		"both clocks of one of three are ahead":  {ages{long, short, short}, short, long, short},
		"only one voter has not rebooted":        {ages{0, 0, long, 0, 0}, long, long, long},
		"the wall clocks were set back":          {ages{long, long, long, 0, 0}, -long, -long, long},
		"one of three wall clocks is slow":       {ages{long, long, long}, 0, long, long},
		"the wall clocks were set forward":       {ages{short, short, short}, long, long, short},
		"one jump while the clocks are set back": {ages{long, short, short}, -long, -long, short},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			const now = 100 * time.Hour
			last, readTime := buildHeader(7, 0), func() time.Duration { return now }
			openTracker := func(age time.Duration) *AgeTracker {
				tracker := openAgeTracker(filepath.Join(t.TempDir(), "log-age"), "", readTime, readTime)
				tracker.proof.Store(new(Proof{}.AddBlock(last, now-age)))
				return tracker
			}
			peers := []Peer{malformed, malformed, malformed, malformed}
			for index, age := range test.claimedAges[1:] {
				answer := openTracker(age).EncodeAge()
				peers[index] = func(context.Context) ([]byte, error) { return answer, nil }
			}
			bounds := Bounds{Lower: last.Time + int64(test.lowerGap-now), Upper: last.Time + int64(test.upperGap-now)}
			age := now - openTracker(test.claimedAges[0]).FetchSealTime(last, bounds, peers)
			if age != test.expectedAge {
				t.Errorf("%s: age = %v, expected %v", name, age, test.expectedAge)
			}
		})
	}
}

// The leader's clock misses a pause that the observer's counts.
func TestProofForgetsAPauseOfTheLeadersClock(t *testing.T) {
	const pause, interval = time.Hour, 250 * time.Millisecond
	proof, elapsed := Proof{}.AddBlock(buildHeader(7, 0), 0), time.Duration(0)
	for elapsed <= maxProofSpan {
		elapsed += interval
		proof = proof.AddBlock(buildHeader(7, elapsed), pause+elapsed)
	}
	if sealedBy := proof.ComputeSealTime(buildHeader(7, elapsed), 2*pause); sealedBy != pause+elapsed {
		t.Errorf("the last block was sealed by %v, expected %v", sealedBy, pause+elapsed)
	}
}

func TestProofOfFormat2IsIgnored(t *testing.T) {
	encoded := wire.AppendUvarints(nil, proofVersion, 7, uint64(time.Hour), uint64(time.Minute))
	if proof := readProof(wire.NewReader(encoded)); proof != (Proof{}) {
		t.Errorf("proof = %+v, expected none", proof)
	}
}
