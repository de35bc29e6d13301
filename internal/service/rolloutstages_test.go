package service_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func putLabelledSite(node *servicetest.Node, name, ring string) {
	site := system.Site{Name: name, Address: name + ".invalid:7000", Labels: map[string]string{"ring": ring}}
	node.CommitOps(system.Sites.Put(name, site))
}

func commitOverlayChange(t *testing.T, node *servicetest.Node, change txn.OverlayChange, ops ...kv.Op) {
	t.Helper()
	_, err := node.Service.Write(t.Context(), node.Admin, &txn.Request{Message: "why", Overlay: &change, Ops: ops})
	testutil.RequireNoError(t, err)
}

func openCurrentRead(t *testing.T, node *servicetest.Node) *service.Read {
	read, err := node.Service.OpenRead(t.Context(), service.LocalReader, &service.ReadOptions{})
	testutil.RequireNoError(t, err)
	t.Cleanup(read.Release)
	return &read
}

func TestEndedRolloutKeepsTheSitesOfItsStages(t *testing.T) {
	node, prefix := servicetest.Start(t, servicetest.Options{}), []byte("routes/")
	putLabelledSite(node, "early", "2")
	putLabelledSite(node, "relabelled", "3")
	put := kv.Op{Kind: kv.Put, Key: []byte("routes/a"), Value: []byte("1")}
	id := node.StartRollout("routes/", put)
	commitOverlayChange(t, node,
		txn.OverlayChange{Action: txn.PromoteRollout, Prefix: prefix, RolloutID: id, Selectors: []string{"ring=2"}})
	commitOverlayChange(t, node, txn.OverlayChange{Action: txn.AbortRollout, Prefix: prefix, RolloutID: id})
	putLabelledSite(node, "relabelled", "2")
	putLabelledSite(node, "added", "2")
	putLabelledSite(node, "unrelated", "3")
	secondID := node.StartRollout("routes/", put) // It also changes the roster entry of the first stage's site.
	commitOverlayChange(t, node, txn.OverlayChange{Action: txn.AbortRollout, Prefix: prefix, RolloutID: secondID})

	read := openCurrentRead(t, node)
	if list, err := read.ListRollouts(nil, 0); err != nil || len(list.Ended) != 1 || list.Ended[0].ID != secondID {
		t.Errorf("the ended rollouts are %+v with error %v, expected only %d", list.Ended, err, secondID)
	}
	list, err := read.ListRollouts(nil, time.Nanosecond)
	if err != nil || len(list.Ended) != 2 {
		t.Fatalf("the ended rollouts are %+v with error %v, expected both aborts", list.Ended, err)
	}
	if slices.Contains(list.Ended[1].OtherSites, "unrelated") {
		t.Errorf("the other sites are %q, expected none that was enrolled after the abort", list.Ended[1].OtherSites)
	}
	var actual []string
	for _, stage := range list.Ended[1].Stages {
		actual = append(actual, fmt.Sprint(stage.Sites, stage.UncertainSites, stage.Message))
	}
	if expected := []string{"[canary] []", "[early] [relabelled]why"}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("the stages are %q, expected %q", actual, expected)
	}
}

func TestHistoryNamesTheOverridesThatHideAChange(t *testing.T) {
	node := servicetest.Start(t, servicetest.Options{})
	buildPuts := func(first, end int) (puts []kv.Op) {
		for i := first; i < end; i++ {
			puts = append(puts, kv.Op{Kind: kv.Put, Key: fmt.Appendf(nil, "limits/%02d", i), Value: []byte("1")})
		}
		return puts
	}
	for site, puts := range map[string][]kv.Op{"small": buildPuts(10, 11), "large": buildPuts(20, 50)} {
		putLabelledSite(node, site, "1")
		commitOverlayChange(t, node,
			txn.OverlayChange{Action: txn.ChangeOverride, Selectors: []string{"site=" + site}}, puts...)
	}
	for name, test := range map[string]struct {
		ops      []kv.Op
		expected *txn.Overridden
	}{
		"other keys":   {buildPuts(0, 10), nil},
		"listed key":   {buildPuts(10, 11), &txn.Overridden{Sites: []string{"small"}, Keys: []string{"limits/10"}}},
		"unlisted key": {buildPuts(11, 21), &txn.Overridden{Sites: []string{"large"}, Keys: []string{"limits/20"}}},
		"prefix": {
			[]kv.Op{kv.DeletePrefix(kv.User, []byte("limits/"))},
			&txn.Overridden{Sites: []string{"large", "small"}, Keys: []string{"limits/10", "limits/20"}},
		},
	} {
		node.CommitOps(buildPuts(60, 61)...) // So that the deletion changes something.
		node.CommitOps(test.ops...)
		read := openCurrentRead(t, node)
		history, err := node.Service.ListHistory(t.Context(), read, service.HistoryQuery{Limit: 1})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, node.Service.AddHistoryOverrides(t.Context(), read, nil, history.Entries))
		if actual := history.Entries[0].Overridden; !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%s: overridden = %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestEndedRolloutNamesASiteThatHasLostItsLabel(t *testing.T) {
	node, prefix := servicetest.Start(t, servicetest.Options{}), []byte("routes/")
	putLabelledSite(node, "relabelled", "2")
	putLabelledSite(node, "unchanged", "3")
	id := node.StartRollout("routes/", kv.Op{Kind: kv.Put, Key: []byte("routes/a"), Value: []byte("1")})
	commitOverlayChange(t, node,
		txn.OverlayChange{Action: txn.PromoteRollout, Prefix: prefix, RolloutID: id, Selectors: []string{"ring=2"}})
	commitOverlayChange(t, node, txn.OverlayChange{Action: txn.AbortRollout, Prefix: prefix, RolloutID: id})
	putLabelledSite(node, "relabelled", "3")
	list, err := openCurrentRead(t, node).ListRollouts(nil, 0)
	testutil.RequireNoError(t, err)
	if stage := list.Ended[0].Stages[1]; len(stage.Sites) > 0 || fmt.Sprint(stage.UncertainSites) != "[relabelled]" {
		t.Errorf("the sites are %q and the uncertain ones %q, expected none and relabelled", stage.Sites,
			stage.UncertainSites)
	}
}
