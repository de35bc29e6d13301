package etcd

import (
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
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

func TestWatchAtTheRevisionOfASnapshot(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "an etcd watch at the current revision can be canceled", func() error {
		response := watchSnapshot(t, snapshotIndex)
		return response.Err()
	})
}
