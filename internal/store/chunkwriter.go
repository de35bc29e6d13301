package store

import (
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

// chunkWriter writes the chunk files of one checkpoint, from the items that it is given or from a checkpoint.Job.
type chunkWriter struct {
	*checkpoint.ChunkWriter
	disk      disk
	directory string
	layout    checkpoint.Layout
	// manifest lists only the chunks of a checkpoint.Job.
	manifest Manifest
	// onChunk, if not nil, is called after each file is written.
	onChunk func() error

	// mutex guards unsynced during a job.
	mutex    sync.Mutex
	unsynced chunkSizes
	// durable holds the chunks in directory that a catalog lists. A checkpoint may produce one again.
	durable chunkSizes
}

func newChunkWriter(
	target disk, generation uint64, position block.Position, stamp block.Stamp, layout checkpoint.Layout,
) *chunkWriter {
	stamp.Format = max(stamp.Format, block.Format2) // A mark of format 1 gets a checkpoint of format 2.
	w := &chunkWriter{
		disk: target, directory: target.getChunkDirectory(generation),
		layout: layout, manifest: Manifest{Position: position, Stamp: stamp}, unsynced: chunkSizes{},
	}
	w.ChunkWriter = checkpoint.NewChunkWriter(stamp.Format, position.Index, layout.ChunkSize, w.writeFile)
	return w
}

func (w *chunkWriter) writeFile(hash block.Hash, data []byte) error {
	w.mutex.Lock()
	w.unsynced[hash] = len(data)
	w.mutex.Unlock()
	if err := w.disk.writeChunk(w.directory, hash, data); err != nil || w.onChunk == nil {
		return err
	}
	return w.onChunk()
}

// runJob writes the chunks of job. No item may be added besides.
func (w *chunkWriter) runJob(job *checkpoint.Job) (err error) {
	job.Output = w.writeFile
	w.manifest.Chunks, err = job.Write()
	return err
}

// getManifest lists the chunks that have been flushed.
func (w *chunkWriter) getManifest() *Manifest {
	manifest := w.manifest
	if len(w.Chunks) > 0 {
		manifest.Chunks = slices.Clone(w.Chunks)
		w.layout.GroupChunks(manifest.Format, manifest.Chunks)
	}
	return &manifest
}

// finish makes the chunks durable and returns their manifest.
func (w *chunkWriter) finish() (*Manifest, error) {
	if err := w.Flush(); err != nil {
		return nil, err
	}
	err := w.disk.syncChunks(w.directory, w.unsynced)
	if failed, found := errors.AsType[chunkSyncError](err); found && w.durable[failed.hash] == 0 {
		err = errors.Join(err, os.Remove(getChunkPath(w.directory, failed.hash)))
	}
	return w.getManifest(), err
}
