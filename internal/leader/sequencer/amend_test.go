package sequencer

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

func buildConfirmedApply(puts ...kv.Op) txn.Request {
	return buildPublication(txn.Publication{Intent: &txn.Intent{Confirmed: txn.Confirmation{All: true}}}, puts...)
}

func TestTemporaryKeysDoNotWaitForTheEvaluationOfAPublication(t *testing.T) {
	const keyCount, maxWait = 2500, 20 * time.Millisecond
	for name, test := range map[string]struct {
		request txn.Request
		// hasConflict adds the put of an entry, which needs an evaluation under the lock.
		hasConflict     bool
		evaluationCount int
	}{
		"apply":                  {buildConfirmedApply(buildPuts("app/", keyCount, 202)...), false, 1},
		"apply after a conflict": {buildConfirmedApply(buildPuts("app/", keyCount, 202)...), true, 2},
		"rollback":               {buildRollback(txn.PreviousVersion, false), false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.expectCode(buildConfirmedApply(buildPuts("app/", keyCount, 200)...), "")
			h.expectCode(buildConfirmedApply(buildPuts("app/", keyCount, 201)...), "")
			h.evaluationDuration, h.evaluationCount = time.Second, 0
			large := h.submitRequest(test.request)
			if test.hasConflict {
				h.writeOps(blocktest.Put("app/00007", "edited"))
			}
			var indexes []uint64
			for ; !h.hasReply(large); h.runFor(50 * time.Millisecond) {
				startTime := h.now
				indexes = append(indexes, h.writeOps(buildExpiringPut(fmt.Sprint("app/t", h.now), time.Hour)).Index)
				if wait := h.now - startTime; wait > maxWait {
					t.Fatalf("a put with a ttl waited %v, expected at most %v", wait, maxWait)
				}
			}
			result := h.replies[large].Result
			keptCount, _ := slices.BinarySearch(indexes, result.Index)
			actual := result.Outcome.Summary.KeptExpiring
			if actual != keptCount || h.evaluationCount != test.evaluationCount {
				t.Errorf("kept %d temporary keys after %d evaluations, expected %d after %d",
					actual, h.evaluationCount, keptCount, test.evaluationCount)
			}
			requireExactVersion(h, "app/", result.Index, result.Index-1)
		})
	}
}

// drawApplyOrRollback returns a staged apply, which may be a repeat or replace every key, or a rollback.
func drawApplyOrRollback(random *rand.Rand, pastIndex uint64) txn.Request {
	switch puts := buildPuts("app/", racingKeyCount, 1000+random.IntN(2)); random.IntN(10) {
	case 0, 1:
		return buildRollback(txn.PreviousVersion, random.IntN(6) == 0)
	case 2:
		return buildRollback(fmt.Sprint(pastIndex), false)
	case 3:
		return buildConfirmedApply(buildPuts("app/other/", racingKeyCount, 1000)...)
	case 4, 5:
		for i := range puts {
			puts[i].TTL = time.Hour
		}
		return buildConfirmedApply(puts...)
	default:
		return buildConfirmedApply(puts[random.IntN(2)*racingKeyCount/4:]...)
	}
}

// drawSmallWrite returns the put or the deletion of a temporary key. With a chance of 1 in rarity, it
// is permanent, or its key is one that a publication may have.
func drawSmallWrite(random *rand.Rand, rarity int) txn.Request {
	op := buildExpiringPut(fmt.Sprint("app/t", random.IntN(20)), time.Hour)
	if random.IntN(rarity) == 0 {
		op.Key = fmt.Appendf(nil, "app/%05d", random.IntN(racingKeyCount/10)*7)
	}
	if random.IntN(rarity) == 0 {
		op.TTL = 0
	}
	if random.IntN(3) == 0 {
		op = kv.Op{Kind: kv.Delete, Key: op.Key}
	}
	return txn.Request{Ops: []kv.Op{op}}
}

// listComparableVersions omits what depends on when and how a version was evaluated.
func listComparableVersions(h *harness, index uint64) []versions.Version {
	kept, err := versions.List(h.findTransaction(index).After, []byte("app/"))
	testutil.RequireNoError(h, err)
	for i := range kept {
		kept[i].Time, kept[i].UndoID, kept[i].FirstRepeatUndoName = time.Time{}, "", ""
	}
	return kept
}

// recordingHarness remembers its requests, so that another Core can repeat them one by one.
type recordingHarness struct {
	*harness
	submissions []*Submission
	submitted   map[*Submission]txn.Request
}

func newRecordingHarness(t *testing.T) *recordingHarness {
	h := &recordingHarness{harness: newHarness(t), submitted: map[*Submission]txn.Request{}}
	h.evaluationDuration = 40 * time.Millisecond
	return h
}

