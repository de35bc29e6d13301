package sequencer

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestLeaderRefusesASmallRequestThatDerivesMoreThanItsMemory(t *testing.T) {
	const keyCount, valueSize, setSize = 3000, 1000, 3000 * 1000
	for name, request := range map[string]txn.Request{
		"rollback":        buildRollback(txn.PreviousVersion, false),
		"empty apply":     buildConfirmedApply(),
		"prefix deletion": {Ops: []kv.Op{kv.DeletePrefix(kv.User, []byte("app/"))}},
		"replacement":     {Ops: buildReplacement("app/", buildPuts("app/", 1, 1)...)},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithLimit(t, 1<<30)
			h.expectCode(buildConfirmedApply(buildPuts("app/", keyCount, valueSize)...), "")
			h.expectCode(buildConfirmedApply(buildPuts("app/", keyCount, valueSize+1)...), "")
			h.core.settings.GetMemoryLimit = func() int64 { return setSize }
			h.expectCode(request, errcode.TooLarge)
			if count := len(h.listItems("app/")); count != keyCount {
				t.Fatalf("%d keys after the refusal, expected %d", count, keyCount)
			}
			h.core.settings.GetMemoryLimit = func() int64 { return 16 * setSize }
			h.expectCode(request, "")
			if size := h.core.derivedSize.Load(); size != 0 {
				t.Errorf("%d bytes stay reserved, expected 0", size)
			}
		})
	}
}

func TestLeaderCompletesAndRollsBackEachChangeThatItAccepts(t *testing.T) {
	const keyCount, valueSize, setSize = 600, 2000, 600 * 2000
	start := buildStart("", "site=site-1", buildPuts("app/", keyCount, 1)...)
	for name, request := range map[string]txn.Request{
		"truncating apply": buildConfirmedApply(buildPuts("app/", 1, 1)...),
		"prefix deletion":  {Ops: []kv.Op{kv.DeletePrefix(kv.User, []byte("app/"))}},
		"large additions":  {Ops: buildPuts("app/large/", 3, setSize/3)},
		"long keys":        {Ops: buildLongKeyPuts("app/long/", keyCount/2, valueSize)},
		"rollout":          start,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithLimit(t, 1<<30)
			index := h.expectCode(buildConfirmedApply(buildPuts("app/", keyCount, valueSize)...), "").Index
			memoryLimit := int64(setSize)
			h.core.settings.GetMemoryLimit = func() int64 { return memoryLimit }
			h.expectCode(request, errcode.TooLarge)
			reply := Reply{Err: errEvaluationMemoryFull}
			for reply.Err != nil {
				if memoryLimit += memoryLimit / 16; memoryLimit > 16*setSize {
					t.Fatalf("error at a limit of %d bytes = %v, expected none", memoryLimit, reply.Err)
				}
				reply = h.awaitReply(h.submitRequest(request))
			}
			if request.Overlay != nil {
				h.finishRollout(reply.Result.Index)
			}
			rollback := buildRollback(strconv.FormatUint(index, 10), false)
			h.expectCode(rollback, "")
			if items := h.listItems("app/"); len(items) != keyCount || len(items[0].Value) != valueSize {
				t.Errorf("%d keys after the rollback, expected %d of %d bytes", len(items), keyCount, valueSize)
			}
		})
	}
}

func buildLongKeyPuts(prefix string, count, keySize int) []kv.Op {
	puts := buildPuts(prefix, count, 1)
	for i := range puts {
		puts[i].Key = append(puts[i].Key, bytes.Repeat([]byte("k"), keySize-len(puts[i].Key))...)
	}
	return puts
}

// computeSmallLimit returns the memory limit whose evaluations get share, which must be under 70 MiB.
func computeSmallLimit(share int) int64 { return int64(share) * 100 / minEvaluationMemoryPercent }

func (h *harness) limitEvaluations(share int) {
	h.core.settings.GetMemoryLimit = func() int64 { return computeSmallLimit(share) }
}

// The request, the undo record, that record's key and reference, and the store each hold a long key.
func TestLongKeysCountForEachOfTheirCopies(t *testing.T) {
	const keyCount, keySize, setSize = 300, 4000, 300 * 4000
	h := newHarnessWithLimit(t, 1<<30)
	h.expectCode(buildConfirmedApply(buildPuts("app/", 1, 1)...), "")
	h.limitEvaluations(2 * setSize)
	h.expectCode(txn.Request{Ops: buildLongKeyPuts("unversioned/", keyCount, keySize)}, errcode.TooLarge)
	apply := buildConfirmedApply(buildLongKeyPuts("app/", keyCount, keySize)...)
	h.limitEvaluations(4 * setSize)
	h.expectCode(apply, errcode.TooLarge)
	h.limitEvaluations(5 * setSize)
	h.expectCode(apply, "")
	h.limitEvaluations(4 * setSize)
	h.expectCode(buildRollback(txn.PreviousVersion, false), errcode.TooLarge)
	h.limitEvaluations(5 * setSize)
	h.expectCode(buildRollback(txn.PreviousVersion, false), "")
}

