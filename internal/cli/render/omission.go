package render

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"github.com/hulvane/epilog/client"
)

// maxEarlierStateCount bounds the scans of earlier states for one file.
const maxEarlierStateCount = 8

// omitServedFaults handles the faults whose previous state is not recorded, as in the first rendering of a file. Only
// the entry itself can then be left out, and it fails unless that is safe.
func (r *Renderer) omitServedFaults(
	ctx context.Context, s *selection, stored *btree.Map[string, string], queue *deltaQueue,
) error {
	faults := s.listServedFaults()
	if len(faults) == 0 {
		return nil
	}
	cause := &faultError{r.Prefix, faults}
	if obstacle := r.findOmissionObstacle(ctx, s, stored, faults); obstacle != "" {
		return stepError{cause.getStep(),
			fmt.Errorf("%s is unchanged, because %s: %s", r.File.Path, obstacle, cause.Error())}
	}
	for _, entry := range faults {
		s.withholdEntry(entry.item)
	}
	if queue != nil {
		queue.needsReplacement = true
	}
	return nil
}

// findOmissionObstacle returns why the file must not be written without faults, or "".
func (r *Renderer) findOmissionObstacle(
	ctx context.Context, s *selection, stored *btree.Map[string, string], faults []fault,
) string {
	state, hasContent, err := r.File.readState()
	for _, entry := range faults {
		value, exists := stored.Get(entry.item.Key)
		switch {
		case s.isStrict:
			return "--strict is set"
		case !exists || value != entry.item.Value:
			return "a later change of the key is withheld"
		case !entry.isKeyFault && (hasContent || err != nil):
			return "the previous value of the key is unknown" // An omission could lift a block.
		case !entry.isKeyFault && len(faults) == s.values.Len():
			return "no key can be rendered" // The fault may be the template's own.
		}
	}
	// The proxy already runs such a file without those keys, so stopping would only keep later blocks from it.
	if isRendered := hasContent && string(state.Prefix) == r.Prefix && state.Index != 0; isRendered {
		return ""
	}
	return r.findNewAnswer(ctx, s, faults)
}

// findNewAnswer describes a lookup of an omitted key that would get an answer which the store never gave it, or
// returns "". The answer is right if it is that key's own value, or the one from before the key was written.
func (r *Renderer) findNewAnswer(ctx context.Context, s *selection, faults []fault) string {
	if s.matching == MatchExact {
		return ""
	}
	index := &keyIndex{matching: s.matching}
	for _, entry := range faults {
		index.keys = append(index.keys, entry.item.Key)
	}
	answers := findWiderItems(index, &s.values)
	if r.earlierAnswers == nil {
		r.earlierAnswers = r.fetchEarlierAnswers(ctx, index, answers)
	}
	for _, entry := range faults {
		answer, earlier := answers[entry.item.Key], r.earlierAnswers[entry.item.Key]
		switch {
		case answer == earlier || answer.Key != "" && answer.Value == entry.item.Value:
		case answer.Key != "":
			return fmt.Sprintf("the key %.200q would answer for an omitted one", r.Prefix+answer.Key)
		default:
			return fmt.Sprintf("an omitted key has replaced the key %.200q", r.Prefix+earlier.Key)
		}
	}
	return ""
}

// fetchEarlierAnswers returns the result of findWiderItems in the state before each key of index was written. If the
// node no longer has that state, the item of current stands for it, provided that it is the older of the two.
func (r *Renderer) fetchEarlierAnswers(ctx context.Context, index *keyIndex, current map[string]Item) map[string]Item {
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	answers, keysByModIndex := map[string]Item{}, map[uint64][]string{}
	for _, key := range index.keys {
		omitted, err := r.Client.Get(ctx, r.Prefix+key)
		if err != nil {
			continue
		}
		keysByModIndex[omitted.Item.ModIndex] = append(keysByModIndex[omitted.Item.ModIndex], key)
		if item, found := current[key]; found {
			wider, err := r.Client.Get(ctx, r.Prefix+item.Key)
			if err == nil && wider.Item.ModIndex < omitted.Item.ModIndex {
				answers[key] = item
			}
		}
	}
	modIndexes := slices.SortedFunc(maps.Keys(keysByModIndex), func(a, b uint64) int { return cmp.Compare(b, a) })
	for _, modIndex := range modIndexes[:min(len(modIndexes), maxEarlierStateCount)] {
		earlier, err := scanPrefix(ctx, r.Client, r.Prefix, client.WithIndex(modIndex-1), client.WithVersions())
		if err != nil {
			break
		}
		widerItems := findWiderItems(index, &earlier.values)
		for _, key := range keysByModIndex[modIndex] {
			answers[key] = widerItems[key]
		}
	}
	return answers
}

// findWiderItems returns, for each key of index, the most specific item of values that covers it and is not in index.
func findWiderItems(index *keyIndex, values *btree.Map[string, string]) map[string]Item {
	items := map[string]Item{}
	values.Scan(func(key, value string) bool {
		if _, isOmitted := slices.BinarySearch(index.keys, key); !isOmitted {
			index.hasNarrowerKey(key, func(narrowKey string) bool {
				if computeSpecificity(key) > computeSpecificity(items[narrowKey].Key) {
					items[narrowKey] = Item{key, value}
				}
				return false
			})
		}
		return true
	})
	return items
}
