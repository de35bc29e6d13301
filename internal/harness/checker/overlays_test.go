package checker

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// overlayKeys are the keys of expectedSiteStates.
var overlayKeys = []string{"o/1", "o/2", "o/3"}

// expectedSiteStates holds the values of overlayKeys in the base, at the site "canary" and at the site "other", from
// each index of buildValidOverlayHistory. They follow docs/reference/rollouts.md, and do not come from the model.
var expectedSiteStates = map[uint64]string{
	10: "A A - | A A - | A A -", // apply
	11: "A A - | B - B | A A -", // start
	12: "A A - | B T B | A A -", // an import that the entry hides, which the staged removal uncovers
	13: "A A U | B T U | A A U", // a temporary value hides a staged entry
	14: "A A - | B T B | A A -", // it expires
	15: "A A - | B T B | B T B", // a label
	16: "A A - | B T B | L T B", // an override by label
	17: "A A - | B T B | S T B", // an override by site
	18: "A A W | B T W | S T W", // a put unstages its key
	19: "A A W | A A W | S A W", // abort
	20: "A A W | C A W | S A W", // start
	21: "A A W | C A W | S A W", // a promotion with a revert_after of 1 s
	22: "A A W | A A W | S A W", // its deadline
	23: "A A W | A D W | S D W", // start
	24: "A A W | A D W | S D W", // finish
	25: "A D W | A D W | S D W", // its version
	26: "- D W | - D W | S D W", // a deletion that an override hides
}

const lastOverlayIndex = 26

var overlayNodeSites = map[string]string{"voter": BaseSite, "canary": "canary", "other": "other"}

func listSiteItems(node string, index uint64) (items []Item) {
	if index < 10 {
		return nil
	}
	column := strings.Split(expectedSiteStates[index], "|")[slices.Index([]string{"voter", "canary", "other"}, node)]
	for i, value := range strings.Fields(column) {
		if value != "-" {
			items = append(items, Item{Key: overlayKeys[i], Value: value + ":"})
		}
	}
	return items
}

// newOverlayCall returns a call at node during which index commits.
func newOverlayCall(node string, index uint64) Call {
	call := newCall(100 + 10*int(index))
	call.Node = node
	return call
}

func buildOverlaySteps() (steps []*Step) {
	const prefix = "o/"
	canary, long := []string{"ring=canary"}, time.Hour
	stepsByIndex := map[uint64]*Step{
		10: {ID: "A", Kind: StepApply, Prefix: prefix, Ops: []Op{{Put, "o/1", "A:"}, {Put, "o/2", "A:"}}},
		11: {ID: "B", Kind: StepStart, Prefix: prefix, Ops: []Op{{Put, "o/1", "B:"}, {Put, "o/3", "B:"}}, Only: canary},
		12: {ID: "T", Kind: StepWrite, Ops: []Op{{Put, "o/2", "T:"}}, TTL: long, KeepsPermanent: true},
		13: {ID: "U", Kind: StepWrite, Ops: []Op{{Put, "o/3", "U:"}}, TTL: time.Second},
		15: {Kind: StepLabel, Site: "other", Labels: map[string]string{"ring": "canary", "tier": "large"}},
		16: {ID: "L", Kind: StepOverride, Ops: []Op{{Put, "o/1", "L:"}}, Only: []string{"tier=large"}},
		17: {ID: "S", Kind: StepOverride, Ops: []Op{{Put, "o/1", "S:"}}, Only: []string{"site=other"}},
		18: {ID: "W", Kind: StepWrite, Ops: []Op{{Put, "o/3", "W:"}}},
		19: {Kind: StepAbort, Prefix: prefix, RolloutID: 11},
		20: {
			ID: "C", Kind: StepStart, Prefix: prefix, Only: canary,
			Ops: []Op{{Put, "o/1", "C:"}, {Put, "o/2", "A:"}, {Put, "o/3", "W:"}},
		},
		21: {Kind: StepPromote, Prefix: prefix, RolloutID: 20, RevertAfter: time.Second},
		23: {
			ID: "D", Kind: StepStart, Prefix: prefix, Only: canary,
			Ops: []Op{{Put, "o/1", "A:"}, {Put, "o/2", "D:"}, {Put, "o/3", "W:"}},
		},
		24: {Kind: StepFinish, Prefix: prefix, RolloutID: 23},
		26: {Kind: StepWrite, Ops: []Op{{Kind: Delete, Key: "o/1"}}},
	}
	for _, index := range slices.Sorted(maps.Keys(stepsByIndex)) {
		stepsByIndex[index].Attempts = []Attempt{{newOverlayCall("voter", index), Committed, index}}
		steps = append(steps, stepsByIndex[index])
	}
	return steps
}

