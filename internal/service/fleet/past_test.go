package fleet

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store"
)

func TestDiskErrorFailsOnlyThePastRead(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	opened, err := store.Open(store.Options{Directory: directory, ValueMemoryLimit: 1})
	testutil.RequireNoError(t, err)
	defer opened.Close()
	testutil.RequireNoError(t, opened.Apply(blocktest.NewChain().SealOps(blocktest.Put("key", "value"))))
	paths, err := filepath.Glob(filepath.Join(directory, "*/delta/*"))
	testutil.RequireNoError(t, err)
	reader := pastReader{store: opened, slots: make(chan struct{}, 1)}
	err = reader.readState(t.Context(), opened.Head().Index, kv.Range{}, func(view *store.View) {
		item, _ := view.GetItem(kv.User, []byte("key"))
		testutil.RequireNoError(t, os.Truncate(paths[0], 0))
		appendItem(nil, &item)
	})
	if !errors.Is(err, store.ErrCorrupt) {
		t.Errorf("error = %v, expected ErrCorrupt", err)
	}
}
