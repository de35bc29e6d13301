package node

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/buildinfo"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
	"github.com/hulvane/epilog/internal/store"
)

// feed is what a localState needs to know of the mechanism that brings it the log: gossip, or an upstream's stream.
type feed interface {
	// Staleness returns an upper bound on how long ago any view that is acquired
	// after the call was the newest committed state.
	Staleness() (bound time.Duration, isKnown bool)
	// measureUnconfirmedLag is service.Node.MeasureLag without the help of a leader's confirmation.
	measureUnconfirmedLag() (lag time.Duration, isKnown bool)
	// isCurrent reports whether a node that has just started may begin to answer reads.
	isCurrent() bool
	// describeUnreachability returns why no source of the log answers, or "".
	describeUnreachability() string
	// getKnownHistory returns the highest history that the node has heard of.
	getKnownHistory() uint64
	// requestCheckpoint asks the leader for a checkpoint beyond sequence.
	requestCheckpoint(sequence uint64)
}

// localState is the part that a Node and a Follower share: the data directory, the store in it, and
// the decision whether that store may answer reads.
type localState struct {
	// followers is shared by the service, which fills it, and the fleet.
	followers registry.Table
	config    Config
	startTime time.Time
	feed      feed

	store      *store.Store
	divergence *divergenceGuard
	applier    *applier.Applier
	service    *service.Service
	// source feeds the followers that use this node as their upstream.
	source *follower.Source
	// closers release what the opening has acquired. They run in reverse order.
	closers []func() error

	// contradiction is nil unless noteContradiction has been called since the leader last confirmed the store.
	contradiction atomic.Pointer[contradiction]
	// contradictionFile belongs to saveContradictions, which contradictionChanged wakes.
	contradictionFile    positionFile
	contradictionChanged chan struct{}
	// lostRevocationsFailure is the result of the last submitReceipts.
	lostRevocationsFailure atomic.Pointer[error]
	// unsavedReceipts wait for room on the disk. receiptsMutex also guards their file.
	receiptsMutex   sync.Mutex
	unsavedReceipts []system.RevocationReceipt
	// lostWritesMutex guards the temporary file of writeLostState.
	lostWritesMutex sync.Mutex
	// lostWritesFailure is the last result of saveLostWrites.
	lostWritesFailure atomic.Pointer[error]
	lastDiskReport    syncutil.LastKnown[diskReport]
	// hasCaughtUp stays set: a node that is cut off later keeps serving.
	hasCaughtUp atomic.Bool
	// lacksSite is set while a follower does not know whose rollouts and overrides to serve.
	lacksSite atomic.Bool
	// wasConfirmedWhileRunning stays set once the feed has had a bound from after the start of the process.
	wasConfirmedWhileRunning atomic.Bool
	// estimateBasis is nil until the node has a complete state without such a bound.
	estimateBasis atomic.Pointer[estimateBasis]
	// isCaughtUpRecordPending is set while a read error postpones loadCaughtUpRecord.
	isCaughtUpRecordPending bool

	// locks holds that of the data directory and, on a voter, that of the witness.
	locks []*fileLock
	// inheritedStaleness is set from a handover until the feed has a lower bound. inheritedLag may be nil too.
	inheritedStaleness atomic.Pointer[inheritedAge]
	inheritedLag       *inheritedAge
	// leasesWithLostKeys has the index of a lost put for each such lease, or is nil. See lostleases.go.
	leasesWithLostKeys atomic.Pointer[map[int64]uint64]
	// isHandingOver says that the end of Run is not the end of the process.
	isHandingOver   atomic.Bool
	handoverFailure atomic.Pointer[error]
}

// openStoreWithHooks completes options, which hold the callbacks that differ between the kinds of node.
func (s *localState) openStoreWithHooks(options store.Options) (err error) {
	if s.divergence, err = loadDivergenceGuard(s.config.DataDirectory); err != nil {
		return err
	}
	if err = s.loadContradiction(); err != nil {
		return err
	}
	options.OnContradiction = s.noteContradiction
	saveLostWrites := options.BeforeReplace
	options.BeforeReplace = func(replaced, next *store.View) error {
		s.noteLostLeaseKeys(replaced, next)
		return saveLostWrites(replaced, next)
	}
	options.Directory = filepath.Join(s.config.DataDirectory, StoreDirectoryName)
	options.Retention, options.Logger = s.config.LogRetention, s.config.Logger
	options.MemoryLimit = s.config.MemoryLimit
	if inherited := s.config.Inheritance; inherited != nil {
		options.HeldPosition = inherited.Position
	}
	options.OnDiverge, options.HasDiverged = s.divergence.recordDivergence, s.divergence.coversPosition
	// Replicas spread their checkpoints, so that few relays are busy at once.
	// Voters start at once: a checkpoint cannot be served before they certify it.
	if options.Voter = s.config.Role == peer.Voter; !options.Voter {
		options.CheckpointJitter = s.config.LogRetention / 100
		options.IsBehind = func() bool {
			const maxUsualLag = time.Second // A third of the promise, and several times the lag of a distant site.
			lag, isKnown := s.MeasureLag()
			return isKnown && lag > maxUsualLag
		}
	}
	if s.store, err = store.Open(options); err != nil {
		return err
	}
	s.closers = append(s.closers, s.store.Close)
	s.loadCaughtUpRecord()
	s.acceptInheritance()
	return nil
}

