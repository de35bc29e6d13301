package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/system"
)

// Each evaluation of a rollback has its own copies of the restored values.
func TestLargeRollbackMeetsANewerSchemaBesideAWriter(t *testing.T) {
	const keyCount, maxPutCount = 2 * maxInlineSchemaStepCount, 60
	h := newHarness(t)
	for version := range 2 {
		puts := buildPuts("app/", keyCount, 1)
		for i := range puts {
			puts[i].Value = fmt.Append(nil, version*keyCount+i)
		}
		h.expectCode(buildConfirmedApply(puts...), "")
	}
	h.writeOps(system.Guards.Put("app/", system.Guard{Prefix: "app/", Schema: `{"type":"integer"}`}))
	h.evaluationDuration = time.Second
	rollback := h.submitRequest(buildPreviousRollback())
	for putCount := 0; !h.hasReply(rollback); putCount++ {
		if h.writeOps(parsePuts("00001=7")...); putCount == maxPutCount {
			t.Fatalf("the rollback has no reply after %d puts", putCount)
		}
		h.runFor(500 * time.Millisecond)
	}
	if reply := h.replies[rollback]; reply.Err != nil || !reply.Result.Modified {
		t.Errorf("reply = %+v, expected a commit", reply)
	}
}
