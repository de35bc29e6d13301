package checker

import (
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"
)

func newCall(startSecond int) Call {
	start := time.Duration(startSecond) * time.Second
	return Call{Node: "node-1", Start: start, End: start + time.Second}
}

func newAttempts(startSecond int, outcome Outcome, index uint64) []Attempt {
	return []Attempt{{Call: newCall(startSecond), Outcome: outcome, Index: index}}
}

// listItemsAt returns the state of buildValidHistory at index.
func listItemsAt(index uint64) []Item {
	return map[uint64][]Item{
		2: {{"g/1", "a:", 2}, {"g/2", "a:", 2}, {"r", "a:", 2}},
		3: {{"g/1", "b:", 3}, {"g/3", "b:", 3}, {"r", "a:", 2}},
		5: {{"g/1", "b:", 3}, {"g/3", "b:", 3}, {"r", "c:", 5}},
	}[index]
}

// buildValidHistory commits a at index 2, b at 3 and c, without an acknowledgement,
// at 5. Index 4 is another client's. d is refused, e fails its condition and f is lost.
func buildValidHistory() *History {
	history := &History{Requests: []*Request{
		{
			ID: "a", Ops: []Op{{Put, "g/1", "a:"}, {Put, "g/2", "a:"}, {Put, "r", "a:"}},
			Attempts: newAttempts(0, Committed, 2),
		},
		{
			ID: "b", Ops: []Op{{DeletePrefix, "g/", ""}, {Put, "g/1", "b:"}, {Put, "g/3", "b:"}},
			Attempts: newAttempts(10, Committed, 3),
		},
		{ID: "c", Condition: &Item{"r", "a:", 2}, Ops: []Op{{Put, "r", "c:"}}, Attempts: newAttempts(20, Unknown, 0)},
		{ID: "d", Ops: []Op{{Put, "r", "d:"}}, Attempts: newAttempts(30, Refused, 0)},
		{
			ID: "e", Condition: &Item{"r", "a:", 2}, Ops: []Op{{Put, "r", "e:"}},
			Attempts: newAttempts(30, ConditionFailed, 0),
		},
		{ID: "f", Ops: []Op{{Put, "r", "f:"}}, Attempts: newAttempts(30, Unknown, 0)},
	}}
	history.Watches = []*Watch{{Call: newCall(0), FromIndex: 2, Events: []Event{
		{time.Second, 2, "a", DigestOps(history.Requests[0].Ops)},
		{11 * time.Second, 3, "b", DigestOps([]Op{{Put, "g/1", "b:"}, {Delete, "g/2", ""}, {Put, "g/3", "b:"}})},
		{Time: 19 * time.Second, Index: 4},
		{25 * time.Second, 5, "c", DigestOps(history.Requests[2].Ops)},
	}}}
	for _, node := range []string{"node-1", "node-2"} {
		final := addRead(history, 100, Query{}, 5)
		final.IsFinal, final.Node = true, node
	}
	return history
}

func addRead(history *History, startSecond int, query Query, index uint64) *Read {
	items := slices.DeleteFunc(listItemsAt(index), func(item Item) bool {
		return query.Keys != nil && !slices.Contains(query.Keys, item.Key)
	})
	read := &Read{Call: newCall(startSecond), Query: query, Answer: Answer{Index: index, Items: items}}
	history.Reads = append(history.Reads, read)
	return read
}

func removeIndexes(read *Read) {
	read.Index = 0
	for i := range read.Items {
		read.Items[i].ModIndex = 0
	}
}

// addRestore returns to the state of index 2 at index 1000.
func addRestore(history *History) {
	history.Restores = []Restore{{Start: 50 * time.Second, End: 60 * time.Second, BackupIndex: 2, FirstIndex: 1000}}
	for _, final := range history.Reads {
		final.Index, final.Items = 1000, listItemsAt(2)
	}
}

