package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/watch"
)

// commitStagedOps stages fragments, which "|" separates, with "+key" for a put and "-key" for a deletion. The key
// "stored" exists, and "expired" goes before the commit. A checkpoint follows if hasCheckpoint is set.
func commitStagedOps(t *testing.T, fragments string, hasCheckpoint bool) (s *Store, index uint64) {
	s = openStore(t, Options{Directory: t.TempDir(), Voter: true, Retention: 100 * 365 * 24 * time.Hour})
	chain, reference := blocktest.NewChain(), block.StagedReference{ID: 2}
	requireNoError(t, s.Apply(chain.SealOps(blocktest.Put("stored", "1"), blocktest.Put("expired", "1"))))
	for text := range strings.SplitSeq(fragments, "|") {
		fragment := block.Fragment{StagingID: reference.ID}
		for field := range strings.FieldsSeq(text) {
			kind := map[byte]kv.OpKind{'+': kv.Put, '-': kv.Delete}[field[0]]
			fragment.Ops = append(fragment.Ops, kv.Op{Kind: kind, Key: []byte(field[1:])})
		}
		reference.FragmentCount, reference.Hash = reference.FragmentCount+1, fragment.ExtendHash(reference.Hash)
		requireNoError(t, s.Apply(chain.SealBody(&block.Body{Fragments: []block.Fragment{fragment}})))
	}
	requireNoError(t, s.Apply(chain.SealOps(kv.Op{Kind: kv.Delete, Key: []byte("expired")})))
	requireNoError(t, s.Apply(chain.SealBody(&block.Body{
		Transactions: []block.Transaction{{Modifies: true, Staged: &reference}},
	})))
	if index = chain.Head.Index; hasCheckpoint {
		requireNoError(t, s.Apply(chain.SealBody(&block.Body{Checkpoint: true})))
		writePendingCheckpoint(t, s)
		s.history.expireViews(time.Now().Add(time.Hour))
	}
	return s, index
}

func formatEffectiveOps(t *testing.T, s *Store, index uint64) string {
	watcher, err := s.Watch(WatchOptions{FromIndex: index})
	requireNoError(t, err)
	defer watcher.Close()
	events, _, err := watcher.Next(t.Context())
	requireNoError(t, err)
	var fields []string
	requireNoError(t, events[0].VisitEffectiveOps(t.Context(), func(op *kv.Op, _ watch.ValueParts) bool {
		fields = append(fields, map[kv.OpKind]string{kv.Put: "+", kv.Delete: "-"}[op.Kind]+string(op.Key))
		return true
	}))
	return strings.Join(fields, " ")
}

func TestWatchGetsNoStagedDeletionOfAnAbsentKey(t *testing.T) {
	for staged, expected := range map[string]string{
		"-expired +new":                    "+new",
		"-absent | -expired":               "",
		"+z -absent | -stored -expired +a": "+z -stored +a",
		"+new +z | -absent -new":           "+new +z -new",
		"-new | +new":                      "+new",
		"+expired | -expired":              "+expired -expired",
	} {
		for _, hasCheckpoint := range []bool{false, true} {
			s, index := commitStagedOps(t, staged, hasCheckpoint)
			if actual := formatEffectiveOps(t, s, index); actual != expected {
				t.Errorf("%q is watched as %q, expected %q (hasCheckpoint=%t)", staged, actual, expected, hasCheckpoint)
			}
		}
	}
}

func TestWatchBeforeTheOldestCheckpointGetsNoDeletionOfAnAbsentKey(t *testing.T) {
	s, index := commitStagedOps(t, "-expired -stored +new", true)
	g := s.generation.Load()
	requireNoError(t, s.changeFiles(g, func() error {
		next := g.catalog
		next.checkpoints = slices.Clone(next.checkpoints[len(next.checkpoints)-1:])
		return s.replaceCatalog(g, next, g.base)
	}))
	actual := formatEffectiveOps(t, s, index)
	if !strings.HasSuffix(actual, "-stored +new") {
		t.Errorf("the watch gets %q, expected every change", actual)
	}
	testutil.ExpectFailure(t, "A watch that is minutes behind can get the deletion of an absent key", func() error {
		if actual != "-stored +new" {
			return fmt.Errorf("the watch gets %q, expected no deletion of expired", actual)
		}
		return nil
	})
}
