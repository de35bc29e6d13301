package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/hulvane/epilog/internal/base/bootclock"
	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
)

// This file holds what a node passes to the next program of its process, and how it prepares for that.
//
// A node that starts cannot know how long it was down, or whether its disk is an old copy, so it catches up before
// it answers. After a handover it does know: the previous program has held the lock until now, and says in memory
// which state it left and how stale that was. The new one may therefore answer at once, even without a peer.

const (
	// shortenTimeout covers minRequestedCheckpointInterval and the writing of a checkpoint.
	shortenTimeout      = 45 * time.Second
	shortenPollInterval = 10 * time.Millisecond
	// inheritedLagLifetime is how long the new program may need to measure the lag itself: it must
	// first reach its peers, and then stay connected for connectionTimeout.
	inheritedLagLifetime = 2 * connectionTimeout
)

// Inheritance is the part of a handover that belongs to the node.
type Inheritance struct {
	// Position is that of the store. The other claims hold only if the new program recovers exactly that.
	Position    block.Position `json:"position"`
	HasCaughtUp bool           `json:"has_caught_up"`
	// ConfirmedAt is when Position was last known to be the newest committed state, and CurrentAt is the same
	// for the lag. Each is a bootclock.ReadUnslewedBootTime, or nil if it is unknown.
	ConfirmedAt *time.Duration `json:"confirmed_at,omitempty"`
	CurrentAt   *time.Duration `json:"current_at,omitempty"`
	// IsUnconfirmed says that no bound from after the start of the process has superseded the estimate of staleness.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
	// Instance identifies a follower in the registry.
	Instance uint64 `json:"instance,omitempty"`
	// Uptime is how long that Instance has run.
	Uptime time.Duration `json:"uptime_ns,omitzero"`
	// Twins is registry.Follower.Twins, unless IsSuccessionPending says that the Instance has yet to learn them.
	Twins               []uint64 `json:"twins,omitempty"`
	IsSuccessionPending bool     `json:"is_succession_pending,omitzero"`
	// SiteNamedBy keeps a follower with an administrator's token at its site.
	SiteNamedBy *string `json:"site_named_by,omitempty"`
	// LeasesWithLostKeys is localState.leasesWithLostKeys. It holds at any Position.
	LeasesWithLostKeys *map[int64]uint64 `json:"leases_with_lost_keys,omitempty"`
	// Locks holds the locked data directory and witness.
	Locks []handover.Descriptor `json:"-"`
	// WitnessPath is the resolved one of a voter. 40c47cac passes none.
	WitnessPath string `json:"witness_path,omitempty"`
	// Bundle is nil for a follower.
	Bundle *inheritedBundle `json:"bundle,omitempty"`
	// IsReverted says that this program wrote the Inheritance, and the next one has failed to start.
	IsReverted bool `json:"-"`
}

// inheritedBundle is what the previous program has loaded from its bundle directory.
//
// A program that returns after a failed handover must not fail for the same cause, since no third one would follow.
// It has its settings and this in memory. It needs the data directory and the witness again, so CheckHandover
// refuses a handover while it could not reopen those.
type inheritedBundle struct {
	Credentials [][]byte       `json:"credentials"`
	Genesis     system.Genesis `json:"genesis"`
}

// getRevertedBundle returns nil unless this program returns after a failed handover.
func (c *Config) getRevertedBundle() *inheritedBundle {
	if c.Inheritance == nil || !c.Inheritance.IsReverted {
		return nil
	}
	return c.Inheritance.Bundle
}

// inheritedAge is an age that the previous program has proven. It keeps growing.
type inheritedAge struct {
	clock   *bootclock.Clock
	initial time.Duration
}

func newInheritedAge(since *time.Duration) *inheritedAge {
	if since == nil {
		return nil
	}
	clock := bootclock.New() // It starts first, so no time goes uncounted.
	return &inheritedAge{clock: clock, initial: bootclock.ReadUnslewedBootTime() - *since}
}

func (a *inheritedAge) measureAge() time.Duration {
	return bootclock.AddDriftMargin(a.initial + a.clock.ReadTime())
}

// acceptInheritance follows the opening of the store.
func (s *localState) acceptInheritance() {
	inherited := s.config.Inheritance
	if inherited == nil {
		return
	}
	s.leasesWithLostKeys.Store(inherited.LeasesWithLostKeys)
	if !inherited.HasCaughtUp {
		return
	}
	if head := s.store.Head(); head != inherited.Position {
		s.config.Logger.Warn("the store lacks the state from before the handover, so the node must catch up",
			"sequence", head.Sequence, "expected_sequence", inherited.Position.Sequence)
		return
	}
	s.hasCaughtUp.Store(true)
	s.wasConfirmedWhileRunning.Store(inherited.ConfirmedAt != nil && !inherited.IsUnconfirmed)
	s.inheritedStaleness.Store(newInheritedAge(inherited.ConfirmedAt))
	s.inheritedLag = newInheritedAge(inherited.CurrentAt)
}

