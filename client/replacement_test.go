package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
)

// connectToReplacedCluster returns a client of a cluster with oldKeys. replaceCluster puts one with newKeys there.
func connectToReplacedCluster(t *testing.T, oldKeys, newKeys string) (c *client.Client, replaceCluster func()) {
	handlers := map[bool]http.HandlerFunc{}
	for isNew, name := range map[bool]string{false: "old", true: "new"} {
		node, serve := startNode(t)
		node.Service.SetClusterID(name)
		for _, key := range map[bool]string{false: oldKeys, true: newKeys}[isNew] {
			node.CommitOps(blocktest.Put(string(key), name))
		}
		handlers[isNew] = serve
	}
	var isReplaced atomic.Bool
	c = connectClient(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
		handlers[isReplaced.Load()](w, r)
	})
	return c, func() { isReplaced.Store(true) }
}

func TestWatchOfAReplacedClusterEndsAndFailsNoRead(t *testing.T) {
	c, replaceCluster := connectToReplacedCluster(t, "abcdefgh", "a")
	firstIndex := requireSuccess(c.Get(t.Context(), "a")).Item.ModIndex
	var lastErr error
	for event, err := range c.Watch(t.Context(), "", firstIndex) {
		if lastErr = err; event.Index == firstIndex {
			replaceCluster()
			if _, err := c.Get(t.Context(), "a"); client.CodeOf(err) != client.HistoryMismatch {
				t.Fatalf("the first read returned %v, expected history_mismatch", err)
			}
		} else if event.Index > firstIndex+4 {
			break
		}
	}
	if client.CodeOf(lastErr) != client.HistoryMismatch {
		t.Errorf("the watch ended with %v, expected history_mismatch", lastErr)
	}
	if _, err := c.Get(t.Context(), "a", client.WithTimeout(100*time.Millisecond)); err != nil {
		t.Errorf("the next read failed: %v", err)
	}
}

func TestConditionFromAReplacedClusterFailsOnce(t *testing.T) {
	c, replaceCluster := connectToReplacedCluster(t, "a", "a")
	updateKey := func(modIndex uint64) error {
		_, err := c.Txn(t.Context(), client.Txn{
			Conditions: []client.Condition{{Key: "a", ModIndex: modIndex}},
			Ops:        []client.Op{{Kind: client.OpPut, Key: "a", Value: []byte("derived")}},
		})
		return err
	}
	old := requireSuccess(c.Get(t.Context(), "a")).Item
	replaceCluster()
	if err := updateKey(old.ModIndex); client.CodeOf(err) != client.HistoryMismatch {
		t.Fatalf("the write returned %v, expected history_mismatch", err)
	}
	current := requireSuccess(c.Get(t.Context(), "a")).Item
	if err := updateKey(current.ModIndex); err != nil || string(current.Value) != "new" {
		t.Errorf("value = %q, error = %v, expected the new cluster's value and no error", current.Value, err)
	}
}

func TestScanDoesNotContinueInAnotherCluster(t *testing.T) {
	c, replaceCluster := connectToReplacedCluster(t, "abcd", "abcd")
	first := requireSuccess(c.ScanPage(t.Context(), "", "", client.WithLimit(2)))
	replaceCluster()
	if _, err := c.Get(t.Context(), "a"); client.CodeOf(err) != client.HistoryMismatch {
		t.Fatalf("the read returned %v, expected history_mismatch", err)
	}
	if page, err := c.ScanPage(t.Context(), "", first.Cursor); client.CodeOf(err) != client.HistoryMismatch {
		t.Errorf("page = %+v, error = %v, expected history_mismatch", page, err)
	}
}

func TestConditionFromAReplacedClusterFailsAfterAnotherCallHasMetTheNewOne(t *testing.T) {
	c, replaceCluster := connectToReplacedCluster(t, "ab", "abc")
	requireCode := func(expected client.Code, condition client.Condition) (index uint64) {
		t.Helper()
		index, err := c.Txn(t.Context(), client.Txn{
			Conditions: []client.Condition{condition}, Ops: []client.Op{{Kind: client.OpPut, Key: "c"}},
		})
		if client.CodeOf(err) != expected {
			t.Errorf("condition %+v: error = %v, expected %q", condition, err, expected)
		}
		return index
	}
	old := requireSuccess(c.ScanPage(t.Context(), "", ""))
	replaceCluster()
	if _, err := c.Get(t.Context(), "b"); client.CodeOf(err) != client.HistoryMismatch {
		t.Fatalf("the read returned %v, expected history_mismatch", err)
	}
	current := requireSuccess(c.Get(t.Context(), "b"))
	requireCode(client.HistoryMismatch, client.Condition{Key: "a", ModIndex: old.Items[0].ModIndex})
	requireCode(client.HistoryMismatch, client.Condition{Prefix: "a", UnchangedSince: old.Index})
	requireCode("", client.Condition{Prefix: "a", UnchangedSince: current.Index})
	index := requireCode("", client.Condition{Key: "b", ModIndex: current.Item.ModIndex})
	requireCode("", client.Condition{Key: "c", ModIndex: index})
	scanned := requireSuccess(c.ScanPage(t.Context(), "", ""))
	requireCode("", client.Condition{Key: "a", ModIndex: scanned.Items[0].ModIndex})
}
