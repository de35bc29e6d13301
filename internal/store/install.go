package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

// ErrUnexpectedChunk reports bytes that give no chunk that the store needs.
var ErrUnexpectedChunk = errors.New("unexpected chunk")

// Installer collects the chunks of one certified checkpoint, its target, and then
// switches the store to it. Consecutive checkpoints share most chunks, so progress is
// kept when the target moves on, as well as across crashes. It is safe for
// concurrent use, and is empty again after Finish or Abort.
type Installer struct {
	store                      *Store
	targetPath, chunkDirectory string

	// operationMutex is shared by additions of chunks, and exclusive to other changes.
	operationMutex sync.RWMutex
	// fileMutexes, by the first byte of a hash, keep two additions from writing one file.
	fileMutexes [256]sync.Mutex
	// mutex guards the fields below. It is never held during I/O, so queries do not wait.
	mutex sync.Mutex
	// target has a nil Manifest if there is none.
	target             Checkpoint
	expected, received chunkSizes
}

// OpenInstaller returns the store's one Installer. The first call resumes from
// the intact files of an interrupted installation.
func (s *Store) OpenInstaller() (*Installer, error) {
	s.rebuildMutex.Lock()
	defer s.rebuildMutex.Unlock()
	if installer := s.installer.Load(); installer != nil {
		return installer, nil
	}
	directory := s.disk.getPath(installName)
	installer := &Installer{
		store: s, targetPath: filepath.Join(directory, "target"), chunkDirectory: filepath.Join(directory, chunksName),
	}
	if err := installer.resume(); err != nil {
		return nil, fmt.Errorf("resume snapshot installation: %w", err)
	}
	s.installer.Store(installer)
	return installer, nil
}

func (n *Installer) resume() error {
	var target Checkpoint
	_, payload, err := readEnvelope(n.targetPath)
	if err == nil {
		target, err = readCheckpoint(payload)
	}
	if isDamage(err) {
		return n.reset()
	}
	if err != nil {
		return err
	}
	n.replaceTarget(target)
	return n.verifyChunks()
}

// encode returns the content of a file for readEnvelope and readCheckpoint.
func (c Checkpoint) encode() []byte {
	return sealEnvelope(max(c.Manifest.GetVersion(), c.Certificate.Format),
		append(c.Manifest.Encode(), c.Certificate.Bytes()...))
}

func readCheckpoint(reader *wire.Reader) (Checkpoint, error) {
	manifest := checkpoint.ReadManifest(reader)
	certificate, err := block.Parse(reader.Rest())
	if err := errors.Join(reader.Finish(), err); err != nil {
		return Checkpoint{}, fmt.Errorf("decode installation target: %w: %w", ErrCorrupt, err)
	}
	return Checkpoint{Manifest: manifest, Certificate: certificate}, nil
}

// replaceTarget forgets the received chunks that target does not list.
func (n *Installer) replaceTarget(target Checkpoint) {
	expected, received := chunkSizes{}, chunkSizes{}
	if target.Manifest != nil {
		expected = listChunks(target.Manifest)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for hash, size := range n.received {
		if expected[hash] > 0 {
			received[hash] = size
		}
	}
	n.target, n.expected, n.received = target, expected, received
}

// verifyChunks rebuilds the set of received chunks from the intact files.
func (n *Installer) verifyChunks() error {
	for hash := range n.expected {
		n.setReceived(hash, verifyChunkFile(n.chunkDirectory, hash) == nil)
	}
	return errors.Join(n.store.disk.makeDirectory(n.chunkDirectory),
		n.store.disk.removeChunksExcept(n.chunkDirectory, n.received))
}

func (n *Installer) setReceived(hash block.Hash, isReceived bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if isReceived {
		n.received[hash] = n.expected[hash]
	} else {
		delete(n.received, hash)
	}
}

func (n *Installer) hasChunk(hash block.Hash) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.received[hash] > 0
}

// SetTarget durably replaces the target. It keeps the received chunks that target
// lists, and adopts those that the store has. The caller has verified the certificate's signature.
// On a full disk it removes the store's files that target makes obsolete, or returns ENOSPC.
func (n *Installer) SetTarget(target Checkpoint) error {
	if err := target.Check(); err != nil {
		return err
	}
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	disk, position, history := n.store.disk, target.Manifest.Position, n.store.Head().History
	if n.target.Manifest != nil {
		history = max(history, n.target.Manifest.Position.History)
	}
	if position.History < history {
		return fmt.Errorf("checkpoint %d is of history %d, expected at least %d", position.Sequence, position.History,
			history)
	}
	err := n.store.makeRoom(target.Manifest, n.received)
	if n.store.recordSnapshotSpace(err); err != nil {
		return err
	}
	if err := disk.makeDirectory(n.chunkDirectory); err != nil {
		return err
	}
	// Writing the target may need the space of the previous one's chunks.
	n.replaceTarget(target)
	encoded := target.encode()
	return errors.Join(disk.removeChunksExcept(n.chunkDirectory, n.received), disk.writeFile(n.targetPath, encoded),
		n.adoptLocalChunks())
}

