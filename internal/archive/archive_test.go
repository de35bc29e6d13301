package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/chunk"
)

func openDirectory(t testing.TB) *Archive {
	archive, err := Open(t.TempDir())
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, archive.objects.Prepare(t.Context()))
	return archive
}

func listKind(t testing.TB, archive *Archive, kind kind) []object {
	objects, err := archive.listObjects(t.Context(), kind, block.Position{})
	testutil.RequireNoError(t, err)
	return objects
}

func formatChange(change *Change) string {
	return fmt.Sprintf("%d %d %q %s %x", change.Index, change.Time.UnixNano(), change.Author, change.Action,
		hashKey(change.value))
}

// listExpectedChanges returns the changes of key after index, newest first.
func (c *modelCluster) listExpectedChanges(key string, afterIndex uint64) (expected []string) {
	isKnownAbsent := false
	for _, transaction := range c.transactions {
		change := Change{Index: transaction.Index, Time: time.Unix(0, transaction.time), Author: transaction.Author}
		for _, op := range transaction.Ops {
			if op.Range().Contains([]byte(key)) {
				change.Action = map[kv.OpKind]Action{
					kv.Put: ActionPut, kv.Delete: ActionDelete, kv.DeleteRange: ActionDeleteRange,
				}[op.Kind]
				change.value = op.Value
			}
		}
		if change.Action != "" && change.Index > afterIndex {
			if change.Action == ActionPut || !isKnownAbsent {
				expected = append(expected, formatChange(&change))
			}
			isKnownAbsent = change.Action != ActionPut
		}
	}
	slices.Reverse(expected)
	return expected
}

func findChanges(t *testing.T, archive *Archive, query Query) (history *History, changes []string) {
	t.Helper()
	query.NeedsValues = true
	history, err := archive.FindChanges(t.Context(), query)
	testutil.RequireNoError(t, err)
	for i := range history.Changes {
		history.Changes[i].value, err = history.ReadValue(t.Context(), &history.Changes[i])
		testutil.RequireNoError(t, err)
		changes = append(changes, formatChange(&history.Changes[i]))
	}
	return history, changes
}

func (c *modelCluster) requireHistories(archive *Archive) {
	c.t.Helper()
	for _, key := range modelKeys {
		expected := c.listExpectedChanges(key, 0)
		history, actual := findChanges(c.t, archive, Query{Key: []byte(key)})
		if !slices.Equal(actual, expected) || len(history.Gaps)+len(history.IncompleteIndexes) > 0 {
			c.t.Fatalf("key %q has %d changes, gaps %v and incomplete indexes %v, expected %d changes:\n%q\n%q", key,
				len(actual), history.Gaps, history.IncompleteIndexes, len(expected), actual, expected)
		}
		limit := 1 + c.random.IntN(len(expected)/4)
		if history, actual = findChanges(c.t, archive, Query{Key: []byte(key), Limit: limit}); !history.HasMore ||
			!slices.Equal(actual, expected[:limit]) {
			c.t.Fatalf("the newest %d changes of key %q are %q, expected %q", limit, key, actual, expected[:limit])
		}
	}
}

// replayItems returns the user items of the backup that a restore to target would get.
func replayItems(t *testing.T, archive *Archive, target Target) (header backup.Header, items []string, err error) {
	var file bytes.Buffer
	err = archive.Replay(t.Context(), target, t.TempDir(), func(header backup.Header, view *store.View) error {
		return backup.Write(&file, header, view)
	})
	if err != nil {
		return header, nil, err
	}
	summary, err := store.ReadBackup(&file, func(_ kv.Space, record *chunk.Record) error {
		items = append(items, formatItem(record.BuildItem(record.Value.Data)))
		return nil
	})
	return summary.Header, items, err
}

func formatItem(item kv.Item) string {
	return fmt.Sprintf("%q %d %d %d %x", item.Key, item.CreateIndex, item.ModIndex, item.Version, hashKey(item.Value))
}

