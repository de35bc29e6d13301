package sequencer

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// formatValues returns a line for each value under app/ that is live at now, without its deadline.
func formatValues(t *testing.T, state kv.Reader, now kv.Instant) (lines []string) {
	t.Helper()
	var err error
	for key, stored := range versions.ScanValues(state, kv.PrefixRange([]byte("app/")), &err) {
		if stored.Hidden != nil && stored.Visible == nil {
			t.Fatalf("key %q has only a hidden value", key)
		}
		live := stored.RemoveExpired(now)
		for _, item := range []*kv.Item{live.Visible, live.Hidden} {
			if item != nil {
				lines = append(lines, fmt.Sprintf("%s=%.8x temporary=%t", key, item.Value, versions.IsTemporary(item)))
			}
		}
	}
	testutil.RequireNoError(t, err)
	return lines
}

func requireSameLines(t *testing.T, subject string, actual, expected []string) {
	t.Helper()
	for i := range max(len(actual), len(expected)) {
		if i >= min(len(actual), len(expected)) || actual[i] != expected[i] {
			t.Fatalf("%s: lines from %d = %q, expected %q", subject, i,
				actual[i:min(i+3, len(actual))], expected[i:min(i+3, len(expected))])
		}
	}
}

func buildRollback(target string, isPruned bool) txn.Request {
	intent := &txn.Intent{Target: target, Confirmed: txn.Confirmation{All: true}}
	return buildPublication(txn.Publication{Prune: isPruned, Intent: intent})
}

const racingKeyCount = 200

// buildLargeRequest returns a request that is staged, or that resolves to one that is.
func buildLargeRequest(random *rand.Rand) txn.Request {
	puts := buildPuts("app/", racingKeyCount, 1000+random.IntN(2))[random.IntN(2)*racingKeyCount/4:]
	for i := range puts {
		puts[i].TTL = time.Hour
	}
	switch random.IntN(7) {
	case 0:
		return txn.Request{Ops: puts}
	case 1, 2:
		return buildRollback(txn.PreviousVersion, random.IntN(4) == 0)
	}
	return buildPublication(txn.Publication{Prune: random.IntN(5) == 0}, puts...)
}

// raceRequests commits large requests while small ones write their keys, and returns all in the order of their commits.
func (h *harness) raceRequests(random *rand.Rand, ttl time.Duration) (requests []txn.Request) {
	var submissions []*Submission
	bySubmission := map[*Submission]txn.Request{}
	submit := func(request txn.Request) *Submission {
		submissions = append(submissions, h.submitRequest(request))
		bySubmission[submissions[len(submissions)-1]] = request
		return submissions[len(submissions)-1]
	}
	h.awaitReply(submit(txn.Request{Ops: []kv.Op{versions.BuildMarkOp([]byte("app/"))}}))
	for range 8 {
		for large := submit(buildLargeRequest(random)); !h.hasReply(large); h.runFor(15 * time.Millisecond) {
			op := buildExpiringPut(fmt.Sprintf("app/%05d", random.IntN(racingKeyCount/10)*7), ttl)
			if op.Value = fmt.Append(nil, len(submissions)); random.IntN(5) == 0 {
				op = kv.Op{Kind: kv.Delete, Key: op.Key}
			}
			submit(txn.Request{Ops: []kv.Op{op}})
		}
	}
	submissions = slices.DeleteFunc(submissions, func(submission *Submission) bool {
		reply := h.awaitReply(submission)
		if reply.Err != nil && errcode.Of(reply.Err) != errcode.NotFound {
			h.Fatal(reply.Err)
		}
		return !reply.Result.Modified
	})
	slices.SortFunc(submissions, func(a, b *Submission) int {
		return cmp.Compare(h.replies[a].Result.Index, h.replies[b].Result.Index)
	})
	for _, submission := range submissions {
		requests = append(requests, bySubmission[submission])
	}
	return requests
}

func TestStagedWritesOfHiddenValuesMatchTheirSerialOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		h, serial := newHarness(t), newHarness(t)
		for _, request := range h.raceRequests(rand.New(rand.NewPCG(seed, 0)), time.Hour) {
			serial.expectCode(request, "")
		}
		requireSameLines(t, fmt.Sprint("seed ", seed),
			formatValues(t, h.state, h.getTime()), formatValues(t, serial.state, serial.getTime()))
	}
}

func TestRollbackRestoresValuesThatExpiryHasRevealedSince(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		h := newHarness(t)
		h.raceRequests(rand.New(rand.NewPCG(seed, 0)), 100*time.Millisecond)
		h.runFor(time.Second)
		kept, err := versions.ListApplied(h.state, []byte("app/"))
		testutil.RequireNoError(t, err)
		for _, version := range kept[:min(len(kept), 4)] {
			for _, index := range []uint64{version.Index, version.Index - 1} {
				if index > 1 {
					h.expectCode(buildRollback(fmt.Sprint(index), true), "")
					requireSameLines(t, fmt.Sprintf("seed %d, index %d", seed, index),
						formatValues(t, h.state, h.getTime()),
						formatValues(t, h.findTransaction(index).After, h.getTime()))
				}
			}
		}
	}
}

func TestPutWithAPassedDeadlineEndsOnlyTheTemporaryValue(t *testing.T) {
	h := newHarness(t)
	h.expectCode(buildPublication(txn.Publication{},
		kv.Op{Key: []byte("app/feed"), Value: []byte("feed"), TTL: time.Hour}, kv.Op{Key: []byte("app/permanent")}), "")
	expected := formatValues(t, h.state, h.getTime())
	h.writeOps(buildExpiringPut("app/feed", time.Minute), buildExpiringPut("app/other", time.Minute))
	h.writeOps(kv.Op{Key: []byte("app/feed"), ExpiresAt: 1}, kv.Op{Key: []byte("app/other"), ExpiresAt: 1})
	h.expectCode(txn.Request{Ops: []kv.Op{{Key: []byte("app/permanent"), ExpiresAt: 1}}}, errcode.GuardFailed)
	h.runFor(100 * time.Millisecond)
	requireSameLines(t, "values", formatValues(t, h.state, kv.Instant{}), expected)
}
