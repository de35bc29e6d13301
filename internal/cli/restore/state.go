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
	"github.com/hulvane/epilog/internal/store/chunk"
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
	createErr := store.CreateFromRecords(directory, p.computePosition(), stamp, table,
		func(yield func(kv.Space, *chunk.Record) bool) {
			merger := &recordMerger{records: p.buildRecords(), omitsRoster: p.RevokesAll(), yield: yield}
			missingKeys := newMissingLeaseKeys(p.LaterLeaseKeys)
			summary, readErr = store.ReadBackup(input, func(space kv.Space, record *chunk.Record) (err error) {
				if space == kv.User {
					missingKeys.removeRecord(record)
					return merger.emitRecord(space, record)
				}
				item := record.BuildItem(record.Value.Data)
				if err := missingKeys.markLease(&item); err != nil {
					return err
				}
				if system.Overlays.Contains(item.Key) {
					now := kv.Instant{Wall: p.CreatedAt.UnixNano(), Elapsed: p.Backup.Elapsed}
					restore := system.Restore{FirstIndex: p.FirstIndex}
					item, err = rollout.AbortAtRestore(item, audit.ClusterAuthor, restore, restore.FirstIndex, now)
					if err != nil {
						return err
					}
				}
				return merger.mergeItem(item)
			})
			if readErr == nil {
				for _, record := range merger.records {
					merger.emitItem(record)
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

// recordMerger merges the records of a plan into the system items of its backup.
type recordMerger struct {
	// records are those not emitted yet, ordered by key.
	records     []kv.Item
	omitsRoster bool
	yield       func(kv.Space, *chunk.Record) bool
	err         error
}

func (m *recordMerger) mergeItem(item kv.Item) error {
	isKept := !system.Tokens.Contains(item.Key)
	if m.omitsRoster && system.Sites.Contains(item.Key) {
		site, err := system.Sites.Decode(item)
		if err != nil {
			return err
		}
		isKept = site.Retired
	}
	for len(m.records) > 0 && bytes.Compare(m.records[0].Key, item.Key) <= 0 {
		record := m.records[0]
		m.records = m.records[1:]
		if !bytes.Equal(record.Key, item.Key) {
			m.emitItem(record)
		} else {
			// The indexes stay: a connection identifies its token by the CreateIndex.
			item.Value, isKept = record.Value, true
		}
	}
	if isKept {
		m.emitItem(item)
	}
	return m.err
}

func (m *recordMerger) emitItem(item kv.Item) {
	_ = m.emitRecord(kv.System, new(chunk.NewRecord(&item))) // m.err keeps it.
}

func (m *recordMerger) emitRecord(space kv.Space, record *chunk.Record) error {
	if m.err == nil && !m.yield(space, record) {
		m.err = errStopped
	}
	return m.err
}