// limitStaleness returns the lower of the feed's own bound and the inherited one.
func (s *localState) limitStaleness(bound time.Duration, isKnown bool) (time.Duration, bool) {
	inherited := s.inheritedStaleness.Load()
	if inherited == nil {
		return bound, isKnown
	}
	if age := inherited.measureAge(); !isKnown || age < bound {
		return age, true
	}
	s.inheritedStaleness.Store(nil) // Both grow at one rate, so the feed's stays the lower.
	return bound, true
}

// measureOwnOrInheritedLag keeps a handover from failing /readyz?max_lag while the voters are down.
func (s *localState) measureOwnOrInheritedLag() (lag time.Duration, isKnown bool) {
	lag, isKnown = s.feed.measureUnconfirmedLag()
	if inherited := s.inheritedLag; !isKnown && inherited != nil && inherited.clock.ReadTime() < inheritedLagLifetime {
		return inherited.measureAge(), true
	}
	return lag, isKnown
}

// hasInheritedConnection reports whether the previous program was connected and current until the handover.
func (s *localState) hasInheritedConnection() bool {
	inherited := s.inheritedLag
	return inherited != nil && inherited.initial <= connectionTimeout
}

// CheckHandover returns why the node must not hand over now. Its successor would wait for the
// disk, with every client, where this program can still answer from memory.
func (s *localState) CheckHandover() error {
	if cause := s.describeLocalState().Disk.Error; cause != "" {
		return fmt.Errorf("the data directory has an error: %s", cause)
	}
	locked, lockedErr := s.locks[0].file.Stat()
	named, namedErr := os.Stat(s.config.DataDirectory)
	if err := errors.Join(lockedErr, namedErr); err != nil {
		return err
	} else if !os.SameFile(locked, named) {
		return fmt.Errorf("data directory %s: %w", s.config.DataDirectory, errPathChanged)
	}
	return checkWritable(s.config.DataDirectory)
}

// CheckHandover also requires that a voter can lock its witness again.
func (n *Node) CheckHandover() error {
	if err := n.localState.CheckHandover(); err != nil || n.voter == nil {
		return err
	}
	directory := filepath.Dir(n.config.WitnessPath)
	if _, err := os.Stat(directory); err != nil {
		return fmt.Errorf("the next program would not vote without the witness directory: %w", err)
	}
	return checkDirectoryAccess(directory)
}

// NeedsFirstIndexSupport reports whether the next program would replay a first block that continues from a record of
// system.FirstIndexes. One that does not know the table would truncate the log there.
func (s *localState) NeedsFirstIndexSupport() bool {
	if s.store.DescribeReplay().BaseSequence > block.Origin.Sequence {
		return false
	}
	view := s.store.Acquire()
	defer view.Release()
	firstIndex, err := system.FindFirstIndex(view)
	return err != nil || firstIndex > block.Origin.Index
}

// ShortenReplay waits for a new checkpoint if the next program would otherwise replay a long log while its clients
// wait. Only the leader can mark one, so a node that is cut off does without. It reports whether it has waited.
func (s *localState) ShortenReplay(ctx context.Context) (hasWaited bool) {
	defer s.store.HurryCheckpoints()()
	ctx, cancel := context.WithTimeout(ctx, shortenTimeout)
	defer cancel()
	head := s.store.Head().Sequence
	for requestedAt := (time.Time{}); ; hasWaited = true {
		replay := s.store.DescribeReplay()
		// Under a heavy load the replay is never short, so a checkpoint from after the start must do.
		if replay.IsShort || replay.BaseSequence >= head || !replay.IsCheckpointPending && !s.service.IsConnected() {
			return hasWaited
		}
		if !replay.IsCheckpointPending && time.Since(requestedAt) >= checkpointRequestInterval {
			s.feed.requestCheckpoint(head)
			requestedAt = time.Now()
		}
		if !syncutil.Sleep(ctx, shortenPollInterval) {
			return true
		}
	}
}

