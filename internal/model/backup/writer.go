package backup

import (
	"crypto/sha256"
	"hash"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	magic = "EPILOG BACKUP\n"
	// formatVersion is the newest version. A backup has the version of its state, so one from before
	// the switch stays readable by a release that knows only format 2.
	formatVersion = block.FormatVersion
	// windowSize is the compressor's, and so bounds the memory of a reader.
	windowSize = 4 << 20
)

// Header identifies the state in a backup.
type Header struct {
	History uint64 `json:"history"`
	Index   uint64 `json:"index"`
	// Time, Elapsed and Format are those of the state's last block; see block.Stamp.
	Time    time.Time `json:"time"`
	Elapsed int64     `json:"elapsed"`
	Format  byte      `json:"format"`
}

// NewHeader returns the Header of the state at position, whose last block has stamp.
func NewHeader(position block.Position, stamp block.Stamp) Header {
	return Header{
		History: position.History, Index: position.Index, Time: time.Unix(0, stamp.Time).UTC(),
		Elapsed: stamp.Elapsed, Format: stamp.Format,
	}
}

// State is an immutable state. *store.View implements it.
type State interface {
	kv.Reader
	// Err reports damage that a read has found.
	Err() error
}

// Write writes a backup of state. It copies the chunks of a ChunkState of format 3, and otherwise decodes
// each item. If it fails, Read refuses what it has written.
func Write(output io.Writer, header Header, state State) error {
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(windowSize))
	if err != nil {
		return err
	}
	records := &recordWriter{output: compressor, digest: sha256.New()}
	// The system records of version 2 have members that a reader of version 1 would drop, such as a token's expiry.
	stamp := block.Stamp{
		Format: max(header.Format, block.Format2), Time: header.Time.UnixNano(), Elapsed: header.Elapsed,
	}
	version, spaces := stamp.Format, []kv.Space{kv.User, kv.System}
	chunks, hasChunks := state.(ChunkState)
	if hasChunks = hasChunks && version > block.Format2; hasChunks {
		version, spaces = version|hasChunksFlag, spaces[1:]
	}
	if _, records.err = output.Write(append([]byte(magic), version)); hasChunks && records.err == nil {
		records.err = writeChunks(output, records.digest, chunks)
	}
	record := stamp.AppendTimes(wire.AppendUvarints(nil, header.History, header.Index))
	records.writeRecord(record)
	for _, space := range spaces {
		for item := range state.Scan(space, kv.Range{}) {
			attributes := item.GetAttributes()
			record = append(record[:0], attributes.GetFlags().PackWith(byte(space)))
			record = wire.AppendUvarints(record, item.ModIndex, item.CreateIndex, item.Version)
			record = attributes.AppendDeadlines(record)
			record = append(wire.AppendBytes(record, item.Key), item.Value...)
			records.writeRecord(record)
			if records.err != nil {
				return records.err
			}
		}
	}
	// A scan of damaged data ends early, so it must not get a checksum.
	if err := state.Err(); err != nil {
		return err
	}
	records.writeRecord(nil)
	if records.err != nil {
		return records.err
	}
	if _, err := compressor.Write(records.digest.Sum(nil)); err != nil {
		return err
	}
	return compressor.Close()
}

type recordWriter struct {
	output io.Writer
	digest hash.Hash
	buffer []byte
	// err is the first failure. Records after it are dropped.
	err error
}

func (w *recordWriter) writeRecord(record []byte) {
	if w.err == nil {
		w.buffer = wire.AppendBytes(w.buffer[:0], record)
		w.digest.Write(w.buffer)
		_, w.err = w.output.Write(w.buffer)
	}
}