func (c *modelCluster) requireReplay(archive *Archive, target Target, expectedIndex uint64) {
	c.t.Helper()
	var model kvtest.Model
	for _, transaction := range c.transactions {
		if transaction.Index <= expectedIndex {
			model = model.ApplyOps(transaction.Index, transaction.Ops)
		}
	}
	var expected []string
	for item := range model.Scan(kv.User, kv.Range{}) {
		expected = append(expected, formatItem(item))
	}
	header, actual, err := replayItems(c.t, archive, target)
	if err != nil || header.Index != expectedIndex || !slices.Equal(actual, expected) {
		c.t.Fatalf("%v has index %d, items %q and error %v, expected index %d and items %q", target, header.Index,
			actual, err, expectedIndex, expected)
	}
}

// requireRandomReplays selects states from the block with firstSequence on, by index and by time.
func (c *modelCluster) requireRandomReplays(archive *Archive, firstSequence uint64, count int) {
	c.t.Helper()
	candidates := c.blocks[firstSequence-1 : len(c.blocks)-1]
	for range count {
		chosen := candidates[c.random.IntN(len(candidates))]
		index := max(chosen.PreviousIndex+c.random.Uint64N(chosen.Index-chosen.PreviousIndex+1), candidates[0].Index)
		c.requireReplay(archive, Target{Index: index}, index)
		c.requireReplay(archive, Target{Time: time.Unix(0, chosen.Time+1)}, chosen.Index)
		c.requireReplay(archive, Target{Time: time.Unix(0, c.blocks[chosen.Sequence].Time)}, chosen.Index)
	}
	c.requireReplay(archive, Target{}, c.chain.Head.Index)
}

// Two archivers with different intervals take turns, crash and lag, so their segments and indexes overlap.
func TestOverlappingArchiversMatchTheModel(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			cluster, archive := newModelCluster(t, seed), openDirectory(t)
			intervals := []time.Duration{time.Second, 2300 * time.Millisecond}
			receivers := []*logReceiver{
				cluster.newReceiver(archive, intervals[0]), cluster.newReceiver(archive, intervals[1]),
			}
			cluster.commitRandomBlocks(20)
			cluster.archiveCheckpoint(receivers[0])
			firstSequence := cluster.chain.Head.Sequence
			for range 20 {
				cluster.commitRandomBlocks(1 + cluster.random.IntN(40))
				switch i := cluster.random.IntN(2); cluster.random.IntN(4) {
				case 0:
					_ = receivers[i].followOnce(t.Context())
					receivers[i] = cluster.newReceiver(archive, intervals[i])
				case 1:
					cluster.archiveCheckpoint(receivers[i])
				default:
					cluster.archiveLog(receivers[i])
				}
			}
			cluster.archiveLog(receivers[0])
			if len(listKind(t, archive, kindSmallIndex)) == 0 || len(listKind(t, archive, kindGap)) > 0 {
				t.Error("the archive has no index, or a gap")
			}
			cluster.requireHistories(archive)
			cluster.requireRandomReplays(archive, firstSequence, 5)
		})
	}
}

func TestEqualArchiversStoreEachObjectOnce(t *testing.T) {
	cluster, archive := newModelCluster(t, 1), openDirectory(t)
	first, second := cluster.newReceiver(archive, time.Second), cluster.newReceiver(archive, time.Second)
	cluster.commitRandomBlocks(50)
	cluster.archiveLog(first)
	expected := listKind(t, archive, kindSegment)
	cluster.archiveLog(second)
	if actual := listKind(t, archive, kindSegment); !slices.Equal(actual, expected) {
		t.Errorf("the archive has %d segments, expected the same %d", len(actual), len(expected))
	}
}

