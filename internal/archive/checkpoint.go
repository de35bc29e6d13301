package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/store"
)

// A checkpoint object is a header with the manifest and its certificate, and then the chunks in the manifest's order.
// Unlike a backup file it has the open stagings and the block's position, without which no log could continue it.

// anySigner accepts every signature. An archive is trusted as a backup is: it comes from the endpoints that the
// operator has named, and it must outlive the authority that signed its blocks.
type anySigner struct{}

func (anySigner) VerifyBlock(*block.Block) error { return nil }

// putCheckpoint stores the checkpoint that a follower.FrameCheckpoint announces, with the chunks that follow in input.
func (a *Archive) putCheckpoint(ctx context.Context, announced []byte, input io.Reader) (object, error) {
	checkpoint, err := protocol.ParseCheckpoint(announced, anySigner{})
	if err != nil {
		return object{}, err
	}
	header := encodeHeader(announced)
	size := int64(len(header))
	for _, info := range checkpoint.Manifest.Chunks {
		size += int64(info.Size)
	}
	name := newObject(kindCheckpoint, checkpoint.Manifest.Position, checkpoint.Certificate.Time, header, size)
	chunks := &chunkReader{input: input, remaining: checkpoint.Manifest.Chunks}
	return name, a.objects.Put(ctx, name.formatName(), io.MultiReader(bytes.NewReader(header), chunks), size)
}

// chunkReader yields the bytes of a chunk only once it has verified them. So no damaged checkpoint is stored.
type chunkReader struct {
	input     io.Reader
	remaining []store.ChunkInfo
	unread    []byte
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		if len(r.remaining) == 0 {
			return 0, io.EOF
		}
		expected := r.remaining[0].Hash
		frame, err := follower.ReadFrame(r.input)
		if err != nil { // It is not wrapped: an upload would take io.EOF for the regular end.
			return 0, fmt.Errorf("download chunk %s: %s", expected, err.Error())
		} else if frame.Kind != follower.FrameChunk || sha256.Sum256(frame.Payload) != expected {
			return 0, fmt.Errorf("the node has no intact copy of chunk %s", expected)
		}
		r.remaining, r.unread = r.remaining[1:], frame.Payload
	}
	size := copy(buffer, r.unread)
	r.unread = r.unread[size:]
	return size, nil
}

// installCheckpoint makes the checkpoint in source the state of the empty target.
func (a *Archive) installCheckpoint(ctx context.Context, source object, target *store.Store) error {
	header, err := a.readExtent(ctx, source, source.getHeaderExtent(), nil)
	if err != nil {
		return err
	}
	checkpoint, err := decodeCheckpoint(header)
	if err != nil {
		return a.wrapDamage(source, err)
	}
	installer, err := target.OpenInstaller()
	if err == nil {
		err = installer.SetTarget(checkpoint)
	}
	if err != nil {
		return err
	}
	chunks, offset := checkpoint.Manifest.Chunks, source.headerSize
	extents := make([]chunkExtent, len(chunks))
	for i, info := range chunks {
		extents[i], offset = chunkExtent{info.Hash, offset, int64(info.Size)}, offset+int64(info.Size)
	}
	_, err = mapConcurrently(ctx, extents, func(ctx context.Context, chunk chunkExtent) (struct{}, error) {
		data, err := a.readBytes(ctx, source, chunk.offset, chunk.size)
		if err == nil {
			err = installer.AddChunk(chunk.hash, data)
		}
		if errors.Is(err, store.ErrUnexpectedChunk) {
			err = a.wrapDamage(source, err)
		}
		return struct{}{}, err
	})
	if err != nil {
		return err
	}
	return installer.Finish(ctx, nil)
}

type chunkExtent struct {
	hash         block.Hash
	offset, size int64
}

func decodeCheckpoint(header []byte) (store.Checkpoint, error) {
	content, err := decodeHeader(header)
	if err != nil {
		return store.Checkpoint{}, err
	}
	return protocol.ParseCheckpoint(content, anySigner{})
}
