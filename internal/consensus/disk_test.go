package consensus

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
)

type testDisk struct {
	*disk
	t           *testing.T
	witnessPath string
}

var requireNoError = testutil.RequireNoError

func createTestDisk(t *testing.T) *testDisk {
	root := t.TempDir()
	d := &testDisk{t: t, witnessPath: filepath.Join(root, "witness")}
	var err error
	d.disk, _, err = openDisk(Paths{Directory: filepath.Join(root, "raft"), Witness: d.witnessPath})
	requireNoError(t, err)
	members := assignInitialIDs([]Member{buildTestMember("a")})
	d.stageWrite(Write{ID: members[0].ID, HardState: HardState{Term: 1, Commit: 1}, Snapshot: &SnapshotMetadata{
		Index: 1, Term: 1, Position: block.Origin, Configuration: Configuration{History: 1, Index: 1, Members: members},
	}})
	requireNoError(t, d.flushWrites())
	return d
}

func (d *testDisk) getPaths() Paths { return Paths{Directory: d.directory, Witness: d.witnessPath} }

func (d *testDisk) stageEntry(term, index uint64, size int) {
	entry := &raftpb.Entry{Term: &term, Index: &index}
	if size > 0 {
		entry.Data = bytes.Repeat([]byte{byte(index) | 1}, size)
	}
	d.stageWrite(Write{
		Entries: []*raftpb.Entry{entry}, HardState: HardState{Term: term, Commit: index},
	})
}

func (d *testDisk) appendEntries(count, size int) {
	for range count {
		d.stageEntry(max(d.log.HardState.Term, 2), d.log.getLastIndex()+1, size)
		requireNoError(d.t, d.flushWrites())
	}
}

// loadState returns what a restarted voter reads, and whether it trusts it.
func (d *testDisk) loadState() (DiskState, bool) {
	reopened, state, err := openDisk(d.getPaths())
	requireNoError(d.t, err)
	requireNoError(d.t, reopened.Close())
	return state, state.Damage == nil && checkWitness(state.Witness, &state.Log) == nil
}

func (d *testDisk) readLastSegment() (path string, content []byte) {
	paths, err := listSegments(d.getWALDirectory())
	requireNoError(d.t, err)
	content, err = os.ReadFile(paths[len(paths)-1])
	requireNoError(d.t, err)
	return paths[len(paths)-1], content
}

func (d *testDisk) matchesLog(actual Log) bool {
	return actual.Snapshot.Index == d.log.Snapshot.Index && actual.HardState.Term == d.log.HardState.Term &&
		actual.HardState.Vote == d.log.HardState.Vote &&
		slices.EqualFunc(actual.Entries, d.log.Entries, func(a, b *raftpb.Entry) bool {
			return a.GetTerm() == b.GetTerm() && a.GetIndex() == b.GetIndex() && bytes.Equal(a.GetData(), b.GetData())
		})
}

func (d *testDisk) assertRecoversLog() {
	d.t.Helper()
	requireNoError(d.t, d.Close())
	if state, isTrusted := d.loadState(); !isTrusted || !d.matchesLog(state.Log) {
		d.t.Fatalf("recovered index %d with witness %+v and damage %v, expected index %d",
			state.Log.getLastIndex(), state.Witness, state.Damage, d.log.getLastIndex())
	}
}

func TestDiskPurgesCompactedSegments(t *testing.T) {
	d := createTestDisk(t)
	d.appendEntries(30, 1<<20)
	// The snapshot is at the end of a truncation, whose old suffix must not return.
	d.stageEntry(3, 29, 0)
	requireNoError(t, d.flushWrites())
	snapshot := d.log.Snapshot
	snapshot.Index, snapshot.Term = 29, 3
	d.stageWrite(Write{Snapshot: &snapshot})
	requireNoError(t, d.flushWrites())
	if paths, err := listSegments(d.getWALDirectory()); err != nil || len(paths) != 1 {
		t.Errorf("segments = %v (error %v), expected one", paths, err)
	}
	d.assertRecoversLog()
}

func TestDiskRecoversFromFailedWrite(t *testing.T) {
	d := createTestDisk(t)
	d.appendEntries(3, 100)
	// Without its directory, the WAL can start neither a segment nor a generation.
	movedDirectory := d.directory + ".moved"
	requireNoError(t, os.Rename(d.directory, movedDirectory))
	requireNoError(t, os.WriteFile(d.directory, nil, 0o600))
	d.stageEntry(2, 5, walSegmentBytes+1<<20)
	for range 2 {
		if d.flushWrites() == nil {
			t.Fatal("flushWrites succeeded without a directory")
		}
	}
	if record, err := readWitness(d.witnessPath); err != nil || record.Acknowledged.Index != 4 {
		t.Errorf("witness = %+v (error %v), expected index 4", record, err)
	}
	requireNoError(t, errors.Join(os.Remove(d.directory), os.Rename(movedDirectory, d.directory), d.flushWrites()))
	d.appendEntries(2, 100)
	d.assertRecoversLog()
}