func TestChangeIsAcceptedIfItsRollbackFits(t *testing.T) {
	const keyCount, valueSize, setSize = 200, 10_000, 200 * 10_000
	old := buildPuts("app/", keyCount, valueSize)
	for name, test := range map[string]struct {
		outerPrefix string
		puts        []kv.Op
		share       int
	}{
		// The rollback holds each value once.
		"deletion": {puts: buildPuts("app/", 1, 1), share: setSize * 5 / 4},
		// It holds each value once, and an undo entry for each of two rule sets.
		"nested update": {outerPrefix: "app", puts: buildPuts("app/", keyCount, valueSize+1), share: setSize * 7 / 2},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithLimit(t, 1<<30)
			if test.outerPrefix != "" {
				h.writeOps(versions.BuildMarkOp([]byte(test.outerPrefix)))
			}
			h.expectCode(buildConfirmedApply(old...), "")
			h.limitEvaluations(test.share)
			h.expectCode(buildConfirmedApply(test.puts...), "")
			h.expectCode(buildRollback(txn.PreviousVersion, false), "")
			if items := h.listItems("app/"); len(items) != keyCount || !bytes.Equal(items[1].Value, old[1].Value) {
				t.Errorf("%d keys after the rollback, expected %d with their old values", len(items), keyCount)
			}
		})
	}
}

func TestSchemaCheckReservesItsCompiledPatterns(t *testing.T) {
	const patternCount, minCompiledSize = 50, 5 << 20
	patterns := make([]string, patternCount)
	for number := range patterns {
		patterns[number] = fmt.Sprintf(`{"pattern":"^[a-z0-9]{1,1000}-%d$"}`, number)
	}
	h := newHarnessWithLimit(t, 1<<30)
	h.writeOps(system.Guards.Put("app/", system.Guard{Schema: `{"allOf":[` + strings.Join(patterns, ",") + `]}`}))
	request := txn.Request{Ops: buildPuts("app/", 10_000, 0)}
	for i := range request.Ops {
		request.Ops[i].Value = []byte("1")
	}
	reservedSize := 0
	err := PreviewRules(t.Context(), h.state, &txn.Request{Ops: request.Ops[:1]}, h.core.time, nil, nil,
		func(size int) error { reservedSize = size; return nil })
	if err != nil || reservedSize < minCompiledSize {
		t.Errorf("a preview reserved %d bytes (error %v), expected at least %d", reservedSize, err, minCompiledSize)
	}
	h.limitEvaluations(minCompiledSize)
	h.expectCode(request, errcode.TooLarge)
	h.limitEvaluations(3 * minCompiledSize)
	h.expectCode(request, "")
}

func TestDeletionCountsTheValidatorOfItsRollback(t *testing.T) {
	patterns := make([]string, 50)
	for number := range patterns {
		patterns[number] = fmt.Sprintf(`{"pattern":"^[a-z0-9]{1,1000}-%d$"}`, number)
	}
	puts := buildPuts("app/", 5000, 0)
	for i := range puts {
		puts[i].Value = []byte("1")
	}
	h := newHarnessWithLimit(t, 1<<30)
	h.writeOps(system.Guards.Put("app/", system.Guard{Schema: `{"allOf":[` + strings.Join(patterns, ",") + `]}`}))
	h.expectCode(buildConfirmedApply(puts...), "")
	deletion := txn.Request{Ops: []kv.Op{kv.DeletePrefix(kv.User, []byte("app/"))}}
	h.limitEvaluations(5 << 20)
	h.expectCode(deletion, errcode.TooLarge)
	h.limitEvaluations(15 << 20)
	h.expectCode(deletion, "")
	h.expectCode(buildRollback(txn.PreviousVersion, false), "")
}

func TestOverrideCountsItsEntriesForEachSite(t *testing.T) {
	const keyCount, keySize, setSize = 500, 3000, 500 * 3000
	h, puts := newHarnessWithLimit(t, 1<<30), buildLongKeyPuts("app/", keyCount, keySize)
	h.writeOps(buildSiteOp("site-2", "europe", ""))
	h.limitEvaluations(3 * setSize)
	h.expectCode(buildOverride("site=site-1", puts...), errcode.TooLarge)
	h.limitEvaluations(5 * setSize)
	h.expectCode(buildOverride("site=site-1,site=site-2", puts...), errcode.TooLarge)
	smallest := VoterMemory{Name: "voter-3", Limit: computeSmallLimit(setSize / 2)}
	h.core.SetMemorySource(MemorySource{GetSmallestVoter: func() VoterMemory { return smallest }})
	h.expectCode(buildOverride("site=site-1", puts...), errcode.TooLarge)
	smallest.Limit = computeSmallLimit(2 * setSize)
	h.expectCode(buildOverride("site=site-1", puts...), "")
}
