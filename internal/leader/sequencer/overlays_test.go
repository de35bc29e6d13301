package sequencer

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const canaries, europe = "ring=canary", "region=europe"

// newOverlayHarness has the sites canary-1 and paris in Europe, site-1 elsewhere, and the rule set app/ with puts.
func newOverlayHarness(t *testing.T, puts ...kv.Op) *harness {
	h := newHarness(t)
	h.writeOps(buildSiteOp("canary-1", "europe", "canary"), buildSiteOp("paris", "europe", ""))
	h.expectCode(buildApply("v1", puts...), "")
	return h
}

func buildSiteOp(name, region, ring string) kv.Op {
	site := system.Site{Name: name, Region: region}
	site.UpdateLabels(map[string]string{"ring": ring})
	return system.Sites.Put(name, site)
}

// parsePuts returns a put under app/ for each "key=value" of text.
func parsePuts(text string) (puts []kv.Op) {
	for field := range strings.FieldsSeq(text) {
		key, value, _ := strings.Cut(field, "=")
		puts = append(puts, kv.Op{Key: []byte("app/" + key), Value: []byte(value)})
	}
	return puts
}

func buildApply(tag string, puts ...kv.Op) txn.Request {
	intent := &txn.Intent{Confirmed: txn.Confirmation{Loss: true}}
	return buildPublication(txn.Publication{Tag: tag, Intent: intent}, puts...)
}

func buildStart(tag, selector string, puts ...kv.Op) txn.Request {
	request := buildApply(tag, puts...)
	request.Overlay = &txn.OverlayChange{Action: txn.StartRollout, Selectors: []string{selector}}
	return request
}

func buildRolloutChange(action txn.OverlayAction, id uint64, selectors ...string) txn.Request {
	change := &txn.OverlayChange{Action: action, Prefix: []byte("app/"), RolloutID: id, Selectors: selectors}
	return txn.Request{Token: writerSecret, Overlay: change}
}

func buildOverride(selectors string, ops ...kv.Op) txn.Request {
	change := &txn.OverlayChange{Action: txn.ChangeOverride, Selectors: strings.Split(selectors, ",")}
	return txn.Request{Token: writerSecret, Overlay: change, Ops: ops}
}

// readSite returns the values under app/ that site sees, by the rules of package system. "" reads the base.
func (h *harness) readSite(site string) map[string]string {
	return h.resolveSite(site, h.listOverlays())
}

func (h *harness) resolveSite(site string, overlays []system.Overlay) map[string]string {
	h.Helper()
	values, isTemporary := map[string]string{}, map[string]bool{}
	for _, item := range h.listItems("app/") {
		values[string(item.Key)], isTemporary[string(item.Key)] = string(item.Value), versions.IsTemporary(&item)
	}
	labels, err := system.FindSiteLabels(h.state, site)
	testutil.RequireNoError(h.T, err)
	for _, overlay := range slices.Backward(system.SelectOverlays(overlays, labels)) {
		for entry := range h.state.Scan(kv.System, overlay.ID.BuildEntryRange(kv.Range{})) {
			switch change := system.DecodeOverlayEntry(&entry); {
			case overlay.Kind == system.OverlayRollout && isTemporary[string(change.Key)]:
			case change.Kind == kv.Put:
				values[string(change.Key)] = string(change.Value)
			default:
				delete(values, string(change.Key))
			}
		}
	}
	return values
}

func (h *harness) listOverlays() []system.Overlay {
	overlays, err := system.ListOverlays(h.state)
	testutil.RequireNoError(h.T, err)
	return overlays
}

func (h *harness) findRollout(id uint64) system.Overlay {
	overlays := h.listOverlays()
	return overlays[slices.IndexFunc(overlays, func(overlay system.Overlay) bool { return overlay.CreateIndex == id })]
}

// requireSite takes expected in the form of parsePuts.
func (h *harness) requireSite(site, expected string) {
	h.Helper()
	var fields []string
	values := h.readSite(site)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		fields = append(fields, strings.TrimPrefix(key, "app/")+"="+values[key])
	}
	if actual := strings.Join(fields, " "); actual != expected {
		h.Fatalf("site %q sees %q, expected %q", site, actual, expected)
	}
}

