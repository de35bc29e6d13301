package sequencer

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// An entry that expires becomes a copy of the temporary value that the base hides. A large write that replaces that
// value must see the copy, although it was decided before the expiry. Otherwise the copy outlives its original.
func TestLargeWriteFollowsARolloutEntryThatExpiresMeanwhile(t *testing.T) {
	const entryDeadline, replacementDeadline = 10 * time.Second, time.Minute
	buildExpiringPut := func(text string, deadline time.Duration) kv.Op {
		put := parsePuts(text)[0]
		put.ExpiresAt = int64(deadline)
		return put
	}
	// The entry expires during the evaluation, or during the staging.
	for _, lead := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond} {
		h := newOverlayHarness(t)
		h.writeOps(buildExpiringPut("a=hidden", time.Hour))
		h.expectCode(buildApply("v2", parsePuts("a=base")...), "")
		h.expectCode(buildStart("v3", canaries, buildExpiringPut("a=staged", entryDeadline)), "")
		h.now = entryDeadline - lead - time.Second
		h.runFor(time.Second)
		h.requireSite("canary-1", "a=staged")

		ops := append(buildPuts("other/", 1000, 1000), buildExpiringPut("a=replacement", replacementDeadline))
		submission := h.submitRequest(txn.Request{Ops: ops, KeepsPermanentKeys: true})
		if h.runFor(lead); h.hasReply(submission) {
			t.Fatalf("the write has committed within %v, before the entry has expired", lead)
		}
		if err := h.awaitReply(submission).Err; err != nil {
			t.Fatal(err)
		}
		h.skipTime(replacementDeadline)
		h.requireSite("", "a=base")
		h.requireSite("canary-1", "")
	}
}
