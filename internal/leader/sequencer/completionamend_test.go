package sequencer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const completionKeyCount = 400

// startCompletion returns a harness whose finished rollout changes the first half of the keys, and the rollout's ID.
// With isRepeat, the rollout renews the entries of the version before it.
func startCompletion(t *testing.T, isRepeat bool, evaluationDuration time.Duration) (*harness, uint64) {
	before, after := buildPuts("app/", completionKeyCount, 1000), buildPuts("app/", completionKeyCount, 1000)
	for i := range completionKeyCount / 2 {
		if isRepeat {
			before[i].TTL, after[i].TTL = time.Hour, time.Hour
		} else {
			after[i].Value = append([]byte("new"), after[i].Value...)
		}
	}
	h := newOverlayHarness(t, before...)
	id := h.expectCode(buildStart("v2", canaries, after...), "").Index
	h.evaluationDuration = evaluationDuration
	return h, id
}

func (h *harness) isCompleted(id uint64) bool {
	return h.findRollout(id).State == system.OverlayApplied
}

// measureWaitsOfCompletion finishes a large rollout beside the puts of buildPut, and returns the longest wait of one.
func measureWaitsOfCompletion(t *testing.T, buildPut func(number int) kv.Op) (longestWait time.Duration) {
	h, id := startCompletion(t, false, 2*time.Second)
	h.expectCode(buildRolloutChange(txn.FinishRollout, id), "")
	for number := 0; !h.isCompleted(id); number++ {
		if h.runFor(200 * time.Millisecond); number == completionKeyCount/2 {
			t.Fatalf("the rollout is no version after %d puts", number)
		}
		startTime := h.now
		h.writeOps(buildPut(number))
		longestWait = max(longestWait, h.now-startTime)
	}
	return longestWait
}

func TestPutsOfUnstagedKeysDoNotWaitForACompletion(t *testing.T) {
	const maxWait = 300 * time.Millisecond
	stored := buildPuts("app/", completionKeyCount, 1)
	for name, buildPut := range map[string]func(int) kv.Op{
		"temporary keys": func(number int) kv.Op { return buildExpiringPut(fmt.Sprint("app/t", number), time.Hour) },
		"other entries":  func(number int) kv.Op { return stored[completionKeyCount/2+number] },
		"one staged key": func(int) kv.Op { return stored[1] },
	} {
		if wait := measureWaitsOfCompletion(t, buildPut); wait > maxWait {
			t.Errorf("%s: a put waited %v, expected at most %v", name, wait, maxWait)
		}
	}
}

func TestPutsOfStagedKeysDoNotWaitForACompletion(t *testing.T) {
	const maxWait = 300 * time.Millisecond
	stored := buildPuts("app/", completionKeyCount, 1)
	wait := measureWaitsOfCompletion(t, func(number int) kv.Op { return stored[number] })
	testutil.ExpectFailure(t, "Puts of its own keys wait for the completion of a large rollout", func() error {
		if wait > maxWait {
			return fmt.Errorf("a put waited %v, expected at most %v", wait, maxWait)
		}
		return nil
	})
}

func drawWriteBesideCompletion(random *rand.Rand, rarity int) txn.Request {
	number := completionKeyCount/2 + random.IntN(completionKeyCount)
	if random.IntN(rarity) == 0 {
		number = random.IntN(completionKeyCount / 2)
	}
	op := buildPuts("app/", number+1, 1)[number]
	switch random.IntN(4) {
	case 0:
		op = kv.Op{Kind: kv.Delete, Key: op.Key}
	case 1:
		op.TTL = 2 * time.Hour
		return txn.Request{Ops: []kv.Op{op}, KeepsPermanentKeys: true}
	}
	return txn.Request{Ops: []kv.Op{op}}
}

// The version must be the one that a completion after the same writes gives.
func TestAmendedCompletionMatchesItsSerialOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		random, isRepeat := rand.New(rand.NewPCG(seed, 0)), seed%3 == 0
		h, id := startCompletion(t, isRepeat, 100*time.Millisecond)
		h.readsLateState = seed%2 == 0
		h.expectCode(buildRolloutChange(txn.FinishRollout, id), "")
		requestsByIndex := map[uint64]txn.Request{}
		for rarity := []int{10, 10_000}[random.IntN(2)]; !h.isCompleted(id); h.runFor(20 * time.Millisecond) {
			request := drawWriteBesideCompletion(random, rarity)
			if reply := h.awaitReply(h.submitRequest(request)); reply.Result.Modified {
				requestsByIndex[reply.Result.Index] = request
			}
		}
		index := h.findRollout(id).ModIndex

		serial, _ := startCompletion(t, isRepeat, 0)
		serial.expectCode(buildRolloutChange(txn.PromoteRollout, id), "") // It takes the index of the finish.
		for i := id + 2; i < index; i++ {
			serial.expectCode(requestsByIndex[i], "")
		}
		serial.finishRollout(id)
		actual, expected := listComparableVersions(h, index), listComparableVersions(serial, index+1)
		if expected[0].Index--; !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed %d: versions = %+v, expected %+v", seed, actual[0], expected[0])
		}
		after := h.findTransaction(index).After
		requireSameLines(t, fmt.Sprint("seed ", seed), formatValues(t, after, h.getTime()),
			formatValues(t, serial.state, serial.getTime()))
		previous, err := listVersion(after, kv.PrefixRange([]byte("app/")), id-1)
		stored := slices.Collect(h.findTransaction(id-1).After.Scan(kv.User, kv.PrefixRange([]byte("app/"))))
		isSame := func(a, b kv.Item) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
		if err != nil || !slices.EqualFunc(previous, stored, isSame) {
			t.Fatalf("seed %d: the previous version differs from its state; error = %v", seed, err)
		}
	}
}
