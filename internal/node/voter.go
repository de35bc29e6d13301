package node

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/leader/attestation"
	"github.com/hulvane/epilog/internal/leader/diskspace"
	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/leader/logtime"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/node/roster"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
)

// voter is what a voter has beyond a replica. It implements forward.LocalLeader.
type voter struct {
	name         string
	store        *store.Store
	peerRegistry *roster.Registry
	endpoint     *transport.Endpoint
	consensus    *consensus.Runner
	sequencer    *sequencer.Runner
	attester     *attestation.Attester
	space        *diskspace.Monitor
	origins      originCounter
	logAge       *logtime.AgeTracker
	appliedTerms *termSignal
	// branchReplication is nil unless replicateBranch runs.
	branchReplication atomic.Pointer[branchReplication]
	unlisted          unlistedVoters
	// locator is nil until the node runs.
	locator atomic.Pointer[roster.Locator]
	// memory is nil until the service exists.
	memory      atomic.Pointer[budget.Limit]
	otherLimits voterLimits
	// startHeadTime is the time of the store's last block before this process applied any.
	startHeadTime int64
	// passedFormatCheck is nil until checkSiteFormats has checked the sites.
	passedFormatCheck atomic.Pointer[formatCheck]
	// isOpen is set once consensus exists.
	isOpen atomic.Bool
	logger *slog.Logger
}

func openVoter(n *Node, listenAddress netip.AddrPort) (v *voter, err error) {
	v = &voter{name: n.self.Name, store: n.store, peerRegistry: n.peerRegistry, logger: n.config.Logger}
	v.startHeadTime = n.store.HeadStamp().Time
	v.appliedTerms, v.space = newTermSignal(), diskspace.NewMonitor(n.store)
	v.otherLimits.loadLimits(filepath.Join(n.config.DataDirectory, voterLimitsFileName))
	if err = n.loadMoves(); err != nil {
		return nil, err
	}
	if v.endpoint, err = n.openEndpoint(listenAddress, v.isRefused); err != nil {
		return nil, err
	}
	v.consensus, err = consensus.NewRunner(consensus.Config{
		Name: v.name, Paths: n.config.buildConsensusPaths(),
		InitialMembers: convertToMembers(n.peerRegistry.ListFounders()), Endpoint: v.endpoint,
		Store:           raftStateMachine{n.store, n.applier, n, v},
		StoreReadError:  n.store.GetStartReadError(),
		PreferredRegion: n.config.PreferredLeaderRegion, Attachments: n.prefetch,
		OnCommit: n.gossip.Publish, OnConfirm: n.gossip.Confirm, Logger: n.config.Logger,
		FindAddresses:       n.peerRegistry.TrackRaftMembers,
		FindMovedVoter:      n.peerRegistry.FindMovedVoter,
		HasLargeStaging:     func() bool { return v.sequencer.HasLargeStaging() },
		IsMoveUnconfirmed:   n.peerRegistry.IsMoveUnconfirmed,
		OnLogIncomplete:     func() { n.divergence.recordDivergence(n.store.Head()) },
		IsRevoked:           v.isRevokedInStore,
		ListRecordedMembers: n.listRecordedMembers,
		BeforeDiscard:       n.saveDiscardedBlocks,
		OnLeadership: func(term uint64, isLeading bool) {
			n.gossip.SetLeader(isLeading)
			v.sequencer.SetLeadership(term, isLeading)
			v.attester.SetLeadership(isLeading)
		},
	})
	if err != nil {
		return nil, err
	}
	if v.consensus.HasPermission() {
		n.peerRegistry.ConfirmProcess()
	}
	v.isOpen.Store(true)
	n.store.SetRepairSource(v.consensus)
	v.logAge = logtime.OpenAgeTracker(filepath.Join(n.config.DataDirectory, logAgeFileName))
	v.sequencer = sequencer.NewRunner(sequencer.Config{
		Store: n.store, Propose: v.consensus.Propose, GetVoterSet: v.getVoterSet,
		FetchClockBounds: v.fetchClockBounds, FetchSealTime: v.fetchSealTime,
		ListVoterKeys: n.listVoterKeys, OfferAttachments: n.prefetch.AddOwnAttachments, Logger: n.config.Logger,
		GetSmallestVoter: v.otherLimits.getSmallest,
		Settings: sequencer.Settings{
			Signer: n.credentials, Genesis: n.genesis, CheckpointInterval: n.config.LogRetention,
			MaxLogBytesPerSecond: n.config.MaxLogBytesPerSecond, MaxKeysPerSecond: n.config.MaxKeysPerSecond,
			GetMemoryLimit: func() int64 { return v.memory.Load().Size() },
		},
	})
	v.attester = attestation.New(attestation.Config{
		Store: n.store, ListPeers: v.listDigestPeers, Propose: v.proposeCertificate, OnSplit: v.sequencer.NoteSplit,
	})
	v.serveQuorumQueries()
	v.serveBranchCopies(n.catchup.Receiver.Suspend)
	return v, nil
}

