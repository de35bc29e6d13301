package policy

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
)

func TestSmallWriteVisitsFewOfManyRules(t *testing.T) {
	const markCount = 20_000
	random := rand.New(rand.NewPCG(1, 2))
	buildKey := func(minSize int) []byte {
		key := make([]byte, minSize+random.IntN(10-minSize))
		for i := range key {
			key[i] = "\x00abc\xff"[random.IntN(5)]
		}
		return key
	}
	marks := make([]kv.Op, markCount)
	for i := range marks {
		marks[i] = versions.BuildMarkOp(buildKey(0))
	}
	state := &writeset.Stack{Base: kvtest.Model{}}
	state.Push(writeset.Layer{Set: writeset.New(marks), Index: 2})
	rules, err := Load(state)
	testutil.RequireNoError(t, err)
	for range 300 {
		writes := writeset.New([]kv.Op{{Key: buildKey(1)}})
		if count := len(rules.appendCandidates(nil, writes)); count > 10*maxScannedRuleCount {
			t.Fatalf("a put visits %d of %d rules", count, len(rules))
		}
		writes = writeset.New([]kv.Op{{Key: buildKey(1)}, kv.DeletePrefix(kv.User, buildKey(2))})
		if actual, expected := rules.MatchSorted(writes), rules.Match(writes); !slices.Equal(actual, expected) {
			t.Fatalf("%d rules match, expected %d", len(actual), len(expected))
		}
	}
}
