package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

func TestLoadSitesFollowsEachChangeAndKeepsItsListOtherwise(t *testing.T) {
	s, chain := openStore(t, Options{Directory: t.TempDir(), Retention: time.Hour}), blocktest.NewChain()
	random := rand.New(rand.NewPCG(1, 1))
	var previous *SiteList
	for step := range 300 {
		name := fmt.Sprint("site-", random.IntN(8))
		ops := []kv.Op{
			system.Sites.Put(name, system.Site{Name: name, Region: fmt.Sprint(random.IntN(2))}),
			system.Sites.Delete(name), blocktest.Put("key", name),
		}
		testutil.RequireNoError(t, s.Apply(chain.SealOps(ops[random.IntN(len(ops))])))
		view := s.Acquire()
		expected, err := system.Sites.List(view)
		testutil.RequireNoError(t, err)
		actual, err := s.LoadSites(view)
		view.Release()
		isEqual := func(a, b system.Site) bool { return a.Equal(b) }
		if err != nil || !slices.EqualFunc(actual.Sites, expected, isEqual) {
			t.Fatalf("step %d: sites = %+v, %v, expected %+v", step, actual, err, expected)
		}
		if previous != nil && (actual == previous) != slices.EqualFunc(previous.Sites, expected, isEqual) {
			t.Fatalf("step %d: list %p follows %p, expected a new one only for new sites", step, previous, actual)
		}
		previous = actual
	}
}
