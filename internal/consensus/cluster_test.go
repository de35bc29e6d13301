package consensus

import (
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/wire"
)

// wanRoundTrips holds milliseconds between a and b in us-east, c and d in
// us-west, and e in europe.
var wanRoundTrips = [5][5]time.Duration{
	{0, 20, 60, 60, 80},
	{20, 0, 60, 60, 80},
	{60, 60, 0, 20, 140},
	{60, 60, 20, 0, 140},
	{80, 80, 140, 140, 0},
}

const slowLinkJitter = 700 * time.Millisecond

// testCluster runs Cores in virtual time, with a write load, and checks safety at
// every event.
type testCluster struct {
	t      testing.TB
	random *rand.Rand
	now    time.Duration
	timers []testTimer
	voters []*testVoter

	config CoreConfig
	loss   float64
	// extraRoundTrip is added to that of every link, and extraSyncTime to every sync.
	extraRoundTrip, extraSyncTime time.Duration
	// flushTime, less up to a tenth, is added only where a real disk syncs.
	flushTime time.Duration
	// Each message to or from a voter in slowVoters is delayed by up to slowLinkJitter.
	slowVoters string
	// Half of the datagrams to or from a voter in lossyVoters are lost.
	lossyVoters string
	// The stores of the voters in isolatedStores get nothing through gossip and catch-up.
	isolatedStores string
	// The stores of the voters in fullStores cannot copy a branch.
	fullStores string
	isIdle     bool
	// hasOldVoters makes the stores report the format of their blocks.
	hasOldVoters bool
	// isReordering also reorders and loses the messages that the transport would
	// deliver in order.
	isReordering bool
	// isBatching lets several inputs precede a call of TakeEffects, as a Runner does.
	isBatching   bool
	blockedLinks map[[2]string]bool
	linkFreeAt   map[[2]string]time.Duration
	// isDropped, if not nil, selects messages to lose.
	isDropped func(from *testVoter, message Message) bool

	// committed[i] has the sequence genesis.Sequence+1+i, and committedAt[i] is
	// when a voter first reported it.
	genesis     block.Position
	committed   []*block.Block
	committedAt []time.Duration
	// replaced holds the committed blocks of earlier histories.
	replaced        []*block.Block
	leaders         map[uint64]string
	trafficChecksum uint32
	// branchStarts holds the position of the first block of each committed branch.
	branchStarts        []block.Position
	preparedBranchCount int
	// appliedTerms, if not nil, holds the term of each applied Raft index. Vouching and restores change those.
	appliedTerms map[uint64]uint64
}

type testTimer struct {
	deadline time.Duration
	callback func()
}

type testVoter struct {
	name  string
	index int
	// core is nil while the voter is down.
	core *Core
	disk DiskState
	// writes are not durable yet.
	writes                   []Write
	isSyncing, isDiskStalled bool
	store                    StoreState
	pausedUntil              time.Duration
	leadingTerm              uint64
	proposed                 block.Position
	// isOld selects the release that reads only format 2.
	isOld bool
	// isStoreSlow leaves the store to the test.
	isStoreSlow       bool
	inboundEntryCount int
	confirmedRound    uint64
	// branch is the first block of the branch that the store has prepared, or nil.
	branch *block.Block
	// recordedMembers are those that the store records.
	recordedMembers []Member
}

func encodeRaftMessage(history uint64, message *raftpb.Message) []byte {
	return appendRaftMessage([]byte{kindRaft}, history, message)
}

func buildTestMember(name string) Member {
	return Member{Name: name, Address: "127.0.0.1:1", Region: "region-" + name}
}