func TestGapIsRecordedAndReported(t *testing.T) {
	cluster, archive := newModelCluster(t, 2), openDirectory(t)
	receiver := cluster.newReceiver(archive, time.Second)
	cluster.archiveCheckpoint(receiver)
	cluster.commitRandomBlocks(30)
	cluster.archiveLog(receiver)
	before := cluster.chain.Head
	cluster.commitRandomBlocks(30)
	staged := cluster.drawFragment()
	cluster.commitBody(&block.Body{Fragments: []block.Fragment{staged}})
	skipped := cluster.chain.Head
	cluster.firstSequence = skipped.Sequence + 1
	last := block.Fragment{StagingID: staged.StagingID, Ops: []kv.Op{blocktest.Put("a", "end of a value")}}
	cluster.open.FragmentCount, cluster.open.Hash = cluster.open.FragmentCount+1, last.ExtendHash(cluster.open.Hash)
	cluster.commitBody(&block.Body{
		Fragments:    []block.Fragment{last},
		Transactions: []block.Transaction{{Modifies: true, Staged: &cluster.open.StagedReference}},
	})
	cluster.open = nil

	receiver.GapTimeout, receiver.CheckpointInterval = time.Hour, time.Hour
	if cluster.archiveLog(receiver); receiver.head != before {
		t.Fatalf("the archiver has skipped to %v before GapTimeout", receiver.head)
	}
	receiver.GapTimeout = 0
	cluster.archiveCheckpoint(receiver)
	gaps, checkpoints := listKind(t, archive, kindGap), listKind(t, archive, kindCheckpoint)
	if len(gaps) != 1 || gaps[0].position.Index != skipped.Index || len(checkpoints) != 2 {
		t.Fatalf("gaps are %v and checkpoints %v, expected one gap up to %v and a new checkpoint", gaps, checkpoints,
			skipped)
	}
	history, _ := findChanges(t, archive, Query{Key: []byte("a")})
	if len(history.Gaps) != 1 || history.Gaps[0].From.Index != before.Index ||
		history.Gaps[0].To.Index != skipped.Index ||
		!slices.Equal(history.IncompleteIndexes, []uint64{skipped.Index + 1}) {
		t.Errorf("gaps are %v and incomplete indexes %v", history.Gaps, history.IncompleteIndexes)
	}
	if newest := history.Changes[0]; newest.Index != skipped.Index+1 || newest.value != nil {
		t.Errorf("the newest change is %+v, expected a put whose value is unknown", newest)
	}
	inGap := cluster.blocks[skipped.Sequence-5]
	for _, target := range []Target{
		{Index: before.Index + 1}, {Time: time.Unix(0, inGap.Time)}, {Index: cluster.chain.Head.Index + 1},
		{Time: time.Unix(0, cluster.chain.Time+1)}, {Time: time.Unix(1, 0)},
	} {
		if _, _, err := replayItems(t, archive, target); !errors.Is(err, ErrNotArchived) {
			t.Errorf("%v gives the error %v, expected ErrNotArchived", target, err)
		}
	}
	cluster.requireReplay(archive, Target{Index: before.Index}, before.Index)
	cluster.requireReplay(archive, Target{}, cluster.chain.Head.Index)
}

// deleteSegmentAfterCheckpoint archives a checkpoint and more log, and then repairs a damaged segment as the manual
// says. It returns the last index before that segment.
func (c *modelCluster) deleteSegmentAfterCheckpoint(archive *Archive) uint64 {
	receiver := c.newReceiver(archive, time.Second)
	c.archiveCheckpoint(receiver)
	c.commitRandomBlocks(40)
	c.archiveLog(receiver)
	segments := listKind(c.t, archive, kindSegment)
	testutil.RequireNoError(c.t, archive.objects.Delete(c.t.Context(), []string{segments[4].formatName()}))
	return segments[3].position.Index
}

func TestNewestStateIsRefusedAfterAMissingSegment(t *testing.T) {
	cluster, archive := newModelCluster(t, 6), openDirectory(t)
	lastIndex := cluster.deleteSegmentAfterCheckpoint(archive)
	if header, _, err := replayItems(t, archive, Target{}); !errors.Is(err, ErrNotArchived) {
		t.Errorf("the newest state has index %d and error %v, expected ErrNotArchived because the log ends at index %d",
			header.Index, err, cluster.chain.Head.Index)
	}
	cluster.requireReplay(archive, Target{Index: lastIndex}, lastIndex)
}