// buildValidOverlayHistory has a scan of each site at each index, and a watch of each site.
func buildValidOverlayHistory() *History {
	overlays := &OverlayHistory{
		NodeSites: overlayNodeSites, Steps: buildOverlaySteps(),
		Labels: map[string]map[string]string{
			"canary": {"site": "canary", "ring": "canary"}, "other": {"site": "other"},
		},
	}
	addList := func(index uint64, items, ended []RolloutStatus) {
		overlays.Lists = append(overlays.Lists, &RolloutList{newOverlayCall("voter", index), index, items, ended})
	}
	addList(11, []RolloutStatus{{ID: 11, Prefix: "o/", State: RolloutActive, Sites: []string{"canary"}}}, nil)
	addList(22, nil, []RolloutStatus{{ID: 20, Prefix: "o/", State: RolloutAborted, End: RolloutEnd{22, true}}})
	addList(25, nil, []RolloutStatus{{ID: 23, Prefix: "o/", State: RolloutFinished, VersionIndex: 25}})
	for node := range overlayNodeSites {
		watch := &OverlayWatch{Call: newOverlayCall(node, 0), Protocol: "http", Prefix: "o/", FromIndex: 10}
		for index := uint64(10); index <= lastOverlayIndex; index++ {
			call, items := newOverlayCall(node, index), listSiteItems(node, index)
			overlays.Reads = append(overlays.Reads,
				&Read{Call: call, Query: Query{Prefix: "o/"}, Answer: Answer{Index: index, Items: items}})
			watch.Events = append(watch.Events,
				OverlayEvent{call.End, index, diffItems(listSiteItems(node, index-1), items)})
		}
		overlays.Watches = append(overlays.Watches, watch)
	}
	history := buildValidHistory()
	history.Overlays = overlays
	return history
}

func diffItems(before, after []Item) (ops []Op) {
	for _, item := range before {
		if !slices.ContainsFunc(after, func(other Item) bool { return other.Key == item.Key }) {
			ops = append(ops, Op{Kind: Delete, Key: item.Key})
		}
	}
	for _, item := range after {
		if !slices.Contains(before, item) {
			ops = append(ops, Op{Put, item.Key, item.Value})
		}
	}
	return ops
}

// addSiteRead adds a scan at node and index that returns the state of sourceNode at sourceIndex.
func addSiteRead(h *History, node string, index uint64, sourceNode string, sourceIndex uint64) *Read {
	read := &Read{
		Call: newOverlayCall(node, lastOverlayIndex), Query: Query{Prefix: "o/"},
		Answer: Answer{Index: index, Items: listSiteItems(sourceNode, sourceIndex)},
	}
	h.Overlays.Reads = append(h.Overlays.Reads, read)
	return read
}

func findSiteWatch(h *History, node string) *OverlayWatch {
	watches := h.Overlays.Watches
	return watches[slices.IndexFunc(watches, func(w *OverlayWatch) bool { return w.Node == node })]
}

func findSiteEvent(h *History, node string, index uint64) *OverlayEvent {
	return &findSiteWatch(h, node).Events[index-10]
}

func findStep(h *History, index uint64) *Step {
	steps := h.Overlays.Steps
	return steps[slices.IndexFunc(steps, func(s *Step) bool { return s.Attempts[0].Index == index })]
}

// addRefusedStep adds a step that is refused during the first rollout.
func addRefusedStep(h *History, step Step, errorCode string) {
	const index = 13
	step.Attempts = []Attempt{{Call: newOverlayCall("voter", index), Outcome: Refused}}
	step.Attempts[0].ErrorCode = errorCode
	h.Overlays.Steps = append(h.Overlays.Steps, &step)
	// This read shows that the preceding index had committed by then.
	h.Reads = append(h.Reads, &Read{
		Call: newOverlayCall("node-1", index-1), Answer: Answer{Index: index - 1, Items: listItemsAt(5)},
	})
}

// addOverlayRestore restores, at index 1000, a backup from during the first rollout.
func addOverlayRestore(h *History) {
	h.Restores = []Restore{{Start: time.Hour, End: time.Hour, BackupIndex: 11, FirstIndex: 1000}}
}

