package consensus

import (
	"archive/tar"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/hulvane/epilog/internal/model/wire"
)

// extractVersion1 unpacks the Raft directory and witness of a voter that the first
// release ran, as one of five, until it was killed.
func extractVersion1(t *testing.T) Paths {
	root := t.TempDir()
	file, err := os.Open("testdata/version1.tar.gz")
	requireNoError(t, err)
	defer file.Close()
	decompressed, err := gzip.NewReader(file)
	requireNoError(t, err)
	for archive := tar.NewReader(decompressed); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		requireNoError(t, err)
		if header.Typeflag == tar.TypeReg {
			path := filepath.Join(root, header.Name)
			content, err := io.ReadAll(archive)
			requireNoError(
				t,
				errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)),
			)
		}
	}
	paths := Paths{
		Directory: filepath.Join(root, "raft"), Witness: filepath.Join(root, "current"),
		InitialWitness: filepath.Join(root, "witness"),
	}
	replaceVersion1Identity(t, paths)
	return paths
}

// replaceVersion1Identity puts the extracted identity file's inode and creation time,
// which no archive can keep, into the last two fields of each witness slot.
func replaceVersion1Identity(t *testing.T, paths Paths) {
	const keptFieldCount = 6
	opened, _, err := openDisk(paths)
	requireNoError(t, err)
	requireNoError(t, opened.Close())
	data, err := os.ReadFile(paths.InitialWitness)
	requireNoError(t, err)
	for slot := range slices.Chunk(data, witnessSlotSize) {
		content, _, err := decodeFrame(slot)
		requireNoError(t, err)
		reader := wire.NewReader(content)
		for range keptFieldCount {
			reader.Uvarint()
		}
		content = slices.Clone(content[:len(content)-reader.Len()])
		frame := wire.AppendBytes(
			[]byte{1},
			wire.AppendUvarints(content, opened.identity.inode, opened.identity.birthTime),
		)
		copy(slot, binary.LittleEndian.AppendUint32(frame, wire.Checksum(frame)))
	}
	requireNoError(t, os.WriteFile(paths.InitialWitness, data, 0o600))
}

// requireVersion1Log fails unless the files are trusted and hold what the first
// release itself reads from them.
func requireVersion1Log(t *testing.T, paths Paths) (*disk, Log) {
	t.Helper()
	opened, state, err := openDisk(paths)
	requireNoError(t, err)
	requireNoError(t, errors.Join(state.Damage, checkWitness(state.Witness, &state.Log)))
	log, checksum := state.Log, uint32(0)
	for _, entry := range log.Entries {
		checksum = crc32.Update(checksum, crc32.IEEETable, entry.GetData())
	}
	expected := HardState{Term: 3, Vote: 1623627252457835, Commit: 50}
	if log.HardState != expected || log.getLastIndex() != 51 || checksum != 0xfbbb427b {
		t.Fatalf("log has %+v, last index %d and checksum %08x", log.HardState, log.getLastIndex(), checksum)
	}
	return opened, log
}

func TestVersion1OpensWholeAfterCrashAtAnyStep(t *testing.T) {
	for stepCount := range 4 {
		paths := extractVersion1(t)
		opened, log := requireVersion1Log(t, paths)
		opened.stageWrite(Write{ID: log.ID, Snapshot: &log.Snapshot, Entries: log.Entries, HardState: log.HardState})
		steps := opened.listFlushSteps()
		for _, runStep := range steps[:stepCount] {
			requireNoError(t, runStep())
		}
		requireNoError(t, opened.Close())
		opened, _ = requireVersion1Log(t, paths)
		requireNoError(t, opened.Close())
		if stepCount < len(steps) {
			continue
		}
		// The witness in the bundle is now outdated, and cannot stand in for a lost one.
		requireNoError(t, os.Remove(paths.Witness))
		opened, state, err := openDisk(paths)
		requireNoError(t, err)
		requireNoError(t, opened.Close())
		if checkWitness(state.Witness, &state.Log) == nil {
			t.Error("the version 1 witness is trusted with a converted log")
		}
	}
}

func TestRunningVoterRestoresItsWitnessFile(t *testing.T) {
	replaceFile := func(path string) error { return replaceWitness(path, witnessRecord{}) }
	for _, changeFile := range []func(string) error{os.Remove, replaceFile} {
		d := createTestDisk(t)
		d.appendEntries(2, 10)
		requireNoError(t, changeFile(d.witnessPath))
		d.appendEntries(1, 10)
		d.assertRecoversLog()
	}
}

// The check runs in a new process, in which no other test has created a WAL.
func TestImportLeavesSegmentSizeUnchanged(t *testing.T) {
	const childVariable = "EPILOG_TEST_SEGMENT_SIZE"
	if os.Getenv(childVariable) != "" {
		if wal.SegmentSizeBytes == walSegmentBytes {
			t.Error("importing the package has set wal.SegmentSizeBytes")
		}
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
