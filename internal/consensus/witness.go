package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/hulvane/epilog/internal/fsutil"
	"github.com/hulvane/epilog/internal/wire"
)

const (
	// diskFormatVersion starts the marker file and each witness slot.
	diskFormatVersion = 1
	// The witness file has two slots in separate pages, which are written
	// alternately, so that a torn write leaves the other intact.
	witnessSlotSize  = 4096
	witnessSlotCount = 2
)

// errUnsupportedVersion reports an intact file from another release.
var errUnsupportedVersion = errors.New("unsupported disk format version")

// encodeFrame adds a version, a length and a checksum to content.
func encodeFrame(content []byte) []byte {
	frame := wire.AppendBytes([]byte{diskFormatVersion}, content)
	return binary.LittleEndian.AppendUint32(frame, wire.Checksum(frame))
}

// decodeFrame returns the content of the frame at the start of data.
func decodeFrame(data []byte) ([]byte, error) {
	reader := wire.NewReader(data)
	version, content := reader.Byte(), reader.Bytes()
	actual := wire.Checksum(data[:len(data)-reader.Len()])
	if expected := reader.Uint32(); actual != expected {
		reader.Failf("checksum %08x, expected %08x", actual, expected)
	}
	if reader.Err() == nil && version != diskFormatVersion {
		return nil, fmt.Errorf("%w %d, expected %d", errUnsupportedVersion, version, diskFormatVersion)
	}
	return content, reader.Err()
}

// witnessRecord is the content of one slot.
type witnessRecord struct {
	Witness
	// sequence is higher in the newer slot.
	sequence uint64
	// identity is that of the Raft directory's identity file.
	identity fileIdentity
}

// fileIdentity differs between a file and any copy of it. The inode alone would
// not: a file system reuses it at once.
type fileIdentity struct{ inode, birthTime uint64 }

func encodeWitnessRecord(record witnessRecord) []byte {
	content := wire.AppendUvarints([]byte{byte(record.Permission)}, record.ID)
	content = appendAcknowledgement(content, record.Acknowledged)
	return encodeFrame(wire.AppendUvarints(content, record.sequence, record.identity.inode, record.identity.birthTime))
}

func decodeWitnessRecord(slot []byte) (witnessRecord, error) {
	content, err := decodeFrame(slot)
	if err != nil {
		return witnessRecord{}, err
	}
	reader := wire.NewReader(content)
	record := witnessRecord{
		Witness: Witness{
			Permission: Permission(reader.Enum(byte(PermissionRevoked))), ID: reader.Uvarint(), Acknowledged: readAcknowledgement(reader),
		},
		sequence: reader.Uvarint(), identity: fileIdentity{inode: reader.Uvarint(), birthTime: reader.Uvarint()},
	}
	return record, reader.Finish()
}

// readWitness returns the newest intact record at path, or the zero record.
func readWitness(path string) (witnessRecord, error) {
	var newest witnessRecord
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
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
	// file is nil before the first update and after a failed one.
	file *os.File
	// syncResult is not nil while a sync is in progress.
	syncResult chan error
}

// updateRecord writes witness, whose content the WAL has made durable, so the
// witness is never ahead of the WAL. The sync runs in parallel with the next WAL
// write: the witness is exact after a process crash, and at most one group commit
// behind after a power loss.
func (w *witnessFile) updateRecord(witness Witness, identity fileIdentity) error {
	if w.file != nil && witness == w.record.Witness {
		return nil
	}
	record := witnessRecord{Witness: witness, sequence: w.record.sequence + 1, identity: identity}
	var err error
	if w.file == nil || witness.ID != w.record.ID || witness.Permission != w.record.Permission {
		err = w.replaceFile(record)
	} else {
		err = w.overwriteSlot(record)
	}
	if err != nil {
		return fmt.Errorf("update witness: %w", errors.Join(err, w.closeFile()))
	}
	w.record = record
	return nil
}

func (w *witnessFile) replaceFile(record witnessRecord) (err error) {
	if err := errors.Join(w.closeFile(), replaceWitness(w.path, record)); err != nil {
		return err
	}
	w.file, err = os.OpenFile(w.path, os.O_WRONLY, 0)
	return err
}

func (w *witnessFile) overwriteSlot(record witnessRecord) error {
	if err := w.waitForSync(); err != nil {
		return err
	}
	if _, err := w.file.WriteAt(encodeWitnessRecord(record), int64(record.sequence%witnessSlotCount)*witnessSlotSize); err != nil {
		return err
	}
	file, result := w.file, make(chan error, 1)
	w.syncResult = result
	go func() { result <- fileutil.Fdatasync(file) }()
	return nil
}

func (w *witnessFile) waitForSync() error {
	if w.syncResult == nil {
		return nil
	}
	err := <-w.syncResult
	w.syncResult = nil
	return err
}

func (w *witnessFile) closeFile() error {
	if w.file == nil {
		return nil
	}
	err := errors.Join(w.waitForSync(), w.file.Close())
	w.file = nil
	return err
}

// PrepareBootstrap writes a witness that permits its voter to form a cluster
// once. It replaces any witness at witnessPath.
func PrepareBootstrap(witnessPath string) error {
	return replaceWitness(witnessPath, witnessRecord{Witness: Witness{Permission: PermissionBootstrap}})
}

// Vouch lets the stopped voter with the given Raft directory vote under its old
// ID at its next start, with whatever the directory holds. That loses every
// acknowledged write that no voter of the resulting majority holds.
func Vouch(directory, witnessPath string) (err error) {
	lock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	record, err := readWitness(witnessPath)
	if err != nil {
		return err
	}
	if record.identity, err = readFileIdentity(lock.File); err != nil {
		return err
	}
	record.Permission = PermissionVouched
	return replaceWitness(witnessPath, record)
}