// newTestCluster returns stopped voters, one for each letter of names.
func newTestCluster(t testing.TB, seed uint64, names string) *testCluster {
	testutil.SkipSimulationUnderRace(t)
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), genesis: block.Origin, leaders: map[uint64]string{},
		config:       CoreConfig{RetainedEntryCount: 30},
		blockedLinks: map[[2]string]bool{}, linkFreeAt: map[[2]string]time.Duration{},
	}
	for _, name := range strings.Split(names, "") {
		c.config.InitialMembers = append(c.config.InitialMembers, buildTestMember(name))
		c.addVoter(name).disk.Witness.Permission = PermissionBootstrap
	}
	return c
}

func startTestCluster(t testing.TB, seed uint64) *testCluster {
	c := newTestCluster(t, seed, "abcde")
	c.startVoters("abcde")
	c.waitForConvergence()
	return c
}

func (c *testCluster) addVoter(name string) *testVoter {
	voter := &testVoter{name: name, index: len(c.voters), store: StoreState{Head: block.Origin, Durable: block.Origin}}
	c.voters = append(c.voters, voter)
	return voter
}

func (c *testCluster) selectVoters(names string) []*testVoter {
	return slices.DeleteFunc(
		slices.Clone(c.voters),
		func(voter *testVoter) bool { return !strings.Contains(names, voter.name) },
	)
}

func (c *testCluster) getVoter(name string) *testVoter { return c.voters[name[0]-'a'] }

