package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/store"
)

// A checkpoint object is a header with the manifest and its certificate, and then the chunks in the manifest's order.
// Unlike a backup file it has the open stagings and the block's position, without which no log could continue it.

// anySigner accepts every signature. An archive is trusted as a backup is: it comes from the endpoints that the
// operator has named, and it must outlive the authority that signed its blocks.
type anySigner struct{}

func (anySigner) VerifyBlock(*block.Block) error { return nil }

// storeCheckpoint stores the nodes' newest checkpoint, or with needsOldest their oldest, at or after start. It passes
// the object's name to beforeUpload.
func (r *Archiver) storeCheckpoint(
	ctx context.Context, start block.Position, needsOldest bool, beforeUpload func(object) error,
) (name object, err error) {
	download := &checkpointDownload{Archiver: r, start: start, needsOldest: needsOldest}
	readPayload, stop := iter.Pull2(download.scanPayloads(ctx))
	defer stop()
	announced, err, _ := readPayload()
	if err != nil {
		return name, err
	}
	header, manifest := encodeHeader(announced), download.checkpoint.Manifest
	size := int64(len(header))
	for _, info := range manifest.Chunks {
		size += int64(info.Size)
	}
	name = newObject(kindCheckpoint, manifest.Position, download.checkpoint.Certificate.Time, header, size)
	if err := beforeUpload(name); err != nil {
		return name, err
	}
	err = r.archive.objects.Put(ctx, name.formatName(), &payloadReader{readPayload, header}, size)
	if err != nil && download.hasDamagedChunk {
		err = fmt.Errorf("%w: %w", errDamagedAtNodes, err)
	}
	return name, err
}

var errDamagedAtNodes = errors.New("no endpoint has sent an intact copy of the checkpoint")

// payloadReader yields unread, and then each result of readPayload.
type payloadReader struct {
	readPayload func() ([]byte, error, bool)
	unread      []byte
}

func (r *payloadReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		payload, err, isPresent := r.readPayload()
		if !isPresent {
			return 0, io.EOF
		} else if err != nil { // It is not wrapped: an upload would take io.EOF for the regular end.
			return 0, errors.New(err.Error())
		}
		r.unread = payload
	}
	size := copy(buffer, r.unread)
	r.unread = r.unread[size:]
	return size, nil
}

// readCheckpoint returns the manifest and the certificate in the header of source.
func (a *Archive) readCheckpoint(ctx context.Context, source object) (store.Checkpoint, error) {
	header, err := a.readExtent(ctx, source, source.getHeaderExtent(), nil)
	if err != nil {
		return store.Checkpoint{}, err
	}
	checkpoint, err := decodeCheckpoint(header)
	return checkpoint, a.wrapDamage(source, err)
}

// installCheckpoint makes the checkpoint in source the state of the empty target.
func (a *Archive) installCheckpoint(ctx context.Context, source object, target *store.Store) error {
	checkpoint, err := a.readCheckpoint(ctx, source)
	if err != nil {
		return err
	}
	installer, err := target.OpenInstaller()
	if err == nil {
		err = installer.SetTarget(checkpoint)
	}
	if err != nil {
		return err
	}
	extents := listChunkExtents(source, checkpoint.Manifest)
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

func listChunkExtents(source object, manifest *store.Manifest) []chunkExtent {
	extents, offset := make([]chunkExtent, len(manifest.Chunks)), source.headerSize
	for i, info := range manifest.Chunks {
		extents[i], offset = chunkExtent{info.Hash, offset, int64(info.Size)}, offset+int64(info.Size)
	}
	return extents
}

func decodeCheckpoint(header []byte) (store.Checkpoint, error) {
	content, err := decodeHeader(header)
	if err != nil {
		return store.Checkpoint{}, err
	}
	return protocol.ParseCheckpoint(content, anySigner{})
}