// KeepLocks must precede the end of Run in a handover. It returns descriptors that keep the locks beyond that.
func (s *localState) KeepLocks() (locks []handover.Descriptor, err error) {
	for _, lock := range s.locks {
		descriptor, err := handover.Duplicate(lock.file)
		if err != nil {
			for _, kept := range locks {
				kept.Close()
			}
			return nil, err
		}
		locks = append(locks, descriptor)
	}
	for _, lock := range s.locks {
		lock.isShared.Store(true)
	}
	s.isHandingOver.Store(true)
	return locks, nil
}

// BuildInheritance must follow the end of Run, so that the position is final.
func (s *localState) BuildInheritance() Inheritance {
	// The clock is read before the ages, which can only move the results into the past.
	now := bootclock.ReadUnslewedBootTime()
	subtractAge := func(age time.Duration, isKnown bool) *time.Duration {
		if !isKnown {
			return nil
		}
		return new(now - age)
	}
	return Inheritance{
		Position: s.store.Head(), HasCaughtUp: s.hasCaughtUp.Load(), IsUnconfirmed: !s.checkBoundSupersedesEstimate(),
		ConfirmedAt: subtractAge(s.feed.Staleness()), CurrentAt: subtractAge(s.MeasureLag()),
		LeasesWithLostKeys: s.leasesWithLostKeys.Load(),
	}
}

// BuildInheritance adds what the node has taken from its bundle.
func (n *Node) BuildInheritance() Inheritance {
	inheritance := n.localState.BuildInheritance()
	inheritance.WitnessPath = n.config.WitnessPath
	inheritance.Bundle = &inheritedBundle{Credentials: n.credentials.GetFileContents(), Genesis: n.genesis}
	return inheritance
}

// BuildInheritance adds the follower's identity, so that its site sees one process throughout.
func (f *Follower) BuildInheritance() Inheritance {
	inheritance := f.localState.BuildInheritance()
	inheritance.Instance, inheritance.SiteNamedBy = f.registration.instance, f.siteNamedBy.Load()
	inheritance.Uptime = time.Since(f.registration.startedAt)
	inheritance.Twins, inheritance.IsSuccessionPending = *f.registration.twins.Load(), f.service.IsSuccessionPending()
	return inheritance
}

// WaitForStaging lets a large transaction commit at a voter that leads. It reports whether it has waited.
func (n *Node) WaitForStaging(ctx context.Context) (hasWaited bool) {
	return n.voter != nil && n.voter.consensus.WaitForStaging(ctx)
}

// WaitForStaging does nothing.
func (*Follower) WaitForStaging(context.Context) (hasWaited bool) { return false }

// LeaveLeadership returns once a voter that leads has a successor, or has given up on one. Its clients are
// still served meanwhile, so the election is no part of their wait.
func (n *Node) LeaveLeadership(ctx context.Context) {
	if n.voter != nil && len(n.listVoterAddresses()) > 0 {
		n.voter.consensus.TransferBeforeShutdown(ctx)
	}
}

// LeaveLeadership does nothing.
func (*Follower) LeaveLeadership(context.Context) {}

// ReportHandoverFailure raises an alarm, which lasts until a handover succeeds or the process ends.
func (s *localState) ReportHandoverFailure(cause error) {
	s.config.Logger.Error("the handover has failed; the previous program and settings serve on", "error", cause)
	s.handoverFailure.Store(new(fmt.Errorf("the last handover has failed: %w", cause)))
}

// CheckIdentity does the part of Open that neither changes the data directory nor needs a port.
func CheckIdentity(config Config) error {
	n := &Node{localState: localState{config: config}}
	err := n.loadIdentity()
	if err == nil {
		_, err = compareCluster(config.DataDirectory, n.credentials.ClusterID())
	}
	if err == nil {
		err = errors.Join(n.loadGenesis(), checkWritable(config.DataDirectory))
	}
	if err != nil || config.Role != peer.Voter {
		return err
	}
	return n.checkOnlyVoterAddress()
}

// findInheritedLock returns the previous program's lock on path, or nil outside a handover.
func (c *Config) findInheritedLock(path string) (*os.File, error) {
	if c.Inheritance == nil {
		return nil, nil
	}
	expected, err := os.Stat(path)
	for _, descriptor := range c.Inheritance.Locks {
		file, err := descriptor.OpenFile()
		if err != nil {
			return nil, err
		}
		if actual, err := file.Stat(); err == nil && expected != nil && os.SameFile(actual, expected) {
			return file, nil
		}
		file.Close()
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return nil, errPathChanged
}

// errPathChanged refuses another data directory or witness. An empty directory would refuse reads for as long as a
// snapshot takes, and cost a voter its vote.
var errPathChanged = errors.New("the path has changed since the start, which needs a restart instead of a handover")
