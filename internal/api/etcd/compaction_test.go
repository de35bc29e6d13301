package etcd

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/store"
)

const snapshotIndex = 100

// watchSnapshot returns the first response to a watch from revision, at a node that has only a snapshot
// at snapshotIndex. If the watch stays open, that is a progress notification. restores is the records of its history.
func watchSnapshot(t *testing.T, revision int64, restores ...kv.Op) clientv3.WatchResponse {
	directory := filepath.Join(t.TempDir(), "store")
	requireError(t, store.Create(directory, block.Position{History: 2, Sequence: 1, Index: snapshotIndex},
		time.Now().UnixNano(), func(yield func(kv.Space, kv.Item) bool) {
			for _, restore := range restores {
				yield(kv.System, kv.Item{Key: restore.Key, Value: restore.Value})
			}
			yield(kv.System, kv.Item{Key: system.VoterSets.Key(""), Value: []byte("{}")})
		}), nil)
	opened, err := store.Open(store.Options{Directory: directory, Retention: time.Hour})
	requireError(t, err, nil)
	t.Cleanup(func() { opened.Close() })
	node := servicetest.Start(t, servicetest.Options{})
	f := startServer(t, node, Config{
		IsLoopback: true, Mode: Cache,
		Service: service.New(service.Config{Store: opened, Node: node, Leader: node, AnonymousRead: []string{""}}),
	})
	return <-f.newClient("").Watch(f.ctx, "a", clientv3.WithRev(revision), clientv3.WithProgressNotify())
}

func TestWatchCanResumeAtCompactRevision(t *testing.T) {
	t.Parallel()
	response := watchSnapshot(t, watchSnapshot(t, snapshotIndex).CompactRevision)
	requireError(t, response.Err(), nil)
}

func TestWatchAtTheFirstRevisionOfARestore(t *testing.T) {
	t.Parallel()
	restore := system.PutRestore(2, system.Restore{BackupIndex: 10, FirstIndex: snapshotIndex})
	requireError(t, new(watchSnapshot(t, snapshotIndex, restore)).Err(), nil)
	for _, revision := range []int64{10, 11, snapshotIndex - 1} {
		requireError(t, new(watchSnapshot(t, revision, restore)).Err(), rpctypes.ErrCompacted)
	}
}

// In an idle cluster a node ends up with the last write only as a checkpoint, as it does after a snapshot.
func TestWatchAtTheCurrentRevisionOfACheckpoint(t *testing.T) {
	t.Parallel()
	node := servicetest.Start(t, servicetest.Options{Retention: 100 * time.Millisecond})
	f := startServer(t, node, Config{IsLoopback: true, Mode: Cache})
	client := f.newClient("")
	node.CommitOps(blocktest.Put("a", "1"), blocktest.Put("b", "1"))
	lastWrite := int64(node.CommitOps(kv.Op{Kind: kv.Delete, Key: []byte("a")}))
	node.WaitUntil("the empty index after the last write has left the log", func() bool {
		_, err := node.Store.Watch(store.WatchOptions{FromIndex: uint64(lastWrite) + 1})
		return errors.Is(err, store.ErrCompacted)
	})

	past, err := client.Get(f.ctx, "", clientv3.WithPrefix(), clientv3.WithRev(lastWrite))
	requireError(t, err, nil)
	if past.Count != 1 || past.Header.Revision != lastWrite+1 {
		t.Fatalf("%d keys at revision %d of %d, expected 1 key and one later revision", past.Count, lastWrite,
			past.Header.Revision)
	}
	// The node no longer knows the deletion, so it must not serve that revision.
	requireError(t, new(<-client.Watch(f.ctx, "a", clientv3.WithRev(lastWrite))).Err(), rpctypes.ErrCompacted)

	responses := client.Watch(f.ctx, "a", clientv3.WithRev(past.Header.Revision), clientv3.WithCreatedNotify())
	<-responses
	nextWrite := int64(node.CommitOps(blocktest.Put("a", "2")))
	response := <-responses
	requireError(t, response.Err(), nil)
	if len(response.Events) != 1 || response.Events[0].Kv.ModRevision != nextWrite {
		t.Errorf("events = %v, expected only the put at revision %d", response.Events, nextWrite)
	}
}

func TestWatchAtTheRevisionBeforeTheWriteThatEndsAnIdlePeriod(t *testing.T) {
	t.Parallel()
	node := servicetest.Start(t, servicetest.Options{Retention: time.Second})
	f := startServer(t, node, Config{IsLoopback: true, Mode: Cache})
	isCompacted := func(index uint64) bool {
		watcher, err := node.Store.Watch(store.WatchOptions{FromIndex: index})
		if err == nil {
			watcher.Close()
		}
		return errors.Is(err, store.ErrCompacted)
	}
	emptyIndex := node.CommitOps(blocktest.Put("a", "1")) + 1
	node.WaitUntil("the empty index has left the log", func() bool { return isCompacted(emptyIndex) })
	writeIndex := node.CommitOps(blocktest.Put("a", "2"))
	node.WaitUntil("another empty index follows", func() bool { return node.Store.Head().Index > writeIndex })

	response := <-f.newClient("").Watch(f.ctx, "a", clientv3.WithRev(int64(emptyIndex)))
	if response.Err() != nil && isCompacted(writeIndex) {
		t.Skip("the write has left the log too, because the host stalled for the whole retention")
	}
	if len(response.Events) != 1 || response.Events[0].Kv.ModRevision != int64(writeIndex) {
		t.Errorf("events = %v, error = %v, expected a put at %d", response.Events, response.Err(), writeIndex)
	}
}