// expireStagedEntry makes the canary lose the staged entry of o/1 from index 21 until the rollout ends.
func expireStagedEntry(h *History) {
	for _, read := range h.Overlays.Reads {
		if read.Node == "canary" && read.Index == 21 {
			read.Items = read.Items[1:]
		}
	}
	findSiteEvent(h, "canary", 21).Ops = []Op{{Kind: Delete, Key: "o/1"}}
}

func TestCheckHistoryAcceptsValidOverlayHistories(t *testing.T) {
	for name, modify := range map[string]func(*History){
		"unchanged":             func(*History) {},
		"read of another site":  func(h *History) { addSiteRead(h, "voter", 11, "canary", 11).Site = "canary" },
		"read of the base":      func(h *History) { addSiteRead(h, "canary", 11, "voter", 11).Site = BaseSite },
		"read without an index": func(h *History) { addSiteRead(h, "canary", 0, "canary", 11) },
		"apply that deletes an absent key": func(h *History) {
			event := findSiteEvent(h, "voter", 10)
			event.Ops = append(event.Ops, Op{Kind: Delete, Key: "o/3"})
		},
		"staged entry that expires": func(h *History) {
			findStep(h, 20).EntryTTLs = map[string]time.Duration{"o/1": time.Second}
			expireStagedEntry(h)
		},
		"rollout that a restore aborts": func(h *History) {
			addOverlayRestore(h)
			addSiteRead(h, "canary", 1000, "voter", 11)
		},
		"apply that a rollout refuses": func(h *History) {
			addRefusedStep(h, Step{Kind: StepApply, Prefix: "o/"}, codeConditionFailed)
		},
		"ttl that an entry refuses": func(h *History) {
			addRefusedStep(h, Step{Kind: StepWrite, Ops: []Op{{Put, "o/2", "X:"}}, TTL: time.Hour}, codeGuardFailed)
		},
		"refusal after an unknown outcome": func(h *History) {
			step := findStep(h, 13)
			step.Attempts = []Attempt{
				{Call: step.Attempts[0].Call, Outcome: Unknown}, {Call: Call{ErrorCode: codeGuardFailed}},
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			history := buildValidOverlayHistory()
			modify(history)
			if report := CheckHistory(history); !report.HasPassed() {
				t.Error(report.FormatViolations())
			}
		})
	}
}