func (c *testCluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

func (c *testCluster) scheduleTimer(delay time.Duration, callback func()) {
	index := sort.Search(len(c.timers), func(i int) bool { return c.timers[i].deadline > c.now+delay })
	c.timers = slices.Insert(c.timers, index, testTimer{c.now + delay, callback})
}

// scheduleInput calls input unless the voter's current process has ended by then.
func (c *testCluster) scheduleInput(voter *testVoter, delay time.Duration, input func()) {
	core := voter.core
	c.scheduleTimer(delay, func() {
		switch {
		case core == nil || voter.core != core:
		case c.now < voter.pausedUntil:
			c.scheduleInput(voter, voter.pausedUntil-c.now, input)
		case c.isBatching && c.random.IntN(2) == 0:
			input() // The next Tick or message dispatches its effects.
		default:
			input()
			c.dispatchEffects(voter)
		}
	})
}

func (c *testCluster) schedulePeriodically(voter *testVoter, interval time.Duration, input func()) {
	var repeatInput func()
	repeatInput = func() {
		input()
		c.scheduleInput(voter, interval, repeatInput)
	}
	c.scheduleInput(voter, c.drawDuration(interval), repeatInput)
}

func (c *testCluster) startVoters(names string) {
	for _, voter := range c.selectVoters(names) {
		if voter.core != nil {
			continue
		}
		config := c.config
		config.Name, config.Rand = voter.name, rand.New(rand.NewPCG(c.random.Uint64(), 0))
		disk := voter.disk
		disk.Log = disk.Log.Clone()
		var err error
		if voter.core, err = NewCore(config, disk, voter.store.Head, c.now); err != nil {
			c.t.Fatal(err)
		}
		if c.hasOldVoters {
			c.reportStore(voter)
		}
		c.dispatchEffects(voter)
		c.schedulePeriodically(voter, TickInterval, func() { voter.core.Tick(c.now) })
		c.schedulePeriodically(voter, 40*time.Millisecond, func() { c.proposeBlock(voter) })
		c.schedulePeriodically(voter, 300*time.Millisecond, func() { // Gossip and catch-up.
			if len(c.committed) > 0 && !voter.store.Failing && !voter.isStoreSlow &&
				!strings.Contains(c.isolatedStores, voter.name) {
				voter.store.Head = c.committed[len(c.committed)-1].Position()
			}
			c.reportStore(voter)
			voter.core.ReportRecordedMembers(voter.recordedMembers)
		})
	}
}

// crashVoters simulates a power loss: any prefix of the unsynced Writes reaches
// the Log, and none advances the Witness.
func (c *testCluster) crashVoters(names string) {
	for _, voter := range c.selectVoters(names) {
		for _, write := range voter.writes[:c.random.IntN(len(voter.writes)+1)] {
			voter.disk.Witness.Retract(write, &voter.disk.Log)
			voter.disk.Log.Apply(write)
		}
		voter.core, voter.writes, voter.isSyncing, voter.leadingTerm = nil, nil, false, 0
		voter.store.Head = voter.store.Durable
	}
}

func (c *testCluster) proposeBlock(voter *testVoter) {
	if voter.leadingTerm == 0 || c.isIdle {
		return
	}
	stamp := block.NewStamp(int64(c.now), int64(c.now))
	if voter.isOld {
		stamp = block.NewFormat2Stamp(int64(c.now))
	}
	sealed := block.SealWithStamp(voter.proposed, voter.leadingTerm, stamp, &block.Body{}, blocktest.Key{})
	if voter.core.Propose(c.now, voter.leadingTerm, sealed) == nil {
		voter.proposed = sealed.Position()
	}
}

func (c *testCluster) dispatchEffects(voter *testVoter) {
	effects := voter.core.TakeEffects()
	if effects.Failure != nil {
		c.t.Fatalf("%s failed: %v", voter.name, effects.Failure)
	}
	c.checkAppliedEntries(voter)
	c.checkCommitIndex(voter)
	for _, message := range effects.Messages {
		c.sendMessage(voter, message)
	}
	voter.writes = append(voter.writes, effects.Writes...)
	c.syncDisk(voter)
	for _, event := range effects.Events {
		c.handleEvent(voter, event)
	}
	if effects.SyncStore {
		voter.store.Durable = voter.store.Head
	}
	if effects.SyncStore || len(effects.Events) > 0 {
		c.reportStore(voter)
		c.dispatchEffects(voter)
	}
}

// checkAppliedEntries also covers the entries that hold no block.
func (c *testCluster) checkAppliedEntries(voter *testVoter) {
	if c.appliedTerms == nil || voter.core.log == nil {
		return
	}
	for _, entry := range slices.Backward(voter.core.log.retained) {
		index, term := entry.metadata.Index, entry.metadata.Term
		if expected := c.appliedTerms[index]; expected == term {
			return
		} else if expected != 0 {
			c.t.Fatalf("%s committed a second entry %d: term %d, expected %d", voter.name, index, term, expected)
		}
		c.appliedTerms[index] = term
	}
}

// checkCommitIndex requires Raft to know of the commit of each member list but the last in its log.
func (c *testCluster) checkCommitIndex(voter *testVoter) {
	if c.appliedTerms == nil || voter.core.log == nil || len(voter.core.pendingWrites) > 0 {
		return
	}
	log := voter.disk.Log
	log.HardState.Commit = 0
	if actual, expected := voter.core.log.hardState.Commit, computeCommitIndex(&log); actual < expected {
		c.t.Fatalf("%s: commit index = %d, expected at least %d, which its log proves", voter.name, actual, expected)
	}
}

func (v *testVoter) needsSync(write Write) bool {
	stored, next := v.disk.Log.HardState, write.HardState
	hasNewVote := next.Term != 0 && (next.Term != stored.Term || next.Vote != stored.Vote)
	return len(write.Entries) > 0 || write.Snapshot != nil || hasNewVote
}

func (c *testCluster) syncDisk(voter *testVoter) {
	count := len(voter.writes)
	if voter.isSyncing || voter.isDiskStalled || count == 0 {
		return
	}
	voter.isSyncing = true
	syncTime := c.drawDuration(4*time.Millisecond) + c.extraSyncTime
	if c.flushTime > 0 && slices.ContainsFunc(voter.writes, voter.needsSync) {
		syncTime += c.flushTime - c.drawDuration(c.flushTime/10)
	}
	c.scheduleInput(voter, syncTime, func() { c.completeWrites(voter, count) })
}

func (c *testCluster) completeWrites(voter *testVoter, count int) {
	for _, write := range voter.writes[:count] {
		if write.Snapshot != nil && !write.IsVouched && !c.isBranchStart(write.Snapshot.Position) &&
			write.Snapshot.Position.Compare(voter.store.Durable) > 0 {
			c.t.Fatalf(
				"%s: snapshot at block %d, store durable at %d",
				voter.name,
				write.Snapshot.Position.Sequence,
				voter.store.Durable.Sequence,
			)
		}
		if write.ID != 0 {
			voter.disk.Damage = nil
		}
		voter.disk.Log.Apply(write)
		voter.disk.Witness.Apply(write, &voter.disk.Log)
	}
	voter.writes, voter.isSyncing = voter.writes[count:], false
	voter.core.CompleteWrites(c.now, count)
}

func (c *testCluster) sendMessage(from *testVoter, message Message) {
	to, link := c.getVoter(message.To), [2]string{from.name, message.To}
	c.trafficChecksum = crc32.Update(c.trafficChecksum, crc32.IEEETable, message.Payload)
	if c.blockedLinks[link] || c.isDropped != nil && c.isDropped(from, message) {
		return
	}
	delay := (wanRoundTrips[from.index%5][to.index%5]*time.Millisecond + c.extraRoundTrip) / 2
	if strings.ContainsAny(c.slowVoters, from.name+to.name) {
		delay += c.drawDuration(slowLinkJitter)
	}
	// Rejections are routine here: IDs change while messages are in flight.
	isSenderOld := from.isOld
	deliverMessage := func() {
		to.core.ReportPeerFormat(from.name, isSenderOld && !to.isOld)
		_ = to.core.Receive(c.now, from.name, message.Payload)
	}
	if !message.Datagram && !c.isReordering {
		if c.random.Float64() < c.loss*c.loss {
			delay *= 3 // Parity did not suffice, so the transport retransmits.
		}
		if _, decoded, err := decodeRaftMessage(wire.NewReader(message.Payload[1:])); err == nil {
			to.inboundEntryCount += len(decoded.GetEntries())
		}
		c.linkFreeAt[link] = max(c.linkFreeAt[link], c.now+delay)
		c.scheduleInput(to, c.linkFreeAt[link]-c.now, deliverMessage)
		return
	}
	for range 2 {
		jitter := c.drawDuration(5 * time.Millisecond)
		if c.isReordering && c.random.IntN(50) == 0 {
			jitter = c.drawDuration(3 * time.Second)
		}
		isLost := strings.ContainsAny(c.lossyVoters, from.name+to.name) && c.random.IntN(2) == 0
		if c.random.Float64() >= c.loss && !isLost {
			c.scheduleInput(to, delay+jitter, deliverMessage)
		}
	}
}

func (c *testCluster) handleEvent(voter *testVoter, event Event) {
	switch {
	case event.IsLogIncomplete:
		if voter.store.KnownHead == (block.Position{}) {
			c.t.Fatalf("%s has found its log incomplete", voter.name)
		}
	case event.Branch != nil:
		c.prepareBranch(voter, event.Branch)
	case event.Committed != nil && event.Committed.History < c.genesis.History:
		// A voter that returns replays its log.
		isReplayed := func(old *block.Block) bool { return old.Hash() == event.Committed.Hash() }
		if !slices.ContainsFunc(c.replaced, isReplayed) {
			c.t.Fatalf("%s extended the replaced history %d", voter.name, event.Committed.History)
		}
	case event.Committed != nil:
		if event.Committed.History > c.genesis.History {
			c.recordBranch(event.Committed)
		}
		offset := int(event.Committed.Sequence - c.genesis.Sequence - 1)
		if offset == len(c.committed) {
			c.committed, c.committedAt = append(c.committed, event.Committed), append(c.committedAt, c.now)
		}
		if c.committed[offset].Hash() != event.Committed.Hash() {
			c.t.Fatalf("%s committed a second block %d", voter.name, event.Committed.Sequence)
		}
		if event.Committed.Follows(voter.store.Head) && !voter.store.Failing && !voter.isStoreSlow {
			voter.store.Head = event.Committed.Position()
		}
	case event.Confirmation != nil:
		voter.confirmedRound = event.Confirmation.Round
		next := int(event.Confirmation.Position.Sequence - c.genesis.Sequence)
		if next < len(c.committed) && c.committedAt[next] < event.Confirmation.AsOf {
			c.t.Fatalf(
				"%s confirmed %+v, but the next block committed at %s",
				voter.name,
				event.Confirmation,
				c.committedAt[next],
			)
		}
	case event.Leadership.Leading:
		if other := c.leaders[event.Leadership.Term]; other != "" {
			c.t.Fatalf("%s and %s both lead term %d", other, voter.name, event.Leadership.Term)
		}
		c.leaders[event.Leadership.Term] = voter.name
		voter.leadingTerm, voter.proposed = event.Leadership.Term, voter.store.Head
		c.proposeBlock(voter)
	default:
		voter.leadingTerm = 0
	}
}

func (c *testCluster) advanceTime(duration time.Duration) {
	end := c.now + duration
	for len(c.timers) > 0 && c.timers[0].deadline <= end {
		timer := c.timers[0]
		c.now, c.timers = timer.deadline, c.timers[1:]
		timer.callback()
	}
	c.now = end
}

func (c *testCluster) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.t.Helper()
	for deadline := c.now + timeout; !condition(); c.advanceTime(TickInterval) {
		if c.now < deadline {
			continue
		}
		for _, voter := range c.voters {
			if voter.core != nil {
				c.t.Logf("%s: %+v %+v", voter.name, voter.core.Status(), voter.core.Stats())
			}
		}
		c.t.Fatalf("timed out after %s waiting for %s", timeout, description)
	}
}

