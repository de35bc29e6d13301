package consensus

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hulvane/epilog/internal/base/fsutil"
)

const (
	// walSegmentBytes replaces etcd's 64 MB, of which it preallocates two.
	walSegmentBytes = 8 << 20
	walMetadata     = "epilog"
)

// setSegmentSize changes a global of etcd's package. Only a voter calls it, so a
// program that embeds a replica keeps its own value.
var setSegmentSize = sync.OnceFunc(func() { wal.SegmentSizeBytes = walSegmentBytes })

// walWriter appends to one etcd WAL directory.
type walWriter struct {
	*wal.WAL
	directory string
	// saved is the last state in this directory.
	saved HardState
}

// createWAL durably writes log to directory, replacing any content.
func createWAL(directory string, log *Log) (*walWriter, error) {
	if err := removeWAL(directory); err != nil {
		return nil, err
	}
	setSegmentSize()
	created, err := createEmptyWAL(directory)
	if err != nil {
		return nil, err
	}
	writer := &walWriter{WAL: created, directory: directory}
	// wal.Create syncs the directory's name, but not the first segment's name in it.
	err = errors.Join(fsutil.SyncDirectory(directory), writer.saveEntries(log.HardState, log.Entries))
	if err != nil {
		return nil, errors.Join(err, writer.Close(), os.RemoveAll(directory))
	}
	return writer, nil
}

// removeWAL removes directory. A failed wal.Create can leave a goroutine that creates one more file in it.
func removeWAL(directory string) error {
	if err := os.RemoveAll(directory); !errors.Is(err, syscall.ENOTEMPTY) {
		return err
	}
	return os.RemoveAll(directory)
}

// createEmptyWAL is wal.Create, which mishandles a failed sync of the parent directory: it
// returns neither a WAL nor an error, or panics if it cannot close or rename the new one.
func createEmptyWAL(directory string) (created *wal.WAL, err error) {
	// Such a failure also leaks an open segment, so a lasting one must not reach wal.Create.
	// That call creates a parent that was removed.
	if err := fsutil.SyncDirectory(filepath.Dir(directory)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("create %s: %v", directory, cause)
		} else if created == nil && err == nil {
			err = fmt.Errorf("create %s: the sync of its parent directory failed", directory)
		}
	}()
	return wal.Create(nil, directory, []byte(walMetadata))
}

// saveEntries appends entries and state. It syncs unless only Commit changed.
func (w *walWriter) saveEntries(state HardState, entries []*raftpb.Entry) error {
	if len(entries) == 0 && state == w.saved {
		return nil
	}
	if len(entries) > 0 && state.Term != w.saved.Term {
		// etcd writes the state last. A torn write must not leave entries whose term
		// is above that of the log.
		if err := w.Save(
			HardState{Term: state.Term, Vote: state.Vote, Commit: w.saved.Commit}.buildProto(),
			nil,
		); err != nil {
			return err
		}
	}
	records := make([]*raftpb.Entry, len(entries))
	for i, entry := range entries {
		records[i] = entry
		if entry.Data == nil { // See readEntryRecord.
			records[i] = &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type, Data: []byte{}}
		}
	}
	w.saved = state
	return w.Save(state.buildProto(), records)
}

// purgeSegments removes the segments that hold only entries before index.
func (w *walWriter) purgeSegments(index uint64) error {
	if err := w.ReleaseLockTo(index); err != nil {
		return err
	}
	return removeSegmentsBefore(w.directory, index)
}

// removeSegmentsBefore removes the segments of directory that hold only entries before index. A segment's name has the
// index after the last entry that was written before it, so any later entry of an earlier segment has been replaced.
func removeSegmentsBefore(directory string, index uint64) error {
	paths, err := listSegments(directory)
	for ; err == nil && len(paths) > 1; paths = paths[1:] {
		var sequence, nextIndex uint64
		if _, err := fmt.Sscanf(filepath.Base(paths[1]), "%016x-%016x.wal", &sequence, &nextIndex); err != nil {
			return fmt.Errorf("parse the name of segment %s: %w", paths[1], err)
		} else if nextIndex >= index {
			break
		}
		// One sync per removal keeps the remaining segments consecutive.
		err = errors.Join(os.Remove(paths[0]), fsutil.SyncDirectory(directory))
	}
	return err
}

