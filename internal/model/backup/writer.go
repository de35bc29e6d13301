package backup

import (
	"crypto/sha256"
	"hash"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	magic = "EPILOG BACKUP\n"
	// formatVersion 2 has the layout of version 1. Its system records have members that a reader of
	// version 1 would drop, such as a token's expiry, so that reader must refuse the file.
	formatVersion = 2
	// windowSize is the compressor's, and so bounds the memory of a reader.
	windowSize = 4 << 20
)

// Header identifies the state in a backup.
type Header struct {
	History uint64 `json:"history"`
	Index   uint64 `json:"index"`
	// Time is that of the state's last block.
	Time time.Time `json:"time"`
}

// State is an immutable state. *store.View implements it.
type State interface {
	kv.Reader
	// Err reports damage that a read has found.
	Err() error
}

// Write writes a backup of state. If it fails, Read refuses what it has written.
func Write(output io.Writer, header Header, state State) error {
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(windowSize))
	if err != nil {
		return err
	}
	records := &recordWriter{output: compressor, digest: sha256.New()}
	_, records.err = output.Write(append([]byte(magic), formatVersion))
	record := wire.AppendUvarints(nil, header.History, header.Index, uint64(header.Time.UnixNano()))
	records.writeRecord(record)
	for _, space := range []kv.Space{kv.User, kv.System} {
		for item := range state.Scan(space, kv.Range{}) {
			record = wire.AppendUvarints(append(record[:0], byte(space)), item.ModIndex, item.CreateIndex, item.Version,
				uint64(item.ExpiresAt))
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