func (h *harness) expectConflict(request txn.Request, expectedText string) {
	h.Helper()
	result := h.expectCode(request, "")
	if !result.ConditionFailed || result.Modified || !strings.Contains(result.Outcome.Conflict, expectedText) {
		h.Fatalf("result = %+v with %+v, expected a conflict with %q", result, result.Outcome, expectedText)
	}
}

func (h *harness) finishRollout(id uint64) {
	h.Helper()
	if result := h.expectCode(buildRolloutChange(txn.FinishRollout, id), ""); !result.Modified {
		h.Fatalf("finish = %+v with %+v", result, result.Outcome)
	}
	h.awaitCompletion(id)
}

// awaitCompletion returns the index of the applied version.
func (h *harness) awaitCompletion(id uint64) uint64 {
	h.Helper()
	for deadline := h.now + time.Minute; h.findRollout(id).State != system.OverlayApplied; {
		if h.runFor(5 * time.Millisecond); h.now > deadline {
			h.Fatalf("rollout %d is %s after a minute of virtual time", id, h.findRollout(id).State)
		}
	}
	return h.findRollout(id).ModIndex
}

// skipTime lets duration pass without the ticks of every millisecond, and then lets the leader catch up.
func (h *harness) skipTime(duration time.Duration) {
	h.now += duration
	h.runFor(300 * time.Millisecond)
}

func (h *harness) replaceLeader() {
	h.core.StepDown(nil)
	h.tickCore()
	h.electLeader(h.core.term + 1)
}

func (h *harness) countEntries() int {
	return len(slices.Collect(h.state.Scan(kv.System, system.GetAllOverlayEntryKeys())))
}

func TestRolloutLogsTheDifferenceAndOneSmallCommitForEachStep(t *testing.T) {
	const keyCount, changedCount = 3000, 2000
	h := newOverlayHarness(t, buildPuts("app/", keyCount, 100)...)
	before := h.readSite("")
	puts := append(buildPuts("app/", changedCount, 101), buildPuts("app/", keyCount, 100)[changedCount:]...)
	id := h.expectCode(buildStart("v2", canaries, puts...), "").Index
	if h.countEntries() != changedCount || h.findTransaction(id).Staged == nil {
		t.Fatalf("the start has %d entries, expected %d in a staging", h.countEntries(), changedCount)
	}
	if maps.Equal(h.readSite("canary-1"), before) || !maps.Equal(h.readSite("paris"), before) {
		t.Fatal("the start did not change exactly the canary")
	}
	for _, step := range []txn.Request{
		buildRolloutChange(txn.PromoteRollout, id, europe), buildRolloutChange(txn.AbortRollout, id),
	} {
		if size := kv.SumSizes(h.findTransaction(h.expectCode(step, "").Index).Ops); size > 2<<10 {
			t.Errorf("action %d logged %d bytes", step.Overlay.Action, size)
		}
	}
	if h.runFor(2 * overlaySweepInterval); !maps.Equal(h.readSite("canary-1"), before) || h.countEntries() > 0 {
		t.Errorf("%d entries remain after the abort, or the canary differs", h.countEntries())
	}
}

func TestFinishedRolloutIsTheVersionOfADirectApply(t *testing.T) {
	describeVersions := func(publish func(h *harness, request txn.Request)) (lines []string) {
		h := newOverlayHarness(t, parsePuts("a=1 b=1 c=1")...)
		h.writeOps(buildExpiringPut("app/temporary", time.Hour))
		puts := parsePuts("a=2 c=1 d=2 temporary=2")
		puts[2].TTL = time.Hour
		for _, tag := range []string{"v2", "v2-again"} {
			request := buildStart(tag, canaries, puts...)
			request.Message = "release"
			publish(h, request)
			applied, err := versions.ListApplied(h.state, []byte("app/"))
			testutil.RequireNoError(t, err)
			v := applied[0]
			lines = append(lines, fmt.Sprint(v.Tag, v.EarlierTags, v.Author, v.Message, v.InputDigest, *v.Summary,
				v.PreviousIndex, v.RepeatedIndex != 0, v.PutCount, v.DeleteCount, v.InheritedIndex))
			lines = append(lines, formatValues(t, h.state, h.getTime())...)
		}
		h.expectCode(buildRollback(txn.PreviousVersion, false), "")
		return append(lines, formatValues(t, h.state, h.getTime())...)
	}
	staged := describeVersions(func(h *harness, request txn.Request) {
		h.finishRollout(h.expectCode(request, "").Index)
	})
	requireSameLines(t, "versions", staged, describeVersions(func(h *harness, request txn.Request) {
		request.Overlay = nil
		h.expectCode(request, "")
	}))
}

