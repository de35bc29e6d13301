package fleet

import (
	"bufio"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

func TestDigestCoversWhatASiteCanSeeOfAnOverlay(t *testing.T) {
	record := system.Overlay{ID: 1, State: system.OverlayActive, Selectors: []system.Selector{"ring=canary"}}
	promoted, renewed := record, record
	promoted.Selectors, renewed.ElapsedDeadline = []system.Selector{"percent=100"}, 1
	ended := system.Overlay{ID: 2, State: system.OverlayAborted}
	computeContent := func(prefix string, extra ...kv.Op) string {
		ops := append([]kv.Op{record.BuildPutOp(), record.ID.BuildEntryOp(new(blocktest.Put("a/1", "x")))}, extra...)
		state, _, err := blocktest.NewState().ApplyBlock(blocktest.NewChain().SealOps(ops...))
		testutil.RequireNoError(t, err)
		var content strings.Builder
		output := bufio.NewWriter(&content)
		userRanges := system.Grant{kv.PrefixRange([]byte(prefix))}
		testutil.RequireNoError(t, hashOverlays(t.Context(), output, state, userRanges))
		testutil.RequireNoError(t, output.Flush())
		return content.String()
	}
	for name, test := range map[string]struct {
		op                           kv.Op
		changesFull, changesInPrefix bool
	}{
		"value":         {record.ID.BuildEntryOp(new(blocktest.Put("a/1", "y"))), true, true},
		"tombstone":     {record.ID.BuildEntryOp(&kv.Op{Kind: kv.Delete, Key: []byte("a/2")}), true, true},
		"selector":      {promoted.BuildPutOp(), true, true},
		"other prefix":  {record.ID.BuildEntryOp(new(blocktest.Put("b/1", "y"))), true, false},
		"deadline":      {renewed.BuildPutOp(), false, false},
		"ended overlay": {ended.BuildPutOp(), false, false},
	} {
		changesFull := computeContent("", test.op) != computeContent("")
		changesInPrefix := computeContent("a/", test.op) != computeContent("a/")
		if changesFull != test.changesFull || changesInPrefix != test.changesInPrefix {
			t.Errorf("%s changes the full digest: %t, and that of a/: %t", name, changesFull, changesInPrefix)
		}
	}
}
