package pacing

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/replication/lag"
)

const (
	// step is the interval between blocks, and the resolution of virtual time.
	step = 10 * time.Millisecond
	// oneWayDelay is that between the leader and every replica.
	oneWayDelay = 130 * time.Millisecond
)

// fleet simulates a leader, and replicas that apply its log at a limited rate and report their lag.
type fleet struct {
	*testing.T
	*Controller
	now      time.Duration
	replicas []*simulatedReplica
	voter    *lag.Core
	reports  []reportInFlight
	// costs and sealTimes describe the log.
	costs     []float64
	sealTimes []time.Duration
	// floorRate is the part of the offered load that the sequencer's floor admits.
	floorRate float64
	// busyUntil is the leader's account for the whole log. unstagedCost waits to be staged.
	busyUntil    time.Duration
	unstagedCost float64
	// maxLag is the longest time from a commit to a replica.
	maxLag time.Duration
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

	appliedCount int
	appliedAt    time.Duration
	budget       float64
}

type reportInFlight struct {
	arrivalTime time.Duration
	sender      string
	payload     []byte
}

// newFleet returns a fleet with one replica for each rate, after all have become current.
func newFleet(t *testing.T, rates ...float64) *fleet {
	voter := peer.Info{Name: "voter", Role: peer.Voter, Address: netip.MustParseAddrPort("127.0.0.1:1")}
	f := &fleet{T: t, Controller: NewController(0), voter: lag.NewCore(voter), floorRate: 0.2}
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

// offerLoad offers writes at rate, as an administrator, and returns the accepted share.
func (f *fleet) offerLoad(duration time.Duration, rate float64) (acceptedShare float64) {
	refusedCost := 0.0
	for end := f.now + duration; f.now < end; f.now += step {
		state := f.GetState()
		f.busyUntil = min(max(f.busyUntil, f.now), f.now+2*state.GetBurstDuration())
		admissible := max(f.now+state.GetBurstDuration()*3/2-f.busyUntil, 0).Seconds() * state.WriteLimit
		cost := min(rate*step.Seconds(), max(admissible, f.floorRate*step.Seconds()))
		refusedCost += rate*step.Seconds() - cost
		stagedCost := min(f.unstagedCost, max(state.StagingLimit*step.Seconds()-cost, 0))
		f.unstagedCost -= stagedCost
		f.busyUntil += time.Duration((cost + stagedCost) / state.WriteLimit * float64(time.Second))
		f.sealBlock(cost + stagedCost)
	}
	return 1 - refusedCost/rate/duration.Seconds()
}

func (f *fleet) sealBlock(cost float64) {
	f.AddCost(cost)
	f.costs, f.sealTimes = append(f.costs, cost), append(f.sealTimes, f.now)
	for _, replica := range f.replicas {
		f.advanceReplica(replica)
	}
	for ; len(f.reports) > 0 && f.reports[0].arrivalTime <= f.now; f.reports = f.reports[1:] {
		if err := f.voter.ReceiveReport(f.now, f.reports[0].sender, f.reports[0].payload); err != nil {
			f.Fatal(err)
		}
	}
	if f.now%UpdateInterval == 0 {
		f.Update(f.now, f.voter.ListReports(f.now))
	}
}

func (f *fleet) advanceReplica(replica *simulatedReplica) {
	receivedCount, _ := slices.BinarySearch(f.sealTimes, f.now-oneWayDelay+1)
	replica.budget += replica.rate * step.Seconds()
	for replica.appliedCount < receivedCount && replica.budget >= f.costs[replica.appliedCount] {
		replica.budget -= f.costs[replica.appliedCount]
		replica.usedCost += f.costs[replica.appliedCount]
		replica.appliedCount, replica.appliedAt = replica.appliedCount+1, f.now
	}
	if replica.appliedCount == receivedCount {
		replica.budget = 0
	}
	f.maxLag = max(f.maxLag, f.now+step-f.sealTimes[replica.appliedCount])
	if f.now%capacity.SampleInterval == 0 {
		usedCores := replica.fixedCores + replica.coresPerCost*replica.usedCost/capacity.SampleInterval.Seconds()
		replica.spare.AddSample(replica.coreCount - usedCores)
		replica.usedCost = 0
	}
	if f.now%lag.SampleInterval != 0 || replica.appliedCount == 0 {
		return
	}
	blockTime := f.sealTimes[replica.appliedCount-1]
	replica.core.AddSample(f.now, lag.Progress{
		BlockTime: int64(blockTime - replica.claimedLag), AppliedAt: replica.appliedAt,
		KnownHead: block.Position{Sequence: uint64(receivedCount)}, IsCatchingUp: replica.isCatchingUp,
		Staleness: f.now - blockTime, IsStalenessKnown: true, SpareCores: replica.spare.Sustained,
		GuaranteedBytesPerSecond: 1,
	})
	if payload, _ := replica.core.TakeReport(f.now); payload != nil {
		f.reports = append(f.reports, reportInFlight{f.now + oneWayDelay, replica.name, payload})
	}
}

// stageRuleSet returns how long the staging of cost takes beside the rated load.
func (f *fleet) stageRuleSet(cost float64) time.Duration {
	startTime := f.now
	for f.unstagedCost = cost; f.unstagedCost > 0; {
		if share := f.offerLoad(step, 1); share != 1 {
			f.Fatalf("accepted %.2f of the rated load beside a rule set", share)
		}
	}
	duration := f.now - startTime
	f.offerLoad(10*time.Second, 1)
	return duration
}
