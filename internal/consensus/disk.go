package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	identityFileName   = "identity"
	snapshotFileName   = "marker"
	walDirectoryPrefix = "wal-"
)

// Paths names the files of a voter.
type Paths struct {
	// Directory holds the Raft log.
	Directory string
	// Witness must be outside the data directory.
	Witness string
	// InitialWitness, if set, is where format 1 kept the witness. It is read while Witness does not exist.
	InitialWitness string
}

// disk stores a voter's Log and Witness. It is not safe for concurrent use.
type disk struct {
	directory string
	lock      *fileutil.LockedFile
	identity  fileIdentity

	// log and witness include every staged Write. The entries share their memory
	// with Core's.
	log     Log
	witness Witness
	// retracted is the durable witness, without the entries that staged Writes replace.
	retracted Witness
	// firstUnsavedIndex is the lowest staged entry index, or 0.
	firstUnsavedIndex uint64
	isSnapshotUnsaved bool
	// needsRewrite is set if the WAL cannot be continued: it was replaced, or a
	// write failed and left its tail and the page cache in an unknown state.
	needsRewrite bool

	// generation numbers the WAL directory that the snapshot file names.
	generation uint64
	// attemptedGeneration is the highest that rewriteLog has tried to create.
	attemptedGeneration uint64
	// logVersion is the format version of the snapshot file that openDisk read, or 0.
	logVersion byte
	// wal is nil until the first rewrite, and while one is due.
	wal         *walWriter
	witnessFile witnessFile
}

// lockDirectory locks the identity file of directory, creating both if needed.
func lockDirectory(directory string) (*fileutil.LockedFile, error) {
	if err := fsutil.CreateDirectory(directory); err != nil {
		return nil, err
	}
	lock, err := fileutil.TryLockFile(
		filepath.Join(directory, identityFileName),
		os.O_WRONLY|os.O_CREATE,
		fileutil.PrivateFileMode,
	)
	if errors.Is(err, fileutil.ErrLocked) {
		return nil, fmt.Errorf("directory %s is in use by a running voter; stop it first: %w", directory, err)
	}
	return lock, err
}

// openDisk reads the Log and the Witness, and changes neither.
func openDisk(paths Paths) (*disk, DiskState, error) {
	lock, err := lockDirectory(paths.Directory)
	if err != nil {
		return nil, DiskState{}, err
	}
	d := &disk{directory: paths.Directory, lock: lock, witnessFile: witnessFile{path: paths.Witness}}
	state, err := d.readState(paths)
	if err != nil {
		return nil, DiskState{}, errors.Join(err, lock.Close())
	}
	d.setState(state)
	return d, state, nil
}

func (d *disk) setState(state DiskState) {
	d.log, d.witness, d.retracted = state.Log.Clone(), state.Witness, state.Witness
}

func (d *disk) readState(paths Paths) (state DiskState, err error) {
	if d.identity, err = readFileIdentity(d.lock.File); err != nil {
		return state, err
	}
	record, err := readWitness(paths.Witness, paths.InitialWitness)
	if err != nil {
		return state, err
	}
	state.Log, err = d.readLog()
	if errors.Is(err, errUnsupportedVersion) || errors.Is(err, fs.ErrPermission) || fsutil.IsUnavailable(err) {
		return state, err
	} else if err != nil {
		state.Damage = fmt.Errorf("the Raft log is damaged: %w", err)
	}
	if record.isVersion1 && record.Permission != PermissionBootstrap {
		if d.logVersion > 1 {
			record = witnessRecord{} // The voter has since written another witness, which is lost.
		} else if state.Log.HardState.Term > record.Acknowledged.Term {
			record.Acknowledged.Index = 0 // See isVersion1.
		}
	}
	state.Witness = record.Witness
	if record.identity != d.identity {
		if record.Permission == PermissionVouched || record.Permission == PermissionBootstrap {
			state.Witness.Permission = PermissionNormal // The operator gave it for other files.
		}
		if record.ID != 0 && state.Log.ID != 0 {
			state.Damage = fmt.Errorf("directory %s is a copy of the one that the witness file describes", d.directory)
		}
	}
	return state, nil
}

