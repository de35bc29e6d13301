package admission

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/replication/lag"
)

const (
	// step is the interval between blocks, and the resolution of virtual time.
	step = 10 * time.Millisecond
	// oneWayDelay is that between the leader and every replica.
	oneWayDelay = 130 * time.Millisecond
	// The rated load has 300 writes a second of writeKeyCount keys of keySize bytes, which compress by ordinaryRatio.
	writeKeyCount, keySize, ordinaryRatio = 10, 766, 2_300_000.0 / RatedLogBytesPerSecond
)

// fleet simulates a leader, and replicas that apply its log at a limited rate and report their lag.
type fleet struct {
	*testing.T
	*Limiter
	now      time.Duration
	replicas []*simulatedReplica
	voter    *lag.Core
	reports  []reportInFlight
	// costs, compressedSizes and sealTimes describe the log.
	costs           []float64
	compressedSizes []int
	sealTimes       []time.Duration
	// dueWriteCount is the fraction of a write that is left over from the previous step.
	dueWriteCount float64
	// tokenCount tokens, if there are several, take turns at the writes. writeCount counts their attempts.
	tokenCount, writeCount int
	// writeRatio is the compression ratio of the writes.
	writeRatio float64
	// unstagedSize bytes, which compress by stagedRatio, wait to be staged.
	unstagedSize int
	stagedRatio  float64
	// maxLag is the longest time from a commit to a replica.
	maxLag time.Duration
	// beforeStep, if set, may change the replicas. isReportLost, if set, decides the fate of each report.
	beforeStep   func()
	isReportLost func() bool
}

type simulatedReplica struct {
	name string
	core *lag.Core
	// rate is what the replica can apply, in multiples of the rated load.
	rate float64
	// fixedCores is the CPU that the host uses without any log, and coresPerCost what the log adds.
	// Both are 0 if something else limits rate, such as the link.
	fixedCores, coresPerCost float64
	coreCount                float64
	spare                    capacity.Spare
	usedCost                 float64
	// claimedLag is added to what the replica reports.
	claimedLag   time.Duration
	isCatchingUp bool
	// reportsNoMarks is set for a replica of the previous release.
	reportsNoMarks bool

	appliedCount int
	appliedBytes uint64
	appliedAt    time.Duration
	budget       float64
	// idleCost sums the budget that the log has left unused.
	idleCost float64
}

type reportInFlight struct {
	arrivalTime time.Duration
	sender      string
	payload     []byte
}

// newFleet returns a fleet with one replica for each rate, after all have become current.
func newFleet(t *testing.T, rates ...float64) *fleet {
	voter := peer.Info{Name: "voter", Role: peer.Voter, Address: netip.MustParseAddrPort("127.0.0.1:1")}
	f := &fleet{T: t, Limiter: NewLimiter(0), voter: lag.NewCore(voter), writeRatio: ordinaryRatio}
	f.setScale(1)
	for i, rate := range rates {
		replica := &simulatedReplica{name: fmt.Sprint("site-", i), rate: rate, coreCount: 4}
		replica.core = lag.NewCore(peer.Info{Name: replica.name, Role: peer.Replica})
		replica.core.SetPeers([]peer.Info{voter}, nil)
		f.replicas = append(f.replicas, replica)
	}
	f.offerLoad(5*time.Second, 1)
	return f
}

// limitByCPU gives r one core, of which it uses busyCores at the rated load and all at r.rate.
func (r *simulatedReplica) limitByCPU(busyCores float64) {
	r.coreCount, r.coresPerCost = 1, (1-busyCores)/(r.rate-1)
	r.fixedCores, r.spare.Sustained = busyCores-r.coresPerCost, 1-busyCores
}

// setScale sets the guaranteed rate, in multiples of the default. The other rates stay in rated loads of the default.
func (f *fleet) setScale(scale int) {
	rate := system.DefaultGuaranteedRate
	rate.ChangesPerSecond, rate.BytesPerSecond = scale*rate.ChangesPerSecond, scale*rate.BytesPerSecond
	f.SetLimits(Limits{GuaranteedRate: rate, SiteCount: 1})
}

// offerLoad offers one token's writes at rate, and returns the accepted share.
func (f *fleet) offerLoad(duration time.Duration, rate float64) (acceptedShare float64) {
	var offeredCount, acceptedCount int
	for end := f.now + duration; f.now < end; f.now += step {
		f.dueWriteCount += rate * 300 * step.Seconds()
		dueCount := int(f.dueWriteCount)
		f.dueWriteCount -= float64(dueCount)
		offeredCount, acceptedCount = offeredCount+dueCount, acceptedCount+f.admitLoad(dueCount)
		f.stageFragment()
		f.sealBlock(f.writeRatio)
		f.advanceFleet()
	}
	return float64(acceptedCount) / float64(offeredCount)
}

// admitLoad is admitWrites for the tokens of offerLoad.
func (f *fleet) admitLoad(count int) (acceptedCount int) {
	if f.tokenCount <= 1 {
		return f.admitWrites("writer", count)
	}
	for range count {
		f.writeCount++
		acceptedCount += f.admitWrites(fmt.Sprint("writer-", f.writeCount%f.tokenCount), 1)
	}
	return acceptedCount
}

var someOps = make([]kv.Op, 1000)