func TestBlockFromDuringARolloutIsNotLiftedUnasked(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1 b=1")...)
	id := h.expectCode(buildStart("v2", canaries, parsePuts("a=2 b=2 new=2")...), "").Index
	h.writeOps(parsePuts("b=emergency block=emergency")...)
	h.requireSite("canary-1", "a=2 b=emergency block=emergency new=2")
	h.requireSite("paris", "a=1 b=emergency block=emergency")
	h.finishRollout(id)
	h.requireSite("", "a=2 b=emergency block=emergency new=2")
	h.expectCode(buildApply("", parsePuts("a=2 b=2 new=2")...), errcode.GuardFailed)
	// The rollout's own keys are no additions.
	h.expectCode(buildApply("v3", parsePuts("a=3 b=2 block=emergency")...), "")
	h.expectCode(buildRollback(txn.PreviousVersion, false), "")
	h.requireSite("", "a=2 b=emergency block=emergency new=2")
}

func TestLeaderAbortsARolloutThatIsNotRenewed(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1")...)
	start := buildStart("v2", canaries, parsePuts("a=2")...)
	start.Overlay.RevertAfter = time.Minute
	id := h.expectCode(start, "").Index
	h.skipTime(50 * time.Second)
	h.expectCode(buildRolloutChange(txn.PromoteRollout, id), "")
	h.replaceLeader()
	h.wallOffset += time.Hour // Only elapsed time counts.
	h.skipTime(50 * time.Second)
	h.requireSite("canary-1", "a=2")
	h.skipTime(10 * time.Second)
	h.requireSite("canary-1", "a=1")
	if end := h.findRollout(id).Rollout.End; !end.IsTimeout || end.Author != audit.ClusterAuthor {
		t.Errorf("end = %+v, expected the leader's timeout", end)
	}
	h.expectConflict(buildRolloutChange(txn.FinishRollout, id), "neither finished nor renewed")
	listed, err := audit.ListOverlayChanges(h.state, "app/a", 0, id+100, 10)
	if err != nil || len(listed) != 2 || listed[0].Changes[0].Action != "rollout abort" || listed[1].Index != id {
		t.Errorf("audit = %+v, %v, expected the abort and the start", listed, err)
	}
}

func TestRolloutChangesNameTheirRolloutAndNeedItsPrefix(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1")...)
	h.expectCode(buildStart("v2", "ring=misspelled", parsePuts("a=2")...), errcode.InvalidRequest)
	if h.expectCode(buildStart("v1", canaries, parsePuts("a=1")...), "").Modified {
		t.Error("a rollout of the current version was started")
	}
	first := h.expectCode(buildStart("v2", canaries, parsePuts("a=2")...), "").Index
	h.expectCode(buildRolloutChange(txn.PromoteRollout, first, "region=mars"), errcode.InvalidRequest)
	h.expectCode(buildRolloutChange(txn.AbortRollout, first), "")
	second := h.expectCode(buildStart("v3", canaries, parsePuts("a=3")...), "").Index
	h.expectConflict(buildRolloutChange(txn.PromoteRollout, first, europe), "was aborted")
	h.expectConflict(buildRolloutChange(txn.AbortRollout, second+1), "has no rollout")
	h.expectCode(buildRolloutChange(txn.AbortRollout, first), "")
	hash := system.HashSecret("narrow")
	h.writeOps(system.Tokens.Put(hash, system.Token{SecretHash: hash, WritePrefixes: []string{"app/a"}}))
	abort := buildRolloutChange(txn.AbortRollout, second)
	abort.Token = "narrow"
	h.expectCode(abort, errcode.Forbidden)
	h.requireSite("canary-1", "a=3")
	h.requireSite("paris", "a=1")
	h.finishRollout(second)
	h.expectCode(buildRolloutChange(txn.FinishRollout, second), "")
	h.expectConflict(buildRolloutChange(txn.AbortRollout, second), "epilog rollback")
}

