package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/block"
)

// foundingTerm is the term and the index of a new cluster's first snapshot. A
// higher term needs a pre-vote, so it proves that a majority has a Raft log.
const foundingTerm = 1

const foundingAdvice = "If the cluster has never run, stop this voter and run `epilog member found`. " +
	"Otherwise it needs a majority of the voters, or a restore"

// phase says whether, and why not, a voter takes part in Raft.
type phase int

const (
	// phaseFounding has PermissionBootstrap and waits for a majority like itself.
	phaseFounding phase = iota
	// phaseVerifying has a Log that matches its Witness, and asks its peers.
	phaseVerifying
	// phaseRejoining does not trust its disk and asks the leader for a new ID. It
	// leaves the disk unchanged until then, so an operator can still vouch for it.
	phaseRejoining
	// phaseAdopting was vouched for without a Log, and learns its ID from a peer.
	phaseAdopting
	phaseActive
	// phaseFailed follows an internal error, and lasts until the process ends.
	phaseFailed
)

type recoveryState struct {
	phase     phase
	startedAt time.Duration
	// cause is set in phaseRejoining and phaseFailed, joinID in phaseRejoining and while vouched.
	cause  error
	joinID uint64
	// genesis is Witness.Genesis, in phaseFounding.
	genesis block.Position
	// isFormed: the disk or a peer has shown that this history had an election.
	isFormed bool
	// vouched is nil unless the log depends on a vouch; see branch.go.
	vouched *Witness
	// hasRecordedMembers is set by ReportRecordedMembers. logRecreationAt is 0 unless canRecreateLog holds.
	hasRecordedMembers bool
	logRecreationAt    time.Duration
	// isCurrent: an entry of the current term beyond startIndex, the last index at
	// the start, has committed, so the log holds whatever was acknowledged earlier.
	startIndex uint64
	isCurrent  bool
}

// inspectDisk chooses the first phase.
func (c *Core) inspectDisk(disk DiskState) {
	log, witness := disk.Log, disk.Witness
	if log.ID != 0 && log.Snapshot.Configuration.History < c.store.Head.History &&
		(witness.Permission != PermissionVouched || findBranch(log.Entries, c.store.Head.History) < 0) {
		log, disk.Damage = Log{}, nil // A restore has made this log obsolete.
	}
	c.newest.History = c.store.Head.History
	_, isFounder := c.newest.findMember(c.config.Name)
	c.recovery.isFormed = log.HardState.Term > foundingTerm

	switch {
	case witness.Permission == PermissionBootstrap && isFounder && !c.recovery.isFormed && disk.Damage == nil:
		c.recovery.phase, c.recovery.genesis = phaseFounding, witness.Genesis
	case witness.Permission == PermissionVouched:
		c.logger.Warn("an operator has vouched for this voter's disk")
		c.recovery.phase = phaseAdopting
		c.markVouched(witness)
		if log.ID != 0 && log.ID == cmp.Or(witness.ID, log.ID) {
			c.startVouched(log)
		}
	default:
		if err := cmp.Or(disk.Damage, checkWitness(witness, &log)); err != nil {
			c.adoptConfiguration(log.Snapshot.Configuration)
			c.startRejoin(err)
			if c.isBlank() {
				c.logger.Warn("this voter has no data. " + foundingAdvice)
			}
			return
		}
		c.recovery.phase = phaseVerifying
		c.startRaft(log)
	}
}

// startVouched votes with log. The term and vote of the witness still apply, so
// that the voter does not vote twice in a term.
func (c *Core) startVouched(log Log) {
	if acknowledged := c.recovery.vouched.Acknowledged; acknowledged.Term > log.HardState.Term {
		log.HardState.Term, log.HardState.Vote = acknowledged.Term, acknowledged.Vote
	} else if acknowledged.Term == log.HardState.Term {
		log.HardState.Vote = cmp.Or(log.HardState.Vote, acknowledged.Vote)
	}
	c.recovery.phase = phaseVerifying
	c.startRaft(log)
}

// startRejoin stops using the current ID.
func (c *Core) startRejoin(cause error) {
	c.logger.Warn("this voter does not vote until it has rejoined under a new ID", "cause", cause)
	if !c.isVouched() { // Otherwise the leader may have admitted its joinID.
		c.recovery.joinID = c.drawID()
	}
	c.stopRaft(phaseRejoining, cause)
	c.stats.Recoveries++
}

func (c *Core) drawID() uint64 { return c.config.Rand.Uint64N(maxID) + 1 }

// stopRaft discards the Raft instance and enters next.
func (c *Core) stopRaft(next phase, cause error) {
	if c.leader != nil {
		c.stopLeading(cause.Error())
	}
	c.recovery.isFormed = c.isFormed()
	c.log, c.leader, c.recovery.vouched = nil, nil, nil
	c.recovery.phase, c.recovery.cause = next, cause
}

// revokeID is startRejoin for a cause that the next start could not see on disk.
func (c *Core) revokeID(cause error) {
	c.startRejoin(cause)
	c.issueWrite(Write{Revoke: true}, pendingWrite{})
}

