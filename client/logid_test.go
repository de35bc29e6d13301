package client_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// commitTerm commits a key for each letter of keys, in a term that begins at startTime.
func commitTerm(node *servicetest.Node, startTime int64, keys string) {
	view := node.Store.Acquire()
	defer view.Release()
	node.CommitOps(system.TermStart{Index: view.Position().Index, Time: startTime}.BuildOps(view)...)
	for _, key := range keys {
		node.CommitOps(blocktest.Put(string(key), "value"))
	}
}

// connectToFork returns a client of a node with the keys a to d. After moveClient it reaches next, which has a and b.
func connectToFork(t *testing.T) (c *client.Client, next *servicetest.Node, moveClient func()) {
	first, serveFirst := startNode(t)
	next, serveNext := startNode(t)
	commitTerm(first, 1, "ab")
	commitTerm(first, 2, "cd")
	commitTerm(next, 1, "ab")
	moved, moveClient := context.WithCancel(t.Context())
	return connectClient(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
		if moved.Err() != nil {
			serveNext(w, r)
			return
		}
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(moved, cancel)()
		serveFirst(w, r.WithContext(ctx))
	}), next, moveClient
}

// watchUntilKey calls handleKey for each key, until lastKey or an error.
func watchUntilKey(t *testing.T, c *client.Client, fromIndex uint64, lastKey string, handleKey func(string)) error {
	for event, err := range c.Watch(t.Context(), "", fromIndex) {
		if err != nil || len(event.Ops) > 0 && event.Ops[0].Key == lastKey {
			return err
		} else if len(event.Ops) > 0 {
			handleKey(event.Ops[0].Key)
		}
	}
	return nil
}

func TestWatchResumesOnlyInTheLogOfItsIndex(t *testing.T) {
	for startTime, expected := range map[int64]client.Code{2: "", 3: client.HistoryMismatch} {
		for _, start := range []string{"scan", "watch", "watch at a lagging node"} {
			c, next, moveClient := connectToFork(t)
			continueLog := func() {
				commitTerm(next, startTime, "cde")
				commitTerm(next, 4, "z")
			}
			fromIndex := requireSuccess(c.Get(t.Context(), "a")).Item.ModIndex
			if start == "scan" {
				fromIndex = requireSuccess(c.ScanPage(t.Context(), "", "")).Index + 1
				continueLog()
				moveClient()
			}
			var writers sync.WaitGroup
			err := watchUntilKey(t, c, fromIndex, "z", func(key string) {
				switch {
				case key == "d" && start == "watch":
					continueLog()
					moveClient()
				case key == "d":
					moveClient()
					writers.Go(func() {
						time.Sleep(100 * time.Millisecond)
						continueLog()
					})
				case key == "e" && expected != "":
					t.Errorf("%s: the watch has continued in another log", start)
				}
			})
			writers.Wait()
			if client.CodeOf(err) != expected {
				t.Errorf("%s, term at %d: error = %v, expected %q", start, startTime, err, expected)
			}
			if start == "scan" {
				if err := watchUntilKey(t, c, fromIndex, "z", func(string) {}); client.CodeOf(err) != expected {
					t.Errorf("term at %d: error of the same watch = %v, expected %q", startTime, err, expected)
				}
				requireSuccess(c.ScanPage(t.Context(), "", "", client.WithIndex(fromIndex-1)))
			}
			if err := watchUntilKey(t, c, fromIndex, "z", func(string) {}); err != nil {
				t.Errorf("%s, term at %d: the next watch failed: %v", start, startTime, err)
			}
		}
	}
}

func TestEachWatchFromALostIndexIsRefusedUntilItsKeysAreReadAgain(t *testing.T) {
	c, next, moveClient := connectToFork(t)
	index := requireSuccess(c.ScanPage(t.Context(), "", "")).Index
	commitTerm(next, 3, "cd")
	moveClient()
	requireWatchCode := func(prefix string, expected client.Code) {
		t.Helper()
		for _, err := range c.Watch(t.Context(), prefix, index+1) {
			if client.CodeOf(err) != expected {
				t.Errorf("watch of %q: error = %v, expected %q", prefix, err, expected)
			}
			break
		}
	}
	requireWatchCode("a", client.HistoryMismatch)
	requireWatchCode("a", client.HistoryMismatch)
	requireSuccess(c.ScanPage(t.Context(), "a", ""))
	requireWatchCode("a", "")
	requireWatchCode("b", client.HistoryMismatch)
	requireSuccess(c.Get(t.Context(), "b"))
	requireWatchCode("b", "")
}

func TestScanDoesNotContinueInAnotherLog(t *testing.T) {
	for startTime, expected := range map[int64]client.Code{2: "", 3: client.HistoryMismatch} {
		c, next, moveClient := connectToFork(t)
		first := requireSuccess(c.ScanPage(t.Context(), "", "", client.WithLimit(1)))
		commitTerm(next, startTime, "cde")
		moveClient()
		if _, err := c.ScanPage(t.Context(), "", first.Cursor); client.CodeOf(err) != expected {
			t.Errorf("term at %d: error = %v, expected %q", startTime, err, expected)
		}
	}
}
