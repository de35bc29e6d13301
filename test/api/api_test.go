// Package api_test uses the Go client against clusters of real processes.
package api_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

func TestRollingRestartFailsNoWriteAndNoWatch(t *testing.T) {
	cluster := testcluster.Start(t, 3, 1)
	c := cluster.NewClient()
	var writers sync.WaitGroup
	var writeCount atomic.Uint64
	writing, stopWriting := context.WithCancel(t.Context())
	defer writers.Wait()
	defer stopWriting()
	for writer := range 4 {
		writers.Go(func() {
			for ; writing.Err() == nil; time.Sleep(2 * time.Millisecond) {
				if _, err := c.Put(t.Context(), fmt.Sprint("key/", writer), nil); err != nil {
					t.Error(err)
				}
				writeCount.Add(1)
			}
		})
	}
	var watchedIndex atomic.Uint64
	watchedIndex.Store(1)
	watchErrors := make(chan error, 1)
	go func() { watchErrors <- watchConsecutiveIndexes(t.Context(), c, &watchedIndex) }()

	for _, node := range cluster.Nodes {
		expectedCount := writeCount.Load() + 20
		testcluster.WaitUntil(t, "writes succeed", func() bool { return writeCount.Load() >= expectedCount })
		node.Stop()
		testcluster.StartNodes(t, node)
	}
	stopWriting()
	writers.Wait()
	if c.HighestIndex() != writeCount.Load()+1 {
		t.Errorf("%d writes ended at index %d, expected one index each", writeCount.Load(), c.HighestIndex())
	}
	testcluster.WaitUntil(t, "the watch has every write", func() bool {
		return len(watchErrors) > 0 || watchedIndex.Load() == c.HighestIndex()
	})
	if len(watchErrors) > 0 {
		t.Error(<-watchErrors)
	}
}

func watchConsecutiveIndexes(ctx context.Context, c *client.Client, lastIndex *atomic.Uint64) error {
	for event, err := range c.Watch(ctx, "", lastIndex.Load()+1) {
		if err != nil {
			return err
		} else if !event.Progress && event.Index != lastIndex.Add(1) {
			return fmt.Errorf("watched index %d, expected %d", event.Index, lastIndex.Load())
		}
	}
	return nil
}

func TestPausedSiteIsLeftAndNamed(t *testing.T) {
	cluster := testcluster.Start(t, 3, 1)
	paused := cluster.Nodes[3]
	c := cluster.NewClient(paused, cluster.Nodes[0])
	paused.Signal(syscall.SIGSTOP)
	index, err := c.Put(t.Context(), "a", []byte("x"))
	if err != nil {
		t.Fatal(err)
	}
	waited, err := c.WaitFleet(t.Context(), index, 300*time.Millisecond)
	if err != nil || waited.Complete ||
		!slices.ContainsFunc(waited.Behind, func(site client.SiteStatus) bool { return site.Name == paused.Name }) {
		t.Errorf("wait returned %+v, %v, expected %s behind", waited, err, paused.Name)
	}
	if verified, err := c.VerifyFleet(t.Context(), 300*time.Millisecond); verified.Verdict != client.VerdictIncomplete {
		t.Errorf("verify returned %+v, %v, expected an incomplete result", verified, err)
	}

	paused.Signal(syscall.SIGCONT)
	if waited, err := c.WaitFleet(t.Context(), index, testcluster.Timeout); !waited.Complete {
		t.Errorf("wait returned %+v, %v, expected a complete result", waited, err)
	}
	// The abandoned attempt reaches the leader now, and must not apply again.
	if verified, err := c.VerifyFleet(t.Context(), testcluster.Timeout); verified.Verdict != client.VerdictEqual ||
		verified.Index != index {
		t.Errorf("verify returned %+v, %v, expected equality at index %d", verified, err, index)
	}
}
