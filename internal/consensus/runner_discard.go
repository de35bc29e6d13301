package consensus

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
)

// A write is acknowledged once a majority of the Raft logs holds it, which is before the stores have synced it. So
// after a power loss, a voter's Raft log may be the only copy of an acknowledged write. Raft never removes such an
// entry, but a vouch or a restore does: the voter replaces its log by one of the new history, or lets a vouched
// leader overwrite it. The Runner passes the blocks to Config.BeforeDiscard first.

// mayLoseCommittedEntries reports whether write removes entries of l without Raft's proof that they never committed.
func (l *Log) mayLoseCommittedEntries(write Write) bool {
	if write.ID == 0 {
		overwritesEntries := len(write.Entries) > 0 && write.Entries[0].GetIndex() <= l.getLastIndex()
		return write.IsVouched && overwritesEntries
	}
	keepsEntries := write.ID == l.ID && len(write.Entries) == len(l.Entries) && write.Snapshot.Index == l.Snapshot.Index
	changesHistory := write.Snapshot.Configuration.History != l.Snapshot.Configuration.History
	return changesHistory || write.IsVouched && !keepsEntries
}

// stageWrite adds write to the next flush. It retries Config.BeforeDiscard, and returns false if ctx ends first.
func (r *Runner) stageWrite(ctx context.Context, write Write) bool {
	if r.config.BeforeDiscard != nil && r.disk.log.mayLoseCommittedEntries(write) {
		blocks := r.ListLogBlocks()
		for previous := error(nil); ; {
			err := r.config.BeforeDiscard(blocks)
			r.logTransition("save the blocks of a Raft log that is being replaced", previous, err)
			if previous = err; err == nil {
				break
			} else if !syncutil.Sleep(ctx, diskRetryInterval) {
				return false
			}
		}
	}
	r.diskLogMutex.Lock()
	defer r.diskLogMutex.Unlock()
	r.disk.stageWrite(write)
	return true
}

// ListLogBlocks returns the blocks of the Raft log on disk, committed or not, even if the voter has stopped using
// that log. It omits the first block of a branch, which continues none of them.
func (r *Runner) ListLogBlocks() (blocks []*block.Block) {
	r.diskLogMutex.Lock()
	entries, history := slices.Clone(r.disk.log.Entries), r.disk.log.Snapshot.Configuration.History
	r.diskLogMutex.Unlock()
	return decodeBlocks(entries, func(held *block.Block) bool { return held.History == history })
}

// FindLastLogBlock returns the last block of the Raft log on disk, committed or not, or nil.
func (r *Runner) FindLastLogBlock() *block.Block {
	r.diskLogMutex.Lock()
	entries := slices.Clone(r.disk.log.Entries[max(len(r.disk.log.Entries)-maxBlocklessEntryCount, 0):])
	r.diskLogMutex.Unlock()
	for _, entry := range slices.Backward(entries) {
		if held, _, _ := decodeEntry(entry); held != nil {
			return held
		}
	}
	return nil
}

// maxBlocklessEntryCount bounds the search of FindLastLogBlock. Each election and member change adds an entry or two.
const maxBlocklessEntryCount = 256

// decodeBlocks returns the blocks among entries that isIncluded accepts.
func decodeBlocks(entries []*raftpb.Entry, isIncluded func(*block.Block) bool) (blocks []*block.Block) {
	for _, entry := range entries {
		if held, _, _ := decodeEntry(entry); held != nil && isIncluded(held) {
			blocks = append(blocks, held)
		}
	}
	return blocks
}
