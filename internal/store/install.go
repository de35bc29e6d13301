package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// ErrUnexpectedChunk reports bytes that give no chunk of any added checkpoint.
var ErrUnexpectedChunk = errors.New("unexpected chunk")

// Installer assembles a snapshot from the chunks of one or more checkpoints of
// one history. Each key range may come from a different checkpoint, so progress
// is kept when sources move on, as well as across crashes. It is safe for
// concurrent use, and is empty again after Finish or Abort.
type Installer struct {
	store                    *Store
	planPath, chunkDirectory string

	// operationMutex is shared by calls of AddChunk, and exclusive to other changes.
	operationMutex sync.RWMutex
	// mutex guards plan. It is never held during I/O, so queries do not wait.
	mutex sync.Mutex
	plan  installPlan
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
		store: s, planPath: filepath.Join(directory, "plan"), chunkDirectory: filepath.Join(directory, "chunks"),
		plan: installPlan{received: chunkSizes{}},
	}
	if err := installer.resume(); err != nil {
		return nil, fmt.Errorf("resume snapshot installation: %w", err)
	}
	s.installer.Store(installer)
	return installer, nil
}

func (n *Installer) resume() error {
	var checkpoints []Checkpoint
	encoded, err := os.ReadFile(n.planPath)
	if err == nil {
		checkpoints, err = decodeCheckpoints(encoded)
	}
	if isDamage(err) {
		return n.reset()
	}
	if err != nil {
		return err
	}
	for _, checkpoint := range checkpoints {
		n.plan.sources = append(n.plan.sources, newInstallSource(checkpoint))
	}
	return n.verifyChunks()
}

// verifyChunks rebuilds the set of received chunks from the intact files.
func (n *Installer) verifyChunks() error {
	intact := chunkSizes{}
	for hash, size := range n.plan.listExpectedChunks() {
		if verifyChunkFile(n.chunkDirectory, hash) == nil {
			intact[hash] = size
		}
	}
	n.updatePlan(func() { n.plan.received = intact })
	return errors.Join(n.store.disk.makeDirectory(n.chunkDirectory),
		n.store.disk.removeChunksExcept(n.chunkDirectory, intact))
}

func (n *Installer) updatePlan(update func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update()
}

// AddCheckpoint makes the chunks of a checkpoint acceptable, and adopts those
// that the store already has. The caller has verified the certificate's
// signature. A checkpoint of a higher History discards all earlier progress.
func (n *Installer) AddCheckpoint(added Checkpoint) error {
	if err := added.Check(); err != nil {
		return err
	}
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	position, history := added.Manifest.Position, n.store.Head().History
	if len(n.plan.sources) > 0 {
		history = max(history, n.plan.sources[0].Manifest.Position.History)
	}
	if position.History < history {
		return fmt.Errorf("checkpoint %d is of history %d, expected at least %d", position.Sequence, position.History,
			history)
	}
	index, isKnown := slices.BinarySearchFunc(n.plan.sources, position,
		func(source *installSource, position block.Position) int {
			return source.Manifest.Position.Compare(position)
		})
	if isKnown {
		return nil
	}
	sources := slices.Insert(slices.Clone(n.plan.sources), index, newInstallSource(added))
	if position.History > sources[0].Manifest.Position.History {
		sources = sources[index:]
	}
	if err := n.replaceSources(sources); err != nil {
		return err
	}
	return n.adoptLocalChunks(added.Manifest)
}

// replaceSources durably replaces the checkpoints, and drops the chunks that none of them has.
func (n *Installer) replaceSources(sources []*installSource) error {
	disk := n.store.disk
	encoded := wire.AppendList(nil, sources, func(buffer []byte, source **installSource) []byte {
		return wire.AppendBytes(append(buffer, (*source).Manifest.Encode()...), (*source).Certificate.Bytes())
	})
	if err := disk.makeDirectory(n.chunkDirectory); err != nil {
		return err
	}
	if err := disk.writeFile(n.planPath, sealEnvelope(formatVersion, encoded)); err != nil {
		return err
	}
	n.updatePlan(func() { n.plan.setSources(sources) })
	return disk.removeChunksExcept(n.chunkDirectory, n.plan.received)
}