func TestRolloutExcludesOtherVersionsOfOverlappingPrefixes(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1")...)
	h.expectCode(buildApply("v2", parsePuts("a=2")...), "")
	id := h.expectCode(buildStart("v3", canaries, parsePuts("a=3")...), "").Index
	apply := buildApply("", parsePuts("a=4")...)
	apply.ID = "delayed"
	nested := txn.Request{Ops: append(parsePuts("eu/a=1"), versions.BuildMarkOp([]byte("app/eu/")))}
	for _, request := range []txn.Request{
		apply, nested, buildStart("", europe, parsePuts("a=4")...), buildRollback(txn.PreviousVersion, false),
	} {
		h.expectConflict(request, "rollout abort")
	}
	h.expectCode(txn.Request{Ops: versions.BuildUnmarkOps([]byte("app/"))}, errcode.ConditionFailed)
	h.expectCode(txn.Request{Ops: []kv.Op{versions.BuildMarkOp([]byte("a"))}}, errcode.ConditionFailed)
	h.writeOps(versions.BuildMarkOp([]byte("other/")))

	rollback := buildRollback(txn.PreviousVersion, false)
	rollback.Token, rollback.Ops = adminSecret, append(rollback.Ops, system.Freezes.Put("app/", system.Freeze{}))
	if index := h.expectCode(rollback, "").Index; h.findRollout(id).Rollout.End.Index != index {
		t.Errorf("the rollout ended with %+v, expected the rollback at %d", h.findRollout(id).Rollout.End, index)
	}
	h.requireSite("canary-1", "a=1")
	if !h.expectCode(apply, "").ConditionFailed {
		t.Error("a delayed attempt of a conflicting apply did not get the recorded result")
	}
}

func TestGuardsAndFreezesJudgeOverlays(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1 b=1 c=1")...)
	guard := system.Guard{Prefix: "app/", Schema: `{"type": "number"}`, MaxDeletePercent: new(50)}
	h.writeOps(system.Guards.Put("app/", guard))
	for _, refused := range []txn.Request{
		buildStart("", canaries, parsePuts("a=x b=1 c=1")...), buildStart("", canaries, parsePuts("a=1")...),
		buildOverride(europe, parsePuts("a=x")...),
	} {
		h.expectCode(refused, errcode.GuardFailed)
	}
	h.expectCode(buildOverride(europe, parsePuts("c=9")...), "")
	id := h.expectCode(buildStart("", canaries, parsePuts("a=2 b=1 c=1 new=2")...), "").Index
	h.writeOps(system.Freezes.Put("app/", system.Freeze{Prefix: "app/"}))
	for _, refused := range []txn.Request{
		buildRolloutChange(txn.PromoteRollout, id, europe), buildRolloutChange(txn.FinishRollout, id),
		{Ops: []kv.Op{{Kind: kv.Delete, Key: []byte("app/new")}}}, buildOverride(europe, parsePuts("a=5")...),
		buildOverride(europe, kv.DeletePrefix(kv.User, []byte("app/"))),
	} {
		h.expectCode(refused, errcode.GuardFailed)
	}
	h.expectCode(buildRolloutChange(txn.PromoteRollout, id), "")
	h.requireSite("canary-1", "a=2 b=1 c=9 new=2")
	h.expectCode(buildRolloutChange(txn.AbortRollout, id), "")
	h.requireSite("canary-1", "a=1 b=1 c=9")
	h.expectCode(buildStart("", canaries, parsePuts("a=2 b=1 c=1")...), errcode.GuardFailed)
}

