package rejoin

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/installer"
	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/replication/catchup/receiver"
	"github.com/hulvane/epilog/internal/replication/catchup/source"
)

// The reference load of a large fleet.
const (
	blocksPerSecond      = 50
	blockSize            = 12_000
	liveBytesPerSecond   = 1.7 * blocksPerSecond * blockSize
	chunkSize            = 2_500_000
	manifestSizePerChunk = 300
	logRetention         = 10 * time.Minute
	checkpointRetention  = 5 * time.Minute
	maxCheckpointDelay   = 15 * time.Second
	pausedJumpInterval   = 2 * time.Second
	voterCoreCount       = 4
	startSequence        = 10_000_000
	killCount            = 10
	timeLimit            = time.Hour
)

type simulation struct {
	Scenario
	random      *rand.Rand
	now         time.Duration
	nodes       []*node
	receivers   []*node
	nodesByName map[string]*node
	peers       []peer.Info
	// events is keyed by multiples of step.
	events      map[time.Duration][]func()
	flows       []*flow
	allChunks   protocol.Bitmap
	regionLinks [simnet.RegionCount]resource

	crossRegionBytes, crossSiteBytes float64
	// behindSeconds sums the time of the receivers, and behindIdleSeconds their idle CPU in it.
	behindSeconds, behindIdleSeconds float64
	sourceSteps, saturatedSteps      int
	installCount                     int
	err                              error
}

// Run simulates the scenario until every surviving receiver is current. It
// fails if one installs an incomplete snapshot or does not finish.
func Run(scenario Scenario) (Report, error) {
	s := &simulation{
		Scenario: scenario, random: rand.New(rand.NewPCG(scenario.Seed, 0)),
		nodesByName: map[string]*node{}, events: map[time.Duration][]func(){},
	}
	s.allChunks = bytes.Repeat([]byte{0xff}, len(protocol.NewBitmap(s.ChunkCount)))
	s.createFleet()
	isBehind := func(n *node) bool { return n.head != 0 && !n.isDead }
	for ; slices.ContainsFunc(s.receivers, isBehind); s.now += step {
		if s.now > timeLimit {
			return Report{}, fmt.Errorf("seed %d: receivers are still behind after %v", s.Seed, timeLimit)
		}
		s.injectFaults()
		for i, advanced := range s.receivers {
			if isBehind(advanced) && advanced.isRunning() && (s.now+time.Duration(i)*step)%receiver.TickInterval == 0 {
				advanced.advanceCore()
			}
		}
		s.advanceFlows()
		for i := 0; i < len(s.events[s.now]); i++ {
			s.events[s.now][i]()
		}
		delete(s.events, s.now)
	}
	return s.buildReport(), s.err
}

func (s *simulation) schedule(delay time.Duration, event func()) {
	at := s.now + delay.Round(step)
	s.events[at] = append(s.events[at], event)
}

func countBlocks(duration time.Duration) uint64 {
	return uint64(duration * blocksPerSecond / time.Second)
}

func (s *simulation) getLiveSequence() uint64 { return startSequence + countBlocks(s.now) }

// findCheckpoint returns the newest checkpoint at or before sequence.
func (s *simulation) findCheckpoint(sequence uint64) uint64 {
	interval := countBlocks(s.CheckpointInterval)
	phase := (startSequence - countBlocks(s.CheckpointAge)) % interval
	return sequence - (sequence-phase)%interval
}

func (s *simulation) summarizeCheckpoint(sequence uint64) protocol.CheckpointSummary {
	return protocol.CheckpointSummary{
		Position: toPosition(sequence), ManifestHash: installer.EncodeHash(sequence, 0),
		Size: uint64(s.ChunkCount) * chunkSize,
	}
}

// getChunkResponseSize fits the differences in the journal: 14% of a chunk after 10 minutes, and 27% after 40.
func (s *simulation) getChunkResponseSize() float64 {
	if !s.KeepsData {
		return chunkSize
	}
	return chunkSize * min(0.27*math.Sqrt(s.Outage.Minutes()/40), 1)
}

// getRebuildSeconds returns the CPU time that a chunk needs beyond its transfer.
func (s *simulation) getRebuildSeconds() float64 {
	if !s.KeepsData {
		return 0
	}
	return chunkSize / rebuiltBytesPerCoreSecond
}

func (s *simulation) createFleet() {
	for _, region := range []int{0, 0, 1, 1, 2} {
		voter := s.addNode(peer.Voter, region)
		voter.bytesPerSecond, voter.coreCount = 5*voter.bytesPerSecond, max(voter.coreCount, voterCoreCount)
	}
	replicaCount := s.ReplicasPerRegion * simnet.RegionCount
	for i := range replicaCount {
		replica := s.addNode(peer.Replica, i/s.ReplicasPerRegion)
		replica.info.FailureDomain = fmt.Sprint("site", i/max(s.ReplicasPerSite, 1))
		s.peers[len(s.peers)-1] = replica.info
		switch draw := s.random.Float64(); {
		case i >= replicaCount-s.RejoiningCount:
			replica.isRejoining, replica.head = true, startSequence-countBlocks(s.Outage)
			s.receivers = append(s.receivers, replica)
			replica.isDead = draw < s.AbsentShare
			if s.StartSpread > 0 {
				replica.startAt = time.Duration(s.random.Int64N(int64(s.StartSpread)))
			}
		case draw < s.CorruptShare:
			replica.isCorrupt = true
		case draw < s.CorruptShare+s.SlowShare:
			replica.bytesPerSecond /= 100
		}
	}
	for _, started := range s.nodes {
		s.startCore(started)
	}
}