func TestMissingSegmentCausesOneCheckpoint(t *testing.T) {
	cluster, archive := newModelCluster(t, 6), openDirectory(t)
	cluster.deleteSegmentAfterCheckpoint(archive)
	for range 2 {
		receiver := cluster.newReceiver(archive, time.Second)
		receiver.CheckpointInterval = time.Hour
		cluster.archiveCheckpoint(receiver)
		if count := len(listKind(t, archive, kindCheckpoint)); count != 2 {
			t.Fatalf("the archive has %d checkpoints, expected one before the missing segment and one after", count)
		} else if count := len(listKind(t, archive, kindGap)); count != 1 {
			t.Fatalf("the archive records %d gaps, expected 1", count)
		}
		cluster.requireReplay(archive, Target{}, cluster.chain.Head.Index)
	}
}

func TestArchiverFindsDamageThatARestoreWouldMeet(t *testing.T) {
	for name, test := range map[string]struct {
		kind     kind
		isRemove bool
	}{"page": {kindSegment, false}, "chunk": {kindCheckpoint, false}, "indexed segment": {kindSegment, true}} {
		cluster, archive := newModelCluster(t, 6), openDirectory(t)
		receiver := cluster.newReceiver(archive, modelBlockInterval)
		cluster.commitRandomBlocks(3)
		cluster.archiveCheckpoint(receiver)
		cluster.commitRandomBlocks(mergedTableCount + 5)
		cluster.archiveLog(receiver)
		listed := listKind(t, archive, test.kind)
		path := filepath.Join(archive.location, listed[len(listed)/2].formatName())
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		content[len(content)-1] ^= 1
		if testutil.RequireNoError(t, os.WriteFile(path, content, 0o600)); test.isRemove {
			testutil.RequireNoError(t, os.Remove(path))
		}
		receiver = cluster.newReceiver(archive, time.Second)
		receiver.CheckpointInterval = time.Hour
		if cluster.archiveCheckpoint(receiver); len(listKind(t, archive, kindGap)) != 1 {
			t.Fatalf("the archiver records no gap for a damaged %s", name)
		}
		cluster.requireReplay(archive, Target{}, cluster.chain.Head.Index)
	}
}

func TestHistoryHoldsFewValues(t *testing.T) {
	const valueSize, valueCount = 256 << 10, 3 * maxKeptValueSize / (256 << 10)
	cluster, archive := newModelCluster(t, 1), openDirectory(t)
	for i := range valueCount {
		put := blocktest.Put("a", fmt.Sprint(i, strings.Repeat(" ", valueSize)))
		cluster.commitBody(&block.Body{Transactions: []block.Transaction{{Modifies: true, Ops: []kv.Op{put}}}})
	}
	cluster.archiveLog(cluster.newReceiver(archive, time.Second))
	history, err := archive.FindChanges(t.Context(), Query{Key: []byte("a"), NeedsValues: true})
	testutil.RequireNoError(t, err)
	heldSize := 0
	for _, change := range history.Changes {
		heldSize += len(change.value)
	}
	_, actual := findChanges(t, archive, Query{Key: []byte("a")})
	if expected := cluster.listExpectedChanges("a", 0); heldSize > maxKeptValueSize || !slices.Equal(actual, expected) {
		t.Errorf("the result holds %d bytes and has the changes %q, expected %q", heldSize, actual, expected)
	}
}

func TestCheckpointTaskWaitsForTheFirstBlock(t *testing.T) {
	receiver := newModelCluster(t, 1).newReceiver(openDirectory(t), time.Second)
	testutil.RequireNoError(t, receiver.storeCheckpointIfDue(t.Context()))
}