func TestCheckHistoryAcceptsValidHistories(t *testing.T) {
	for name, modify := range map[string]func(*History){
		"unchanged":               func(*History) {},
		"stale read that says so": func(h *History) { addRead(h, 15, Query{}, 2).Staleness = new(4 * time.Second) },
		"read concurrent to write": func(h *History) {
			addRead(h, 10, Query{Keys: []string{"g/2"}, Linearizable: true}, 2)
		},
		"read without indexes": func(h *History) {
			removeIndexes(addRead(h, 15, Query{Keys: []string{"r"}, MinIndex: 3}, 2))
		},
		"retry with first result": func(h *History) {
			h.Requests[2].Attempts = append(h.Requests[2].Attempts, newAttempts(40, Committed, 5)...)
		},
		"stale read while disconnected": func(h *History) {
			h.Connected = []Period{{"node-1", 0, 12 * time.Second}}
			addRead(h, 15, Query{}, 2)
		},
		"past state on a connected node": func(h *History) {
			h.Connected = []Period{{"node-1", 0, time.Minute}}
			addRead(h, 15, Query{ExactIndex: 2}, 2)
		},
		"past etcd revision without a leader": func(h *History) {
			h.Connected = []Period{{"node-1", 0, time.Minute}}
			read := addRead(h, 15, Query{ExactIndex: 2}, 0)
			read.Protocol, read.ErrorCode, read.NeedsLeader = "etcd", "no_response", true
			addRead(h, 15, Query{}, 3).Protocol = "etcd"
		},
		"restore": func(h *History) {
			addRestore(h)
			addRead(h, 70, Query{Keys: []string{"r"}, Linearizable: true, MinIndex: 2}, 2).Index = 1000
		},
	} {
		t.Run(name, func(t *testing.T) {
			history := buildValidHistory()
			modify(history)
			if report := CheckHistory(history); !report.HasPassed() {
				t.Errorf("expected no violation:\n%s", report)
			}
		})
	}
}

func TestCheckHistoryRejectsInvalidHistories(t *testing.T) {
	register := Query{Keys: []string{"r"}, Linearizable: true}
	tests := []struct {
		name     string
		expected Check
		modify   func(*History)
	}{
		{"acknowledged write missing", Durability, func(h *History) { h.Reads[0].Items = listItemsAt(2) }},
		{
			"acknowledged write without index missing", Durability,
			func(h *History) { h.Requests[5].Attempts[0].Outcome = Committed },
		},
		{
			"two requests at one index", SingleOrder,
			func(h *History) { h.Requests[5].Attempts = newAttempts(10, Committed, 3) },
		},
		{"value that nobody wrote", SingleOrder, func(h *History) { h.Reads[0].Items[0].Value = "z:" }},
		{"retry applied again", ExactlyOnce, func(h *History) {
			h.Requests[1].Attempts = append(h.Requests[1].Attempts, newAttempts(12, Committed, 4)...)
		}},
		{"refused write appears", Refusal, func(h *History) { h.Requests[2].Attempts[0].Outcome = Refused }},
		{"refused write appears before its retry", Refusal, func(h *History) {
			h.Requests[2].Attempts = append(newAttempts(20, Refused, 0), newAttempts(40, Committed, 5)...)
		}},
		{"failed condition appears", Refusal, func(h *History) { h.Requests[2].Attempts[0].Outcome = ConditionFailed }},
		{"false condition commits", Conditions, func(h *History) { h.Requests[2].Condition = &Item{Key: "r"} }},
		{
			"true condition fails", Linearizability,
			func(h *History) { h.Requests[4].Attempts = newAttempts(5, ConditionFailed, 0) },
		},
		{
			"later write has lower index", RealTimeOrder,
			func(h *History) { h.Requests[0].Attempts = newAttempts(15, Committed, 2) },
		},
		{"old linearizable scan", RealTimeOrder, func(h *History) { addRead(h, 15, Query{Linearizable: true}, 2) }},
		{"linearizable reads go back", Linearizability, func(h *History) {
			removeIndexes(addRead(h, 21, register, 5))
			removeIndexes(addRead(h, 23, register, 3))
		}},
		{"half of the puts", Atomicity, func(h *History) { addRead(h, 10, Query{}, 2).Items[0] = listItemsAt(3)[0] }},
		{
			"prefix delete without its puts", Atomicity,
			func(h *History) { addRead(h, 10, Query{}, 2).Items = listItemsAt(2)[2:] },
		},
		{"state of another index", ReadAtIndex, func(h *History) { addRead(h, 15, Query{}, 2).Index = 3 }},
		{"empty answer", ReadAtIndex, func(h *History) { addRead(h, 15, Query{}, 3).Items = nil }},
		{"other index than asked for", ReadAtIndex, func(h *History) { addRead(h, 15, Query{ExactIndex: 2}, 3) }},
		{"below min_index", MinIndex, func(h *History) { addRead(h, 15, Query{MinIndex: 3}, 2) }},
		{
			"below min_index without indexes", MinIndex,
			func(h *History) { removeIndexes(addRead(h, 15, Query{MinIndex: 3}, 2)) },
		},
		{"lost min_index accepted", MinIndex, func(h *History) {
			addRestore(h)
			h.Reads[0].MinIndex = 3
		}},
		{"event skipped", Watches, func(h *History) { h.Watches[0].Events = h.Watches[0].Events[1:] }},
		{"progress past an event", Watches, func(h *History) { h.Watches[0].Events[1].RequestID = "" }},
		{"event repeated", Watches, func(h *History) { h.Watches[0].Events[2] = h.Watches[0].Events[1] }},
		{
			"part of a transaction", Watches,
			func(h *History) { h.Watches[0].Events[0].Digest = DigestOps(h.Requests[0].Ops[:2]) },
		},
		{"watch across a restore", Watches, func(h *History) {
			addRestore(h)
			h.Watches[0].Events = append(h.Watches[0].Events, Event{Time: 70 * time.Second, Index: 1000})
		}},
		{
			"staleness understated", Staleness,
			func(h *History) { addRead(h, 15, Query{}, 2).Staleness = new(3900 * time.Millisecond) },
		},
		{
			"over max_staleness", Staleness,
			func(h *History) { addRead(h, 15, Query{MaxStaleness: time.Second}, 2).Staleness = new(time.Minute) },
		},
		{
			"max_staleness ignored", Staleness,
			func(h *History) { removeIndexes(addRead(h, 15, Query{MaxStaleness: time.Second}, 2)) },
		},
		{"connected node is late", Freshness, func(h *History) {
			h.Connected = []Period{{"node-1", 0, time.Minute}}
			addRead(h, 15, Query{}, 2)
		}},
		{"connected node is not ready", Freshness, func(h *History) {
			h.Connected = []Period{{"node-1", 0, time.Minute}}
			addRead(h, 15, Query{}, 0).ErrorCode = "not_ready"
		}},
		{"final states differ", Convergence, func(h *History) { h.Reads[1].Items = listItemsAt(3) }},
		{"final state unreadable", Convergence, func(h *History) { h.Reads[1].ErrorCode = "not_ready" }},
		{"scan out of order", Protocol, func(h *History) { slices.Reverse(h.Reads[0].Items) }},
		{
			"valid request called invalid", Protocol,
			func(h *History) { h.Requests[3].Attempts[0].ErrorCode = "invalid_request" },
		},
		{"listener never answers", Coverage, func(h *History) {
			read := addRead(h, 15, Query{}, 0)
			read.Protocol, read.ErrorCode = "resp", "not_sent"
		}},
		{"empty history", Coverage, func(h *History) { *h = History{} }},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			history := buildValidHistory()
			test.modify(history)
			if report := CheckHistory(history); report.Violations[test.expected].Count == 0 {
				t.Errorf("expected a violation of %s:\n%s", test.expected, report)
			}
		})
	}
}