// RevokeID makes the stopped voter with the given files rejoin under a new ID at its next start, unless an
// operator has given it a Permission.
func RevokeID(paths Paths) error {
	opened, state, err := openDisk(paths)
	if err != nil {
		return err
	}
	if state.Witness.Permission == PermissionNormal && state.Witness.ID != 0 {
		state.Witness.Permission = PermissionRevoked
		err = opened.witnessFile.updateRecord(state.Witness, opened.identity)
	}
	return errors.Join(err, opened.Close())
}

// FindOnlyVoter returns the only voter of the newest member list in the files of a voter, which may be running. It
// finds none if there are several, if the files cannot be read, or if an operator has given the voter a Permission.
func FindOnlyVoter(paths Paths) (only Member, isFound bool) {
	record, witnessErr := readWitness(paths.Witness, paths.InitialWitness)
	log, logErr := (&disk{directory: paths.Directory}).readLog()
	if witnessErr != nil || logErr != nil || record.Permission != PermissionNormal {
		return Member{}, false
	}
	newest := log.Snapshot.Configuration
	for _, entry := range log.Entries {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		if _, members, err := decodeEntry(entry); err == nil && len(members) > 0 {
			newest.Members = members
		}
	}
	if newest.countVoters() != 1 {
		return Member{}, false
	}
	return newest.Members[slices.IndexFunc(newest.Members, func(member Member) bool { return !member.Learner })], true
}

// HasPermission reports whether this voter acts on an operator's permission to found a cluster, or on a vouch.
func (r *Runner) HasPermission() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.recovery.phase == phaseFounding || r.core.isVouched()
}

func (c *Core) isFormed() bool {
	return c.recovery.isFormed || c.log != nil && c.election.term > foundingTerm
}

// isBlank reports whether nothing shows that the cluster has ever run.
func (c *Core) isBlank() bool { return c.store.Head == block.Origin && !c.isFormed() }

func (c *Core) checkPeerAcknowledgement(from string, message *probe) {
	if c.log == nil || message.acknowledgedID != c.log.id || c.isVouched() {
		return
	}
	// A log that its witness has proved to be of a later term is newer than the
	// acknowledgement, and may have replaced the entry since.
	if c.log.hardState.Term > message.acknowledged.Term {
		return
	}
	if err := checkAcknowledgement(message.acknowledged, c.log.hardState, c.log.containsEntry); err != nil {
		c.revokeID(fmt.Errorf("%w to %s", err, from))
	}
}

// getOwnID returns the ID that self, this voter's entry in a member list, gives it.
func (c *Core) getOwnID(self Member) uint64 {
	if c.isVouched() {
		return self.getVouchedID()
	}
	return self.ID
}

func (c *Core) checkOwnMembership() {
	if c.log == nil {
		return
	}
	if c.newest.History > c.log.applied.Configuration.History {
		c.followHistory(c.newest.History, "the cluster")
	} else if self, _ := c.newest.findMember(c.config.Name); c.getOwnID(self) != c.log.id {
		cause := fmt.Errorf("ID %d is not the ID of member %s", c.log.id, c.config.Name)
		if c.isVouched() && self.ID != c.recovery.joinID {
			c.discardOutdatedLog(cause)
		} else {
			c.startRejoin(cause)
		}
	}
}

// forgetHistory drops what this voter knew of a history that a restore has
// replaced. Founders have the same IDs in every history, so its old elections and
// acknowledgements would make them distrust their restored disks.
func (c *Core) forgetHistory() {
	c.checkOwnMembership()
	c.recovery.isFormed = false
	clear(c.probes.peers)
}

func (c *Core) advanceRecovery() {
	c.checkOwnMembership()
	c.recreateLogIfNeeded()
	self, _ := c.newest.findMember(c.config.Name)
	emptyLog := Log{
		ID:        c.getOwnID(self),
		Snapshot:  SnapshotMetadata{Configuration: c.newest},
		HardState: HardState{Term: foundingTerm + 1},
	}
	switch c.recovery.phase {
	case phaseFounding:
		c.bootstrapCluster(self)
	case phaseVerifying:
		hasLeader := c.countResponses(func(response *probe) bool { return response.isLeader }) > 0
		// Half of an even number is a majority after a removal that this voter may not know of.
		// If all known members may have been rolled back, the current ones need the time to send a probe.
		hasAskedAll := c.hasAskedAllPeers() && (len(c.newest.Members) > maxRolledBackCount || c.hasWaitedForProbes())
		if hasAskedAll && (hasLeader || 2*c.newest.countMembers(c.isReachable) >= c.newest.countVoters()) {
			c.activateVoter()
		}
	case phaseRejoining:
		if self.ID == c.recovery.joinID {
			c.startRaft(emptyLog)
			c.activateVoter()
		}
	case phaseAdopting:
		if self.ID == c.recovery.joinID {
			c.startRejoin(errors.New("a majority has admitted this voter without the vouch"))
		} else if c.newest.Index > 0 && emptyLog.ID != 0 && c.hasAskedAllPeers() && c.recovery.isFormed {
			// Before an election, the term of emptyLog would stop the voters that are still founding.
			c.startVouched(emptyLog)
		}
	case phaseActive, phaseFailed:
	}
}

