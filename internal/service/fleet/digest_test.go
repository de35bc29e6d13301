package fleet

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store"
)

// digestedStore applies a log of its own, so that it can hold wrong values at the same indexes as another.
type digestedStore struct {
	pastReader
	t         *testing.T
	directory string
	chain     *blocktest.Chain
}

// startDigestedStore returns a store with the checkpoint of some keys, of which "b" has baseValue.
func startDigestedStore(t *testing.T, baseValue string) *digestedStore {
	s := &digestedStore{t: t, directory: t.TempDir(), chain: blocktest.NewChain()}
	position := block.Position{History: 2, Sequence: 1, Index: 2}
	items := func(yield func(kv.Space, kv.Item) bool) {
		for _, pair := range [][2]string{{"a", "1"}, {"b", baseValue}, {"p/1", "1"}, {"p/2", "1"}} {
			yield(kv.User, kv.Item{Key: []byte(pair[0]), Value: []byte(pair[1]), ModIndex: 2, CreateIndex: 2})
		}
	}
	testutil.RequireNoError(t, store.Create(s.directory, position, s.chain.Time, items))
	// The jitter delays each checkpoint until a digest needs it.
	opened, err := store.Open(store.Options{Directory: s.directory, CheckpointJitter: 1000 * time.Hour})
	testutil.RequireNoError(t, err)
	s.pastReader, s.chain.Head = pastReader{store: opened, slots: make(chan struct{}, 1)}, position
	t.Cleanup(func() { opened.Close() })
	return s
}

func (s *digestedStore) runMaintenance() {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(s.t.Context())
	group.Go(func() { _ = s.store.Run(ctx) })
	s.t.Cleanup(func() { cancel(); group.Wait() })
}

func (s *digestedStore) applyOps(ops ...kv.Op) {
	testutil.RequireNoError(s.t, s.store.Apply(s.chain.SealOps(ops...)))
}

func (s *digestedStore) markCheckpoint() {
	testutil.RequireNoError(s.t, s.store.Apply(s.chain.SealBody(&block.Body{Checkpoint: true})))
}

func (s *digestedStore) getPoint() (point digestPoint) {
	if point.index, point.checkpoint = s.store.GetDigestPoint(); point.checkpoint == 0 {
		s.t.Fatal("the digest point has no checkpoint")
	}
	return point
}

// computeDigest returns the key count, which is the first byte, and the hash.
func (s *digestedStore) computeDigest(point digestPoint) string {
	s.t.Helper()
	digest, err := s.hashState(s.t.Context(), nil, point, nil)
	testutil.RequireNoError(s.t, err)
	return string(digest)
}

func TestDigestsDifferForOneWrongItem(t *testing.T) {
	t.Parallel()
	put, deleteKey := blocktest.Put, kv.Op{Kind: kv.Delete, Key: []byte("a")}
	deletePrefix := kv.Op{Kind: kv.DeleteRange, Key: []byte("p/"), End: []byte("p0")}
	expiring := put("c", "1")
	expiring.ExpiresAt = 1 << 62
	reference := startDigestedStore(t, "1")
	reference.applyOps(put("c", "1"), deleteKey, deletePrefix)
	for name, test := range map[string]struct {
		baseValue string
		ops       []kv.Op
		keyCount  byte
		isEqual   bool
	}{
		"the same state by other operations": {"1", []kv.Op{
			put("p/3", "1"), deletePrefix, deleteKey, put("c", "1"), {Kind: kv.Delete, Key: []byte("absent")},
		}, 2, true},
		"value in the base":      {"2", []kv.Op{put("c", "1"), deleteKey, deletePrefix}, 2, false},
		"changed value":          {"1", []kv.Op{put("c", "2"), deleteKey, deletePrefix}, 2, false},
		"expiry":                 {"1", []kv.Op{expiring, deleteKey, deletePrefix}, 2, false},
		"missed put":             {"1", []kv.Op{deleteKey, deletePrefix}, 1, false},
		"missed deletion":        {"1", []kv.Op{put("c", "1"), deletePrefix}, 3, false},
		"missed prefix deletion": {"1", []kv.Op{put("c", "1"), deleteKey}, 4, false},
	} {
		compared := startDigestedStore(t, test.baseValue)
		compared.applyOps(test.ops...)
		for _, point := range []digestPoint{reference.getPoint(), {index: reference.getPoint().index}} {
			actual := compared.computeDigest(point)
			isEqual := actual == reference.computeDigest(point)
			if isEqual != test.isEqual || actual[0] != test.keyCount {
				t.Errorf("%s at %+v: equal=%v with %d keys, expected equal=%v with %d", name, point, isEqual,
					actual[0], test.isEqual, test.keyCount)
			}
		}
	}
}

func TestDigestDoesNotDependOnHowFarCheckpointsAreWritten(t *testing.T) {
	t.Parallel()
	s := startDigestedStore(t, "1")
	var points []digestPoint
	for _, key := range []string{"c", "d"} {
		s.applyOps(blocktest.Put(key, "1"))
		points = append(points, s.getPoint())
		s.markCheckpoint()
		points = append(points, s.getPoint()) // It has the same index.
	}
	s.applyOps(blocktest.Put("e", "1"))
	first := s.computeDigest(points[0])
	s.runMaintenance()
	digests := map[digestPoint]string{}
	for _, point := range points[1:] { // Each waits for its checkpoint.
		digests[point] = s.computeDigest(point)
	}
	digests[points[0]] = first
	s.applyOps(blocktest.Put("c", "2"))
	s.markCheckpoint()
	s.computeDigest(s.getPoint())
	for point, expected := range digests {
		if actual := s.computeDigest(point); actual != expected {
			t.Errorf("the digest at %+v is %x after later checkpoints, expected %x", point, actual, expected)
		}
	}
}

func TestDamageThatIsNotRepairedIsAnAnswer(t *testing.T) {
	t.Parallel()
	s := startDigestedStore(t, "1")
	paths, err := filepath.Glob(filepath.Join(s.directory, "*/chunks/*"))
	testutil.RequireNoError(t, errors.Join(err, os.Remove(paths[0])))
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		for s.store.CheckIntegrity() == nil && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		time.AfterFunc(time.Second, cancel) // That ends the wait for a repair.
	}()
	if _, err := s.appendDigest(ctx, nil, s.getPoint(), nil); err == nil || !(&callResult{err: err}).isAnswer() {
		t.Errorf("error = %v, expected one that counts as the node's answer", err)
	}
}

func TestDigestFindsADamagedChunk(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(path string) error{
		"removed":   os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 10) },
		"overwritten": func(path string) error {
			content, err := os.ReadFile(path)
			content[0]++ // No read uses this byte.
			return errors.Join(err, os.WriteFile(path, content, 0o600))
		},
	} {
		for _, isFull := range []bool{false, true} {
			s := startDigestedStore(t, "1")
			paths, err := filepath.Glob(filepath.Join(s.directory, "*/chunks/*"))
			testutil.RequireNoError(t, errors.Join(err, damage(paths[0])))
			point := s.getPoint()
			if isFull {
				point.checkpoint = 0
			}
			if _, err := s.hashState(t.Context(), nil, point, nil); !errors.Is(err, store.ErrCorrupt) ||
				s.store.CheckIntegrity() == nil {
				t.Errorf("%s, full=%v: error %v, expected ErrCorrupt, which the store records", name, isFull, err)
			}
		}
	}
}
