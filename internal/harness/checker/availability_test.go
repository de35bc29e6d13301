package checker

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

// buildHealthyHistory has healthy periods from 40 s to 60 s and from 70 s to 90 s.
func buildHealthyHistory() *History {
	history := buildValidHistory()
	for _, node := range []string{"node-1", "node-2"} {
		history.Healthy = append(history.Healthy,
			Period{node, 40 * time.Second, 60 * time.Second}, Period{node, 70 * time.Second, 90 * time.Second})
	}
	return history
}

func requireViolations(t *testing.T, history *History, expected ...Check) {
	t.Helper()
	if report := CheckHistory(history); !slices.Equal(slices.Sorted(maps.Keys(report.Violations)), expected) {
		t.Errorf("expected violations of %v:\n%s", expected, report)
	}
}

func TestHealthyClusterMustServeEachKindOfRead(t *testing.T) {
	type batch struct {
		node               string
		startSecond, count int
		errorCode          string
	}
	successes := batch{"node-1", 45, 20, ""}
	for name, test := range map[string]struct {
		batches  []batch
		expected []Check
	}{
		"failures during a fault":       {[]batch{successes, {"node-1", 65, 50, "no_quorum"}}, nil},
		"a few failures":                {[]batch{successes, {"node-1", 45, 3, "no_quorum"}}, nil},
		"no recovery after a fault":     {[]batch{successes, {"node-1", 75, 10, "no_quorum"}}, []Check{Availability}},
		"one node always fails":         {[]batch{successes, {"node-2", 45, 10, "no_quorum"}}, []Check{Availability}},
		"most reads time out":           {[]batch{successes, {"node-1", 45, 30, "no_response"}}, []Check{Availability}},
		"no success in a whole history": {[]batch{{"node-1", 65, 10, "no_quorum"}}, []Check{Coverage}},
	} {
		t.Run(name, func(t *testing.T) {
			history := buildHealthyHistory()
			for _, added := range test.batches {
				for range added.count {
					read := addRead(history, added.startSecond, Query{Linearizable: true}, 5)
					read.Node, read.ErrorCode, read.NeedsLeader = added.node, added.errorCode, true
				}
			}
			requireViolations(t, history, test.expected...)
		})
	}
}

func TestHealthyClusterMustAcceptWrites(t *testing.T) {
	history := buildHealthyHistory()
	for i := range minSampleSize {
		refused := &Request{ID: fmt.Sprint(i), Ops: []Op{{Put, "r", "x:"}}, Attempts: newAttempts(45, Refused, 0)}
		refused.Attempts[0].ErrorCode = "overloaded"
		history.Requests = append(history.Requests, refused)
	}
	requireViolations(t, history, Availability)
}

func TestKeysExpireOnTime(t *testing.T) {
	for name, test := range map[string]struct {
		probeSecond int
		isPresent   bool
		expected    []Check
	}{
		"present before the ttl":  {43, true, nil},
		"absent before the ttl":   {43, false, []Check{Expiry}},
		"present just after it":   {48, true, nil},
		"absent long after it":    {55, false, nil},
		"present long after it":   {55, true, []Check{Expiry}},
		"present after an outage": {75, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			history, probe := buildHealthyHistory(), ExpiryProbe{newCall(test.probeSecond), test.isPresent}
			history.ExpiringWrites = []*ExpiringWrite{{newCall(41), 1, 5 * time.Second, []ExpiryProbe{probe}}}
			requireViolations(t, history, test.expected...)
		})
	}
}