func TestRetentionKeepsWhatItsTimesNeed(t *testing.T) {
	t.Parallel()
	cluster, archive := newModelCluster(t, 3), openDirectory(t)
	receiver := cluster.newReceiver(archive, time.Second)
	for range 6 {
		cluster.archiveCheckpoint(receiver)
		cluster.commitRandomBlocks(70)
	}
	cluster.archiveLog(receiver)
	for _, sequence := range []uint64{2, 73, 74, 200, 300, 430} {
		cutoff := cluster.blocks[sequence-1]
		testutil.RequireNoError(t, archive.applyRetention(t.Context(), cutoff.Time+1, 20*time.Second))
		cluster.requireReplay(archive, Target{Time: time.Unix(0, cutoff.Time+1)}, cutoff.Index)
		for _, key := range modelKeys {
			history, actual := findChanges(t, archive, Query{Key: []byte(key), Since: time.Unix(0, cutoff.Time+1)})
			// The oldest is a deletion of an absent key unless the search has met the change before it.
			expected := cluster.listExpectedChanges(key, cutoff.Index)
			if len(actual) < len(expected)-1 || !slices.Equal(actual, expected[:len(actual)]) || len(history.Gaps) > 0 {
				t.Fatalf("since block %d, key %q has the changes %q, expected %q", sequence, key, actual, expected)
			}
		}
	}
	testutil.RequireNoError(t, archive.applyRetention(t.Context(), cluster.chain.Time+int64(time.Hour), 0))
	cluster.requireReplay(archive, Target{}, cluster.chain.Head.Index)
	history, _ := findChanges(t, archive, Query{Key: []byte("a")})
	if checkpoints := listKind(t, archive, kindCheckpoint); len(checkpoints) != 1 || len(history.Gaps) > 0 ||
		history.From.Index < cluster.blocks[350].Index {
		t.Errorf("%d checkpoints and the log %+v remain, expected one with its log", len(checkpoints), history.Coverage)
	}
}

func TestAnotherClusterIsRefused(t *testing.T) {
	cluster, archive := newModelCluster(t, 1), openDirectory(t)
	cluster.archiveCheckpoint(cluster.newReceiver(archive, time.Second))
	expected := listKind(t, archive, kindSegment)
	cluster.id = strings.Repeat("B", 26)
	cluster.commitRandomBlocks(10)
	err := cluster.newReceiver(archive, time.Second).Run(t.Context())
	if err == nil || !slices.Equal(listKind(t, archive, kindSegment), expected) {
		t.Errorf("the archiver of another cluster returns %v, or has written a segment", err)
	}
}

// Each damaged object must fail a read or go unused, and never change an answer.
func TestDamageGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	cluster, archive := newModelCluster(t, 4), openDirectory(t)
	receiver := cluster.newReceiver(archive, time.Second)
	cluster.commitRandomBlocks(160)
	cluster.archiveCheckpoint(receiver)
	cluster.commitRandomBlocks(20)
	cluster.archiveLog(receiver)
	_, expectedItems, err := replayItems(t, archive, Target{})
	testutil.RequireNoError(t, err)
	detectedCount := 0
	testutil.RequireNoError(t, filepath.WalkDir(archive.location, func(path string, _ fs.DirEntry, _ error) error {
		intact, _ := os.ReadFile(path)
		if len(intact) == 0 {
			return nil
		}
		damaged, offset := slices.Clone(intact), cluster.random.IntN(len(intact))
		if damaged[offset] ^= 1; cluster.random.IntN(4) == 0 {
			damaged = damaged[:offset]
		}
		testutil.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
		_, historyErr := archive.FindChanges(t.Context(), Query{Key: []byte("a/1"), NeedsValues: true})
		if historyErr == nil {
			if _, actual := findChanges(t, archive, Query{Key: []byte("a/1")}); !slices.Equal(actual,
				cluster.listExpectedChanges("a/1", 0)) {
				t.Errorf("damage at byte %d of %s changes the history", offset, path)
			}
		}
		_, items, replayErr := replayItems(t, archive, Target{})
		if replayErr == nil && !slices.Equal(items, expectedItems) {
			t.Errorf("damage at byte %d of %s changes the state", offset, path)
		}
		if err := errors.Join(historyErr, replayErr); errors.Is(err, ErrCorrupt) {
			detectedCount++
		} else if err != nil {
			t.Errorf("damage at byte %d of %s gives the error %v, expected ErrCorrupt", offset, path, err)
		}
		return os.WriteFile(path, intact, 0o600)
	}))
	if detectedCount < 20 {
		t.Errorf("only %d damaged objects were detected", detectedCount)
	}
}

