package client_test

import (
	"path/filepath"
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

func TestLostIndexIsReportedAndAValidOneIsKept(t *testing.T) {
	const lostIndex = 50
	directory := filepath.Join(t.TempDir(), "store")
	testutil.RequireNoError(t, store.Create(directory, block.Position{History: 2, Sequence: 1, Index: 100},
		time.Now().UnixNano(), func(yield func(kv.Space, kv.Item) bool) {
			for _, record := range []kv.Op{
				system.Restores.Put("2", system.Restore{BackupIndex: 10, FirstIndex: 100}),
				system.Tokens.Put(system.HashSecret(servicetest.AdminToken), system.Token{Name: "admin", Admin: true}),
			} {
				yield(kv.System, kv.Item{Key: record.Key, Value: record.Value})
			}
		}))
	node := servicetest.Start(t, servicetest.Options{Directory: directory})
	c := connectClient(t, client.Config{}, httpapi.New(httpapi.Config{Service: node.Service}).ServeHTTP)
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
