package checker

import (
	"maps"
	"slices"
	"testing"
	"time"
)

const follower = "follower"

var groupQuery, registerQuery = Query{Prefix: "g/"}, Query{Keys: []string{"r"}}

// buildScopedHistory adds a connected follower to buildValidHistory. It stores g/, and between 40 s and 50 s changes
// to r. Its watch of g/ gets the part of each transaction that is under that prefix.
func buildScopedHistory() *History {
	history := buildValidHistory()
	history.Connected = []Period{{follower, 0, time.Hour}}
	history.Scopes = []Scope{
		{Period{follower, 0, 50 * time.Second}, []string{"g/"}},
		{Period{follower, 40 * time.Second, time.Hour}, []string{"r"}},
	}
	history.Watches = append(history.Watches, &Watch{
		Call: Call{Node: follower, End: 45 * time.Second, ErrorCode: CodeNotStored}, Prefix: "g/", FromIndex: 2,
		Events: []Event{
			{time.Second, 2, "a", DigestOps(history.Requests[0].Ops[:2])},
			{11 * time.Second, 3, "b", DigestOps(history.Requests[1].Ops)},
			{Time: 26 * time.Second, Index: 5},
		},
	})
	addFollowerRead(history, 100, Query{Prefix: "r"}, 5).IsFinal = true
	return history
}

func addFollowerRead(history *History, startSecond int, query Query, index uint64) *Read {
	read := addRead(history, startSecond, query, index)
	read.Node = follower
	read.Items = slices.DeleteFunc(read.Items, func(item Item) bool {
		return !Scope{Prefixes: []string{query.Prefix}}.ContainsQuery(Query{Prefix: item.Key})
	})
	return read
}

func addRefusal(history *History, startSecond int, query Query) *Read {
	read := addFollowerRead(history, startSecond, query, 0)
	read.ErrorCode = CodeNotStored
	return read
}

func TestCheckHistoryAcceptsScopedFollowers(t *testing.T) {
	history := buildScopedHistory()
	history.Healthy = history.Connected
	for range 2 * minSampleSize {
		addRefusal(history, 15, registerQuery)
	}
	deletion := history.Requests[3]
	deletion.Ops = append(deletion.Ops, Op{Kind: Delete, Key: "s"})
	deletion.Attempts[0].Node, deletion.Attempts[0].ErrorCode = follower, CodeNotStored
	addFollowerRead(history, 15, groupQuery, 3)
	addRefusal(history, 15, Query{Prefix: "g"})
	addRefusal(history, 15, Query{Keys: []string{"g/1", "r"}})
	for _, query := range []Query{groupQuery, registerQuery} {
		addRefusal(history, 45, query)
		addFollowerRead(history, 45, query, 5)
	}
	if report := CheckHistory(history); !report.HasPassed() {
		t.Errorf("expected no violation:\n%s", report)
	}
}

func TestCheckHistoryRejectsWrongFollowerAnswers(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected Check
		modify   func(*History, *Watch)
	}{
		{"existing key outside the scope is not found", Scopes, func(h *History, _ *Watch) {
			addFollowerRead(h, 15, registerQuery, 3).Items = nil
		}},
		{"absent key outside the scope is not found", Scopes, func(h *History, _ *Watch) {
			addFollowerRead(h, 15, Query{Keys: []string{"absent"}}, 3)
		}},
		{"scan that is partly outside the scope", Scopes, func(h *History, _ *Watch) {
			addFollowerRead(h, 15, Query{Prefix: "g"}, 3)
		}},
		{"answer by the former scope", Scopes, func(h *History, _ *Watch) { addFollowerRead(h, 55, groupQuery, 5) }},
		{"refusal within the scope", Scopes, func(h *History, _ *Watch) { addRefusal(h, 15, groupQuery) }},
		{"refusal by a node without a scope", Scopes, func(h *History, _ *Watch) {
			addRefusal(h, 15, groupQuery).Node = "node-1"
		}},
		{"refusal of a put", Scopes, func(h *History, _ *Watch) {
			h.Requests[3].Attempts[0].Node, h.Requests[3].Attempts[0].ErrorCode = follower, CodeNotStored
		}},
		{"new prefix is served before it has arrived", ReadAtIndex, func(h *History, _ *Watch) {
			addFollowerRead(h, 45, registerQuery, 5).Items = nil
		}},
		{"watch outlasts its scope", Scopes, func(_ *History, w *Watch) { w.End = time.Minute }},
		{"watch is refused within the scope", Scopes, func(_ *History, w *Watch) { w.End = 30 * time.Second }},
		{"watch skips a transaction", Watches, func(_ *History, w *Watch) { w.Events = w.Events[1:] }},
		{"watch gets a key outside its prefix", Watches, func(h *History, w *Watch) {
			w.Events[0].Digest = DigestOps(h.Requests[0].Ops)
		}},
		{"watch gets a transaction outside its prefix", Watches, func(_ *History, w *Watch) {
			w.Events[2].RequestID, w.Events[2].Digest = "c", DigestOps(nil)
		}},
		{"final state lacks a write", Durability, func(h *History, _ *Watch) {
			h.Requests[2].Attempts, h.Reads[2].Items = newAttempts(20, Committed, 5), listItemsAt(3)[2:]
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			history := buildScopedHistory()
			test.modify(history, history.Watches[1])
			if report := CheckHistory(history); report.Violations[test.expected].Count == 0 {
				t.Errorf("violations = %v, expected %s", slices.Collect(maps.Keys(report.Violations)), test.expected)
			}
		})
	}
}
