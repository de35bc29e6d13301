package consensus

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

var searchDepth = flag.Int("search-depth", 2, "number of actions in each history of TestDiskFaultSearch")

const (
	searchSectorSize = 512
	// searchSegmentBytes makes a history of a few entries span several segments.
	searchSegmentBytes = 4 * searchSectorSize
)

// searchActions are what can happen to the follower a. Each term has one leader, b.
var searchActions = []struct {
	name string
	run  func(*searchVoter)
}{
	{"append", func(v *searchVoter) { v.sendEntries(v.getLastIndex(), v.term, v.term) }},
	{"new term", func(v *searchVoter) { v.startTerm(); v.sendMessage(raftpb.MsgHeartbeat, &raftpb.Message{}) }},
	{"vote", (*searchVoter).requestVote},
	{"replace tail", func(v *searchVoter) { v.replaceTail(v.getLastIndex()-2, false) }},
	{"replace tail by older term", func(v *searchVoter) { v.replaceTail(v.getLastIndex()-1, true) }},
	{"snapshot", (*searchVoter).sendSnapshot},
	{"restart", (*searchVoter).restartProcess},
}

// directoryImage maps each path in a Raft directory, except the identity file, to its content.
type directoryImage map[string][]byte

// searchVoter drives the production Core and disk of one voter. It derives what the
// voter has promised from the voter's responses alone, and never reads the witness.
type searchVoter struct {
	t       *testing.T
	paths   Paths
	members []Member
	core    *Core
	disk    *disk
	// images holds the directory after each flush, oldest first.
	images []directoryImage

	// term is the leader's. hasSentEntries: its log is fixed for that term.
	term           uint64
	hasSentEntries bool
	// entryTerms[i] is the term of the acknowledged entry i. Those up to commitIndex are committed.
	entryTerms   []uint64
	commitIndex  uint64
	promisedTerm uint64
	promisedVote uint64
}

func (v *searchVoter) getLastIndex() uint64 { return uint64(len(v.entryTerms) - 1) }

func (v *searchVoter) buildCore(state DiskState) *Core {
	config := CoreConfig{Name: "a", InitialMembers: v.members, Rand: rand.New(rand.NewPCG(1, 1))}
	core, err := NewCore(config, state, block.Origin, 0)
	requireNoError(v.t, err)
	return core
}

func (v *searchVoter) buildSnapshotMetadata(index, term uint64) SnapshotMetadata {
	configuration := Configuration{History: 1, Index: 1, Members: v.members}
	return SnapshotMetadata{Index: index, Term: term, Position: block.Origin, Configuration: configuration}
}

func (v *searchVoter) readDisk() DiskState {
	opened, state, err := openDisk(v.paths)
	requireNoError(v.t, err)
	requireNoError(v.t, opened.Close())
	return state
}

func (v *searchVoter) startProcess(adjustState func(*DiskState)) {
	opened, state, err := openDisk(v.paths)
	requireNoError(v.t, err)
	adjustState(&state)
	v.disk, v.core = opened, v.buildCore(state)
	if v.core.log == nil {
		v.t.Fatalf("an intact disk is not trusted: %s", v.core.Status().Reason)
	}
	v.core.activateVoter()
	v.dispatchEffects()
}

func (v *searchVoter) restartProcess() {
	requireNoError(v.t, v.disk.Close())
	v.startProcess(func(*DiskState) {})
}

// flushWrites also requires that a crash after any step leaves a trusted disk.
func (v *searchVoter) flushWrites() {
	for i, runStep := range v.disk.listFlushSteps() {
		requireNoError(v.t, runStep())
		reader := &disk{directory: v.paths.Directory, lock: v.disk.lock}
		state, err := reader.readState(v.paths)
		requireNoError(v.t, err)
		if core := v.buildCore(state); core.log == nil && len(v.images) > 0 {
			v.t.Fatalf("a crash after step %d leaves an untrusted disk: %s", i, core.Status().Reason)
		}
	}
}

// dispatchEffects returns the last Raft message that the voter sent.
func (v *searchVoter) dispatchEffects() (response *raftpb.Message) {
	for {
		effects := v.core.TakeEffects()
		for _, message := range effects.Messages {
			if message.Payload[0] == kindRaft {
				_, decoded, err := decodeRaftMessage(wire.NewReader(message.Payload[1:]))
				requireNoError(v.t, err)
				response = decoded
			}
		}
		if len(effects.Writes) == 0 {
			return response
		}
		for _, write := range effects.Writes {
			v.disk.stageWrite(write)
		}
		v.flushWrites()
		v.images = append(v.images, v.readImage())
		v.core.CompleteWrites(0, len(effects.Writes))
	}
}

