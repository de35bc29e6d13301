package client_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestWatchDoesNotResumeInAnotherCluster(t *testing.T) {
	old, serveOld := startNode(t)
	rebuilt, serveRebuilt := startNode(t)
	old.Service.SetClusterID("old")
	rebuilt.Service.SetClusterID("rebuilt")
	var isRebuilt atomic.Bool
	c := connectClient(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
		if isRebuilt.Load() {
			serveRebuilt(w, r)
		} else {
			serveOld(w, r)
		}
	})
	page := requireSuccess(c.ScanPage(t.Context(), "", ""))
	rebuilt.CommitOps(kv.Op{Key: []byte("a")})
	isRebuilt.Store(true)
	for event, err := range c.Watch(t.Context(), "", page.Index+1) {
		if client.CodeOf(err) != client.HistoryMismatch {
			t.Fatalf("event = %+v, error = %v, expected history_mismatch", event, err)
		}
	}
	if _, err := c.Get(t.Context(), "a"); err != nil {
		t.Errorf("the next read failed: %v", err)
	}
}

func TestClientThatHasOnlyWrittenNoticesAnotherCluster(t *testing.T) {
	old, serveOld := startNode(t)
	rebuilt, serveRebuilt := startNode(t)
	old.Service.SetClusterID("old")
	rebuilt.Service.SetClusterID("rebuilt")
	var isRebuilt atomic.Bool
	c := connectClient(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
		if isRebuilt.Load() {
			serveRebuilt(w, r)
		} else {
			serveOld(w, r)
		}
	})
	requireSuccess(c.Put(t.Context(), "a", nil))
	isRebuilt.Store(true)
	if _, err := c.Put(t.Context(), "b", nil); err != nil {
		t.Fatalf("a write that the new cluster applied returned %v", err)
	}
	if _, err := c.Get(t.Context(), "a"); client.CodeOf(err) != client.HistoryMismatch {
		t.Errorf("the first read returned %v, expected history_mismatch", err)
	}
	if _, err := c.Get(t.Context(), "b"); err != nil || c.ClusterID() != "rebuilt" {
		t.Errorf("the second read returned %v in cluster %q, expected success in the rebuilt one", err, c.ClusterID())
	}
}

func TestReadsWithShortDeadlinesNoticeAnotherCluster(t *testing.T) {
	old, serveOld := startNodeWithValues(t, 0, "1", "2", "3")
	rebuilt, serveRebuilt := startNodeWithValues(t, 0, "1")
	old.Service.SetClusterID("old")
	rebuilt.Service.SetClusterID("rebuilt")
	c := connectClient(t, client.Config{}, serveInOrder(serveOld, serveRebuilt))
	requireSuccess(c.Get(t.Context(), "a"))
	// The node's wait for the old index would outlast the deadline.
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := c.Get(ctx, "a", client.WithTimeout(time.Minute)); client.CodeOf(err) != client.HistoryMismatch {
		t.Fatalf("the first read returned %v, expected history_mismatch", err)
	}
	if _, err := c.Get(t.Context(), "a"); err != nil || c.ClusterID() != "rebuilt" {
		t.Errorf("the next read returned %v in cluster %q, expected success in the rebuilt one", err, c.ClusterID())
	}
}
