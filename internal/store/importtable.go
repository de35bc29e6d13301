package store

import (
	"bytes"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/codec"
)

// A scoped state arrives without a compression table, because the cluster's quotes keys of every prefix. Stored as
// it comes, it would take several times its final memory until a checkpoint has rewritten it, and both copies then.
// So an Importer holds the first user items back, trains a table on those, and compresses every chunk with it. If
// later prefixes look different, the follower's own training replaces the table, as it does when the data changes.

const (
	// MinTrainedSize is the size of the user items below which a table would save too little.
	MinTrainedSize = 4 << 20
	// importSampleStride selects an eighth of the held items. The follower serves no read while it trains, and a
	// sample of codec.SampleSize would take four times as long.
	importSampleStride = 8
)

// importTable is the part of an Importer that chooses the table.
type importTable struct {
	// held are the user items so far, which take heldSize, until isChosen is set.
	held     []kv.Item
	heldSize int
	isChosen bool
	// isRecorded is set once the state has the record of the table, without which a checkpoint would not use it.
	isRecorded bool
}

// writeItem takes the items in order of space and key.
func (i *Importer) writeItem(space kv.Space, item *kv.Item) error {
	if t := &i.table; space == kv.User && !t.isChosen {
		copied := *item
		copied.Key, copied.Value = bytes.Clone(item.Key), bytes.Clone(item.Value)
		t.held, t.heldSize = append(t.held, copied), t.heldSize+len(item.Key)+len(item.Value)
		if t.heldSize < MinTrainedSize {
			return nil
		}
		i.writer.UserTable = trainImportTable(t.held)
		return i.writeHeldItems()
	}
	err := i.writeHeldItems()
	if err == nil && (space > kv.System || space == kv.System && bytes.Compare(item.Key, compressionTableKey) > 0) {
		err = i.writeTableRecord()
	}
	if err != nil {
		return err
	}
	return i.writer.AddItem(space, item)
}

func trainImportTable(items []kv.Item) *codec.Table {
	var samples [][]byte
	for index := 0; index < len(items); index += importSampleStride {
		value := items[index].Value
		samples = append(samples, items[index].Key, value[:min(len(value), codec.MaxSampleSize)])
	}
	return codec.Train(samples)
}

func (i *Importer) writeHeldItems() error {
	held := i.table.held
	i.table.held, i.table.isChosen = nil, true
	for index := range held {
		if err := i.writer.AddItem(kv.User, &held[index]); err != nil {
			return err
		}
	}
	return nil
}

func (i *Importer) writeTableRecord() error {
	if i.writer.UserTable == nil || i.table.isRecorded {
		return nil
	}
	i.table.isRecorded = true
	put, index := BuildTableOp(i.writer.UserTable), i.writer.manifest.Position.Index
	return i.writer.AddItem(kv.System,
		&kv.Item{Key: put.Key, Value: put.Value, ModIndex: index, CreateIndex: index, Version: 1})
}

// finishChunks writes what is still held back.
func (i *Importer) finishChunks() error {
	if err := i.writeHeldItems(); err != nil {
		return err
	} else if err := i.writeTableRecord(); err != nil {
		return err
	}
	return i.writer.Flush()
}