func (v *searchVoter) sendMessage(kind raftpb.MessageType, message *raftpb.Message) {
	message.Type, message.From, message.To, message.Term = &kind, &v.members[1].ID, &v.members[0].ID, new(v.term)
	requireNoError(v.t, v.core.Receive(0, "b", encodeRaftMessage(1, message)))
	if response := v.dispatchEffects(); response == nil || response.GetReject() {
		v.t.Fatalf("response to %v = %v, expected an acceptance", message, response)
	}
	if v.promisedTerm != v.term {
		v.promisedTerm, v.promisedVote = v.term, 0
	}
}

// startTerm skips a term, so that an unused one is left for replaceTail.
func (v *searchVoter) startTerm() { v.term, v.hasSentEntries = v.term+2, false }

func (v *searchVoter) requestVote() {
	v.startTerm()
	v.sendMessage(raftpb.MsgVote, &raftpb.Message{Index: new(v.getLastIndex()), LogTerm: new(v.term - 1)})
	v.promisedVote = v.members[1].ID
}

func (v *searchVoter) sendEntries(previousIndex uint64, terms ...uint64) {
	message := &raftpb.Message{Index: &previousIndex, LogTerm: new(v.entryTerms[previousIndex])}
	for i, term := range terms {
		data := bytes.Repeat([]byte{byte(term)}, searchSectorSize*3/4)
		message.Entries = append(
			message.Entries,
			&raftpb.Entry{Term: &term, Index: new(previousIndex + 1 + uint64(i)), Data: data},
		)
	}
	v.sendMessage(raftpb.MsgApp, message)
	v.entryTerms, v.hasSentEntries = append(v.entryTerms[:previousIndex+1], terms...), true
}

// replaceTail sends one entry after keptIndex, of the leader's term or an older one.
func (v *searchVoter) replaceTail(keptIndex uint64, isOlderTerm bool) {
	if v.hasSentEntries {
		v.startTerm()
	}
	if keptIndex < v.commitIndex || keptIndex > v.getLastIndex() {
		keptIndex = v.commitIndex
	}
	term := v.term
	if isOlderTerm {
		term = v.entryTerms[keptIndex] | 1
	}
	if keptIndex < v.getLastIndex() && v.entryTerms[keptIndex+1] == term {
		term = v.term
	}
	v.sendEntries(keptIndex, term)
}

// sendSnapshot commits, at the first uncommitted index, an entry that the voter lacks.
func (v *searchVoter) sendSnapshot() {
	if v.hasSentEntries {
		v.startTerm()
	}
	v.commitIndex++
	v.sendMessage(
		raftpb.MsgSnap,
		&raftpb.Message{Snapshot: v.buildSnapshotMetadata(v.commitIndex, v.term).buildSnapshot()},
	)
	v.entryTerms, v.hasSentEntries = append(v.entryTerms[:v.commitIndex], v.term), true
}

// findBrokenPromise returns what log lacks, or "".
func (v *searchVoter) findBrokenPromise(log Log) string {
	state := log.HardState
	if state.Term < v.promisedTerm || state.Term == v.promisedTerm && state.Vote != v.promisedVote {
		return fmt.Sprintf("term %d and vote %d", v.promisedTerm, v.promisedVote)
	}
	for index := log.Snapshot.Index + 1; index <= v.getLastIndex(); index++ {
		if index > log.getLastIndex() || log.Entries[index-log.Snapshot.Index-1].GetTerm() != v.entryTerms[index] {
			return fmt.Sprintf("entry %d of term %d", index, v.entryTerms[index])
		}
	}
	return ""
}

func (v *searchVoter) readImage() directoryImage {
	paths, err := filepath.Glob(filepath.Join(v.paths.Directory, walDirectoryPrefix+"*", "*.wal"))
	requireNoError(v.t, err)
	image := directoryImage{}
	for _, path := range append(paths, filepath.Join(v.paths.Directory, snapshotFileName)) {
		image[path], err = os.ReadFile(path)
		requireNoError(v.t, err)
	}
	return image
}

// clearDirectory keeps the identity file, as a rollback in place does.
func (v *searchVoter) clearDirectory() {
	paths, err := filepath.Glob(filepath.Join(v.paths.Directory, walDirectoryPrefix+"*"))
	for _, path := range append(paths, filepath.Join(v.paths.Directory, snapshotFileName)) {
		err = errors.Join(err, os.RemoveAll(path))
	}
	requireNoError(v.t, err)
}

