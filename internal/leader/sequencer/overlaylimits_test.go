package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestGuardThatIsSetDuringARolloutJudgesItsNextStage(t *testing.T) {
	for name, guard := range map[string]system.Guard{
		"value": {MaxValueSize: 3}, "share": {MaxDeletePercent: new(10)}, "schema": {Schema: `{"type":"boolean"}`},
	} {
		for _, paddingCount := range []int{0, 5000} { // The second exceeds the budget of an inline evaluation.
			t.Run(fmt.Sprint(name, " ", paddingCount), func(t *testing.T) {
				h := newOverlayHarness(t, buildPuts("app/dropped/", 100, 1)...)
				input := append(buildPuts("app/padding/", paddingCount, 1), parsePuts("z=long")...)
				id := h.expectCode(buildStart("v2", canaries, input...), "").Index
				guard.Prefix = "app/"
				h.writeOps(system.Guards.Put(guard.Prefix, guard))

				h.expectCode(buildRolloutChange(txn.PromoteRollout, id), "")
				h.expectCode(buildRolloutChange(txn.PromoteRollout, id, "site=paris"), errcode.GuardFailed)
				h.expectCode(buildRolloutChange(txn.FinishRollout, id), errcode.GuardFailed)
				h.writeOps(system.Guards.Put(guard.Prefix, system.Guard{Prefix: guard.Prefix, MaxValueSize: 4}))
				h.expectCode(buildRolloutChange(txn.PromoteRollout, id, "site=paris"), "")
				h.finishRollout(id)
			})
		}
	}
}

func TestRolloutTakesNoTemporaryValueThatItsVersionCouldNotHide(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1")...)
	id := h.expectCode(buildStart("v2", canaries, buildExpiringPut("app/page", time.Hour)), "").Index
	put := kv.Op{Key: []byte("app/page"), Value: make([]byte, versions.MaxRevealedSize+1), TTL: 2 * time.Hour}
	h.expectCode(txn.Request{Ops: []kv.Op{put}}, errcode.TooLarge)
	put.Value = put.Value[1:]
	h.writeOps(put)
	h.finishRollout(id)
}

// A record has one author and message, which whoever reads any of its keys sees.
func TestOverridesOfSingleKeysShareNoRecord(t *testing.T) {
	const keyCount = 50
	h := newOverlayHarness(t, parsePuts("a=1")...)
	for i := range keyCount {
		h.expectCode(buildOverride("site=paris", parsePuts(fmt.Sprintf("key-%02d=own", i))...), "")
	}
	overlays, err := system.ListOverlays(h.state)
	if testutil.RequireNoError(t, err); len(overlays) != keyCount {
		t.Errorf("%d overrides have %d records, expected one each", keyCount, len(overlays))
	}
	deletion := h.expectCode(buildOverride("site=paris", kv.DeletePrefix(kv.User, []byte("app/key-"))), "")
	if deleted := deletion.Outcome.Summary.Deleted; deleted != keyCount {
		t.Errorf("the deletion removed %d overrides, expected %d", deleted, keyCount)
	}
	h.requireSite("paris", "a=1")
}