func TestGuardRequiresStagesInOrderAndForTheirDurations(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1")...)
	h.writeOps(buildSiteOp("canary-2", "asia", "canary"),
		system.Guards.Put("app/", system.Guard{Prefix: "app/", RequireStages: "ring=canary:5m,region=europe:1m"}))
	h.expectCode(buildApply("", parsePuts("a=2")...), errcode.GuardFailed)
	h.expectCode(buildStart("", europe, parsePuts("a=2")...), errcode.GuardFailed)
	id := h.expectCode(buildStart("", "site=canary-1", parsePuts("a=2")...), "").Index
	promote, finish := buildRolloutChange(txn.PromoteRollout, id, europe), buildRolloutChange(txn.FinishRollout, id)
	h.skipTime(10 * time.Minute)
	h.expectCode(promote, errcode.GuardFailed) // canary-2 has not had it.
	h.expectCode(buildRolloutChange(txn.PromoteRollout, id, canaries), "")
	h.skipTime(4 * time.Minute)
	h.expectCode(promote, errcode.GuardFailed)
	h.skipTime(time.Minute)
	h.expectCode(finish, errcode.GuardFailed)
	h.expectCode(promote, "")
	h.expectCode(finish, errcode.GuardFailed)
	h.skipTime(time.Minute)
	h.finishRollout(id)
	h.writeOps(parsePuts("block=1")...)
	h.expectCode(buildRollback(txn.PreviousVersion, false), "")
	h.requireSite("", "a=1")
}

func TestStartIsRefusedIfAGuardWouldRefuseItsPlannedStages(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1")...)
	h.writeOps(buildSiteOp("canary-2", "asia", "canary"),
		system.Guards.Put("app/", system.Guard{Prefix: "app/", RequireStages: "ring=canary:5m,region=europe:1m"}))
	for plan, expected := range map[string]errcode.Code{
		"site=canary-1:0s,ring=canary:5m,region=europe:1m":                "",
		"site=canary-1:0s,ring=canary:3m,ring=canary:2m,site=paris:1m":    "",
		"site=canary-1:0s,ring=canary:5m,region=europe:0s,percent=100:1m": errcode.GuardFailed,
		"site=canary-1:5m,ring=canary:299s,region=europe:1h":              errcode.GuardFailed,
		"site=canary-1:0s,ring=canary:5m,region=europe:59s":               errcode.GuardFailed,
		"site=canary-1:0s,ring=canary:1h":                                 errcode.GuardFailed,
		"site=canary-1":                                                   errcode.InvalidRequest,
	} {
		start := buildStart("", "site=canary-1", parsePuts("a=2")...)
		start.Overlay.PlannedStages = plan
		if result := h.expectCode(start, expected); expected == "" {
			h.expectCode(buildRolloutChange(txn.AbortRollout, result.Index), "")
		}
		h.requireSite("canary-1", "a=1")
	}
}

