package client_test

import (
	"io"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	httpapi "github.com/hulvane/epilog/internal/api/http"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/store"
)

// The restore of startRestoredNode has kept the indexes up to backupIndex.
const backupIndex, lostIndex, firstIndex = 10, 50, 1_000_000

func startRestoredNode(t *testing.T) (*servicetest.Node, http.HandlerFunc) {
	directory := filepath.Join(t.TempDir(), "store")
	testutil.RequireNoError(t, store.Create(directory, block.Position{History: 2, Sequence: 1, Index: firstIndex},
		time.Now().UnixNano(), func(yield func(kv.Space, kv.Item) bool) {
			for _, record := range []kv.Op{
				system.Restores.Put("2", system.Restore{BackupIndex: backupIndex, FirstIndex: firstIndex}),
				system.Tokens.Put(system.HashSecret(servicetest.AdminToken), system.Token{Name: "admin", Admin: true}),
			} {
				yield(kv.System, kv.Item{Key: record.Key, Value: record.Value})
			}
		}))
	node := servicetest.Start(t, servicetest.Options{Directory: directory})
	return node, httpapi.New(httpapi.Config{Service: node.Service}).ServeHTTP
}

func TestLostIndexIsReportedAndAValidOneIsKept(t *testing.T) {
	node, serve := startRestoredNode(t)
	c := connectClient(t, client.Config{}, serve)
	requireRead := func(expectedCode client.Code, expectedIndex uint64, options ...client.Option) {
		t.Helper()
		if _, err := c.Get(t.Context(), "a", options...); client.CodeOf(err) != expectedCode ||
			c.HighestIndex() != expectedIndex {
			t.Errorf("error = %v, HighestIndex = %d, expected %q and %d", err, c.HighestIndex(), expectedCode,
				expectedIndex)
		}
	}
	node.CommitOps(kv.Op{Key: []byte("b")})
	c.ObserveIndex(lostIndex)
	requireRead(client.HistoryMismatch, node.Store.Head().Index)
	index := requireSuccess(c.Put(t.Context(), "a", nil))
	requireRead(client.HistoryMismatch, index, client.WithMinIndex(lostIndex))
	requireRead("", index, client.WithMinIndex(5))
	c.ObserveIndex(index + 1)
	requireRead(client.IndexNotReached, index+1, client.WithMinIndex(5), client.WithTimeout(time.Millisecond))
}

func TestNoCallHidesALostIndex(t *testing.T) {
	node, serve := startRestoredNode(t)
	node.CommitOps(kv.Op{Key: []byte("a")})
	for name, read := range map[string]func(*client.Client) error{
		"min_index": func(c *client.Client) error {
			_, err := c.Get(t.Context(), "a", client.WithMinIndex(5))
			return err
		},
		"writes first": func(c *client.Client) error {
			requireSuccess(c.Put(t.Context(), "a", nil))
			requireSuccess(c.Put(t.Context(), "a", nil))
			_, err := c.Get(t.Context(), "a")
			return err
		},
		"past read first": func(c *client.Client) error {
			requireSuccess(c.Get(t.Context(), "a", client.WithIndex(node.Store.Head().Index)))
			_, err := c.Get(t.Context(), "a")
			return err
		},
	} {
		for seenIndex, expected := range map[uint64]client.Code{backupIndex: "", lostIndex: client.HistoryMismatch} {
			c := connectClient(t, client.Config{}, serve)
			c.ObserveIndex(seenIndex)
			if first, second := read(c), read(c); client.CodeOf(first) != expected || second != nil {
				t.Errorf("%s after index %d: errors = %v and %v, expected %q and none", name, seenIndex, first, second,
					expected)
			}
		}
	}
}

func TestMismatchWithoutAnIndexForgetsOnlyALostOne(t *testing.T) {
	node, serve := startRestoredNode(t)
	const mismatch = `{"error":{"code":"history_mismatch","message":"restored"}}`
	validIndex := node.CommitOps(kv.Op{Key: []byte("a")})
	for name, call := range map[string]func(*client.Client) error{
		"write": func(c *client.Client) error {
			_, err := c.Txn(t.Context(), client.Txn{})
			return err
		},
		"watch": func(c *client.Client) (err error) {
			for _, err = range c.Watch(t.Context(), "", 0) {
				break
			}
			return err
		},
	} {
		for _, seenIndex := range []uint64{lostIndex, validIndex} {
			c := connectClient(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
				switch r.URL.Path {
				case "/v1/txn":
					http.Error(w, mismatch, http.StatusConflict)
				case "/v1/watch":
					_, _ = io.WriteString(w, mismatch)
				default:
					serve(w, r)
				}
			})
			c.ObserveIndex(seenIndex)
			if err := call(c); client.CodeOf(err) != client.HistoryMismatch || c.HighestIndex() != validIndex {
				t.Errorf("%s after index %d: error = %v, HighestIndex = %d, expected history_mismatch and %d",
					name, seenIndex, err, c.HighestIndex(), validIndex)
			}
			// A watch runs beside the reads, which must not go backward unnoticed.
			if _, err := c.Get(t.Context(), "a"); (err != nil) != (name == "watch" && seenIndex == lostIndex) {
				t.Errorf("%s after index %d: the next read has the error %v", name, seenIndex, err)
			}
			requireSuccess(c.Get(t.Context(), "a"))
		}
	}
}

func TestUnknownOutcomeHidesNoLostIndex(t *testing.T) {
	_, serve := startRestoredNode(t)
	var attemptCount atomic.Int64
	c := connectClient(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != "/v1/txn":
			serve(w, r)
		case attemptCount.Add(1) == 1:
			http.Error(w, `{"error":{"code":"outcome_unknown","message":"no leader"}}`, http.StatusGatewayTimeout)
		default:
			http.Error(w, `{"error":{"code":"history_mismatch","message":"restored"}}`, http.StatusConflict)
		}
	})
	c.ObserveIndex(lostIndex)
	_, writeErr := c.Txn(t.Context(), client.Txn{})
	_, readErr := c.Get(t.Context(), "a")
	if client.CodeOf(writeErr) != client.OutcomeUnknown || client.CodeOf(readErr) != client.HistoryMismatch {
		t.Errorf("errors = %v and %v, expected outcome_unknown and history_mismatch", writeErr, readErr)
	}
}