func TestFlippedBitIsDetectedOrHarmless(t *testing.T) {
	d := createTestDisk(t)
	d.appendEntries(1, 0)
	d.appendEntries(2, 10)
	requireNoError(t, d.Close())
	segmentPath, segment := d.readLastSegment()
	requireNoError(t, os.Truncate(segmentPath, int64(len(bytes.TrimRight(segment, "\x00"))+32)))
	for _, path := range []string{segmentPath, filepath.Join(d.directory, snapshotFileName)} {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		for bit := range len(content) * 8 {
			overwriteBytes(t, path, bit/8, []byte{content[bit/8] ^ 1<<(bit%8)})
			if state, isTrusted := d.loadState(); isTrusted && !d.matchesLog(state.Log) {
				t.Errorf("%s: flipped bit %d changed the log undetected", filepath.Base(path), bit)
			}
			overwriteBytes(t, path, bit/8, content[bit/8:][:1])
		}
	}
	if state, isTrusted := d.loadState(); !isTrusted {
		t.Errorf("the restored files are not trusted: %v", state.Damage)
	}
}

func overwriteBytes(t *testing.T, path string, offset int, data []byte) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	requireNoError(t, err)
	_, err = file.WriteAt(data, int64(offset))
	requireNoError(t, errors.Join(err, file.Close()))
}

// The interrupted write starts a new term and truncates acknowledged entries.
// Every subset of its sectors may have reached the disk.
func TestTornWriteIsNotDamage(t *testing.T) {
	const sectorSize, sectorCount = 512, 6
	d := createTestDisk(t)
	d.appendEntries(4, 10)
	path, before := d.readLastSegment()
	d.stageEntry(3, 3, 900)
	d.stageEntry(3, 4, 1500)
	requireNoError(t, errors.Join(d.retractWitness(), d.saveLog(), d.Close()))
	_, after := d.readLastSegment()

	for subset := range 1 << sectorCount {
		torn := slices.Clone(before[:sectorCount*sectorSize])
		for sector := range sectorCount {
			if subset>>sector&1 == 1 {
				copy(torn[sector*sectorSize:][:sectorSize], after[sector*sectorSize:])
			}
		}
		overwriteBytes(t, path, 0, torn)
		if state, isTrusted := d.loadState(); !isTrusted {
			t.Errorf("sectors %06b: log at %+v is not trusted, damage %v", subset, state.Log.HardState, state.Damage)
		}
	}
}

func TestTornWitnessSlotIsNotDamage(t *testing.T) {
	for slot := range witnessSlotCount {
		d := createTestDisk(t)
		d.appendEntries(3, 10)
		overwriteBytes(t, d.witnessPath, slot*witnessSlotSize+5, make([]byte, 100))
		d.assertRecoversLog()
	}
}

func TestCopiedDirectoryNeedsVouch(t *testing.T) {
	d := createTestDisk(t)
	d.appendEntries(3, 10)
	if Vouch(d.getPaths()) == nil {
		t.Error("Vouch succeeded on an open directory")
	}
	replaceByCopy := func() {
		backup := d.directory + ".copy"
		requireNoError(
			t,
			errors.Join(
				os.CopyFS(backup, os.DirFS(d.directory)),
				os.RemoveAll(d.directory),
				os.Rename(backup, d.directory),
			),
		)
	}
	requireNoError(t, d.Close())
	replaceByCopy()
	if _, isTrusted := d.loadState(); isTrusted {
		t.Error("a copied directory is trusted")
	}
	requireNoError(t, Vouch(d.getPaths()))
	if state, _ := d.loadState(); state.Witness.Permission != PermissionVouched || !d.matchesLog(state.Log) {
		t.Errorf("witness = %+v, expected PermissionVouched and the whole log", state.Witness)
	}
	replaceByCopy()
	if state, isTrusted := d.loadState(); isTrusted || state.Witness.Permission == PermissionVouched {
		t.Error("Vouch applies to a later copy")
	}
}

// A voter has such a log after it has installed a snapshot.
func TestLogWithoutEntriesKeepsTermAndVote(t *testing.T) {
	d := createTestDisk(t)
	snapshot, vote := d.log.Snapshot, d.log.ID
	snapshot.Index, snapshot.Term = 50, 3
	d.stageWrite(Write{
		ID: d.log.ID, Snapshot: &snapshot, HardState: HardState{Term: 3, Vote: vote, Commit: 50},
	})
	requireNoError(t, d.flushWrites())
	d.assertRecoversLog()
}

// The simulations use Log.Apply as their disk, so the files must agree with it.
func TestDiskRecoversRandomWrites(t *testing.T) {
	for seed := range uint64(20) {
		t.Log("seed", seed)
		random, d := rand.New(rand.NewPCG(seed, 0)), createTestDisk(t)
		for range random.IntN(12) {
			snapshot, state := d.log.Snapshot, d.log.HardState
			retainedCount := random.Uint64N(uint64(len(d.log.Entries)) + 1)
			switch random.IntN(6) {
			case 0: // A vote.
				d.stageWrite(Write{HardState: HardState{Term: state.Term + 1, Vote: 1 + random.Uint64N(5)}})
			case 1: // A truncation.
				d.stageEntry(state.Term+1, snapshot.Index+retainedCount+1, 0)
			case 2: // A compaction.
				snapshot.Index += retainedCount
				snapshot.Term = d.log.getTerm(snapshot.Index)
				d.stageWrite(Write{Snapshot: &snapshot})
			case 3: // A received snapshot.
				snapshot.Index += 100
				d.stageWrite(Write{ID: d.log.ID, Snapshot: &snapshot, HardState: state})
			default:
				d.stageEntry(state.Term, d.log.getLastIndex()+1, 100)
			}
			if random.IntN(2) == 0 {
				requireNoError(t, d.flushWrites())
			}
		}
		requireNoError(t, d.flushWrites())
		d.assertRecoversLog()
	}
}