// admitWrites returns how many of count writes it has added to the log. As the sequencer does, it seals a full block.
func (f *fleet) admitWrites(tokenName string, count int) int {
	account, load := f.GetAccount(tokenName), Load{ChangeCount: writeKeyCount, ChangeSize: writeKeyCount * keySize}
	for i := range count {
		permit, err := f.AdmitWrite(f.now, account, &system.Token{}, writeKeyCount)
		if err != nil {
			return i
		}
		f.ChargeWrite(f.now, account, permit, load)
		f.RecordUnstaged(f.now, account, load)
		if f.AddUsage(account, load.ChangeSize, someOps[:writeKeyCount]); account.size >= FullBlockSize {
			f.sealBlock(f.writeRatio)
		}
	}
	return count
}

func (f *fleet) stageFragment() {
	if allowance := f.GetAllowance(f.now, f.GetStaging()); f.unstagedSize > 0 && allowance.OpenTime <= f.now {
		f.sealBlock(f.writeRatio)
		size := min(f.unstagedSize, int(allowance.GetSize()))
		f.AddUsage(&f.GetStaging().Account, size, someOps[:min(size/keySize, len(someOps))])
		f.unstagedSize -= size
		f.sealBlock(f.stagedRatio)
	}
}

func (f *fleet) sealBlock(compressionRatio float64) {
	usages, size, keyCount := f.TakeUsages(), 0, 0
	var attached Usage
	for _, used := range usages {
		if used.attachedSize > 0 {
			attached = used
		} else {
			size, keyCount = size+used.size, keyCount+used.keyCount
		}
	}
	compressedSize := int(float64(size) / compressionRatio)
	// As in a real log, each block has a time of its own. Otherwise one mark would confirm all blocks of a step.
	blockTime := f.now
	if count := len(f.sealTimes); count > 0 {
		blockTime = max(blockTime, f.sealTimes[count-1]+1)
	}
	f.ChargeBlock(f.now, blockTime, usages, compressedSize)
	cost := computeCost(system.DefaultGuaranteedRate, float64(compressedSize), size, keyCount) +
		computeCPUCost(system.DefaultGuaranteedRate, 0, attached.size, attached.keyCount)
	compressedSize += attached.attachedSize
	f.costs = append(f.costs, cost.Seconds())
	f.compressedSizes, f.sealTimes = append(f.compressedSizes, compressedSize), append(f.sealTimes, blockTime)
}

func (f *fleet) advanceFleet() {
	if f.beforeStep != nil {
		f.beforeStep()
	}
	for _, replica := range f.replicas {
		f.advanceReplica(replica)
	}
	for ; len(f.reports) > 0 && f.reports[0].arrivalTime <= f.now; f.reports = f.reports[1:] {
		if err := f.voter.ReceiveReport(f.now, f.reports[0].sender, f.reports[0].payload); err != nil {
			f.Fatal(err)
		}
	}
	f.Update(f.now, f.voter.ListReports(f.now))
}

func (f *fleet) advanceReplica(replica *simulatedReplica) {
	receivedCount, _ := slices.BinarySearch(f.sealTimes, f.now-oneWayDelay+step)
	replica.budget += replica.rate * step.Seconds()
	for replica.appliedCount < receivedCount && replica.budget >= f.costs[replica.appliedCount] {
		replica.budget -= f.costs[replica.appliedCount]
		replica.usedCost += f.costs[replica.appliedCount]
		replica.appliedBytes += uint64(f.compressedSizes[replica.appliedCount])
		if !replica.reportsNoMarks {
			replica.core.AddBlock(int64(f.sealTimes[replica.appliedCount]-replica.claimedLag),
				f.compressedSizes[replica.appliedCount])
		}
		replica.appliedCount, replica.appliedAt = replica.appliedCount+1, f.now
	}
	if replica.appliedCount == receivedCount {
		replica.idleCost, replica.budget = replica.idleCost+replica.budget, 0
	}
	f.maxLag = max(f.maxLag, f.now+step-f.sealTimes[replica.appliedCount])
	if f.now%capacity.SampleInterval == 0 {
		usedCores := replica.fixedCores + replica.coresPerCost*replica.usedCost/capacity.SampleInterval.Seconds()
		replica.spare.AddSample(replica.coreCount - usedCores)
		replica.usedCost = 0
	}
	if f.now%lag.SampleInterval == 0 && replica.appliedCount > 0 {
		blockTime := f.sealTimes[replica.appliedCount-1]
		replica.core.AddSample(f.now, lag.Progress{
			BlockTime: int64(blockTime - replica.claimedLag), AppliedAt: replica.appliedAt,
			KnownHead: block.Position{Sequence: uint64(receivedCount)}, IsCatchingUp: replica.isCatchingUp,
			Staleness: f.now - blockTime, IsStalenessKnown: true, SpareCores: replica.spare.Sustained,
			AppliedBytes:             replica.appliedBytes,
			GuaranteedBytesPerSecond: f.GetLimits().GuaranteedRate.GetLogBytesPerSecond(),
		})
	}
	if payload, _ := replica.core.TakeReport(f.now); payload != nil && (f.isReportLost == nil || !f.isReportLost()) {
		f.reports = append(f.reports, reportInFlight{f.now + oneWayDelay, replica.name, payload})
	}
}

// stageRuleSet returns how long the staging of 7.2 MB takes beside the rated load.
func (f *fleet) stageRuleSet(compressionRatio float64) time.Duration {
	startTime := f.now
	for f.unstagedSize, f.stagedRatio = 7_200_000, compressionRatio; f.unstagedSize > 0; {
		if share := f.offerLoad(step, 1); share != 1 {
			f.Fatalf("accepted %.2f of the rated load beside a rule set", share)
		}
	}
	duration := f.now - startTime
	f.offerLoad(10*time.Second, 1)
	return duration
}
