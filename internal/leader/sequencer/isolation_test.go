package sequencer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// holdEvaluations returns the evaluations that the next Tick issues, without running them.
func (h *harness) holdEvaluations() []*Evaluation {
	effects := h.core.Tick()
	held := effects.Evaluations
	effects.Evaluations = nil
	h.core.effects = effects
	return held
}

func (h *harness) finishEvaluations(held []*Evaluation) {
	for _, evaluation := range held {
		evaluation.Run(h.state)
		h.core.FinishEvaluation(evaluation)
	}
}

// requirePromptWrite fails unless the administrator's ops commit without waiting for a lock.
func (h *harness) requirePromptWrite(ops ...kv.Op) {
	h.Helper()
	submission := h.submitRequest(txn.Request{Ops: ops})
	if h.runFor(100 * time.Millisecond); !h.hasReply(submission) || h.replies[submission].Err != nil {
		h.Fatalf("the write has the reply %+v after 100 ms, expected a commit", h.replies[submission])
	}
}

// newBlocklistHarness stores more keys under block/ than an inline evaluation may read.
// The writer may read them.
func newBlocklistHarness(t *testing.T) *harness {
	h, hash := newHarness(t), system.HashSecret(writerSecret)
	h.writeOps(system.Tokens.Put(hash, system.Token{
		Name: "writer", SecretHash: hash, ReadPrefixes: []string{"block/"}, WritePrefixes: []string{"app/"},
	}))
	h.writeOps(buildPuts("block/", maxInlineStepCount+100, 1)...)
	return h
}

func buildBlocklistRequest(comparison txn.Comparison, keyCount uint64) txn.Request {
	return txn.Request{Token: writerSecret, Ops: buildPuts("app/", 1, 1), Conditions: []txn.Condition{{
		Keys: kv.PrefixRange([]byte("block/")), Target: txn.KeyCount, Comparison: comparison, Number: keyCount,
	}}}
}

func TestConditionBlocksNoWriteAndSeesIt(t *testing.T) {
	h := newBlocklistHarness(t)
	conditional := h.submitRequest(buildBlocklistRequest(txn.Equal, maxInlineStepCount+100))
	held := h.holdEvaluations()
	held[0].Run(h.state)
	h.requirePromptWrite(blocktest.Put("block/urgent", ""))
	h.core.FinishEvaluation(held[0])
	if reply := h.awaitReply(conditional); !reply.Result.ConditionFailed || len(h.listItems("app/")) > 0 {
		t.Errorf("reply = %+v, expected a failed condition", reply)
	}
}

func TestConditionsEndUnderConstantWrites(t *testing.T) {
	cheap := txn.Request{Ops: buildPuts("app/", 2, largeValueSize), Conditions: []txn.Condition{
		{Keys: kv.KeyRange([]byte("block/late")), Target: txn.Version, Comparison: txn.Greater},
	}}
	writable := buildBlocklistRequest(txn.Greater, 1)
	writable.Token = adminSecret
	large := writable
	large.Ops = cheap.Ops
	miscounted := buildBlocklistRequest(txn.Equal, 1)
	miscounted.Token = adminSecret
	outdated := newBlocklistHarness(t).buildUnchangedRequest()
	for name, test := range map[string]struct {
		request  txn.Request
		isFailed bool
		expected errcode.Code
	}{
		"cheap and true":      {request: cheap},
		"read-only and false": {request: outdated, isFailed: true},
		"writable and false":  {request: miscounted, isFailed: true},
		"writable and true":   {request: writable},
		"writable and large":  {request: large},
		"read-only and true":  {request: buildBlocklistRequest(txn.Greater, 1), expected: errcode.Overloaded},
	} {
		h := newBlocklistHarness(t)
		h.writeOps(blocktest.Put("block/late", ""))
		conditional := h.submitRequest(test.request)
		for deadline := h.now + time.Second; !h.hasReply(conditional) && h.now < deadline; h.now += time.Millisecond {
			h.core.SetTime(h.now, h.getTime())
			held := h.holdEvaluations()
			h.submitRequest(txn.Request{Ops: []kv.Op{blocktest.Put("block/late", "")}})
			h.tickCore()
			h.finishEvaluations(held)
		}
		reply, found := h.replies[conditional]
		if !found || errcode.Of(reply.Err) != test.expected || reply.Result.ConditionFailed != test.isFailed {
			t.Errorf("%s: reply = %+v, expected code %q and ConditionFailed = %t",
				name, reply, test.expected, test.isFailed)
		}
	}
}

// buildUnchangedRequest returns a request whose condition is that no key under block/ is put after now.
func (h *harness) buildUnchangedRequest() txn.Request {
	request := buildBlocklistRequest(txn.Less, h.state.Position().Index+1)
	request.Conditions[0].Target = txn.ModIndex
	return request
}

