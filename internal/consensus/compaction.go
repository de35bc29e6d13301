package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// Compaction starts at twice these limits and stops at them. They cover a
	// follower's outage of several seconds at peak load.
	defaultRetainedEntryCount = 4096
	retainedBytesTarget       = 16 << 20
	// lowSpaceRetainedBytesTarget leaves the space of a nearly full disk to the checkpoint that frees the rest.
	lowSpaceRetainedBytesTarget = 1 << 20
	// maxRetainedBytes is where a voter whose store makes nothing durable stops
	// accepting entries.
	maxRetainedBytes = 512 << 20
	// entryOverheadBytes approximates the memory of an entry without its data.
	entryOverheadBytes = 256
	// storeSyncRequestInterval keeps a failing store from being synced at every tick.
	storeSyncRequestInterval = 100 * time.Millisecond
)

// retainedEntry is an applied entry, with the SnapshotMetadata that could replace it.
type retainedEntry struct {
	metadata SnapshotMetadata
	size     int
}

// pendingSnapshot is a MsgSnap that waits for the store to be durable at position.
type pendingSnapshot struct {
	message  *raftpb.Message
	position block.Position
}

func (l *raftLog) retainEntry(dataSize int) {
	l.retained = append(l.retained, retainedEntry{metadata: l.applied, size: dataSize + entryOverheadBytes})
	l.retainedBytes += dataSize + entryOverheadBytes
}

func (c *Core) needsCompaction() bool {
	return len(c.log.retained) > 2*c.config.RetainedEntryCount || c.log.retainedBytes > 2*c.getRetainedBytesTarget()
}

func (c *Core) getRetainedBytesTarget() int {
	if c.store.IsLowOnSpace {
		return lowSpaceRetainedBytesTarget
	}
	return retainedBytesTarget
}

func (c *Core) requestStoreSync() {
	pending := c.log.pendingSnapshot
	isSnapshotReached := pending != nil && c.store.Head.Compare(pending.position) >= 0
	if (isSnapshotReached || c.needsCompaction()) && c.now >= c.log.nextStoreSyncAt {
		c.log.nextStoreSyncAt = c.now + storeSyncRequestInterval
		c.effects.SyncStore = true
	}
}

// compactLog drops old entries whose blocks are durable in the store.
func (c *Core) compactLog() {
	if !c.needsCompaction() {
		return
	}
	log, count := c.log, 0
	for _, entry := range log.retained {
		isWithinTarget := len(log.retained)-count <= c.config.RetainedEntryCount &&
			log.retainedBytes <= c.getRetainedBytesTarget()
		if isWithinTarget || !c.isStoreDurableAt(entry.metadata.Position) {
			break
		}
		log.retainedBytes -= entry.size
		count++
	}
	if count == 0 {
		return
	}
	metadata := log.retained[count-1].metadata
	log.retained, log.compacted = slices.Delete(log.retained, 0, count), metadata.Position
	mustSucceed(log.Compact(metadata.Index))
	c.issueWrite(Write{Snapshot: &metadata}, pendingWrite{})
}

// isStoreDurableAt also checks Head, which a repair can move below the last Sync.
func (c *Core) isStoreDurableAt(position block.Position) bool {
	return c.store.Durable.Compare(position) >= 0 && c.store.Head.Compare(position) >= 0
}

func (c *Core) receiveSnapshot(message *raftpb.Message) error {
	metadata, err := decodeSnapshotMetadata(message.GetSnapshot().GetData())
	if err != nil {
		return err
	}
	message.Snapshot = metadata.buildSnapshot()
	// Raft ignores a snapshot whose members lack its own ID.
	if self, _ := metadata.Configuration.findMember(c.config.Name); self.ID == 0 && c.getOwnID(self) == c.log.id {
		state := message.GetSnapshot().GetMetadata().GetConfState()
		state.Learners = append(state.Learners, c.log.id)
	}
	// The first snapshot of a term stays: a store that trails the leader might
	// never reach a position that advanced with each retransmission.
	if pending := c.log.pendingSnapshot; pending == nil || message.GetTerm() > pending.message.GetTerm() {
		c.log.pendingSnapshot = &pendingSnapshot{message: message, position: metadata.Position}
	}
	c.acceptPendingSnapshot()
	return nil
}

// acceptPendingSnapshot lets a vouched voter skip the wait: no store need ever reach that
// position, and the branch will replace the store's state.
func (c *Core) acceptPendingSnapshot() {
	if pending := c.log.pendingSnapshot; pending != nil && (c.isVouched() || c.isStoreDurableAt(pending.position)) {
		c.log.pendingSnapshot = nil
		c.stepPeerMessage(pending.message)
	}
}

// installSnapshot moves the applied state to a snapshot that Raft has accepted.
func (c *Core) installSnapshot(snapshot *raftpb.Snapshot) *SnapshotMetadata {
	metadata, err := decodeSnapshotMetadata(snapshot.GetData())
	mustSucceed(err)
	c.log.applied, c.log.compacted = metadata, metadata.Position
	c.log.retained, c.log.retainedBytes = nil, 0
	c.log.activateConfiguration(metadata.Configuration)
	c.adoptConfiguration(metadata.Configuration)
	c.stats.SnapshotsInstalled++
	return &metadata
}
