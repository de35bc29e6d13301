package sequencer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestLargeRolloutMeetsANewerSchemaBesideAWriter(t *testing.T) {
	const keyCount, maxPutCount = 2 * maxInlineSchemaStepCount, 10
	puts := buildPuts("app/", keyCount, 1)
	for i := range puts {
		puts[i].Value = fmt.Append(nil, i)
	}
	h := newOverlayHarness(t, parsePuts("a=1")...)
	id := h.expectCode(buildStart("v2", canaries, puts...), "").Index
	h.writeOps(system.Guards.Put("app/", system.Guard{Prefix: "app/", Schema: `{"type":"integer"}`}))
	h.evaluationDuration = time.Second
	for i, request := range []txn.Request{
		buildRolloutChange(txn.PromoteRollout, id, "site=paris"), buildRolloutChange(txn.FinishRollout, id),
	} {
		step := h.submitRequest(request)
		put := kv.Op{Key: fmt.Append(nil, "app/block-", i), Value: []byte("1"), TTL: time.Hour}
		h.requirePromptWrite(put)
		for putCount := 0; !h.hasReply(step); putCount++ {
			if h.writeOps(put); putCount == maxPutCount {
				t.Fatalf("request %d has no reply after %d puts", i, putCount)
			}
			h.runFor(500 * time.Millisecond)
		}
		if reply := h.replies[step]; reply.Err != nil || !reply.Result.Modified {
			t.Fatalf("reply %d = %+v, expected a commit", i, reply)
		}
	}
}

func TestGuardThatChangesDuringItsCheckJudgesTheRolloutAgain(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1")...)
	id := h.expectCode(buildStart("v2", canaries, buildPuts("app/", 2*maxInlineStepCount, 5)...), "").Index
	h.writeOps(system.Guards.Put("app/", system.Guard{Prefix: "app/", MaxValueSize: 5}))
	h.evaluationDuration = time.Second
	finish := h.submitRequest(buildRolloutChange(txn.FinishRollout, id))
	h.requirePromptWrite(system.Guards.Put("app/", system.Guard{Prefix: "app/", MaxValueSize: 4}))
	if err := h.awaitReply(finish).Err; errcode.Of(err) != errcode.GuardFailed {
		t.Errorf("error = %v, expected code %q", err, errcode.GuardFailed)
	}
}

// addSites adds count sites, and returns a selector for each.
func (h *harness) addSites(count int) (selectors []string) {
	var ops []kv.Op
	for i := range count {
		name := fmt.Sprint("site-", i)
		ops, selectors = append(ops, buildSiteOp(name, "europe", "")), append(selectors, "site="+name)
	}
	h.writeOps(ops...)
	return selectors
}

func TestOneTokenCannotUseUpTheOverrides(t *testing.T) {
	const siteCount, keyCount = 64, 64 // Their product is the limit.
	h := newOverlayHarness(t, parsePuts("a=1")...)
	selectors := h.addSites(siteCount)
	buildChange := func(ops ...kv.Op) txn.Request {
		request := buildOverride("", ops...)
		request.Overlay.Selectors = selectors
		return request
	}
	for i := range keyCount {
		h.expectCode(buildChange(parsePuts(fmt.Sprintf("key-%02d=own", i))...), "")
	}
	other := buildOverride("site=paris", parsePuts("other=1")...)
	h.expectCode(other, errcode.TooLarge)
	other.Token = adminSecret
	h.expectCode(other, "")

	replacement := buildChange(kv.DeletePrefix(kv.User, []byte("app/key-")), parsePuts("key-x=1")[0])
	if deleted := h.expectCode(replacement, "").Outcome.Summary.Deleted; deleted != siteCount*keyCount {
		t.Errorf("the replacement removed %d overrides, expected %d", deleted, siteCount*keyCount)
	}
	h.requireSite("site-0", "a=1 key-x=1")
	h.expectCode(buildOverride("site=paris", parsePuts("next=1")...), "")
	h.requireSite("paris", "a=1 next=1 other=1")
}

// lookupCounter counts the calls of GetItem.
type lookupCounter struct {
	kv.Reader
	count int
}

func (c *lookupCounter) GetItem(space kv.Space, key []byte) (kv.Item, bool) {
	c.count++
	return c.Reader.GetItem(space, key)
}

func TestWriteConcernsOnlyTheOverridesOfItsKeys(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1")...)
	for i, selector := range h.addSites(50) {
		h.expectCode(buildOverride(selector, parsePuts(fmt.Sprintf("a=own z%d=own", i))...), "")
	}
	catalog, err := rollout.LoadCatalog(h.state, nil)
	testutil.RequireNoError(t, err)
	request := &txn.Request{Ops: parsePuts("b=1")}
	catalog.Match(h.state, request, writeset.New(request.Ops))
	state := &lookupCounter{Reader: h.state}
	if matched := catalog.Match(state, request, writeset.New(request.Ops)); len(matched) > 0 || state.count > 0 {
		t.Errorf("a put of another key matches %d overlays with %d lookups, expected none", len(matched), state.count)
	}

	h.writeOps(request.Ops...)
	h.expectCode(buildOverride("site=site-3", parsePuts("b=own")...), "")
	overridden := h.writeOps(parsePuts("b=2 z7=2")...).Outcome.Overridden
	if expected := []string{"site-3", "site-7"}; !slices.Equal(overridden.Sites, expected) {
		t.Errorf("overridden sites = %q, expected %q", overridden.Sites, expected)
	}
}
