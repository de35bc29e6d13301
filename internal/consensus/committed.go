package consensus

import (
	"sort"

	"github.com/hulvane/epilog/internal/model/block"
)

// ReadBlocks returns the committed blocks from the sequence from on, for up to maxBytes. It returns none
// unless the log retains that one. Compaction keeps every block that the store has not synced.
func (r *Runner) ReadBlocks(from uint64, maxBytes int) (blocks []*block.Block, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	log := r.core.log
	if log == nil {
		return nil, nil
	}
	position := sort.Search(len(log.retained), func(i int) bool {
		return log.retained[i].metadata.Position.Sequence >= from
	})
	lastIndex := min(log.applied.Index, log.getLastEntry().index)
	if position == len(log.retained) || log.retained[position].metadata.Index > lastIndex {
		return nil, nil
	}
	entries, err := log.Entries(log.retained[position].metadata.Index, lastIndex+1, uint64(maxBytes))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		committed, _, err := decodeEntry(entry)
		if err != nil {
			return nil, err
		}
		if committed != nil && committed.Sequence == from+uint64(len(blocks)) {
			blocks = append(blocks, committed)
		}
	}
	return blocks, nil
}
