package versions

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
)

func TestChangesCoverEveryRuleSetUnderThePrefixOnce(t *testing.T) {
	state, index := kvtest.Model{}, uint64(1)
	prefixes := []string{"r/a/", "r/a/x", "r/b/"}
	commitOps := func(ops ...kv.Op) {
		writes := writeset.New(slices.Clone(ops))
		for _, prefix := range prefixes {
			var err error
			ops, err = (&Transaction{State: state, Writes: writes}).AppendOps(ops, []byte(prefix), Version{}, isAnyKey)
			testutil.RequireNoError(t, err)
		}
		index++
		state = state.ApplyOps(index, ops)
	}
	commitOps(BuildMarkOp([]byte(prefixes[0])), BuildMarkOp([]byte(prefixes[1])), BuildMarkOp([]byte(prefixes[2])),
		buildPut("r/b/old", "1"))
	commitOps(buildPut("r/a/x1", "1"), buildPut("r/b/k", "1"), kv.Op{Kind: kv.Delete, Key: []byte("r/b/old")})
	state = state.ApplyOps(index+1, []kv.Op{{Kind: kv.Delete, Key: []byte("r/b/k")}}) // Expiry makes no version.
	for prefix, expected := range map[string]string{
		"r/":    "2 1 [r/a/x1 r/b/k r/b/old] false",
		"r/a/x": "1 0 [r/a/x1] true",
		"r/b/k": "1 0 [r/b/k] false",
	} {
		listed, err := ListChanges(state, []byte(prefix), 5)
		testutil.RequireNoError(t, err)
		last := listed[0]
		if actual := fmt.Sprint(last.PutCount, last.DeleteCount, last.Keys, last.IsOfPrefix); actual != expected {
			t.Errorf("last changes under %q = %s, expected %s", prefix, actual, expected)
		}
	}
}