// hasAskedAllPeers reports whether each peer has answered or had the time to.
func (c *Core) hasAskedAllPeers() bool {
	return c.newest.countMembers(c.isReachable) == len(c.newest.Members) || c.hasWaitedForProbes()
}

func (c *Core) hasWaitedForProbes() bool {
	return c.now-c.recovery.startedAt >= probeTimeout+c.scheduling.margin
}

// bootstrapCluster creates the Raft log once a majority, and no reachable peer to
// the contrary, says that no election has taken place.
func (c *Core) bootstrapCluster(self Member) {
	if c.recovery.isFormed || c.newest.Index > foundingTerm || self.ID == 0 {
		c.revokeID(errors.New("the cluster was formed without this data directory"))
		return
	}
	// If the plan has run before, the sites' blocks must arrive first: see checkLogCompleteness.
	if !c.isStoreAtGenesis() || c.store.Durable.History > block.Origin.History && !c.hasWaitedForProbes() {
		return
	}
	genesis := c.store.Durable
	founderCount := 1 + c.countResponses(
		func(response *probe) bool { return response.isFounding && response.genesis == genesis },
	)
	// A later plan that has formed no cluster has no write to lose. An empty cluster still yields to any plan.
	aheadCount := c.countResponses(func(response *probe) bool {
		isOtherPlan := response.isFounding && genesis.History > block.Origin.History
		return response.genesis.Compare(genesis) > 0 && !isOtherPlan
	})
	if founderCount < c.newest.computeQuorumSize() || aheadCount > 0 || c.store.Failing || !c.hasAskedAllPeers() {
		return
	}
	configuration := Configuration{History: genesis.History, Index: foundingTerm, Members: c.newest.Members}
	c.startRaft(Log{
		ID:        self.ID,
		HardState: HardState{Term: foundingTerm},
		Snapshot: SnapshotMetadata{
			Index:         foundingTerm,
			Term:          foundingTerm,
			Position:      genesis,
			Configuration: configuration,
		},
	})
	c.activateVoter()
}

func (c *Core) isStoreAtGenesis() bool {
	return c.recovery.genesis == block.Position{} || c.recovery.genesis == c.store.Durable
}

func (c *Core) activateVoter() {
	c.logger.Info("Raft starts", "id", c.log.id, "term", c.election.term, "last_index", c.recovery.startIndex)
	c.recovery.phase, c.recovery.cause = phaseActive, nil
	if !c.isVouched() {
		c.recovery.joinID = 0
	}
	c.resetElectionTimer(0)
}

// describeOtherData names the reachable voters that cannot found a cluster with this one, or returns "".
func (c *Core) describeOtherData() string {
	var names []string
	for _, member := range c.newest.Members {
		if response := c.getRecentResponse(member.Name); response != nil && response.genesis != c.store.Durable {
			names = append(names, member.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("; %s run with other data, such as that of another plan. If theirs is right, stop this voter "+
		"and empty its data directory", strings.Join(names, ", "))
}

// describeRecovery returns why this node does not vote, or "" if it does.
func (c *Core) describeRecovery() string {
	self, isMember := c.newest.findMember(c.config.Name)
	source, isFetching := c.findFetchSource()
	switch phase := c.recovery.phase; {
	case phase == phaseFailed:
		return c.recovery.cause.Error()
	case !isMember:
		return fmt.Sprintf("%s is not a member; add it with `epilog member add`", c.config.Name)
	case phase == phaseFounding && !c.isStoreAtGenesis():
		return fmt.Sprintf("the store is at index %d, but this voter may form a cluster only at index %d; "+
			"if a restart does not help, run `epilog restore` again", c.store.Durable.Index, c.recovery.genesis.Index)
	case phase == phaseFounding:
		return fmt.Sprintf("waiting for %d of %d voters to start with the same data and form the cluster%s",
			c.newest.computeQuorumSize(), len(c.newest.Members), c.describeOtherData())
	case phase == phaseVerifying:
		return "waiting for a majority of voters to report what this voter has acknowledged"
	case phase == phaseAdopting:
		return "waiting for a voter with a Raft log to report this voter's ID, or else for a vouched majority " +
			"and a node with data"
	case phase == phaseRejoining && c.isBlank() && !isFailedCall(c.recovery.cause):
		return "this voter has no data, and reaches no running cluster. " + foundingAdvice
	case phase == phaseRejoining:
		return fmt.Sprintf(
			"%v; waiting for a majority of voters to admit this voter under a new ID. If no majority can return, "+
				"stop this voter and run `epilog member vouch`, which can lose acknowledged writes",
			c.recovery.cause,
		)
	case c.isVouched():
		return "after a vouch, waiting for a majority of voters to start a new history, " +
			"or for a leader to admit this voter under a new ID"
	case self.Learner:
		return "catching up as a learner"
	case isFetching:
		return fmt.Sprintf("fetching the Raft entries of %s, which this voter may have acknowledged before it started",
			source.Name)
	default:
		return ""
	}
}