func (s *simulation) addNode(role peer.Role, region int) *node {
	added := &node{
		simulation: s, info: peer.Info{Name: fmt.Sprint(role, len(s.nodes)), Role: role}, region: region,
		bytesPerSecond:  s.ReplicaBytesPerSecond,
		checkpointDelay: time.Duration(s.random.Int64N(int64(maxCheckpointDelay))),
		installer:       installer.New(s.ChunkCount),
		coreCount:       s.CoreCount * (0.7 + 0.6*s.random.Float64()),
		polledAt:        map[uint64]time.Duration{},
	}
	if s.HasSteal {
		added.coreCount, added.meanSteal = s.CoreCount*unstolenCores, s.drawMeanSteal()
	}
	added.info.Region = fmt.Sprint(region)
	s.nodes, s.peers, s.nodesByName[added.info.Name] = append(s.nodes, added), append(s.peers, added.info), added
	return added
}

// startCore starts or restarts a node's process. Only its disk survives.
func (s *simulation) startCore(n *node) {
	for _, abandoned := range n.requests {
		abandoned.isAnswered = true
	}
	n.requests, n.contacted = map[uint64]*request{}, map[*node]bool{}
	configuredRate := max(n.bytesPerSecond, s.ReplicaBytesPerSecond)
	n.core = receiver.NewCore(n.info, configuredRate, s.random)
	n.admission = source.NewAdmission(n.info.Role, configuredRate)
	n.spare, n.servedBytesAtStart = capacity.Spare{Recent: n.coreCount, Sustained: n.coreCount}, n.servedBytes
	if n.isRejoining {
		n.core.SetPeers(s.peers)
		n.core.SetInstallation(n.describeInstallation())
	}
}

func (s *simulation) injectFaults() {
	if s.CrashInterval > 0 && s.now%s.CrashInterval == 0 {
		s.startCore(s.receivers[s.random.IntN(len(s.receivers))])
	}
	if s.KillInterval > 0 && s.now > 0 && s.now%s.KillInterval == 0 && s.now <= killCount*s.KillInterval {
		// The voters of an empty fleet have the only copies, and would all be killed first.
		isFleetEmpty := s.RejoiningCount == s.ReplicasPerRegion*simnet.RegionCount
		alive := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool {
			return n.isDead || isFleetEmpty && n.info.Role == peer.Voter
		})
		slices.MaxFunc(alive, func(a, b *node) int { return cmp.Compare(a.servedBytes, b.servedBytes) }).isDead = true
		s.nodes[0].isDead = true
	}
}

// computeFloor returns Report.Floor in seconds, and the bytes of that download.
func (s *simulation) computeFloor() (seconds, download float64) {
	slowest := slices.MinFunc(s.receivers, func(a, b *node) int { return cmp.Compare(a.coreCount, b.coreCount) })
	linkRate := getSpareRate(min(s.ReplicaBytesPerSecond, cmp.Or(s.RegionBytesPerSecond, math.Inf(1))))
	computeDownload := func(chunkCount int, logDuration time.Duration) (seconds, size float64) {
		logSize := float64(countBlocks(logDuration) * blockSize)
		size = float64(chunkCount)*s.getChunkResponseSize() + logSize
		coreSeconds := size/bytesPerCoreSecond + logSize/replayedBytesPerCoreSecond +
			float64(chunkCount)*s.getRebuildSeconds()
		return max(size/linkRate, coreSeconds/(slowest.coreCount-behindCores)), size
	}
	seconds, download = computeDownload(s.ChunkCount, s.CheckpointAge)
	if logSeconds, logSize := computeDownload(0, s.Outage); s.Outage < logRetention && logSeconds < seconds {
		return logSeconds, logSize
	}
	return seconds, download
}

func (s *simulation) buildReport() Report {
	floorSeconds, download := s.computeFloor()
	regionCount := (s.RejoiningCount + s.ReplicasPerRegion - 1) / s.ReplicasPerRegion
	report := Report{
		Floor:          time.Duration(floorSeconds * float64(time.Second)),
		RegionCopies:   s.crossRegionBytes / download / float64(regionCount),
		SaturatedShare: float64(s.saturatedSteps) / float64(max(s.sourceSteps, 1)), InstallCount: s.installCount,
	}
	var (
		totalBytes, voterBytes float64
		times                  []time.Duration
	)
	for _, n := range s.nodes {
		report.MaxServed = max(report.MaxServed, n.servedBytes/download)
		totalBytes += n.servedBytes
		if n.info.Role == peer.Voter {
			voterBytes += n.servedBytes
		}
		if n.isRejoining && n.head == 0 {
			times = append(times, n.currentAt)
			if n.meanSteal > 0.5 {
				report.MaxStarvedServed = max(report.MaxStarvedServed, n.servedBytesWhileBehind/download)
			}
		}
	}
	report.VoterShare, report.IdleCores = voterBytes/totalBytes, s.behindIdleSeconds/s.behindSeconds
	receiverBytes := totalBytes / float64(max(len(times), 1))
	report.VoterCopies = voterBytes / receiverBytes
	report.SiteCopies = s.crossSiteBytes / totalBytes * float64(min(max(s.ReplicasPerSite, 1), s.RejoiningCount))
	slices.Sort(times)
	if len(times) > 0 {
		report.Median, report.Last = times[len(times)/2], times[len(times)-1]
	}
	return report
}
