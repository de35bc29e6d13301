package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

func flipBit(t *testing.T, path string, offset int) {
	t.Helper()
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte{data[offset%len(data)] ^ 1<<(offset%8)}, int64(offset%len(data)))
	requireNoError(t, errors.Join(err, file.Close()))
}

// checkNothingWrongIsServed requires every read to be correct unless the view reports damage.
func checkNothingWrongIsServed(t *testing.T, s *Store, m *model) {
	t.Helper()
	view := s.Acquire()
	defer view.Release()
	expected := m.states[view.Position().Index].listItems(kv.User, kv.Range{})
	if m.random.IntN(2) == 0 {
		for _, item := range expected {
			value, _, found := view.Get(item.Key)
			if view.Err() == nil && (!found || !slices.Equal(value.Decode(), item.Value)) {
				t.Fatalf("Get(%q) = %q, %v, expected %q", item.Key, value.Decode(), found, item.Value)
			}
		}
	}
	if actual := slices.Collect(view.Scan(kv.User, kv.Range{})); view.Err() == nil {
		requireItems(t, "Scan", actual, expected)
	}
}

func TestDamagedFileIsNeverServedAndIsRepaired(t *testing.T) {
	t.Parallel()
	m, source := newModel(7), openStore(t, Options{Directory: t.TempDir()})
	checkpoint := addCertifiedCheckpoint(t, source, m, 25)
	m.extendLog(8, false)
	applyLog(t, source, m)
	damages := []func(path string){
		func(path string) { flipBit(t, path, m.random.Int()) },
		func(path string) { flipBit(t, path, m.random.Int()) },
		func(path string) { requireNoError(t, os.Truncate(path, 0)) },
		func(path string) { requireNoError(t, os.Remove(path)) },
	}
	for _, path := range append(listFiles(t, source.options.Directory, "*/*/*"), source.disk.getPath(catalogName)) {
		name, err := filepath.Rel(source.options.Directory, path)
		requireNoError(t, err)
		for i := range 2 * len(damages) {
			s := openStore(t, Options{Directory: copyDirectory(t, source.options.Directory), Voter: true})
			damages[i/2](filepath.Join(s.options.Directory, name))
			if i%2 == 0 {
				s = reopenStore(t, s)
			}
			checkNothingWrongIsServed(t, s, m)
			if err := checkWatch(t, s, m, WatchOptions{}, false); !errors.Is(err, ErrCompacted) &&
				!errors.Is(err, ErrCorrupt) {
				requireNoError(t, err)
			}

			// The first step detects the damage, and the second repairs what it can.
			scrub := scrubber{store: s}
			requireNoError(t, errors.Join(scrub.runStep(t.Context()), scrub.runStep(t.Context())))
			isChunk := slices.ContainsFunc(checkpoint.Manifest.Chunks, func(info ChunkInfo) bool {
				return getChunkPath("", info.Hash) == filepath.Base(name)
			})
			requireEqual(t, "damage remains in "+name, s.CheckIntegrity() != nil, isChunk)
			if isChunk && i%4 < 2 && !s.NeedsSnapshot() {
				requireEqual(t, "damaged chunks", len(s.ListDamagedChunks()), 1)
				hash := s.ListDamagedChunks()[0].Hash
				data, err := readChunk(source, hash)
				requireNoError(t, errors.Join(err, s.RepairChunk(hash, data), s.CheckIntegrity()))
			} else if isChunk {
				installer, count, err := transferChunks(source, s, checkpoint, nil)
				requireNoError(t, errors.Join(err, installer.Finish(t.Context(), nil)))
				requireEqual(t, "transferred chunks", count, 1)
			}
			applyLog(t, s, m)
			checkHead(t, s, m)
			requireNoError(t, s.Close())
		}
	}
}

func TestCertificateMismatchIsDamage(t *testing.T) {
	t.Parallel()
	for _, isCheckpointFirst := range []bool{false, true} {
		m, s := newModel(1), openStore(t, Options{Directory: t.TempDir()})
		m.extendLog(5, true)
		applyLog(t, s, m)
		if isCheckpointFirst {
			writePendingCheckpoint(t, s)
		}
		requireNoError(t,
			s.Apply(m.sealRandomBlock(block.Body{
				Certificate: &block.CheckpointAttestation{Sequence: 5, ManifestHash: block.Hash{1}},
			})))
		writePendingCheckpoint(t, s)
		requireNoError(t, (&scrubber{store: s}).runStep(t.Context()))
		if _, isCertified := s.CertifiedCheckpoint(); isCertified || s.CheckIntegrity() == nil ||
			reopenStore(t, s).CheckIntegrity() == nil {
			t.Errorf("isCheckpointFirst=%v: the mismatch is not reported, or not after a restart", isCheckpointFirst)
		}
	}
}

func TestOpenRefusesNewerFormat(t *testing.T) {
	t.Parallel()
	s := openStore(t, Options{Directory: t.TempDir()})
	addCertifiedCheckpoint(t, s, newModel(1), 5)
	requireNoError(t,
		errors.Join(s.Close(), s.disk.writeFile(s.disk.getPath(catalogName), sealEnvelope(formatVersion+1, nil))))
	expected := listFiles(t, s.options.Directory, "*/*/*")
	if _, err := Open(s.options); !errors.Is(err, ErrUnknownVersion) {
		t.Errorf("Open error = %v, expected ErrUnknownVersion", err)
	}
	requireEqual(t, "files", listFiles(t, s.options.Directory, "*/*/*"), expected)
}

func TestSystemRecordsOutliveTheirFile(t *testing.T) {
	t.Parallel()
	s, chain := openStore(t, Options{Directory: t.TempDir()}), blocktest.NewChain()
	expected := kv.Op{Kind: kv.Put, Space: kv.System, Key: []byte("token/a"), Value: []byte("record")}
	applyOps(t, s, chain, []kv.Op{expected}, true)
	writePendingCheckpoint(t, s)
	view := s.Acquire()
	found, _ := view.GetItem(kv.System, expected.Key)
	items := append(slices.Collect(view.Scan(kv.System, kv.Range{})), found)
	for _, path := range listFiles(t, s.options.Directory, "*/chunks/*") {
		requireNoError(t, os.Truncate(path, 0))
	}
	var actual string
	requireNoError(t, view.CatchFault(func() {
		for _, item := range items {
			actual += string(item.Key) + string(item.Value)
		}
	}))
	requireEqual(t, "records", actual, "token/arecordtoken/arecord")
}