func convertToMembers(voters []system.Site) (members []consensus.Member) {
	for _, site := range voters {
		members = append(members, consensus.Member{Name: site.Name, Address: site.Address, Region: site.Region})
	}
	return members
}

// isRefused lets a voter that may have started from an old machine image hear from the voters
// that its log has as removed. Those that were added again know the current members, and
// their certificates need not have ReadmittedAfter. It also remembers each unlisted voter that it refuses.
func (v *voter) isRefused(identity transport.Identity) bool {
	switch {
	case !v.peerRegistry.IsRevoked(identity):
		return false
	case v.peerRegistry.IsCertificateRevoked(identity):
		return true
	case !v.isOpen.Load() || v.consensus.Status().IsVerifying:
		return false
	case !v.peerRegistry.IsUnlistedVoter(identity):
		return true
	}
	isMember := v.getVoterSet().Contains(identity.Name) // Raft's list is newer than the store's.
	if !isMember {
		v.unlisted.addVoter(identity)
	}
	return !isMember
}

// isRevokedInStore reports whether the newest state revokes the certificate of a voter. The registry may trail that.
func (v *voter) isRevokedInStore(identity transport.Identity) bool {
	view := v.store.Acquire()
	defer view.Release()
	var revocation system.Revocation
	_ = view.Guard(func() (err error) { // A voter with a damaged state does not lead.
		revocation, _, err = system.Revocations.Get(view, identity.Name)
		return err
	})
	return identity.IssuedAt.Before(revocation.IssuedBefore)
}

func (v *voter) getRoute() forward.Route {
	if v.sequencer.IsLeading() {
		return forward.Route{IsLocal: true} // Status would take Raft's mutex for every write.
	}
	leader := v.consensus.Status().Leader
	if leader.Name == v.name {
		return forward.Route{IsLocal: true}
	}
	return forward.Route{Address: v.peerRegistry.GetConsensusAddress(leader.Address)}
}

func (v *voter) getVoterSet() system.VoterSet {
	voterSet := system.VoterSet{Leader: v.name}
	for _, member := range v.consensus.Status().Members {
		voterSet.Voters = append(voterSet.Voters, system.Site{
			Name: member.Name, Address: member.Address, Region: member.Region,
		})
		if isAddedLearner(member, v.store) {
			voterSet.AddedLearners = append(voterSet.AddedLearners, member.Name)
		} else if member.Learner {
			voterSet.RejoiningLearners = append(voterSet.RejoiningLearners, member.Name)
		}
	}
	return voterSet
}