func TestFreshnessCoversFailedReads(t *testing.T) {
	// Index 3 was acknowledged at 11 s, and index 5 first seen at 25 s.
	for _, test := range []struct {
		query     Query
		errorCode string
		isAllowed bool
	}{
		{Query{}, "no_response", false},
		{Query{}, "not_sent", false},
		{Query{}, "internal", false},
		{Query{}, "too_stale", false},
		{Query{}, "compacted", false},
		{Query{MaxStaleness: FreshnessBound}, "too_stale", false},
		{Query{MaxStaleness: time.Second}, "too_stale", true},
		{Query{MinIndex: 3}, "index_not_reached", false},
		{Query{MinIndex: 5}, "index_not_reached", true},
		{Query{MinIndex: 2}, "history_mismatch", false},
		{Query{MinIndex: 3}, "history_mismatch", true},
		{Query{ExactIndex: 2}, "compacted", true},
		{Query{ExactIndex: 2}, "no_response", false},
		{Query{Linearizable: true}, "no_quorum", true},
		{Query{Linearizable: true}, "no_response", true},
		{Query{Linearizable: true}, "not_ready", false},
		{Query{Linearizable: true}, "internal", false},
	} {
		history := buildValidHistory()
		addRestore(history)
		history.Connected = []Period{{"node-1", 0, time.Minute}}
		read := addRead(history, 26, test.query, 0)
		read.ErrorCode, read.NeedsLeader, read.Protocol = test.errorCode, test.query.Linearizable, "etcd"
		if report := CheckHistory(history); (report.Violations[Freshness].Count == 0) != test.isAllowed {
			t.Errorf("%s for %+v: expected isAllowed = %t:\n%s", test.errorCode, test.query, test.isAllowed, report)
		}
	}
}

func TestLoadHistoryReturnsSavedHistory(t *testing.T) {
	expected, path := buildValidHistory(), filepath.Join(t.TempDir(), "history.json.gz")
	expected.Reads[0].Staleness = new(time.Duration(0))
	if err := expected.Save(path); err != nil {
		t.Fatal(err)
	}
	if actual, err := LoadHistory(path); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("LoadHistory = %+v, %v, expected %+v", actual, err, expected)
	}
}
