package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/block"
)

const (
	// Compaction starts at twice these limits and stops at them. They cover a
	// follower's outage of several seconds at peak load.
	defaultRetainedEntryCount = 4096
	retainedBytesTarget       = 16 << 20
	// maxRetainedBytes is where a voter whose store makes nothing durable stops
	// accepting entries.
	maxRetainedBytes = 512 << 20
	// entryOverheadBytes approximates the memory of an entry without its data.
	entryOverheadBytes = 256
	// storeSyncRequestInterval keeps a failing store from being synced at every tick.
	storeSyncRequestInterval = 100 * time.Millisecond
)

// retainedEntry is an applied entry, with the Marker that could replace it.
type retainedEntry struct {
	marker Marker
	size   int
}

// pendingMarker is a MsgSnap that waits for the store to be durable at position.
type pendingMarker struct {
	message  *raftpb.Message
	position block.Position
}

func (l *raftLog) retainEntry(dataSize int) {
	l.retained = append(l.retained, retainedEntry{marker: l.applied, size: dataSize + entryOverheadBytes})
	l.retainedBytes += dataSize + entryOverheadBytes
}

func (c *Core) needsCompaction() bool {
	return len(c.log.retained) > 2*c.config.RetainedEntryCount || c.log.retainedBytes > 2*retainedBytesTarget
}

func (c *Core) requestStoreSync() {
	pending := c.log.pendingMarker
	isMarkerReached := pending != nil && c.store.Head.Compare(pending.position) >= 0
	if (isMarkerReached || c.needsCompaction()) && c.now >= c.log.nextStoreSyncAt {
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
		isWithinTarget := len(log.retained)-count <= c.config.RetainedEntryCount && log.retainedBytes <= retainedBytesTarget
		if isWithinTarget || !c.isStoreDurableAt(entry.marker.Position) {
			break
		}
		log.retainedBytes -= entry.size
		count++
	}
	if count == 0 {
		return
	}
	marker := log.retained[count-1].marker
	log.retained, log.compacted = slices.Delete(log.retained, 0, count), marker.Position
	mustSucceed(log.Compact(marker.Index))
	c.issueWrite(Write{Marker: &marker}, pendingWrite{})
}

// isStoreDurableAt also checks Head, which a repair can move below the last Sync.
func (c *Core) isStoreDurableAt(position block.Position) bool {
	return c.store.Durable.Compare(position) >= 0 && c.store.Head.Compare(position) >= 0
}

func (c *Core) receiveMarker(message *raftpb.Message) error {
	marker, err := decodeMarker(message.GetSnapshot().GetData())
	if err != nil {
		return err
	}
	message.Snapshot = marker.buildSnapshot()
	// The first marker of a term stays: a store that trails the leader might
	// never reach a position that advanced with each retransmission.
	if pending := c.log.pendingMarker; pending == nil || message.GetTerm() > pending.message.GetTerm() {
		c.log.pendingMarker = &pendingMarker{message: message, position: marker.Position}
	}
	c.acceptPendingMarker()
	return nil
}

func (c *Core) acceptPendingMarker() {
	if pending := c.log.pendingMarker; pending != nil && c.isStoreDurableAt(pending.position) {
		c.log.pendingMarker = nil
		c.stepPeerMessage(pending.message)
	}
}

// installMarker moves the applied state to a snapshot that Raft has accepted.
func (c *Core) installMarker(snapshot *raftpb.Snapshot) *Marker {
	marker, err := decodeMarker(snapshot.GetData())
	mustSucceed(err)
	c.log.applied, c.log.compacted = marker, marker.Position
	c.log.retained, c.log.retainedBytes = nil, 0
	c.adoptConfiguration(marker.Configuration)
	c.stats.MarkersInstalled++
	return &marker
}
