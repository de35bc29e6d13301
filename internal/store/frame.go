package store

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/mapped"
)

const (
	// framePrefixSize covers a frame's checksum and its total size.
	framePrefixSize = 8
	// commitStaging is the kind of the operation that applies the staging in its Key.
	commitStaging = kv.DeleteRange + 1
)

// frame is a block reduced to plain operations on all key spaces. Encoded
// frames are uncompressed, so that reads can return values from their mapping.
type frame struct {
	previousHash     block.Hash
	position         block.Position
	time             int64
	isCheckpoint     bool
	isFullCheckpoint bool
	certificate      *block.CheckpointAttestation
	ops              []indexedOp
}

type indexedOp struct {
	kv.Op
	index uint64
}

// storedBytes is data that has a copy at offset in a mapped file.
type storedBytes struct {
	data   []byte
	file   *mapped.Region
	offset int
}

// locate returns where part, a subslice of s.data, is stored.
func (s storedBytes) locate(part []byte) storedBytes {
	if len(part) > 0 {
		s.offset += int(uintptr(unsafe.Pointer(&part[0])) - uintptr(unsafe.Pointer(&s.data[0])))
	}
	s.data = part
	return s
}

// beginFrame overwrites buffer with the header of the frame of source.
func beginFrame(buffer []byte, source *block.Block, body *block.Body) []byte {
	buffer = append(append(buffer[:0], make([]byte, framePrefixSize)...), source.PreviousHash[:]...)
	buffer = wire.AppendUvarints(block.AppendPosition(buffer, source.Position()), uint64(source.Time))
	buffer = wire.AppendBool(wire.AppendBool(buffer, body.Checkpoint), body.IsFullCheckpoint)
	buffer = wire.AppendBool(buffer, body.Certificate != nil)
	if body.Certificate != nil {
		buffer = append(wire.AppendUvarints(buffer, body.Certificate.Sequence), body.Certificate.ManifestHash[:]...)
	}
	return buffer
}

func appendFrameOp(buffer []byte, op *kv.Op, index uint64) []byte {
	buffer = wire.AppendUvarints(append(buffer, byte(op.Kind), byte(op.Space)), uint64(op.ExpiresAt), index)
	buffer = wire.AppendBytes(buffer, op.Key)
	if op.Kind == kv.DeleteRange {
		return wire.AppendBytes(buffer, op.End)
	}
	return wire.AppendBytes(buffer, op.Value)
}

func finishFrame(buffer []byte) []byte {
	binary.LittleEndian.PutUint32(buffer[4:], uint32(len(buffer)))
	binary.LittleEndian.PutUint32(buffer, wire.Checksum(buffer[4:]))
	return buffer
}

// sliceFrame returns the frame that starts data, after verifying its checksum.
func sliceFrame(data []byte) ([]byte, error) {
	reader := wire.NewReader(data)
	checksum, size := reader.Uint32(), int(reader.Uint32())
	if size < framePrefixSize || size > len(data) || wire.Checksum(data[4:size]) != checksum {
		return nil, fmt.Errorf("verify delta frame: %w", ErrCorrupt)
	}
	return data[:size], nil
}

// decode replaces f with the frame in encoded, which its operations alias.
func (f *frame) decode(encoded []byte) error {
	reader := wire.NewReader(encoded)
	reader.Fixed(framePrefixSize)
	*f = frame{
		previousHash: block.ReadHash(reader), position: block.ReadPosition(reader),
		time: int64(reader.Uvarint()), isCheckpoint: reader.Bool(), isFullCheckpoint: reader.Bool(), ops: f.ops[:0],
	}
	if reader.Bool() {
		f.certificate = &block.CheckpointAttestation{Sequence: reader.Uvarint(), ManifestHash: block.ReadHash(reader)}
	}
	for reader.Len() > 0 {
		op := indexedOp{
			Op: kv.Op{
				Kind: kv.OpKind(reader.Enum(byte(commitStaging))), Space: readSpace(reader),
				ExpiresAt: int64(reader.Uvarint()),
			},
			index: reader.Uvarint(),
		}
		op.Key, op.Value = reader.Bytes(), reader.Bytes()
		if op.Kind == kv.DeleteRange {
			op.End, op.Value = op.Value, nil
		}
		f.ops = append(f.ops, op)
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode delta frame: %w: %w", ErrCorrupt, err)
	}
	return nil
}