func (h *recordingHarness) submitRecorded(request txn.Request) *Submission {
	submission := h.submitRequest(request)
	h.submissions, h.submitted[submission] = append(h.submissions, submission), request
	return submission
}

// requireSerialOrder requires each publication to be the one that an evaluation just before its commit would give.
func (h *recordingHarness) requireSerialOrder(subject string) {
	h.Helper()
	serial := newHarness(h.T)
	committed := slices.DeleteFunc(h.submissions, func(s *Submission) bool { return !h.awaitReply(s).Result.Modified })
	slices.SortFunc(committed, func(a, b *Submission) int {
		return cmp.Compare(h.replies[a].Result.Index, h.replies[b].Result.Index)
	})
	for _, submission := range committed {
		actual, expected := h.replies[submission].Result, serial.expectCode(h.submitted[submission], "")
		if !reflect.DeepEqual(actual, expected) {
			h.Fatalf("%s: result = %+v with %+v, expected %+v with %+v",
				subject, actual, actual.Outcome, expected, expected.Outcome)
		}
		if h.submitted[submission].Publication == nil {
			continue
		}
		kept := listComparableVersions(h.harness, actual.Index)
		if expectedKept := listComparableVersions(serial, actual.Index); !reflect.DeepEqual(kept, expectedKept) {
			h.Fatalf("%s: versions = %+v, expected %+v", subject, kept, expectedKept)
		}
		requireSameLines(h.T, fmt.Sprint(subject, ", index ", actual.Index),
			formatValues(h.T, h.findTransaction(actual.Index).After, h.getTime()),
			formatValues(h.T, serial.state, serial.getTime()))
	}
}

func TestAmendedPublicationsMatchTheirSerialOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		h, random := newRecordingHarness(t), rand.New(rand.NewPCG(seed, 0))
		if h.readsLateState = seed%2 == 0; seed%4 >= 2 {
			h.stageAcceptedOps(30 * time.Millisecond)
		}
		for range 10 {
			rarity := []int{4, 20, 1000}[random.IntN(3)]
			large := h.submitRecorded(drawApplyOrRollback(random, max(h.state.Position().Index-1, 1)))
			for ; !h.hasReply(large); h.runFor(10 * time.Millisecond) {
				h.submitRecorded(drawSmallWrite(random, rarity))
			}
		}
		h.requireSerialOrder(fmt.Sprint("seed ", seed))
	}
}

func TestWriteThatDecidesAnOperationIsNotAmended(t *testing.T) {
	// The input keeps the first 100 stored keys, drops the next one, and adds the keys from 200 on.
	const valueSize = 4000
	stored := buildPuts("app/", 101, valueSize)
	apply := buildConfirmedApply(slices.Concat(stored[:100], buildPuts("app/", 500, valueSize)[200:])...)
	prune := buildPublication(txn.Publication{Prune: true}, apply.Ops[1:len(apply.Ops)-1]...)
	deleteKey := func(key string) kv.Op { return kv.Op{Kind: kv.Delete, Key: []byte(key)} }
	for name, test := range map[string]struct {
		request txn.Request
		// first is written during the staging, and second, if any, during the next evaluation.
		first, second []kv.Op
	}{
		"temporary value of an added key": {apply, []kv.Op{buildExpiringPut("app/00499", time.Hour)}, nil},
		"deletion of an unchanged entry":  {apply, []kv.Op{deleteKey("app/00001")}, nil},
		"temporary key under a prune":     {prune, []kv.Op{buildExpiringPut("app/t", time.Hour)}, nil},
		// The edits are enough for another round of staging without the lock, in which second commits.
		"temporary value of a key whose staged deletion is obsolete": {
			apply, append(buildPuts("app/", 100, 1), deleteKey("app/00100")),
			[]kv.Op{buildExpiringPut("app/00100", time.Hour)},
		},
	} {
		h := newRecordingHarness(t)
		h.awaitReply(h.submitRecorded(buildConfirmedApply(stored...)))
		large := h.submitRecorded(test.request)
		h.runFor(2 * h.evaluationDuration)
		h.awaitReply(h.submitRecorded(txn.Request{Ops: test.first}))
		for evaluationCount := h.evaluationCount; h.evaluationCount == evaluationCount && !h.hasReply(large); {
			h.runFor(time.Millisecond)
		}
		if test.second != nil {
			if h.awaitReply(h.submitRecorded(txn.Request{Ops: test.second})); h.hasReply(large) {
				t.Fatalf("%s: the publication committed before the second write", name)
			}
		}
		h.requireSerialOrder(name)
	}
}
