package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// The witness file has two slots in separate pages, which are written
// alternately, so that a torn write leaves the other intact.
const (
	witnessSlotSize  = 4096
	witnessSlotCount = 2
)

// witnessRecord is the content of one slot.
type witnessRecord struct {
	Witness
	// sequence is higher in the newer slot.
	sequence uint64
	// identity is that of the Raft directory's identity file.
	identity fileIdentity
	// isVersion1 marks a record whose Index is the highest one acknowledged during its
	// Term, with no LogTerm, and was not retracted before a later term replaced it.
	isVersion1 bool
}

// fileIdentity differs between a file and any copy of it. The inode alone would
// not: a file system reuses it at once.
type fileIdentity struct{ inode, birthTime uint64 }

func encodeWitnessRecord(record witnessRecord) []byte {
	acknowledged := record.Acknowledged
	frame := encodeFrame(wire.AppendUvarints([]byte{byte(record.Permission)},
		record.ID, acknowledged.Term, acknowledged.Vote, acknowledged.Index,
		record.sequence, record.identity.inode, record.identity.birthTime, acknowledged.LogTerm))
	// The second frame is optional in a stored witness of version 1 or 2.
	reached := wire.AppendUvarints(nil, record.Reached.History, record.Reached.Index)
	return append(frame, encodeFrame(block.AppendPosition(reached, record.Genesis))...)
}

func decodeWitnessRecord(slot []byte) (witnessRecord, error) {
	content, version, err := decodeFrame(slot)
	if err != nil {
		return witnessRecord{}, err
	}
	reader := wire.NewReader(content)
	record := witnessRecord{
		Witness: Witness{
			Permission: Permission(reader.Enum(byte(PermissionRevoked))), ID: reader.Uvarint(),
			Acknowledged: Acknowledgement{Term: reader.Uvarint(), Vote: reader.Uvarint(), Index: reader.Uvarint()},
		},
		sequence: reader.Uvarint(), identity: fileIdentity{inode: reader.Uvarint(), birthTime: reader.Uvarint()},
		isVersion1: version == 1,
	}
	if !record.isVersion1 {
		record.Acknowledged.LogTerm = reader.Uvarint()
	}
	if reached, _, err := decodeFrame(slot[len(encodeFrame(content)):]); err == nil {
		fields := wire.NewReader(reached)
		record.Reached = Progress{History: fields.Uvarint(), Index: fields.Uvarint()}
		record.Genesis = block.ReadPosition(fields)
	}
	return record, reader.Finish()
}

// readWitness returns the newest intact record of the first of paths that exists,
// or the zero record.
func readWitness(paths ...string) (witnessRecord, error) {
	var newest witnessRecord
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return newest, fmt.Errorf("read witness: %w", err)
		}
		for slot := range slices.Chunk(data, witnessSlotSize) {
			record, err := decodeWitnessRecord(slot)
			if errors.Is(err, errUnsupportedVersion) {
				return newest, fmt.Errorf("read witness %s: %w", path, err)
			}
			if err == nil && record.sequence >= newest.sequence {
				newest = record
			}
		}
		break
	}
	return newest, nil
}

// replaceWitness atomically and durably writes record to every slot.
func replaceWitness(path string, record witnessRecord) error {
	if err := fsutil.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	slot := make([]byte, witnessSlotSize)
	copy(slot, encodeWitnessRecord(record))
	return fsutil.WriteFileAtomic(path, slices.Repeat(slot, witnessSlotCount), fileutil.PrivateFileMode)
}

// witnessFile updates the witness of a running voter.
type witnessFile struct {
	path string
	// record is the last one written.
	record witnessRecord
	// file is nil before the first update and after a failed one. status describes it.
	file   *os.File
	status fs.FileInfo
}

// updateRecord makes witness durable.
func (w *witnessFile) updateRecord(witness Witness, identity fileIdentity) error {
	if w.file != nil && witness == w.record.Witness {
		return nil
	}
	record := witnessRecord{Witness: witness, sequence: w.record.sequence + 1, identity: identity}
	var err error
	if w.isOpenAtPath() && witness.ID == w.record.ID && witness.Permission == w.record.Permission {
		err = w.overwriteSlot(record)
	} else {
		err = w.replaceFile(record)
	}
	if err != nil {
		return fmt.Errorf("update witness: %w", errors.Join(err, w.closeFile()))
	}
	w.record = record
	return nil
}

// isOpenAtPath is false once another program has removed or replaced the file.
func (w *witnessFile) isOpenAtPath() bool {
	status, err := os.Stat(w.path)
	return w.file != nil && err == nil && os.SameFile(status, w.status)
}

func (w *witnessFile) replaceFile(record witnessRecord) (err error) {
	if err := errors.Join(w.closeFile(), replaceWitness(w.path, record)); err != nil {
		return err
	}
	w.file, err = os.OpenFile(w.path, os.O_WRONLY, 0)
	if err == nil {
		w.status, err = w.file.Stat()
	}
	return err
}

func (w *witnessFile) overwriteSlot(record witnessRecord) error {
	offset := int64(record.sequence%witnessSlotCount) * witnessSlotSize
	if _, err := w.file.WriteAt(encodeWitnessRecord(record), offset); err != nil {
		return err
	}
	return fileutil.Fdatasync(w.file)
}

func (w *witnessFile) closeFile() error {
	if w.file == nil {
		return nil
	}
	err := w.file.Close()
	w.file = nil
	return err
}

// PrepareBootstrap replaces the witness of a stopped voter by one that permits it to form
// a cluster once, with its store at genesis. The permission applies only to paths.Directory
// as it exists now, so a copy of the witness permits nothing.
func PrepareBootstrap(paths Paths, genesis block.Position) error {
	lock, err := lockDirectory(paths.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	identity, err := readFileIdentity(lock.File)
	if err := errors.Join(err, lock.Sync(), fsutil.SyncDirectory(paths.Directory)); err != nil {
		return err
	}
	reached, err := ReadProgress(paths)
	if err != nil {
		return err
	}
	return replaceWitness(paths.Witness, witnessRecord{
		Witness: Witness{Permission: PermissionBootstrap, Genesis: genesis, Reached: reached}, identity: identity,
	})
}

// ReadProgress returns Witness.Reached of a stopped voter, which is zero without a witness.
func ReadProgress(paths Paths) (Progress, error) {
	record, err := readWitness(paths.Witness)
	return record.Reached, err
}

// HasJoined reports whether the files of a stopped voter show that it was a member of a cluster.
func HasJoined(paths Paths) (bool, error) {
	opened, state, err := openDisk(paths)
	if err != nil {
		return false, err
	}
	return state.Witness.ID != 0 || state.Log.ID != 0 || state.Damage != nil, opened.Close()
}

// Vouch lets the stopped voter with the given files vote under its old ID at its
// next start, with whatever its directory holds. That loses every acknowledged
// write that no voter of the resulting majority holds.
func Vouch(paths Paths) error {
	opened, state, err := openDisk(paths)
	if err != nil {
		return err
	}
	state.Witness.Permission = PermissionVouched
	return errors.Join(opened.witnessFile.updateRecord(state.Witness, opened.identity), opened.Close())
}