// readLog returns the readable prefix of the Log, also with an error.
func (d *disk) readLog() (Log, error) {
	path := filepath.Join(d.directory, snapshotFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Log{}, nil
	} else if err != nil {
		return Log{}, err
	}
	log, generation, version, err := decodeSnapshotFile(data)
	if err != nil {
		return Log{}, fmt.Errorf("read %s: %w", path, err)
	}
	d.generation, d.logVersion = generation, version
	err = readWAL(d.getWALDirectory(), &log)
	return log, err
}

func encodeSnapshotFile(log *Log, generation uint64) []byte {
	return encodeFrame(appendSnapshotMetadata(wire.AppendUvarints(nil, log.ID, generation), log.Snapshot))
}

func decodeSnapshotFile(data []byte) (log Log, generation uint64, version byte, err error) {
	content, version, err := decodeFrame(data)
	if err != nil {
		return log, 0, 0, err
	}
	reader := wire.NewReader(content)
	log.ID, generation = reader.Uvarint(), reader.Uvarint()
	log.Snapshot, err = decodeSnapshotMetadata(reader.Rest())
	return log, generation, version, err
}

func (d *disk) getWALDirectory() string {
	return filepath.Join(d.directory, fmt.Sprintf("%s%d", walDirectoryPrefix, d.generation))
}

// stageWrite adds write to what the next flushWrites makes durable.
func (d *disk) stageWrite(write Write) {
	d.retracted.Retract(write, &d.log)
	d.log.Apply(write)
	d.witness.Apply(write, &d.log)
	d.needsRewrite = d.needsRewrite || write.ID != 0
	d.isSnapshotUnsaved = d.isSnapshotUnsaved || write.Snapshot != nil
	if len(write.Entries) > 0 && (d.firstUnsavedIndex == 0 || write.Entries[0].GetIndex() < d.firstUnsavedIndex) {
		d.firstUnsavedIndex = write.Entries[0].GetIndex()
	}
}

