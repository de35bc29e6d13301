package store

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
)

func TestReadersOfManyRangesShareOneReplay(t *testing.T) {
	t.Parallel()
	s, m := openStore(t, Options{Directory: filepath.Join(t.TempDir(), "store"), Voter: true}), newModel(1)
	addCertifiedCheckpoint(t, s, m, 10)
	s.history.expireViews(time.Now().Add(time.Hour))
	readRanges := func() {
		for i := range 3 * maxRetainedViews {
			keys := kv.PrefixRange([]byte{'a' + byte(i)})
			view, err := s.AcquireAt(t.Context(), 2, keys)
			requireNoError(t, err)
			checkView(t, view, m, keys)
		}
	}
	readRanges()
	retained := s.history.views[len(s.history.views)-1].View
	readRanges()
	requireEqual(t, "no further replay", s.history.views[len(s.history.views)-1].View == retained, true)
}
