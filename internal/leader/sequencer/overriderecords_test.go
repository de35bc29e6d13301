package sequencer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// An archive reads the sites of a change from there.
func TestCommitOfAStagedRemovalHasTheOverridesRecord(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1")...)
	var puts []kv.Op
	for i := range 2000 {
		puts = append(puts, parsePuts(fmt.Sprintf("%s%d=own", strings.Repeat("k", 100), i))...)
	}
	h.expectCode(buildOverride("site=paris", puts...), "")
	index := h.expectCode(buildOverride("site=paris", kv.DeletePrefix(kv.User, []byte("app/k"))), "").Index
	last := h.log[slices.IndexFunc(h.log, func(logged *block.Block) bool { return logged.Index >= index })]
	body, err := last.DecodeBody()
	testutil.RequireNoError(t, err)
	commit := body.Transactions[len(body.Transactions)-1]
	if commit.Staged == nil || !slices.ContainsFunc(commit.Ops, func(op kv.Op) bool {
		return op.Space == kv.System && system.Overlays.Contains(op.Key)
	}) {
		t.Errorf("the commit has the staging %+v and %d operations, expected a staging and the record", commit.Staged,
			len(commit.Ops))
	}
}