// flushWrites makes the staged Writes durable, normally with one sync of the WAL and
// then one of the witness. After an error it may be called again.
func (d *disk) flushWrites() error {
	for _, runStep := range d.listFlushSteps() {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}

// listFlushSteps returns the steps that Witness describes. Each is durable when it returns.
func (d *disk) listFlushSteps() [3]func() error {
	return [...]func() error{d.retractWitness, d.saveLog, d.advanceWitness}
}

// retractWitness also converts a witness of version 1, before the log is converted.
func (d *disk) retractWitness() error {
	if d.retracted.ID != d.witness.ID || d.retracted.ID == 0 {
		return nil
	}
	return d.witnessFile.updateRecord(d.retracted, d.identity)
}

func (d *disk) saveLog() (err error) {
	if d.needsRewrite {
		err = d.rewriteLog()
	} else if d.wal != nil {
		err = d.extendLog()
	}
	d.needsRewrite = err != nil
	if err != nil {
		return fmt.Errorf("write Raft log: %w", err)
	}
	d.firstUnsavedIndex, d.isSnapshotUnsaved = 0, false
	return nil
}

func (d *disk) advanceWitness() error {
	d.retracted = d.witness
	return d.witnessFile.updateRecord(d.witness, d.identity)
}

func (d *disk) extendLog() error {
	savedCount := uint64(len(d.log.Entries))
	if d.firstUnsavedIndex != 0 {
		savedCount = d.firstUnsavedIndex - d.log.Snapshot.Index - 1
	}
	if err := d.wal.saveEntries(d.log.HardState, d.log.Entries[savedCount:]); err != nil || !d.isSnapshotUnsaved {
		return err
	}
	if err := d.writeSnapshotFile(); err != nil {
		return err
	}
	return d.wal.purgeSegments(d.log.Snapshot.Index)
}

// rewriteLog writes the Log to a new WAL directory, and switches to it by
// replacing the snapshot file. This also disposes of a torn tail.
func (d *disk) rewriteLog() error {
	// The old WAL is being replaced, so an error from closing it is irrelevant.
	_ = d.closeWAL()
	// A failed attempt can leave a goroutine of the WAL library that locks a file by its path. If the next attempt
	// had the same directory, its own goroutine could wait for that lock forever, and so would closeWAL.
	previous := d.generation
	d.generation = max(d.generation, d.attemptedGeneration) + 1
	d.attemptedGeneration = d.generation
	created, err := createWAL(d.getWALDirectory(), &d.log)
	if err != nil {
		_ = removeWAL(d.getWALDirectory()) // What remains is removed after the next success.
		d.generation = previous
		_ = d.compactClosedWAL() // It only frees space for the next attempt, which repeats it.
		return err
	}
	d.wal = created
	// After an error here the snapshot file may name either generation, so the next
	// attempt uses a third.
	if err := errors.Join(d.lock.Sync(), d.writeSnapshotFile()); err != nil {
		return err
	}
	return d.removeOldGenerations()
}

// compactClosedWAL applies the staged compaction to the WAL that rewriteLog has failed to replace. A rewrite needs
// space beside that WAL, and if all voters have filled their disks with it, nothing else can be freed.
//
// It applies nothing else of the staged Writes, so the files still hold a Log that the voter has had. That requires
// the snapshot to be one of the WAL's own entries, which the witness proves durable.
func (d *disk) compactClosedWAL() error {
	if err := removeUnusedSegments(d.directory); err != nil {
		return err
	}
	saved, err := d.readLog()
	if err != nil || saved.ID == 0 {
		return err
	}
	// The snapshot file has never named a later generation. An earlier one is needed until that file is durable.
	if err := d.removeGenerations(func(generation uint64) bool { return generation > d.generation }); err != nil {
		return err
	}
	snapshot := d.log.Snapshot
	isSameLog := saved.ID == d.log.ID && d.retracted.ID == d.log.ID &&
		saved.Snapshot.Configuration.History == snapshot.Configuration.History
	isDurableEntry := snapshot.Index >= saved.Snapshot.Index && snapshot.Index <= d.retracted.Acknowledged.Index &&
		saved.getTerm(snapshot.Index) == snapshot.Term
	if !isSameLog || !isDurableEntry {
		return nil
	}
	if err := d.writeSnapshotFile(); err != nil {
		return err
	}
	return errors.Join(d.removeOldGenerations(), removeSegmentsBefore(d.getWALDirectory(), snapshot.Index))
}

func (d *disk) writeSnapshotFile() error {
	return fsutil.WriteFileAtomic(
		filepath.Join(d.directory, snapshotFileName),
		encodeSnapshotFile(&d.log, d.generation),
		fileutil.PrivateFileMode,
	)
}

func (d *disk) removeOldGenerations() error {
	return d.removeGenerations(func(uint64) bool { return true })
}

// removeGenerations removes the WAL directories that isUnused selects, complete or not, but never the current one.
func (d *disk) removeGenerations(isUnused func(generation uint64) bool) error {
	entries, err := os.ReadDir(d.directory)
	for _, entry := range entries {
		var generation uint64
		_, parseErr := fmt.Sscanf(entry.Name(), walDirectoryPrefix+"%d", &generation)
		if path := filepath.Join(d.directory, entry.Name()); parseErr == nil && isUnused(generation) &&
			path != d.getWALDirectory() {
			err = errors.Join(err, removeWAL(path))
		}
	}
	return err
}

func (d *disk) closeWAL() error {
	if d.wal == nil {
		return nil
	}
	err := d.wal.Close()
	d.wal = nil
	return err
}

// Close releases the files.
func (d *disk) Close() error {
	return errors.Join(d.closeWAL(), d.witnessFile.closeFile(), d.lock.Close())
}