// etcd builds its response from the state at the index of the result, and a retry gets the logged one.
func TestConditionsHaveTheirOutcomeAtTheIndexOfTheResult(t *testing.T) {
	for _, id := range []string{"", "id"} {
		h := newBlocklistHarness(t)
		request := h.buildUnchangedRequest()
		request.ID = id
		h.writeOps(blocktest.Put("block/late", ""))
		conditional := h.submitRequest(request)
		held := h.holdEvaluations()
		held[0].Run(h.state)
		h.writeOps(kv.Op{Kind: kv.Delete, Key: []byte("block/late")})
		h.core.FinishEvaluation(held[0])
		result := h.awaitReply(conditional).Result
		if request.Conditions[0].Holds(h.findTransaction(result.Index).After) == result.ConditionFailed {
			t.Errorf("request ID %q: result = %+v, but the condition has the other outcome at that index", id, result)
		}
	}
}

func TestRepeatedConditionsAreReadOnce(t *testing.T) {
	request := buildBlocklistRequest(txn.Greater, 1)
	request.Conditions = slices.Repeat(request.Conditions, 2400)
	if submission, err := Prepare(&request, kv.Instant{}); err != nil || len(submission.conditions) != 1 {
		t.Fatalf("error = %v, expected one condition to evaluate", err)
	}
	for i := range request.Conditions {
		request.Conditions[i].Number = uint64(i)
	}
	if _, err := Prepare(&request, kv.Instant{}); errcode.Of(err) != errcode.TooLarge {
		t.Errorf("error for different conditions on the same keys = %v, expected too_large", err)
	}
}

func TestJobsOfOneTokenLeaveRoomAndEndWithIt(t *testing.T) {
	h := newBlocklistHarness(t)
	var submissions []*Submission
	for range maxJobCount {
		submissions = append(submissions, h.submitRequest(buildBlocklistRequest(txn.Greater, 1)))
	}
	held := h.holdEvaluations()
	h.writeOps(buildPuts("other/", 2, largeValueSize)...)
	h.writeOps(system.Tokens.Delete(system.HashSecret(writerSecret)))
	for _, submission := range submissions {
		if err := h.awaitReply(submission).Err; errcode.Of(err) != errcode.Unauthenticated {
			t.Fatalf("error = %v, expected unauthenticated", err)
		}
	}
	if !held[0].budget.IsExhausted() {
		t.Error("the evaluation of a revoked token continues")
	}
}

func TestExpensiveSchemaCheckBlocksNoWrite(t *testing.T) {
	expensive := blocktest.Put("app/ports", "["+strings.Repeat("1e999,", 2000)+"1]")
	mark := versions.BuildMarkOp([]byte("app/"))
	for name, request := range map[string]txn.Request{
		"put": {Ops: []kv.Op{expensive}},
		// Its scan exhausts the inline budget first, so its first evaluation holds the lock.
		"replacement": {Ops: []kv.Op{kv.ReplacePrefix([]byte("app/0")), expensive}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.writeOps(buildPuts("app/", maxInlineStepCount+100, 1)...)
			h.writeOps(mark, system.Guards.Put("app/", system.Guard{
				Schema: `{"items": {"minimum": 1}}`, MaxDeletePercent: new(100),
			}))
			submission := h.submitRequest(request)
			held := h.holdEvaluations()
			if len(held) == 1 && h.core.jobs.list[0].lock == lockHeld {
				h.finishEvaluations(held)
				held = h.holdEvaluations()
			}
			if len(held) != 1 {
				t.Fatal("the schema was checked in the loop or under a lock")
			}
			held[0].Run(h.state)
			h.requirePromptWrite(blocktest.Put("app/urgent", "[]"))
			h.core.FinishEvaluation(held[0])
			if reply := h.awaitReply(submission); !reply.Result.Modified {
				t.Errorf("reply = %+v, expected a commit", reply)
			}
			h.expectCode(txn.Request{Ops: []kv.Op{blocktest.Put("app/a", "[1e9999999]")}}, errcode.GuardFailed)
			h.expectCode(txn.Request{Ops: []kv.Op{blocktest.Put("app/a", "["+strings.Repeat("1e999,", 2000)+"0]")}},
				errcode.GuardFailed)
		})
	}
}

func TestSchemaChecksOfLargeValuesTakeTurns(t *testing.T) {
	h := newHarnessWithLimit(t, 1<<30)
	h.writeOps(system.Guards.Put("app/", system.Guard{Schema: `{"type": "string"}`}))
	large := []kv.Op{blocktest.Put("app/large", `"`+strings.Repeat("a", 5<<20)+`"`)}
	var submissions []*Submission
	for _, request := range []txn.Request{
		{Ops: large}, {Ops: large}, {Ops: large, Token: writerSecret},
		{Ops: []kv.Op{blocktest.Put("app/small", `"`+strings.Repeat("a", largeValueSize)+`"`)}},
		{Ops: buildPuts("other/", 1, 5<<20)},
	} {
		submissions = append(submissions, h.submitRequest(request))
	}
	held := h.holdEvaluations()
	if len(held) != 3 {
		t.Errorf("%d evaluations run, expected one large schema check and the two other requests", len(held))
	}
	h.finishEvaluations(held)
	for _, submission := range submissions {
		if err := h.awaitReply(submission).Err; err != nil {
			t.Error(err)
		}
	}
}

