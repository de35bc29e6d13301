package store

import "testing"

func TestOnlyStreamsOfTheOldestExcessStateAreAborted(t *testing.T) {
	t.Parallel()
	const current = -1
	var table streamTable
	abortCounts := map[int]int{}
	addStream := func(owner int) (release func()) {
		return table.addStream(owner, current, func() { abortCounts[owner]++ })
	}
	addStream(current)
	addStream(0)()
	releaseAborted := addStream(1)
	addStream(1)
	for owner := 2; owner <= maxStreamedStateCount; owner++ {
		addStream(owner)
	}
	requireEqual(t, "aborts within the limit", abortCounts, map[int]int{})
	addStream(maxStreamedStateCount + 1)
	requireEqual(t, "aborts beyond the limit", abortCounts, map[int]int{1: 2})
	releaseAborted()
	requireEqual(t, "state count", len(table.states), maxStreamedStateCount+1)
}