func (n *Installer) adoptLocalChunks() error {
	disk, g := n.store.disk, n.store.generation.Load()
	for hash := range *g.liveChunks.Load() {
		if n.expected[hash] == 0 || n.hasChunk(hash) ||
			disk.linkChunk(disk.getChunkDirectory(g.number), n.chunkDirectory, hash) != nil {
			continue
		}
		// Reads and the scrubber verify an adopted chunk as they did before.
		if g.view.Load().Err() == nil || verifyChunkFile(n.chunkDirectory, hash) == nil {
			n.setReceived(hash, true)
		} else if err := disk.removeAll(getChunkPath(n.chunkDirectory, hash)); err != nil {
			return err
		}
	}
	return nil
}

// Target returns the checkpoint that is being installed.
func (n *Installer) Target() (target Checkpoint, found bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.target, n.target.Manifest != nil
}

// MissingChunks returns the target's chunks that have not arrived, in the manifest's order.
func (n *Installer) MissingChunks() (missing []ChunkInfo) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.target.Manifest == nil {
		return nil
	}
	for _, info := range n.target.Manifest.Chunks {
		if n.received[info.Hash] == 0 {
			missing = append(missing, info)
		}
	}
	return missing
}

// IsComplete reports whether every chunk of the target has arrived.
func (n *Installer) IsComplete() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.target.Manifest != nil && len(n.received) == len(n.expected)
}

// AddChunk stores the bytes of a chunk as they are. It returns ErrUnexpectedChunk
// unless they have hash and the target lists it. Finish makes them durable.
func (n *Installer) AddChunk(hash block.Hash, data []byte) error {
	n.operationMutex.RLock()
	defer n.operationMutex.RUnlock()
	if n.expected[hash] == 0 {
		return fmt.Errorf("the target does not list chunk %s: %w", hash, ErrUnexpectedChunk)
	}
	if err := verifyReceivedChunk(data, hash); err != nil {
		return err
	}
	n.fileMutexes[hash[0]].Lock()
	defer n.fileMutexes[hash[0]].Unlock()
	if n.hasChunk(hash) {
		return nil
	}
	err := n.store.disk.writeChunk(n.chunkDirectory, hash, data)
	n.setReceived(hash, err == nil)
	if IsDiskFull(err) && n.store.generation.Load().isSuperseded.Load() {
		n.store.unmapRemovedFiles() // Readers may have held them until now.
	}
	return err
}

// Finish rolls the complete target forward with the blocks that source and the store's own log can add, as far
// as memory allows, then switches the store to it atomically. The store serves its old state until then, and never
// moves backward. source may be nil.
// After an error, such as ErrGap, Finish may be called again.
func (n *Installer) Finish(ctx context.Context, source BlockSource) error {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	if !n.IsComplete() {
		return errors.New("install snapshot: chunks are missing")
	}
	if source != nil {
		source = spoolSource{source}
	}
	n.store.rebuildMutex.Lock()
	err := n.store.rebuildGeneration(ctx, n.target.Manifest, n.chunkDirectory, source)
	n.store.rebuildMutex.Unlock()
	if failed, found := errors.AsType[chunkSyncError](err); found {
		n.setReceived(failed.hash, false)
		err = errors.Join(err, os.Remove(getChunkPath(n.chunkDirectory, failed.hash)))
	}
	if isDamage(err) {
		err = errors.Join(err, n.verifyChunks())
	}
	if err != nil {
		return fmt.Errorf("install snapshot: %w", err)
	}
	if err := n.reset(); err != nil {
		n.store.options.Logger.Warn("could not remove the files of an installed snapshot", "error", err)
	}
	return nil
}

// Abort discards the target and its chunks.
func (n *Installer) Abort() error {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	return n.reset()
}

func (n *Installer) reset() error {
	n.replaceTarget(Checkpoint{})
	return n.store.disk.removeAll(n.store.disk.getPath(installName))
}