// isAddedLearner reports whether member is a learner that has never counted toward a majority. One that rejoins has no
// RetiredID either between the two steps of its promotion, and a restore from that state would revoke it as an added
// one. So the list in state decides.
func isAddedLearner(member consensus.Member, state *store.Store) bool {
	if !member.Learner || member.RetiredID != 0 {
		return false
	}
	view := state.Acquire()
	defer view.Release()
	var recorded system.VoterSet
	_ = view.Guard(func() (err error) { // A voter with a damaged state does not lead.
		recorded, _, err = system.VoterSets.Get(view, "")
		return err
	})
	return member.ID == 0 || !recorded.Contains(member.Name) || slices.Contains(recorded.AddedLearners, member.Name)
}

// transferLeadershipIfSequencerStopped ends a term that the sequencer has given up although Raft
// still grants it, as it does after reading damaged data. Without a successor, an election follows.
func (v *voter) transferLeadershipIfSequencerStopped(context.Context) error {
	v.consensus.Resign(v.sequencer.GetEndedTerm(), "the sequencer has stopped")
	return nil
}

// IsLeading implements forward.LocalLeader.
func (v *voter) IsLeading() bool { return v.sequencer.IsLeading() }

// Write implements forward.Leader.
func (v *voter) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	// The request has its reservation, but evaluating it would add to the pressure.
	if v.memory.Load().HasPressure() && request.Size() > kv.MaxValueSize {
		return txn.Result{}, budget.ErrPressure
	}
	result, err := v.sequencer.Write(ctx, request)
	return result, v.classifyError(err)
}

// ReadPosition implements forward.Leader.
func (v *voter) ReadPosition(ctx context.Context) (block.Position, error) {
	position, err := v.consensus.ReadPosition(ctx)
	if err != nil {
		err = errcode.New(errcode.NoQuorum, "voter %s could not confirm its leadership: %v", v.name, err)
	}
	return position, err
}

// QueryLeases implements forward.Leader.
func (v *voter) QueryLeases(ctx context.Context, queries []txn.LeaseQuery) ([]txn.LeaseAnswer, error) {
	answers, err := v.sequencer.QueryLeases(ctx, queries, func(ctx context.Context) error {
		_, err := v.consensus.ReadPosition(ctx)
		return err
	})
	return answers, v.classifyError(err)
}

// IssueDeadline implements forward.Leader.
func (v *voter) IssueDeadline(ctx context.Context) (requestid.Deadline, error) {
	if !v.consensus.Status().IsLeader { // Its store may be far behind.
		return requestid.Deadline{}, v.classifyError(consensus.ErrNotLeader)
	}
	return v.sequencer.IssueDeadline(ctx)
}

func (v *voter) classifyError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, sequencer.ErrNotLeader), errors.Is(err, consensus.ErrNotLeader):
		return errcode.New(errcode.NoQuorum, "voter %s does not lead a majority", v.name)
	case errors.Is(err, consensus.ErrInvalidChange):
		return errcode.New(errcode.InvalidRequest, "%v", err)
	case errors.Is(err, consensus.ErrOutcomeUnknown), errors.Is(err, context.DeadlineExceeded):
		return errcode.New(errcode.OutcomeUnknown, "%v", err)
	default:
		return err
	}
}

// raftStateMachine is the store as consensus uses it. Its blocks pass through the applier, like all others.
type raftStateMachine struct {
	*store.Store
	applier *applier.Applier
	node    *Node
	voter   *voter
}

func (m raftStateMachine) Apply(committed *block.Block) error {
	err := m.applier.Apply(committed)
	if err == nil {
		m.voter.appliedTerms.noteTerm(committed.Term)
	} else if errors.Is(err, store.ErrDiverged) { // Raft's blocks are the leader's.
		m.node.divergence.recordDivergence(m.Head())
	}
	return err
}

func (m raftStateMachine) GetKnownHead() block.Position {
	known := m.node.gossip.GetCredibleHead()
	if history := m.applier.GetHistory(); history > known.History { // The spool outlasts a restart.
		return block.Position{History: history}
	}
	return known
}

func (m raftStateMachine) PrepareBranch(
	ctx context.Context, request *consensus.BranchRequest,
) (consensus.Branch, error) {
	return m.node.prepareBranch(ctx, request)
}
