package etcd

import (
	"path/filepath"
	"testing"
	"time"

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
// at snapshotIndex. If the watch stays open, that is a progress notification.
func watchSnapshot(t *testing.T, revision int64) clientv3.WatchResponse {
	directory := filepath.Join(t.TempDir(), "store")
	requireError(t, store.Create(directory, block.Position{History: 1, Sequence: 1, Index: snapshotIndex},
		time.Now().UnixNano(), func(yield func(kv.Space, kv.Item) bool) {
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

func TestWatchAtTheRevisionOfASnapshot(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "an etcd watch at the current revision can be canceled", func() error {
		response := watchSnapshot(t, snapshotIndex)
		return response.Err()
	})
}
