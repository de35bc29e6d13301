package render

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidwall/btree"
)

// maxEarlierStateCount bounds the scans of earlier states for one attempt.
const maxEarlierStateCount = 8

// omitServedFaults handles the faults whose previous state is not recorded, as in the first rendering of a file. Only
// the entry itself can then be left out, and it fails unless that is safe. modIndexes are those of stored, or nil if s
// continues from the state of the file.
func (r *Renderer) omitServedFaults(
	ctx context.Context, s *selection, stored *btree.Map[string, string], modIndexes *btree.Map[string, uint64],
	queue *deltaQueue,
) error {
	faults := s.listServedFaults()
	if len(faults) == 0 {
		return nil
	}
	cause := &faultError{r.Prefix, faults}
	obstacle := r.findOmissionObstacle(s, stored, faults)
	// A file that continues already lacks those keys, so stopping would only keep later blocks from the proxy.
	if obstacle == "" && modIndexes != nil && s.matching != MatchExact {
		if obstacle = r.findNewAnswer(ctx, s, modIndexes, faults); obstacle != "" && s.matching.isDeclarable() {
			obstacle += " (" + lookupAdvice + ")"
		}
	}
	if obstacle != "" {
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
func (r *Renderer) findOmissionObstacle(s *selection, stored *btree.Map[string, string], faults []fault) string {
	_, hasContent, err := r.File.readState()
	for _, entry := range faults {
		value, exists := stored.Get(entry.item.Key)
		switch {
		case s.isStrict:
			return "--strict is set"
		case entry.isKeyFault: // No state of the file has that key.
		case !exists || value != entry.item.Value:
			return "a later change of the key is withheld"
		case hasContent || err != nil:
			return "the previous value of the key is unknown" // An omission could lift a block.
		case len(faults) == s.values.Len():
			return "no key can be rendered" // The fault may be the template's own.
		}
	}
	return ""
}

// findNewAnswer says why a lookup of an omitted key could get an answer that the store never gave it, or returns "".
//
// It applies the rule of every selection: from the state before the omitted keys existed, all other changes since must
// be able to pass them. Without that state nothing can be concluded, because the transaction that added
// "/files/board minutes/" may have deleted "/files/", which leaves no trace.
func (r *Renderer) findNewAnswer(
	ctx context.Context, s *selection, modIndexes *btree.Map[string, uint64], faults []fault,
) string {
	omitted := &keyGroup{}
	for _, entry := range faults {
		omitted.Set(entry.item.Key, storedValue{entry.item.Value, true})
	}
	earlier := r.fetchStateWithoutKeys(ctx, omitted.Keys(), modIndexes)
	if earlier == nil {
		return "the state before those keys is unknown, and they may have replaced a wider key"
	}
	trial, others := &selection{matching: s.matching, values: *earlier.values.Copy()}, &keyGroup{}
	trial.withholdUnit(omitted)
	for _, change := range diffValues(&earlier.values, &s.values) {
		if _, isOmitted := omitted.Get(change.key); !isOmitted {
			others.Load(change.key, change.storedValue)
		}
	}
	found, isDependent := trial.findDependency(others)
	if !isDependent {
		return ""
	} else if s.hasKey(found.key) {
		return fmt.Sprintf("the key %.200q would answer for an omitted one", r.Prefix+found.key)
	}
	return fmt.Sprintf("an omitted key has replaced the key %.200q", r.Prefix+found.key)
}

// fetchStateWithoutKeys steps back from the state with modIndexes to one that has none of keys, or returns nil.
func (r *Renderer) fetchStateWithoutKeys(
	ctx context.Context, keys []string, modIndexes *btree.Map[string, uint64],
) *mirror {
	for scanCount := 0; ; scanCount++ {
		if r.earlierState != nil {
			modIndexes = r.earlierState.modIndexes
		}
		var putIndexes []uint64
		for _, key := range keys {
			if modIndex, exists := modIndexes.Get(key); exists {
				putIndexes = append(putIndexes, modIndex)
			}
		}
		if len(putIndexes) == 0 {
			return r.earlierState
		} else if scanCount == maxEarlierStateCount || slices.Min(putIndexes) <= 1 {
			return nil
		}
		earlier, err := r.scanEarlierState(ctx, slices.Min(putIndexes)-1)
		if err != nil {
			return nil
		}
		r.earlierState = earlier
	}
}
