package system

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestParseSelector(t *testing.T) {
	for text, expected := range map[string]Selector{
		"ring=canary": "ring=canary", "site = fra-1": "site=fra-1", "percent=05.50%": "percent=5.5",
		"percent=100": "percent=100", "percent=0": "", "percent=101": "", "percent=NaN": "", "canary": "",
		"ring=": "", "=canary": "", "Ring=canary": "", "ring=a,b": "",
	} {
		actual, err := ParseSelector(text)
		if actual != expected || (errcode.Of(err) == errcode.InvalidRequest) != (expected == "") {
			t.Errorf("ParseSelector(%q) = %q, %v; expected %q", text, actual, err, expected)
		}
	}
}

func FuzzParseSelector(f *testing.F) {
	f.Add("ring=canary")
	f.Add("percent=1e-3")
	f.Fuzz(func(t *testing.T, text string) {
		if selector, err := ParseSelector(text); err == nil {
			if again, err := ParseSelector(string(selector)); again != selector {
				t.Errorf("%q parses as %q, and that as %q, %v", text, selector, again, err)
			}
		}
	})
}

func TestPercentPicksAStableShare(t *testing.T) {
	// The value is part of the stored format: nodes of two releases must pick the same sites.
	if actual, expected := ComputePercentile("fra-1"), 98.871; actual != expected {
		t.Errorf("ComputePercentile(fra-1) = %v, expected %v", actual, expected)
	}
	pickedCount := 0
	for i := range 900 {
		labels := map[string]string{SiteLabel: fmt.Sprintf("site-%d", i)}
		if Selector("percent=10").Matches(labels) {
			pickedCount++
			if !Selector("percent=50").Matches(labels) {
				t.Errorf("percent=50 omits %v, which percent=10 picks", labels)
			}
		}
		if !Selector("percent=100").Matches(labels) {
			t.Errorf("percent=100 omits %v", labels)
		}
	}
	if pickedCount < 60 || pickedCount > 120 {
		t.Errorf("percent=10 picks %d of 900 sites", pickedCount)
	}
}

func TestSelectOverlaysOrdersByKindAndPriority(t *testing.T) {
	canary := []Selector{"region=asia", "ring=canary"}
	overlays := []Overlay{
		{ID: 1, Kind: OverlayOverride, State: OverlayActive, Selectors: []Selector{"site=fra"}, Priority: SitePriority},
		{ID: 2, Kind: OverlayOverride, State: OverlayActive, Selectors: canary, Priority: LabelPriority},
		{ID: 3, Kind: OverlayRollout, State: OverlayActive, Selectors: canary, Priority: 9},
		{ID: 4, Kind: OverlayRollout, State: OverlayFinished},
		{ID: 5, Kind: OverlayRollout, State: OverlayAborted, Selectors: canary},
		{ID: 6, Kind: OverlayRollout, State: OverlayApplied, Selectors: canary},
	}
	for _, test := range []struct {
		labels   map[string]string
		expected []OverlayID
	}{
		{nil, nil},
		{map[string]string{SiteLabel: "sin"}, []OverlayID{4}},
		{map[string]string{SiteLabel: "fra", "ring": "canary"}, []OverlayID{1, 2, 3, 4}},
	} {
		var actual []OverlayID
		for _, overlay := range SelectOverlays(overlays, test.labels) {
			actual = append(actual, overlay.ID)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("labels %v see %v, expected %v", test.labels, actual, test.expected)
		}
	}
}

func TestOverlayEntryRoundTrip(t *testing.T) {
	const id OverlayID = 0xfedcba9876543210
	for _, change := range []kv.Op{
		{Kind: kv.Put, Key: []byte("a/\xff"), Value: []byte{}, IsPublished: true, ExpiresAt: 7},
		{Kind: kv.Delete, Key: []byte("a/b")},
	} {
		op := id.BuildEntryOp(&change)
		entry := kv.Item{Key: op.Key, Value: op.Value}
		entry.SetAttributes(op.GetAttributes())
		if actual := DecodeOverlayEntry(&entry); !reflect.DeepEqual(actual, change) {
			t.Errorf("decoded %+v, expected %+v", actual, change)
		}
		if actualID, key, _ := ParseOverlayEntryKey(op.Key); actualID != id || string(key) != string(change.Key) {
			t.Errorf("key %q parses as %v and %q", op.Key, actualID, key)
		}
		if !id.BuildEntryRange(kv.Range{}).Contains(op.Key) || (id + 1).BuildEntryRange(kv.Range{}).Contains(op.Key) {
			t.Errorf("key %q is not in the range of overlay %v alone", op.Key, id)
		}
	}
}
