package system

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
)

func TestParseStages(t *testing.T) {
	for text, expected := range map[string]string{
		"ring=canary:5m":                    "[ring=canary:5m0s]",
		"ring = canary : 0s,percent=10%:1h": "[ring=canary:0s percent=10:1h0m0s]",

		"": "[]", "ring=canary": "[]", "ring=canary:-1s": "[]", "canary:5m": "[]", "ring=canary:5m,": "[]",
		"ring=canary:5": "[]", "ring=canary:10000h": "[]", strings.Repeat("a=b:1s,", maxStageCount) + "a=b:1s": "[]",
	} {
		if stages, err := ParseStages(text); fmt.Sprint(stages) != expected || (err != nil) != (expected == "[]") {
			t.Errorf("ParseStages(%q) = %v, %v, expected %s", text, stages, err, expected)
		}
	}
}

func FuzzParseStages(f *testing.F) {
	f.Add("ring=canary:5m,percent=12.5:1h30m")
	f.Fuzz(func(t *testing.T, text string) {
		stages, err := ParseStages(text)
		if err != nil {
			return
		}
		var parts []string
		for _, stage := range stages {
			parts = append(parts, stage.String())
		}
		if again, err := ParseStages(strings.Join(parts, ",")); err != nil || !slices.Equal(again, stages) {
			t.Errorf("the stages %v of %q parse as %v, error %v", stages, text, again, err)
		}
	})
}

// The leader's checks use ListSiteLabels, and reads use FindSiteLabels.
func TestListSiteLabelsAgreesWithFindSiteLabels(t *testing.T) {
	names := []string{"a", "b", "c", "d"}
	for seed := range uint64(300) {
		random, siteNames := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
		var ops []kv.Op
		for _, name := range names[random.IntN(2):] {
			entry := Site{Name: name, IsFollower: random.IntN(4) == 0, Retired: random.IntN(4) == 0}
			if entry.UpdateLabels(map[string]string{"entry": name}); !entry.IsFollower {
				entry.UpdateLabels(map[string]string{SiteLabel: names[random.IntN(len(names))]})
			}
			if ops = append(ops, Sites.Put(name, entry)); !entry.Retired {
				siteNames[entry.GetSiteName()] = true
			}
		}
		state := kvtest.Model{}.ApplyOps(2, ops)
		listed, err := ListSiteLabels(state)
		testutil.RequireNoError(t, err)
		for name := range siteNames {
			found, err := FindSiteLabels(state, name)
			if err != nil || len(listed) != len(siteNames) || !maps.Equal(listed[name], found) {
				t.Fatalf("seed %d: site %s has %v, error %v, but the list is %v", seed, name, found, err, listed)
			}
		}
	}
}