func TestCompiledSchemaOutlastsReloadOfRules(t *testing.T) {
	h := newHarness(t)
	h.writeOps(system.Guards.Put("app/", system.Guard{Schema: `{"title": "` + strings.Repeat("a", 100_000) + `"}`}))
	h.writeOps(blocktest.Put("app/a", "1"))
	h.writeOps(versions.BuildMarkOp([]byte("other/")))
	if h.submitRequest(txn.Request{Ops: []kv.Op{blocktest.Put("app/a", "2")}}); len(h.core.jobs.list) > 0 {
		t.Error("a small put has become a job")
	}
}

// panickingState stands for a bug that one request reaches.
type panickingState struct{ blocktest.State }

func (s panickingState) GetItem(space kv.Space, key []byte) (kv.Item, bool) {
	if string(key) == "fatal" {
		panic("a bug")
	}
	return s.State.GetItem(space, key)
}

func TestPanicFailsOnlyItsRequest(t *testing.T) {
	h := newHarness(t)
	h.core.state.Base = panickingState{h.state}
	conditions := []txn.Condition{txn.RequireModIndex(kv.User, []byte("fatal"), 0)}
	small := h.submitRequest(txn.Request{Ops: buildPuts("a", 1, 1), Conditions: conditions})
	other := h.submitRequest(txn.Request{Ops: buildPuts("b", 1, 1)})
	large := h.submitRequest(txn.Request{Ops: buildPuts("c", 2, largeValueSize), Conditions: conditions})
	for _, evaluation := range h.holdEvaluations() {
		evaluation.Run(panickingState{h.state})
		h.core.FinishEvaluation(evaluation)
	}
	if len(h.core.effects.Panics) == 0 {
		t.Error("no panic is reported")
	}
	if errcode.Of(h.awaitReply(small).Err) != errcode.Internal || h.awaitReply(other).Err != nil ||
		errcode.Of(h.awaitReply(large).Err) != errcode.Internal || len(h.listItems("")) != 1 {
		t.Errorf("replies = %+v, expected two internal errors and one commit", h.replies)
	}
}

func TestNestedMarksAreLimited(t *testing.T) {
	h := newHarness(t)
	buildMark := func(prefix string) txn.Request {
		return txn.Request{Token: writerSecret, Ops: []kv.Op{versions.BuildMarkOp([]byte(prefix))}}
	}
	for depth := 1; depth <= policy.MaxMarkDepth; depth++ {
		h.expectCode(buildMark("app/"+strings.Repeat("kk", depth)), "")
		h.expectCode(buildMark(fmt.Sprint("app/sibling", depth)), "")
	}
	for _, prefix := range []string{"app/", "app/kkk", "app/" + strings.Repeat("k", 100)} {
		h.expectCode(buildMark(prefix), errcode.TooLarge)
	}
	h.expectCode(buildMark("app/kk"), "")
	h.expectCode(buildMark("app/kkx"), "")
}

func TestUndoRecordsAreCountedBeforeTheyAreBuilt(t *testing.T) {
	const valueSize = 4 << 20
	h := newHarnessWithLimit(t, 1<<30)
	h.writeOps(buildPuts("app/", 1, valueSize)...)
	h.writeOps(versions.BuildMarkOp([]byte("a")), versions.BuildMarkOp([]byte("ap")),
		versions.BuildMarkOp([]byte("app")))
	h.core.jobs.undoSize.Add(maxDecisionsSize - 2*valueSize)
	h.expectCode(txn.Request{Ops: buildPuts("app/", 1, 1)}, errcode.Overloaded)
	if size := h.core.jobs.undoSize.Add(2*valueSize - maxDecisionsSize); size != 0 {
		t.Errorf("%d bytes stay reserved", size)
	}
	h.writeOps(buildPuts("app/", 1, 1)...)
}

func TestDeleteBesideUnchangedReplacementSeesConcurrentPut(t *testing.T) {
	h, routes := newHarness(t), buildPuts("routes/", maxInlineStepCount+100, 50)
	h.writeOps(routes...)
	large := h.submitRequest(txn.Request{Ops: slices.Concat(
		[]kv.Op{kv.ReplacePrefix([]byte("routes/"))}, routes, []kv.Op{{Kind: kv.Delete, Key: []byte("maintenance")}})})
	held := h.holdEvaluations()
	held[0].Run(h.state)
	h.writeOps(blocktest.Put("maintenance", "on"))
	h.core.FinishEvaluation(held[0])
	if reply := h.awaitReply(large); reply.Err != nil || len(h.listItems("maintenance")) > 0 {
		t.Errorf("reply = %+v, and the deleted key exists", reply)
	}
}