func TestCheckHistoryRejectsFalsifiedOverlayHistories(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected Check
		falsify  func(*History)
	}{
		{"rollout at a voter", ReadAtIndex, func(h *History) { addSiteRead(h, "voter", 11, "canary", 11) }},
		{"rollout at another site", ReadAtIndex, func(h *History) { addSiteRead(h, "other", 11, "canary", 11) }},
		{"base at the canary", ReadAtIndex, func(h *History) { addSiteRead(h, "canary", 11, "voter", 11) }},
		{"ignored site", ReadAtIndex, func(h *History) { addSiteRead(h, "canary", 11, "canary", 11).Site = "other" }},
		{"ignored label", ReadAtIndex, func(h *History) { addSiteRead(h, "other", 15, "other", 14) }},
		{"label before site", ReadAtIndex, func(h *History) { addSiteRead(h, "other", 17, "other", 16) }},
		{"hidden temporary value", ReadAtIndex, func(h *History) { addSiteRead(h, "canary", 13, "canary", 12) }},
		{"hidden emergency write", ReadAtIndex, func(h *History) { addSiteRead(h, "canary", 18, "canary", 17) }},
		{"ignored abort", ReadAtIndex, func(h *History) { addSiteRead(h, "canary", 19, "canary", 18) }},
		{"ignored deadline", ReadAtIndex, func(h *History) { addSiteRead(h, "canary", 22, "canary", 21) }},
		{"base before the version", ReadAtIndex, func(h *History) { addSiteRead(h, "voter", 24, "voter", 25) }},
		{"early expiry", ReadAtIndex, func(h *History) { findStep(h, 13).TTL = time.Hour }},
		{"permanent staged entry that expires", ReadAtIndex, expireStagedEntry},
		{"unreported temporary value", Watches, func(h *History) {
			h.Overlays.Reads = nil
			for node := range overlayNodeSites {
				findSiteEvent(h, node, 13).Ops = nil
			}
		}},
		{"value after its expiry", ReadAtIndex, func(h *History) { addSiteRead(h, "canary", 14, "canary", 13) }},
		{"rollout that outlasts a restore", ReadAtIndex, func(h *History) {
			addOverlayRestore(h)
			addSiteRead(h, "canary", 1000, "canary", 11)
		}},
		{"two mod indexes", ReadAtIndex, func(h *History) {
			addSiteRead(h, "canary", 11, "canary", 11).Items[0].ModIndex = 10
			addSiteRead(h, "canary", 11, "canary", 11).Items[0].ModIndex = 11
		}},
		{"half of a start", Atomicity, func(h *History) {
			addSiteRead(h, "canary", 0, "voter", 11).Items[0].Value = "B:"
		}},
		{"withdrawn value", MinIndex, func(h *History) { addSiteRead(h, "canary", 0, "canary", 11).MinIndex = 19 }},
		{"skipped abort", Watches, func(h *History) { findSiteEvent(h, "canary", 19).Ops = nil }},
		{"split start", Watches, func(h *History) {
			event := findSiteEvent(h, "canary", 11)
			event.Ops = event.Ops[1:]
		}},
		{"event of another site", Watches, func(h *History) { findSiteWatch(h, "canary").Site = "other" }},
		{"hidden deletion", Watches, func(h *History) {
			findSiteEvent(h, "other", 26).Ops = []Op{{Delete, "o/1", ""}}
		}},
		{"event at the version", Watches, func(h *History) {
			findSiteEvent(h, "other", 25).Ops = []Op{{Put, "o/2", "D:"}}
		}},
		{"deletion of an absent key by a label", Watches, func(h *History) {
			findSiteEvent(h, "voter", 15).Ops = []Op{{Kind: Delete, Key: "o/3"}}
		}},
		{"deletion of an absent key by a write", Watches, func(h *History) {
			absent := Op{Kind: Delete, Key: "o/absent"}
			step, event := findStep(h, 18), findSiteEvent(h, "voter", 18)
			step.Ops, event.Ops = append(step.Ops, absent), append(event.Ops, absent)
		}},
		{"key outside the prefix", Watches, func(h *History) { findSiteWatch(h, "canary").Prefix = "o/1" }},
		{"progress that goes back", Watches, func(h *History) { findSiteEvent(h, "canary", 25).Index = 20 }},
		{"repeated event", Watches, func(h *History) {
			*findSiteEvent(h, "canary", 24) = *findSiteEvent(h, "canary", 23)
		}},
		{"watch across a restore", Watches, func(h *History) {
			addOverlayRestore(h)
			watch := findSiteWatch(h, "canary")
			watch.Events = append(watch.Events, OverlayEvent{
				Index: 1000, Ops: diffItems(listSiteItems("canary", lastOverlayIndex), listSiteItems("voter", 11)),
			})
		}},
		{"stalled watch", Convergence, func(h *History) { findSiteWatch(h, "canary").IsIncomplete = true }},
		{"failed final read", Convergence, func(h *History) {
			read := addSiteRead(h, "canary", 0, "canary", 0)
			read.IsFinal, read.ErrorCode = true, "not_ready"
		}},
		{"early deadline", Rollouts, func(h *History) { findStep(h, 21).RevertAfter = time.Hour }},
		{"promotion of an ended rollout", Rollouts, func(h *History) { findStep(h, 21).RolloutID = 11 }},
		{"second rollout", Rollouts, func(h *History) { findStep(h, 19).Kind = StepPromote }},
		{"ttl on an entry", Rollouts, func(h *History) { findStep(h, 12).KeepsPermanent = false }},
		{"wrong sites", Rollouts, func(h *History) { h.Overlays.Lists[0].Items[0].Sites = []string{"other"} }},
		{"unlisted rollout", Rollouts, func(h *History) { h.Overlays.Lists[0].Items = nil }},
		{"refused abort", Rollouts, func(h *History) {
			addRefusedStep(h, Step{Kind: StepAbort, Prefix: "o/", RolloutID: 11}, codeConditionFailed)
		}},
		{"refused ttl on a staged key", Rollouts, func(h *History) {
			addRefusedStep(h, Step{Kind: StepWrite, Ops: []Op{{Put, "o/3", "X:"}}, TTL: time.Hour}, codeGuardFailed)
		}},
		{"condition_failed for a commit", Refusal, func(h *History) {
			findStep(h, 11).Attempts = []Attempt{{Outcome: Unknown}, {Call: Call{ErrorCode: codeConditionFailed}}}
		}},
		{"no step", Coverage, func(h *History) { h.Overlays = &OverlayHistory{} }},
	} {
		t.Run(test.name, func(t *testing.T) {
			history := buildValidOverlayHistory()
			test.falsify(history)
			if report := CheckHistory(history); report.Violations[test.expected].Count == 0 {
				t.Errorf("expected a violation of %s, got:\n%s", test.expected, report.FormatViolations())
			}
		})
	}
}