func (v *searchVoter) writeFile(path string, content []byte) {
	requireNoError(v.t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.RemoveAll(path)))
	if content != nil {
		requireNoError(v.t, os.WriteFile(path, content, 0o600))
	}
}

// listDamagedFiles returns every faulty version of the file at path in image, by description.
func (v *searchVoter) listDamagedFiles(image directoryImage, path string) map[string][]byte {
	content := image[path]
	versions := map[string][]byte{"removed": nil}
	for start := 0; start < len(bytes.TrimRight(content, "\x00")); start += searchSectorSize {
		sector := start / searchSectorSize
		versions[fmt.Sprint("truncated at sector ", sector)] = content[:start]
		for name, value := range map[string]byte{"zeroed": 0, "overwritten": 0xa5} {
			damaged := slices.Clone(content)
			copy(damaged[start:], bytes.Repeat([]byte{value}, searchSectorSize))
			versions[fmt.Sprint(name, " in sector ", sector)] = damaged
		}
	}
	for i, other := range v.images {
		if other[path] != nil && !bytes.Equal(other[path], content) {
			versions[fmt.Sprint("from flush ", i)] = other[path]
		}
	}
	return versions
}

// visitFaults puts the directory in the state after each flush, intact and then with
// each fault in each one file, and calls visit every time.
func (v *searchVoter) visitFaults(visit func(fault string)) {
	for i, image := range v.images {
		v.clearDirectory()
		for path, content := range image {
			v.writeFile(path, content)
		}
		rollback := fmt.Sprintf("directory from flush %d of %d", i, len(v.images)-1)
		visit(rollback)
		for _, path := range slices.Sorted(maps.Keys(image)) {
			for description, content := range v.listDamagedFiles(image, path) {
				v.writeFile(path, content)
				visit(fmt.Sprintf("%s, %s %s", rollback, strings.TrimPrefix(path, v.paths.Directory), description))
			}
			v.writeFile(path, image[path])
		}
	}
}

// searchHistory runs the actions at the given indexes and checks every fault after them.
func searchHistory(t *testing.T, root string, history []int) (stateCount int) {
	requireNoError(t, os.RemoveAll(root))
	v := &searchVoter{
		t: t, paths: Paths{Directory: filepath.Join(root, "raft"), Witness: filepath.Join(root, "witness")},
		members: assignInitialIDs([]Member{buildTestMember("a"), buildTestMember("b"), buildTestMember("c")}),
		term:    2, entryTerms: []uint64{0, 1}, commitIndex: 1,
	}
	v.startProcess(func(state *DiskState) {
		state.Witness = Witness{ID: v.members[0].ID}
		state.Log = Log{ID: v.members[0].ID, HardState: HardState{Term: 1}, Snapshot: v.buildSnapshotMetadata(1, 1)}
	})
	v.sendEntries(1, v.term, v.term)
	var names []string
	for _, index := range history {
		searchActions[index].run(v)
		names = append(names, searchActions[index].name)
	}
	v.restartProcess()
	requireNoError(t, v.disk.Close())
	isReported := false
	v.visitFaults(func(fault string) {
		stateCount++
		state := v.readDisk()
		if lost := v.findBrokenPromise(state.Log); lost != "" && !isReported && v.buildCore(state).log != nil {
			isReported = true
			t.Errorf("after %q and a restart, with %s: the voter votes without %s", names, fault, lost)
		}
	})
	return stateCount
}

// TestDiskFaultSearch checks every history of up to searchDepth actions. It must not
// be parallel, because it changes the segment size.
func TestDiskFaultSearch(t *testing.T) {
	setSegmentSize()
	wal.SegmentSizeBytes = searchSegmentBytes
	t.Cleanup(func() { wal.SegmentSizeBytes = walSegmentBytes })
	root, err := os.MkdirTemp("/dev/shm", "epilog-search") // Syncs are free there.
	if err != nil {
		root = t.TempDir()
	}
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(root)) })

	historyCount, stateCount := 0, 0
	for histories := [][]int{nil}; len(histories) > 0; histories = histories[1:] {
		historyCount, stateCount = historyCount+1, stateCount+searchHistory(t, root, histories[0])
		for index := 0; index < len(searchActions) && len(histories[0]) < *searchDepth; index++ {
			histories = append(histories, append(slices.Clone(histories[0]), index))
		}
	}
	t.Logf("%d histories, %d faulty disks", historyCount, stateCount)
}