// removeUnusedSegments removes the preallocated files of the closed WALs in directory: the next segment, which a killed
// process leaves, and the first one of a failed wal.Create. That call also leaks the open file, which would keep its
// space.
func removeUnusedSegments(directory string) error {
	// The patterns are valid, and Glob ignores other errors.
	nextSegments, _ := fs.Glob(os.DirFS(directory), walDirectoryPrefix+"*/*.tmp")
	firstSegments, _ := fs.Glob(os.DirFS(directory), walDirectoryPrefix+"*.tmp/*.wal")
	var err error
	for _, name := range slices.Concat(nextSegments, firstSegments) {
		path := filepath.Join(directory, name)
		err = errors.Join(err, os.Truncate(path, 0), os.Remove(path))
	}
	return err
}

// listSegments returns the paths of the segments in directory, oldest first.
func listSegments(directory string) ([]string, error) {
	paths, err := fileutil.ReadDir(directory, fileutil.WithExt(".wal"))
	for i, name := range paths {
		paths[i] = filepath.Join(directory, name)
	}
	return paths, err
}

// segmentReader is a fileutil.FileReader whose FileInfo cannot fail, because wal.NewDecoder panics if it does.
type segmentReader struct {
	io.Reader
	info os.FileInfo
}

func newSegmentReader(file *os.File) (segmentReader, error) {
	info, err := file.Stat()
	return segmentReader{Reader: file, info: info}, err
}

// FileInfo implements fileutil.FileReader.
func (r segmentReader) FileInfo() (os.FileInfo, error) { return r.info, nil }

// readWAL adds the records in directory to log, up to the first invalid one. A
// torn tail is no error: the witness shows whether it was acknowledged. Unlike
// wal.ReadAll, it modifies no file, keeps the valid prefix and does not panic.
func readWAL(directory string, log *Log) error {
	paths, err := listSegments(directory)
	if err != nil {
		return err
	}
	var segments []fileutil.FileReader
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		segment, err := newSegmentReader(file)
		if err != nil {
			return err
		}
		segments = append(segments, segment)
	}
	decoder, record := wal.NewDecoder(segments...), &walpb.Record{}
	for err == nil {
		if err = decoder.Decode(record); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err == nil {
			err = readRecord(decoder, record, log)
		}
	}
	return fmt.Errorf("read %s after index %d: %w", directory, log.getLastIndex(), err)
}

func readRecord(decoder wal.Decoder, record *walpb.Record, log *Log) error {
	switch kind := record.GetType(); {
	case kind == wal.EntryType:
		return readEntryRecord(record.GetData(), log)
	case kind == wal.StateType:
		state := &raftpb.HardState{}
		if err := proto.Unmarshal(record.GetData(), state); err != nil {
			return err
		}
		if len(state.ProtoReflect().GetUnknown()) > 0 {
			return errors.New("state record has unknown fields")
		}
		log.HardState = HardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()}
	case kind == wal.CrcType:
		if previous := decoder.LastCRC(); previous != 0 && previous != record.GetCrc() {
			return fmt.Errorf("segment continues checksum %08x, expected %08x", record.GetCrc(), previous)
		}
		decoder.UpdateCRC(record.GetCrc())
	case kind == wal.SnapshotType, kind == wal.MetadataType && string(record.GetData()) == walMetadata:
	default:
		return fmt.Errorf("unexpected record of type %d", kind)
	}
	return nil
}

func readEntryRecord(data []byte, log *Log) error {
	entry := &raftpb.Entry{}
	switch err := proto.Unmarshal(data, entry); {
	case err != nil:
		return err
	case entry.Data == nil:
		// etcd's checksum omits the record type, and one flipped bit turns a state
		// record into a valid entry. Only real entries have the Data field.
		return fmt.Errorf("entry %d has no data field", entry.GetIndex())
	case entry.GetIndex() > log.getLastIndex()+1:
		return fmt.Errorf("entry has index %d, expected at most %d", entry.GetIndex(), log.getLastIndex()+1)
	case entry.GetIndex() <= log.Snapshot.Index:
		log.Entries = nil // Like any entry, it supersedes those after it.
	default:
		log.Apply(Write{Entries: []*raftpb.Entry{entry}})
	}
	return nil
}
