package restore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/codec"
)

// errStopped ends a read whose consumer has an error of its own.
var errStopped = errors.New("the store accepts no more items")

// createStore writes the first state of the history. After an error, directory
// may hold an incomplete store that looks valid.
func (p *Plan) createStore(directory string, input io.Reader) error {
	var summary backup.Summary
	var readErr error
	table, _ := codec.LoadTable(p.CompressionTable) // Without a valid one, every node stores items uncompressed.
	stamp := block.NewStamp(p.Backup.Time.UnixNano(), p.Backup.Elapsed)
	createErr := store.CreateCompressed(directory, p.computePosition(), stamp, table,
		func(yield func(kv.Space, kv.Item) bool) {
			merger := &recordMerger{records: p.buildRecords(), omitsRoster: p.RevokesAll(), yield: yield}
			summary, readErr = backup.Read(input, func(space kv.Space, item kv.Item) (err error) {
				if space == kv.System && system.Overlays.Contains(item.Key) {
					now := kv.Instant{Wall: p.CreatedAt.UnixNano(), Elapsed: p.Backup.Elapsed}
					if item, err = rollout.AbortAtRestore(item, audit.ClusterAuthor, p.FirstIndex, now); err != nil {
						return err
					}
				}
				return merger.mergeItem(space, item)
			})
			if readErr == nil {
				for _, record := range merger.records {
					merger.emitItem(kv.System, record)
				}
			}
		})
	if err := cmp.Or(createErr, readErr); err != nil {
		return err
	}
	if summary.Checksum != p.Backup.Checksum {
		return fmt.Errorf("the backup has index %d and checksum %.12s, but the plan is for index %d and checksum %.12s",
			summary.Index, summary.Checksum, p.Backup.Index, p.Backup.Checksum)
	}
	return nil
}

// recordMerger merges the records of a plan into the items of its backup.
type recordMerger struct {
	// records are those not emitted yet, ordered by key.
	records     []kv.Item
	omitsRoster bool
	yield       func(kv.Space, kv.Item) bool
	err         error
}

func (m *recordMerger) mergeItem(space kv.Space, item kv.Item) error {
	isKept := space == kv.User || !system.Tokens.Contains(item.Key)
	if space == kv.System && m.omitsRoster && system.Sites.Contains(item.Key) {
		site, err := system.Sites.Decode(item)
		if err != nil {
			return err
		}
		isKept = site.Retired
	}
	for space == kv.System && len(m.records) > 0 && bytes.Compare(m.records[0].Key, item.Key) <= 0 {
		record := m.records[0]
		m.records = m.records[1:]
		if !bytes.Equal(record.Key, item.Key) {
			m.emitItem(space, record)
		} else {
			// The indexes stay: a connection identifies its token by the CreateIndex.
			item.Value, isKept = record.Value, true
		}
	}
	if isKept {
		m.emitItem(space, item)
	}
	return m.err
}

func (m *recordMerger) emitItem(space kv.Space, item kv.Item) {
	if m.err == nil && !m.yield(space, item) {
		m.err = errStopped
	}
}
