package service

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
)

func TestCallerTakesTheExpiryOfARestoredRecord(t *testing.T) {
	const secret = "secret"
	openHistory := func(history uint64, expiresAt time.Time) *Service {
		directory := filepath.Join(t.TempDir(), "store")
		op := system.Tokens.Put(system.HashSecret(secret), system.Token{Name: "reader", ExpiresAt: expiresAt})
		position := block.Position{History: history, Sequence: 1, Index: 100 * history}
		testutil.RequireNoError(t, store.Create(directory, position, time.Now().UnixNano(),
			func(yield func(kv.Space, kv.Item) bool) {
				yield(kv.System, kv.Item{Key: op.Key, Value: op.Value, ModIndex: 5, CreateIndex: 5, Version: 1})
			}))
		opened, err := store.Open(store.Options{Directory: directory})
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { opened.Close() })
		return &Service{store: opened, callers: map[secretHash]*Caller{}}
	}
	caller, err := openHistory(2, time.Time{}).loadCaller(secretHash{}, secret)
	testutil.RequireNoError(t, err)
	err = openHistory(3, time.Now().Add(-time.Minute)).CheckCaller(caller)
	if errcode.Of(err) != errcode.Unauthenticated {
		t.Errorf("CheckCaller = %v, expected the expiry of the restored record", err)
	}
}
