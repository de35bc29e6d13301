package archive

import (
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

func TestHistoryListsEachWithdrawalOfAStagedKey(t *testing.T) {
	cluster, archive := newModelCluster(t, 1), openDirectory(t)
	commitOps := func(ops ...kv.Op) {
		cluster.chain.Time += int64(2 * maxStagingDuration)
		cluster.commitBody(&block.Body{Transactions: []block.Transaction{{Modifies: true, Ops: ops}}})
	}
	cluster.commitBody(&block.Body{})
	overlay := system.Overlay{
		ID: 7, Kind: system.OverlayRollout, State: system.OverlayActive, Prefix: []byte("r/"),
		Rollout: &system.Rollout{Stages: []system.RolloutStage{{Index: 2, Time: time.Unix(0, cluster.chain.Time)}}},
	}
	stage := func(key string) kv.Op { return overlay.ID.BuildEntryOp(new(blocktest.Put(key, "canary"))) }
	commitOps(stage("r/a"), stage("r/sub/a"), overlay.BuildPutOp())
	for range 4 {
		commitOps(kv.Op{Kind: kv.Delete, Key: []byte("r/sub/a")}, kv.Op{Kind: kv.Delete, Key: []byte("r/sub/b")})
	}
	since, entries := time.Unix(0, cluster.chain.Time+1), overlay.ID.BuildEntryRange(kv.PrefixRange([]byte("r/sub/")))
	commitOps(kv.DeletePrefix(kv.User, []byte("r/sub/")),
		kv.Op{Kind: kv.DeleteRange, Space: kv.System, Key: entries.Start, End: entries.End})
	overlay.State = system.OverlayAborted
	commitOps(overlay.BuildPutOp())
	cluster.archiveLog(cluster.newReceiver(archive, time.Second))
	// In this one the rollout has started before the log.
	truncated := openDirectory(t)
	cluster.firstSequence = 4
	cluster.archiveLog(cluster.newReceiver(truncated, time.Second))

	for _, test := range []struct {
		archive  *Archive
		key      string
		since    time.Time
		expected []Action
	}{
		{archive, "r/a", since, []Action{ActionAbort}},
		{archive, "r/b", since, nil},
		{archive, "r/sub/a", since, []Action{ActionUnset}},
		{archive, "r/sub/a", time.Time{}, []Action{ActionUnset, ActionDelete, ActionPut}},
		{archive, "r/sub/b", time.Time{}, []Action{ActionDelete}},
		{truncated, "r/a", time.Time{}, []Action{ActionAbort}},
	} {
		history, _ := findChanges(t, test.archive, Query{Key: []byte(test.key), Since: test.since})
		var actual []Action
		for _, change := range history.Changes {
			actual = append(actual, change.Action)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("since %v, %s has the changes %q, expected %q", test.since, test.key, actual, test.expected)
		}
	}
}

func TestHistoryListsTheWithdrawalByALargeDeletion(t *testing.T) {
	id := system.OverlayID(7)
	entry := id.BuildEntryOp(new(blocktest.Put("r/a", "canary")))
	entries := id.BuildEntryRange(kv.PrefixRange([]byte("r/")))
	ops := []kv.Op{
		kv.DeletePrefix(kv.User, []byte("r/")),
		{Kind: kv.DeleteRange, Space: kv.System, Key: entries.Start, End: entries.End},
		id.BuildEntryOp(new(blocktest.Put("other", "canary"))),
	}
	for fragmentCount := 1; fragmentCount <= len(ops); fragmentCount++ {
		cluster, archive, staged := newModelCluster(t, 1), openDirectory(t), block.StagedReference{ID: 1}
		cluster.commitBody(&block.Body{Transactions: []block.Transaction{{Modifies: true, Ops: []kv.Op{entry}}}})
		for i := range fragmentCount {
			fragment := block.Fragment{StagingID: staged.ID, Ops: ops[i : i+1]}
			staged.FragmentCount, staged.Hash = staged.FragmentCount+1, fragment.ExtendHash(staged.Hash)
			cluster.commitBody(&block.Body{Fragments: []block.Fragment{fragment}})
		}
		cluster.commitBody(&block.Body{
			Transactions: []block.Transaction{{Modifies: true, Ops: ops[fragmentCount:], Staged: &staged}},
		})
		cluster.archiveLog(cluster.newReceiver(archive, time.Millisecond))
		history, changes := findChanges(t, archive, Query{Key: []byte("r/a")})
		if len(changes) != 3 || history.Changes[0].Action != ActionUnset {
			t.Errorf("with %d fragments, the changes are %q, expected an unset, a range deletion and a put",
				fragmentCount, changes)
		}
	}
}

func TestHistoryNamesTheSitesOfAStagedRecord(t *testing.T) {
	overlay := system.Overlay{
		ID: 7, Kind: system.OverlayOverride, State: system.OverlayAborted, Selectors: []system.Selector{"site=edge-1"},
	}
	other := system.Overlay{ID: 8, Kind: system.OverlayOverride, State: system.OverlayAborted}
	entry := overlay.ID.BuildEntryOp(new(blocktest.Put("r/a", "local")))
	ops := []kv.Op{{Kind: kv.Delete, Space: kv.System, Key: entry.Key}, overlay.BuildPutOp(), other.BuildPutOp()}
	for opsPerFragment := 1; opsPerFragment <= len(ops); opsPerFragment++ {
		cluster, archive, staged := newModelCluster(t, 1), openDirectory(t), block.StagedReference{ID: 1}
		cluster.commitBody(&block.Body{Transactions: []block.Transaction{{Modifies: true, Ops: []kv.Op{entry}}}})
		for fragmentOps := range slices.Chunk(ops, opsPerFragment) {
			fragment := block.Fragment{StagingID: staged.ID, Ops: fragmentOps}
			staged.FragmentCount, staged.Hash = staged.FragmentCount+1, fragment.ExtendHash(staged.Hash)
			cluster.commitBody(&block.Body{Fragments: []block.Fragment{fragment}})
		}
		cluster.commitBody(&block.Body{Transactions: []block.Transaction{{Modifies: true, Staged: &staged}}})
		cluster.archiveLog(cluster.newReceiver(archive, time.Millisecond))
		history, _ := findChanges(t, archive, Query{Key: []byte("r/a")})
		if removal := history.Changes[0]; removal.Overlay != string(system.OverlayOverride) ||
			!slices.Equal(removal.Selectors, overlay.Selectors) {
			t.Errorf("with %d operations in a fragment, the removal is of %q at %q, expected an override at %q",
				opsPerFragment, removal.Overlay, removal.Selectors, overlay.Selectors)
		}
	}
}
