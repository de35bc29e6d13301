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
	"github.com/hulvane/epilog/internal/model/system"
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

// buildImportOrFeed returns a staged request: an import of temporary values, or an apply of permanent entries.
func buildImportOrFeed(random *rand.Rand) txn.Request {
	puts := buildPuts("app/", racingKeyCount, 1000+random.IntN(2))[random.IntN(2)*racingKeyCount/4:]
	if random.IntN(2) == 0 {
		return buildPublication(txn.Publication{}, puts...)
	}
	for i := range puts {
		puts[i].TTL = time.Hour
	}
	return txn.Request{Ops: puts, KeepsPermanentKeys: true}
}

// raceRequests commits large requests while small ones write their keys, and returns all in the order of their commits.
// The small puts have ttl, or are permanent if that is 0.
func (h *harness) raceRequests(
	random *rand.Rand, buildRequest func(*rand.Rand) txn.Request, ttl time.Duration,
) (requests []txn.Request) {
	var submissions []*Submission
	bySubmission := map[*Submission]txn.Request{}
	submit := func(request txn.Request) *Submission {
		submissions = append(submissions, h.submitRequest(request))
		bySubmission[submissions[len(submissions)-1]] = request
		return submissions[len(submissions)-1]
	}
	h.awaitReply(submit(txn.Request{Ops: []kv.Op{versions.BuildMarkOp([]byte("app/"))}}))
	for range 8 {
		for large := submit(buildRequest(random)); !h.hasReply(large); h.runFor(15 * time.Millisecond) {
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
		for _, request := range h.raceRequests(rand.New(rand.NewPCG(seed, 0)), buildLargeRequest, time.Hour) {
			serial.expectCode(request, "")
		}
		requireSameLines(t, fmt.Sprint("seed ", seed),
			formatValues(t, h.state, h.getTime()), formatValues(t, serial.state, serial.getTime()))
	}
}

func TestStagedImportOverAChangingFeedMatchesTheSerialOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		h, serial := newHarness(t), newHarness(t)
		for _, request := range h.raceRequests(rand.New(rand.NewPCG(seed, 0)), buildImportOrFeed, 0) {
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
		h.raceRequests(rand.New(rand.NewPCG(seed, 0)), buildLargeRequest, 100*time.Millisecond)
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

func TestKeepPermanentHidesTheTemporaryValueUnderAPermanentEntry(t *testing.T) {
	h := newHarness(t)
	entry, other := kv.Op{Key: []byte("app/a"), Value: []byte("feed")}, kv.Op{Key: []byte("app/b")}
	h.expectCode(buildPublication(txn.Publication{}, entry, other), "")
	temporary := kv.Op{Key: entry.Key, Value: []byte("incident"), TTL: time.Hour}
	request := txn.Request{Ops: []kv.Op{temporary}, KeepsPermanentKeys: true}

	h.writeOps(system.Freezes.Put("app/", system.Freeze{}))
	h.expectCode(request, errcode.GuardFailed)
	h.writeOps(system.Freezes.Delete("app/"))
	for _, guard := range []system.Guard{{MaxValueSize: 4}, {Schema: `{"type":"number"}`}} {
		h.writeOps(system.Guards.Put("app/", guard))
		h.expectCode(request, errcode.GuardFailed)
	}

	h.writeOps(system.Guards.Put("app/", system.Guard{MaxAddPercent: new(0), MaxChangePercent: new(0)}))
	h.expectCode(request, "")
	if item, _ := h.state.GetItem(kv.User, entry.Key); string(item.Value) != "feed" || item.ExpiresAt != 0 {
		t.Fatalf("item = %+v, expected the permanent entry", item)
	}
	h.expectCode(buildPublication(txn.Publication{}, other), "")
	if item, _ := h.state.GetItem(kv.User, entry.Key); string(item.Value) != "incident" || item.ExpiresAt == 0 {
		t.Fatalf("item after the feed dropped the key = %+v, expected the temporary value", item)
	}
}