func TestAbortConcernsEverySiteThatMayHaveHadTheRollout(t *testing.T) {
	h := newOverlayHarness(t, buildPuts("app/", 2000, 500)...)
	for _, test := range []struct {
		name, expected string
		step           func(id uint64)
	}{
		{"no step", "", func(uint64) {}},
		{"finish", "paris site-1", func(id uint64) { h.expectCode(buildRolloutChange(txn.FinishRollout, id), "") }},
		{"loss of the label", "canary-1", func(uint64) { h.writeOps(buildSiteOp("canary-1", "europe", "")) }},
	} {
		id := h.expectCode(buildStart("v2", canaries, buildPuts("app/", 2000, 501)...), "").Index
		test.step(id)
		h.expectCode(buildRolloutChange(txn.AbortRollout, id), "")
		roster, err := rollout.LoadRoster(h.state)
		testutil.RequireNoError(t, err)
		if actual := strings.Join(roster.ListOtherExposedSites(new(h.findRollout(id))), " "); actual != test.expected {
			t.Errorf("other sites after %s = %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestNextLeaderCompletesAFinishedRolloutWithoutItsToken(t *testing.T) {
	h := newOverlayHarness(t, buildPuts("app/", 2000, 500)...)
	id := h.expectCode(buildStart("v2", canaries, buildPuts("app/", 2000, 501)...), "").Index
	expected := h.readSite("canary-1")
	h.expectCode(buildRolloutChange(txn.FinishRollout, id), "")
	h.writeOps(system.Tokens.Delete(system.HashSecret(writerSecret)), system.Freezes.Put("app/", system.Freeze{}))
	if h.replaceLeader(); h.findRollout(id).State != system.OverlayFinished {
		t.Fatalf("the rollout is %s at the election", h.findRollout(id).State)
	}
	author := h.findTransaction(h.awaitCompletion(id)).Author
	if author != "writer" || !maps.Equal(h.readSite(""), expected) {
		t.Errorf("the version is by %q, or differs from what the canary saw", author)
	}
}

func TestCompletionDoesNotUncoverDroppedEntriesThatAwaitTheirExpiry(t *testing.T) {
	const deadline = time.Minute
	feed := buildPuts("app/feed/", 10*maxExpiryStepCount, 1) // Their expiry takes many commits.
	for i := range feed {
		feed[i].ExpiresAt = int64(deadline)
	}
	h := newOverlayHarness(t)
	blockedKey := string(feed[len(feed)-1].Key)
	h.writeOps(kv.Op{Key: []byte(blockedKey), Value: []byte("incident"), ExpiresAt: int64(time.Hour)})
	h.expectCode(buildApply("feed", feed...), "")
	id := h.expectCode(buildStart("empty", canaries, parsePuts("a=1")...), "").Index
	expected := map[string]string{"app/a": "1", blockedKey: "incident"}

	h.now = deadline
	h.expectCode(buildRolloutChange(txn.FinishRollout, id), "")
	if count := len(h.listItems("app/feed/")); count <= maxExpiryStepCount {
		t.Fatalf("only %d entries await their expiry at the finish", count)
	}
	h.awaitCompletion(id)
	if actual := h.readSite("canary-1"); !maps.Equal(actual, expected) {
		t.Errorf("after the completion the canary has %d keys and %s=%q, expected %v",
			len(actual), blockedKey, actual[blockedKey], expected)
	}
}

func TestCompletionEndsBesideConstantWritesOfStagedKeysWithoutDelayingOthers(t *testing.T) {
	const keyCount, valueSize = 2000, 2000 // Staging takes seconds.
	h := newOverlayHarness(t, buildPuts("app/", keyCount, valueSize)...)
	puts := buildPuts("app/", keyCount, valueSize+1)
	id := h.expectCode(buildStart("v2", canaries, puts...), "").Index
	h.expectCode(buildRolloutChange(txn.FinishRollout, id), "")
	var emergencies []*Submission
	for i := 0; h.findRollout(id).State != system.OverlayApplied; i++ {
		if i == keyCount/2 {
			t.Fatal("the completion has not ended")
		}
		emergency := kv.Op{Key: puts[i].Key, Value: []byte("emergency")}
		emergencies = append(emergencies, h.submitRequest(txn.Request{Ops: []kv.Op{emergency}}))
		other := h.submitRequest(txn.Request{Ops: parsePuts(fmt.Sprint("block/", i, "=1"))})
		if h.runFor(300 * time.Millisecond); !h.hasReply(other) {
			t.Fatalf("put %d of a key that is not staged waits for the completion", i)
		}
	}
	for i, submission := range emergencies {
		err := h.awaitReply(submission).Err
		if item, _ := h.state.GetItem(kv.User, puts[i].Key); err != nil || string(item.Value) != "emergency" {
			t.Fatalf("staged key %d has a value of %d bytes after its put, error %v", i, len(item.Value), err)
		}
	}
}

func TestLargeRequestsAreDecidedAgainIfARolloutStartsOrEndsMeanwhile(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1")...)
	padding := buildPuts("app/padding/", 1000, 1000)
	submitDuring := func(large, small txn.Request) (largeResult txn.Result, smallIndex uint64) {
		submission := h.submitRequest(large)
		h.runFor(20 * time.Millisecond)
		if smallIndex = h.expectCode(small, "").Index; h.hasReply(submission) {
			t.Fatal("the large request has committed first")
		}
		return h.awaitReply(submission).Result, smallIndex
	}
	start := buildStart("", canaries, parsePuts("a=staged")...)
	result, id := submitDuring(buildApply("", append(parsePuts("a=2"), padding...)...), start)
	if !result.ConditionFailed {
		t.Errorf("an apply beside a new rollout gave %+v, expected a conflict", result)
	}
	h.expectCode(buildRolloutChange(txn.AbortRollout, id), "")

	_, id = submitDuring(txn.Request{Ops: append(parsePuts("a=emergency"), padding...)}, start)
	if value := h.readSite("canary-1")["app/a"]; value != "emergency" {
		t.Errorf("the canary sees %q, expected the later write", value)
	}
	h.expectCode(buildRolloutChange(txn.AbortRollout, id), "")

	before := h.readSite("")
	id = h.expectCode(buildStart("", canaries, append(parsePuts("a=3"), buildPuts("app/padding/", 1000, 1001)...)...),
		"").Index
	h.expectCode(buildRolloutChange(txn.FinishRollout, id), "")
	h.runFor(20 * time.Millisecond)
	h.expectCode(buildRolloutChange(txn.AbortRollout, id), "")
	h.runFor(3 * time.Second)
	if h.findRollout(id).State != system.OverlayAborted || !maps.Equal(h.readSite(""), before) {
		t.Errorf("the rollout is %s after an abort during its completion", h.findRollout(id).State)
	}
}

func TestWriteUnderAnOverrideNamesItsSites(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1 b=1")...)
	h.expectCode(buildOverride(europe, parsePuts("a=eu")...), "")
	for i, test := range []struct {
		request  txn.Request
		expected string
	}{
		{txn.Request{Ops: parsePuts("a=2")}, "&{[canary-1 paris] [app/a]}"},
		{txn.Request{Ops: parsePuts("ab=2")}, "<nil>"},
		{buildApply("", parsePuts("a=2 ab=2 b=2")...), "<nil>"},
		{buildApply("", parsePuts("a=3 ab=2 b=2")...), "&{[canary-1 paris] [app/a]}"},
		{txn.Request{Ops: []kv.Op{kv.DeletePrefix(kv.User, []byte("app/"))}}, "&{[canary-1 paris] [app/a]}"},
	} {
		test.request.ID = fmt.Sprint(i)
		for _, attempt := range []string{"first", "repeated"} {
			var overridden *txn.Overridden
			if outcome := h.expectCode(test.request, "").Outcome; outcome != nil {
				overridden = outcome.Overridden
			}
			if actual := fmt.Sprint(overridden); actual != test.expected {
				t.Errorf("%s attempt %d is overridden at %s, expected %s", attempt, i, actual, test.expected)
			}
		}
	}
	h.requireSite("paris", "a=eu")
}

func TestNewSiteThatWouldTieTwoOverridesIsRefused(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1")...)
	h.writeOps(buildSiteOp("tokyo", "asia", "edge"))
	h.expectCode(buildOverride(europe, parsePuts("a=eu")...), "")
	h.expectCode(buildOverride("ring=edge", parsePuts("a=edge")...), "")
	h.expectCode(txn.Request{Ops: []kv.Op{buildSiteOp("rome", "europe", "edge")}}, errcode.ConditionFailed)
	h.expectConflict(buildOverride(canaries, parsePuts("a=canary")...), "site canary-1 would have two overrides")
}

func TestOldRecordsAreRemovedExceptTheLastRolloutOfAPrefix(t *testing.T) {
	h := newOverlayHarness(t, parsePuts("a=1")...)
	id := h.expectCode(buildStart("", canaries, parsePuts("a=2")...), "").Index
	h.expectCode(buildRolloutChange(txn.AbortRollout, id), "")
	for range 150 {
		h.expectCode(buildOverride(europe, parsePuts("a=3")...), "")
		h.expectCode(buildOverride(europe, kv.Op{Kind: kv.Delete, Key: []byte("app/a")}), "")
	}
	h.runFor(4 * overlaySweepInterval)
	if count := len(h.listOverlays()); count != 101 || h.findRollout(id).State != system.OverlayAborted {
		t.Errorf("%d records remain, expected the newest 100 and the rollout", count)
	}
}
