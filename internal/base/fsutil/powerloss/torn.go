package powerloss

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// sectorSize is the unit that a disk writes atomically.
const sectorSize = 512

// WriteTornImage is WriteImage with every unsynced directory entry, half of the unsynced
// sectors of each file, and either of its sizes.
func (s *Snapshot) WriteTornImage(t testing.TB, seed uint64) (directory string) {
	t.Helper()
	torn := &Snapshot{root: s.root, states: maps.Clone(s.states)}
	random, isVisited := rand.New(rand.NewPCG(seed, 0)), map[*inode]bool{}
	for pending := []*inode{s.root}; len(pending) > 0; pending = pending[1:] {
		next, state := pending[0], s.states[pending[0]]
		for _, name := range slices.Sorted(maps.Keys(state.current.entries)) {
			pending = append(pending, state.current.entries[name])
		}
		if !next.mode.IsDir() && !isVisited[next] && !state.isContentDurable() {
			state.durable, isVisited[next] = state.tearContent(random), true
			torn.states[next] = state
		}
	}
	return torn.WriteImage(t, KeepEntries)
}

func (s inodeState) isContentDurable() bool {
	return s.durable.size == s.current.size && maps.Equal(s.durable.extents, s.current.extents)
}

// tearContent takes each sector from either version. A sector that the chosen version lacks reads as zeros.
func (s inodeState) tearContent(random *rand.Rand) version {
	versions := [...]version{s.durable, s.current}
	sectors := [...]map[int64]string{s.durable.splitSectors(), s.current.splitSectors()}
	offsets := slices.Sorted(maps.Keys(sectors[0]))
	offsets = slices.AppendSeq(offsets, maps.Keys(sectors[1]))
	slices.Sort(offsets)
	torn := version{size: versions[random.IntN(2)].size, extents: map[int64]string{}}
	for _, offset := range slices.Compact(offsets) {
		torn.extents[offset] = sectors[random.IntN(2)][offset]
	}
	return torn
}

// splitSectors relies on extents starting at a block of the file system.
func (v version) splitSectors() map[int64]string {
	sectors := map[int64]string{}
	for start, data := range v.extents {
		for offset := 0; offset < len(data); offset += sectorSize {
			sectors[start+int64(offset)] = data[offset:min(offset+sectorSize, len(data))]
		}
	}
	return sectors
}
