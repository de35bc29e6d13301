package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/block"
)

// Attachments knows the attachments of blocks that voters have fetched ahead of the log. Its methods must not block.
//
// It only shortens messages. A follower completes each entry before Raft sees it, so what it syncs and acknowledges
// is the complete block. If it cannot, it drops the message, which Raft treats like any other loss.
type Attachments interface {
	// IsHeldBy reports whether the voter called name has said that it holds the attachments that step includes.
	IsHeldBy(name string, step *block.PrefetchStep) bool
	// Attach returns the complete form of detached, or false if this node lacks an attachment.
	Attach(detached *block.Block) (*block.Block, bool)
}

// detachEntries shortens the entries of an append that recipient can complete. It does so only the first time
// that an entry is sent. A follower that has lost its attachments, as in a restart, therefore still gets the entry.
func (c *Core) detachEntries(recipient string, message *raftpb.Message) {
	if c.leader == nil || c.config.Attachments == nil {
		return
	}
	follower, isKnown := c.leader.followers[message.GetTo()]
	if !isKnown {
		return
	}
	entries := make([]*raftpb.Entry, len(message.Entries)) // The log shares the message's list and its entries.
	for i, entry := range message.Entries {
		entries[i] = entry
		if entry.GetType() != raftpb.EntryNormal || !block.HasPrefetchStep(entry.GetData()) ||
			entry.GetIndex() <= follower.detachedIndex {
			continue
		}
		complete, err := block.ParseStored(entry.GetData())
		if err == nil && c.config.Attachments.IsHeldBy(recipient, complete.GetPrefetchStep()) {
			follower.detachedIndex = entry.GetIndex()
			entries[i] = &raftpb.Entry{
				Term: entry.Term, Index: entry.Index, Type: entry.Type, Data: complete.Detach().Bytes(),
			}
		}
	}
	message.Entries, c.leader.followers[message.GetTo()] = entries, follower
}

// completeEntries reverses detachEntries. It returns false if an attachment is missing.
func (c *Core) completeEntries(message *raftpb.Message) bool {
	for _, entry := range message.GetEntries() {
		if entry.GetType() != raftpb.EntryNormal || !block.HasPrefetchStep(entry.GetData()) {
			continue
		}
		received, err := block.ParseDetached(entry.GetData())
		if err != nil || !received.IsDetached() {
			continue // It is complete, or as malformed as any other entry may be.
		}
		if c.config.Attachments == nil {
			return false
		}
		complete, isHeld := c.config.Attachments.Attach(received)
		if !isHeld {
			return false
		}
		entry.Data = complete.Bytes()
	}
	return true
}