// stepUntil evaluates condition after each event, and reports whether it held within timeout.
func (c *testCluster) stepUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := c.now + timeout; !condition(); c.advanceTime(c.timers[0].deadline - c.now) {
		if c.now >= deadline {
			return false
		}
	}
	return true
}

// findLeader returns the leading voter with the highest term, or nil.
func (c *testCluster) findLeader() (leader *testVoter) {
	for _, voter := range c.voters {
		if voter.leadingTerm != 0 && (leader == nil || voter.leadingTerm > leader.leadingTerm) {
			leader = voter
		}
	}
	return leader
}

// waitForConvergence waits until every running voter votes and commits new blocks.
func (c *testCluster) waitForConvergence() {
	c.t.Helper()
	target := c.genesis.Sequence + uint64(len(c.committed)) + 20
	c.waitUntil(30*time.Second, "convergence", func() bool {
		return c.findLeader() != nil && !slices.ContainsFunc(c.voters, func(voter *testVoter) bool {
			return voter.core != nil &&
				(voter.core.Status().Recovering || voter.core.log.applied.Position.Sequence < target)
		})
	})
}

func (c *testCluster) moveLeadership(name string) {
	c.t.Helper()
	if err := c.findLeader().core.TransferLeadership(c.now, name); err != nil {
		c.t.Fatal(err)
	}
	c.waitUntil(2*time.Second, "leader "+name, func() bool { return c.findLeader() == c.getVoter(name) })
	c.waitForConvergence()
}

// blockLinks drops what any of senders sends to any of recipients.
func (c *testCluster) blockLinks(senders, recipients string) {
	for _, from := range senders {
		for _, to := range recipients {
			c.blockedLinks[[2]string{string(from), string(to)}] = true
		}
	}
}

func (c *testCluster) partitionVoters(left, right string) {
	c.blockLinks(left, right)
	c.blockLinks(right, left)
}

func (c *testCluster) assertNoElection(duration time.Duration) {
	c.t.Helper()
	expected := len(c.leaders)
	c.advanceTime(duration)
	if len(c.leaders) != expected {
		c.t.Fatalf("%d leaders were elected within %s, expected none: %v", len(c.leaders)-expected, duration, c.leaders)
	}
}