func TestLargeIndexReplacesADamagedSmallOne(t *testing.T) {
	t.Parallel()
	cluster, archive := newModelCluster(t, 5), openDirectory(t)
	receiver := cluster.newReceiver(archive, time.Millisecond)
	cluster.commitRandomBlocks(3 * mergedTableCount)
	cluster.archiveLog(receiver)
	damaged := listKind(t, archive, kindSmallIndex)[1]
	testutil.RequireNoError(t, archive.putObject(t.Context(), damaged.formatName(), []byte("damaged")))
	cluster.commitRandomBlocks(5)
	cluster.archiveLog(receiver)
	index := &indexer{archive: archive, logger: receiver.Logger}
	testutil.RequireNoError(t, index.mergeTables(t.Context(), kindLargeIndex, listKind(t, archive, kindSmallIndex)))
	cluster.requireHistories(archive)
}

func TestIsGap(t *testing.T) {
	end := block.Position{History: 1, Sequence: 9, Index: 7}
	restored := block.Position{History: 5, Sequence: 1, Index: 5 * system.IndexesPerHistory}
	later := block.Position{History: 5, Sequence: 8, Index: restored.Index + 1}
	fork := block.Position{History: 1, Sequence: 9, Index: 7, Hash: block.Hash{1}}
	if isGap(block.Position{}, later) || isGap(end, restored) || !isGap(end, later) || !isGap(end, fork) {
		t.Error("expected a gap only after missed changes of a new history, and at a fork")
	}
}

// FuzzTable passes a header's content past its checksum, and uses all that the decoder accepts.
func FuzzTable(f *testing.F) {
	var builder segmentBuilder
	chain := blocktest.NewChain()
	testutil.RequireNoError(f, builder.addBlock(chain.SealBody(&block.Body{
		Fragments: []block.Fragment{{StagingID: 1, Ops: []kv.Op{kv.DeletePrefix(kv.User, []byte("k"))}}},
		Transactions: []block.Transaction{{
			Modifies: true, Ops: []kv.Op{blocktest.Put("key", "value")}, Staged: &block.StagedReference{ID: 1},
		}},
	})))
	name, encoded := builder.encode()
	content, err := decodeHeader(encoded[:name.headerSize])
	testutil.RequireNoError(f, err)
	f.Add(content, encoded[name.headerSize:name.tableSize], encoded[name.tableSize:], name.formatName())
	f.Fuzz(func(t *testing.T, content, buckets, pages []byte, otherName string) {
		if parsed, isValid := parseName(otherName); isValid && parsed.formatName() != otherName {
			t.Errorf("%q is parsed as %v", otherName, parsed)
		}
		_, _ = appendPostings(nil, buckets, 1)
		_, _ = parseBlocks(pages)
		header, archive := encodeHeader(content), openDirectory(t)
		_, _ = decodeCheckpoint(header)
		fuzzed := newObject(kindSegment, name.position, name.time, header, int64(len(header)+len(buckets)))
		path := filepath.Join(archive.location, fuzzed.formatName())
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testutil.RequireNoError(t, os.WriteFile(path, slices.Concat(header, buckets, pages), 0o600))
		_, _ = archive.FindChanges(t.Context(), Query{Key: []byte("key"), NeedsValues: true})
	})
}