func decodeCheckpoints(encoded []byte) ([]Checkpoint, error) {
	reader, err := openEnvelope(encoded)
	if err != nil {
		return nil, err
	}
	checkpoints := wire.ReadList(reader, minManifestSize, func(reader *wire.Reader) Checkpoint {
		manifest := readManifest(reader)
		certificate, err := block.Parse(reader.Bytes())
		if err != nil {
			reader.Failf("%v", err)
		}
		return Checkpoint{Manifest: manifest, Certificate: certificate}
	})
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode installation plan: %w: %w", ErrCorrupt, err)
	}
	return checkpoints, nil
}

func (n *Installer) adoptLocalChunks(manifest *Manifest) error {
	disk := n.store.disk
	localDirectory := disk.getChunkDirectory(n.store.generation.Load().number)
	for _, info := range manifest.Chunks {
		if n.hasChunk(info.Hash) || disk.linkChunk(localDirectory, n.chunkDirectory, info.Hash) != nil {
			continue
		}
		if verifyChunkFile(n.chunkDirectory, info.Hash) == nil {
			n.updatePlan(func() { n.plan.received[info.Hash] = info.Size })
		} else if err := disk.removeAll(getChunkPath(n.chunkDirectory, info.Hash)); err != nil {
			return err
		}
	}
	return nil
}

// DropBefore forgets the checkpoints before sequence and the ranges taken from
// them. It is for when no peer has the log that would roll them forward.
func (n *Installer) DropBefore(sequence uint64) error {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	return n.replaceSources(slices.DeleteFunc(slices.Clone(n.plan.sources), func(source *installSource) bool {
		return source.Manifest.Position.Sequence < sequence
	}))
}

func (n *Installer) hasChunk(hash block.Hash) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.plan.received[hash] > 0
}

// Checkpoints returns the added checkpoints, oldest first.
func (n *Installer) Checkpoints() (checkpoints []Checkpoint) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, source := range n.plan.sources {
		checkpoints = append(checkpoints, source.Checkpoint)
	}
	return checkpoints
}

// MissingChunks returns the chunks of manifest that would complete the
// snapshot. Fetch those with IsPrerequisite first.
func (n *Installer) MissingChunks(manifest *Manifest) []ChunkInfo {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.plan.listMissingChunks(manifest)
}

// IsComplete reports whether the received chunks cover every key.
func (n *Installer) IsComplete() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	_, isComplete := n.plan.buildCatalog()
	return isComplete
}

// LogRange returns the oldest and newest checkpoints that the snapshot uses, or
// may use while it is incomplete. Finish needs the blocks after oldest, at least
// up to newest and up to the store's head.
func (n *Installer) LogRange() (oldest, newest block.Position) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if files, isComplete := n.plan.buildCatalog(); isComplete {
		return files.base.oldest, files.base.newest
	}
	if sources := n.plan.sources; len(sources) > 0 {
		return sources[0].Manifest.Position, sources[len(sources)-1].Manifest.Position
	}
	return oldest, newest
}

// Finish rolls the complete snapshot forward with every block that source and
// the store's own log can add, then switches the store to it atomically. The
// store serves its old state until then, and never moves backward. source may be
// nil. After an error, such as ErrGap, Finish may be called again.
func (n *Installer) Finish(ctx context.Context, source BlockSource) error {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	files, isComplete := n.plan.buildCatalog()
	if !isComplete {
		return errors.New("install snapshot: chunks are missing")
	}
	if err := n.limitDiskUse(ctx); err != nil {
		return fmt.Errorf("install snapshot: %w", err)
	}
	n.store.rebuildMutex.Lock()
	err := n.store.rebuildGeneration(ctx, files, n.chunkDirectory, source)
	n.store.rebuildMutex.Unlock()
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

// Abort discards all checkpoints and chunks.
func (n *Installer) Abort() error {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	return n.reset()
}

func (n *Installer) reset() error {
	n.updatePlan(func() { n.plan.setSources(nil) })
	return n.store.disk.removeAll(n.store.disk.getPath(installName))
}