// startService completes config and sourceConfig, which hold the ways to the leader and to the other nodes.
func (s *localState) startService(config service.Config, sourceConfig follower.SourceConfig) error {
	sourceConfig.Store, sourceConfig.Staleness = s.store, s.feed.Staleness
	sourceConfig.MeasureLag, sourceConfig.CheckReady = s.MeasureLag, s.checkSourceReady
	s.source = follower.NewSource(sourceConfig)
	config.Source, config.Followers, config.MemoryLimit = s.source, &s.followers, s.config.MemoryLimit
	config.Store, config.MaxStaleness, config.AnonymousRead = s.store, s.config.MaxStaleness, s.config.AnonymousRead
	s.service = service.New(config)
	err := s.service.LoadRegistry(filepath.Join(s.config.DataDirectory, "renderers.json"))
	if _, isReadError := errors.AsType[*fs.PathError](err); isReadError {
		return err
	} else if err != nil {
		s.config.Logger.Error("cannot parse the registry; taking the copy at the voters", "error", err)
	}
	return nil
}

// GetSourceStats describes the streams to this node's followers.
func (s *localState) GetSourceStats() follower.SourceStats { return s.source.Stats() }

// listLocalParts returns the parts that every kind of node runs.
func (s *localState) listLocalParts() []part {
	parts := []part{
		s.store.Run, s.applier.Run, s.recordCatchUp, s.saveContradictions,
		s.repeatTaskOnEvent("record a divergence", settingsInterval, s.divergence.changed, s.divergence.savePosition),
		s.repeatTask("observe the log's time", settingsInterval, s.service.ObserveLogTime),
		s.repeatTask("save the registry", registrySaveInterval, s.service.SaveRegistry),
	}
	if s.config.hasDefaultMemoryLimit && s.config.MemoryLimit > 0 {
		parts = append(parts, s.repeatTask("follow the memory limit", memoryLimitInterval, s.followMemoryLimit))
	}
	if s.config.DivergenceTimeout > 0 {
		parts = append(parts, s.failAfterDivergence)
	}
	if s.config.Role != peer.Voter {
		parts = append(parts, s.repeatTask("sync the log", logSyncInterval, s.syncLog))
	}
	return parts
}

// describeLocalState returns the fields of a status that do not depend on the kind of node.
func (s *localState) describeLocalState() apitypes.Status {
	staleness := apitypes.ToMilliseconds(s.feed.Staleness())
	head, disk := s.store.Head(), s.getDiskReport()
	return apitypes.Status{
		Role: string(s.config.Role), Version: buildinfo.GetVersion(), StartedAt: s.startTime,
		LogFormat: block.FormatVersion, Term: disk.applied.Term, History: head.History,
		KnownHistory: s.feed.getKnownHistory(), AppliedIndex: head.Index, StalenessMs: staleness,
		Disk:   disk.summary,
		Alarms: slices.Concat(listFailure(&s.lostRevocationsFailure), disk.alarms, listFailure(&s.handoverFailure)),
	}
}

// openApplier takes only the callbacks of config.
func (s *localState) openApplier(config applier.Config) (err error) {
	config.Store, config.Directory = s.store, filepath.Join(s.config.DataDirectory, CatchupDirectoryName, "spool")
	config.MaxSpoolSize, config.Logger = applier.DefaultMaxSpoolSize, s.config.Logger
	s.applier, err = applier.Open(config)
	if err == nil {
		s.closers = append(s.closers, s.applier.Close)
	}
	return err
}

// Service returns the layer that client protocols use.
func (s *localState) Service() *service.Service { return s.service }

func (s *localState) closeParts() (err error) {
	for _, closePart := range slices.Backward(s.closers) {
		err = errors.Join(err, closePart())
	}
	return err
}

// registrySaveInterval is how long a follower that has expired stays in the file, and so could return at a restart.
const registrySaveInterval = time.Second
