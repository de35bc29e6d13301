package archive

import (
	"context"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/archive/objectstore"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestUnmountedVolumeLosesNoState(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		cluster, archive := newModelCluster(t, 1), openDirectory(t)
		receiver := cluster.newReceiver(archive, time.Second)
		cluster.archiveCheckpoint(receiver)
		firstSequence, volume := cluster.chain.Head.Sequence, filepath.Join(t.TempDir(), "volume")
		testutil.RequireNoError(t, os.Rename(archive.location, volume))
		testutil.RequireNoError(t, os.Mkdir(archive.location, 0o700))
		if isRestarted { // It cannot tell the mount point from a new location.
			testutil.RequireNoError(t, archive.objects.Prepare(t.Context()))
			receiver = cluster.newReceiver(archive, time.Second)
		}
		cluster.commitRandomBlocks(20)
		cluster.archiveLog(receiver)
		_ = receiver.storeCheckpointIfDue(t.Context())
		if entries, _ := os.ReadDir(archive.location); len(entries) > 0 && !isRestarted {
			t.Errorf("the archiver has written %v below the mount point", entries)
		}
		testutil.RequireNoError(t, os.RemoveAll(archive.location))
		testutil.RequireNoError(t, os.Rename(volume, archive.location))
		cluster.commitRandomBlocks(20)
		cluster.archiveLog(receiver)
		cluster.requireRandomReplays(archive, firstSequence, 3)
	}
}

// reversedStore lists in descending order.
type reversedStore struct{ objectstore.Store }

func (s reversedStore) List(ctx context.Context, directory, startAfter string) iter.Seq2[string, error] {
	var names []string
	for name := range s.Store.List(ctx, directory, startAfter) {
		names = append(names, name)
	}
	return func(yield func(string, error) bool) {
		for _, name := range slices.Backward(names) {
			if !yield(name, nil) {
				return
			}
		}
	}
}

func TestReadersRefuseUnorderedListings(t *testing.T) {
	cluster, archive := newModelCluster(t, 1), openDirectory(t)
	receiver := cluster.newReceiver(archive, time.Second)
	cluster.archiveCheckpoint(receiver)
	cluster.commitRandomBlocks(20)
	cluster.archiveLog(receiver)
	archive.objects = reversedStore{archive.objects}
	_, _, replayErr := replayItems(t, archive, Target{})
	_, historyErr := archive.FindChanges(t.Context(), Query{Key: []byte("a")})
	for _, err := range []error{replayErr, historyErr} {
		if err == nil || !strings.Contains(err.Error(), "order of the names") {
			t.Errorf("the error is %v, expected one about the order", err)
		}
	}
}

func TestForeignFilesAreNoClaim(t *testing.T) {
	cluster, archive := newModelCluster(t, 1), openDirectory(t)
	for _, name := range []string{".DS_Store", "._" + cluster.id, "Thumbs.db", "@eaDir/" + cluster.id} {
		testutil.RequireNoError(t, archive.putObject(t.Context(), clusterDirectory+"/"+name, nil))
	}
	testutil.RequireNoError(t, archive.claimForCluster(t.Context(), cluster.id))
	if archive.claimForCluster(t.Context(), strings.Repeat("B", 26)) == nil {
		t.Error("a second cluster claims the archive")
	}
}

func TestCheckpointContinuesAfterEachEndedResponse(t *testing.T) {
	cluster := newModelCluster(t, 1)
	cluster.commitBody(&block.Body{Transactions: []block.Transaction{{Modifies: true, Ops: []kv.Op{
		blocktest.Put("large", strings.Map(func(rune) rune { return '0' + cluster.random.Int32N(64) },
			strings.Repeat(" ", 1<<20))),
		blocktest.Put("small", "1"), {Kind: kv.Put, Space: kv.System, Key: []byte("record"), Value: []byte("1")},
	}}}})
	cluster.commitCheckpoint()
	if manifest, _ := cluster.store.NewestCheckpoint(); len(manifest.Chunks) < 2 {
		t.Fatalf("the checkpoint has %d chunks, expected several", len(manifest.Chunks))
	}
	cluster.maxChunkCount = 1
	for _, cluster.isEarlierRelease = range []bool{false, true} {
		archive := openDirectory(t)
		receiver := cluster.newReceiver(archive, time.Second)
		cluster.archiveLog(receiver)
		testutil.RequireNoError(t, receiver.storeCheckpointIfDue(t.Context()))
		if _, items, err := replayItems(t, archive, Target{}); err != nil || len(items) != 3 {
			t.Errorf("the archive has the items %q and the error %v, expected 3 items", items, err)
		}
	}
}

// slowStore takes at least delay for each object.
type slowStore struct {
	objectstore.Store
	delay time.Duration
}

func (s slowStore) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	time.Sleep(s.delay)
	return s.Store.Put(ctx, name, content, size)
}

func TestSegmentsOutlastSlowUploads(t *testing.T) {
	const delay, interval = 30 * time.Millisecond, 5 * time.Millisecond
	cluster, archive := newModelCluster(t, 1), openDirectory(t)
	for range 60 {
		cluster.chain.Time -= int64(modelBlockInterval - interval)
		cluster.commitBody(&block.Body{})
	}
	archive.objects = slowStore{archive.objects, delay}
	cluster.archiveLog(cluster.newReceiver(archive, interval))
	segments := listKind(t, archive, kindSegment)
	for i := 2; i < len(segments)-1; i++ { // The first two measure the location, and the log ends in the last.
		if span := time.Duration(segments[i].time - segments[i-1].time); span <= delay {
			t.Fatalf("segment %d has %v of log, and its upload takes %v", i, span, delay)
		}
	}
	if !slices.ContainsFunc(segments, func(s object) bool { return s.position.Sequence == 60 }) {
		t.Errorf("the segments are %v, expected one with the last block", segments)
	}
}
