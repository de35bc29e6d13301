package migration

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
)

// The tables of format 2 that no other code reads or writes. The last transaction of the migration deletes them.
const (
	// clockSteps has one record, called "".
	clockSteps system.Table[[]clockStep] = "clock-steps"
	// ownerIndexes holds, by prefix, the earlier publications whose expiring keys were live
	// at the last one. The last one is the ModIndex of the record, and the first its CreateIndex.
	ownerIndexes system.Table[[]uint64] = "version-owners/"
	// restoredDeadlines holds, by prefix, the encoded owners.restoredDeadlines.
	restoredDeadlines system.Table[[]byte] = "version-restored/"
	// retirements has a record for each of the last maxRetirementCount publications of a prefix.
	// Its name is the ID of the prefix and, in hexadecimal, the index of the preceding publication.
	retirements system.Table[retirement] = "version-retired/"
	// restoredDelays has a record for each prefix in which a rollback has added a delay to an expires_at.
	restoredDelays system.Table[any] = "version-delays/"
	// savedMarks holds each mark by prefix, as it was when the migration started.
	savedMarks system.Table[mark] = "migration-mark/"
)

const (
	maxRetirementCount = 200
	// maxUnloggedStep is how far the last leader of format 2 may have advanced its time without logging a step.
	maxUnloggedStep = 100 * time.Millisecond
)

// clockStep is an advance of block time beyond real time. It delays the expiry of each key that was put up to Index.
type clockStep struct {
	Index uint64        `json:"index"`
	Size  time.Duration `json:"size"`
}

// retirement is what one publication removed from the owners of its prefix, because no stored key matched it.
type retirement struct {
	Indexes   []uint64 `json:"indexes"`
	Deadlines []byte   `json:"deadlines"`
}

// mark is the part of the facts about a marked prefix that format 3 goes on changing.
type mark struct {
	Prefix      []byte `json:"prefix"`
	CreateIndex uint64 `json:"create_index"`
	ModIndex    uint64 `json:"mod_index"`
	// UnretiredIndexes holds the kept applied versions that precede the first retirement.
	UnretiredIndexes []uint64 `json:"unretired_indexes,omitempty"`
}

// owners tells which expiring keys a rule set has published. Both lists are sorted.
type owners struct {
	// indexes holds its publications.
	indexes []uint64
	// restoredDeadlines holds the ExpiresAt of the temporary keys that a rollback has put back.
	// They share its index with its entries, but not their nanosecond deadline.
	restoredDeadlines []int64
}

func (o *owners) isPublished(item *kv.Item) bool {
	_, isOfPublication := slices.BinarySearch(o.indexes, item.ModIndex)
	_, isRestored := slices.BinarySearch(o.restoredDeadlines, item.ExpiresAt)
	return isOfPublication && !isRestored
}

// ruleSet is a prefix that was marked when the migration started.
type ruleSet struct {
	mark
	outer *ruleSet
	// firstPublicationIndex is math.MaxUint64 if it has had none.
	firstPublicationIndex uint64
	// current classifies the stored keys, and past the keys of the states from firstKnownIndex on.
	current, past   owners
	firstKnownIndex uint64
}

// Facts is what format 2 implied about the items up to the start of the migration. It is immutable, and holds no
// reference into a state. A nil *Facts stands for a state that needs no conversion.
type Facts struct {
	startIndex uint64
	steps      []clockStep
	// ruleSets is sorted by prefix.
	ruleSets []*ruleSet
}

// loadProgress returns the record of state, or that of a migration which would start after startIndex.
func loadProgress(state kv.Reader, startIndex uint64) (progress system.Migration, isStarted bool, err error) {
	if progress, isStarted, err = system.Migrations.Get(state, ""); !isStarted {
		progress = system.Migration{Phase: system.MigratingRemovedKeys, StartIndex: startIndex}
	}
	return progress, isStarted, err
}

// LoadFacts returns the Facts about the user keys under prefix, or nil if the migration of state has finished.
func LoadFacts(state kv.Reader, prefix []byte) (*Facts, error) {
	progress, _, err := loadProgress(state, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	return loadFacts(state, progress, prefix)
}

func loadFacts(state kv.Reader, progress system.Migration, prefix []byte) (facts *Facts, err error) {
	if progress.Phase == system.MigrationFinished {
		return facts, nil
	}
	facts = &Facts{startIndex: progress.StartIndex}
	if facts.steps, _, err = clockSteps.Get(state, ""); err != nil {
		return nil, err
	}
	marks, err := listMarks(state, progress.Phase)
	if err != nil {
		return nil, err
	}
	for _, stored := range marks {
		if !bytes.HasPrefix(stored.Prefix, prefix) && !bytes.HasPrefix(prefix, stored.Prefix) {
			continue
		}
		set := &ruleSet{mark: stored, outer: facts.findRuleSet(stored.Prefix)}
		if err := set.loadOwners(state, progress.Phase); err != nil {
			return nil, fmt.Errorf("load the owners of prefix %q: %w", set.Prefix, err)
		}
		facts.ruleSets = append(facts.ruleSets, set)
	}
	return facts, nil
}

// listMarks reads the marks themselves until all are saved, since no request changes them before that.
func listMarks(state kv.Reader, phase system.MigrationPhase) (marks []mark, err error) {
	if !isConvertingRuleSets(phase) {
		return savedMarks.List(state)
	}
	for record := range state.Scan(kv.System, versions.Marks.Range()) {
		marks = append(marks, mark{
			Prefix: bytes.Clone(record.Key[len(versions.Marks):]), CreateIndex: record.CreateIndex,
			ModIndex: record.ModIndex,
		})
	}
	return marks, nil
}

// loadOwners needs those of s.outer.
func (s *ruleSet) loadOwners(state kv.Reader, phase system.MigrationPhase) error {
	if err := s.loadCurrentOwners(state); err != nil {
		return err
	}
	retired, firstRetirementIndex, err := s.loadRetiredOwners(state)
	if err == nil && isConvertingRuleSets(phase) {
		var applied []version
		applied, err = listApplied(state, s.Prefix)
		for i := range applied {
			if applied[i].Index < firstRetirementIndex && !applied[i].isEditOfFormat1(s) {
				s.UnretiredIndexes = append(s.UnretiredIndexes, applied[i].Index)
			}
		}
	}
	s.past = owners{
		indexes:           slices.Concat(s.current.indexes, retired.indexes, s.UnretiredIndexes),
		restoredDeadlines: slices.Concat(s.current.restoredDeadlines, retired.restoredDeadlines),
	}
	slices.Sort(s.past.indexes)
	slices.Sort(s.past.restoredDeadlines)
	return err
}

func (s *ruleSet) loadCurrentOwners(state kv.Reader) (err error) {
	lastIndex := s.ModIndex
	s.firstPublicationIndex = math.MaxUint64
	if record, found := state.GetItem(kv.System, ownerIndexes.Key(string(s.Prefix))); found {
		s.firstPublicationIndex, lastIndex = record.CreateIndex, record.ModIndex
		s.current.indexes, err = ownerIndexes.Decode(record)
	} else if s.outer != nil { // It has the entries that the enclosing rule set wrote before the mark.
		inheritedCount, _ := slices.BinarySearch(s.outer.current.indexes, s.ModIndex)
		s.current = owners{slices.Clone(s.outer.current.indexes[:inheritedCount]), s.outer.current.restoredDeadlines}
	}
	s.current.indexes = append(s.current.indexes, lastIndex)
	encoded, found, deadlinesErr := restoredDeadlines.Get(state, string(s.Prefix))
	if found {
		s.current.restoredDeadlines, deadlinesErr = decodeDeadlines(encoded)
	}
	return cmp.Or(err, deadlinesErr)
}

// loadRetiredOwners also sets firstKnownIndex. The result is not sorted.
func (s *ruleSet) loadRetiredOwners(state kv.Reader) (retired owners, firstRetirementIndex uint64, err error) {
	keyPrefix := retirements.Key(formatPrefixID(s.Prefix))
	var names []string
	firstRetirementIndex = math.MaxUint64
	for record := range state.Scan(kv.System, kv.PrefixRange(keyPrefix)) {
		decoded, recordErr := retirements.Decode(record)
		deadlines, deadlinesErr := decodeDeadlines(decoded.Deadlines)
		if err := cmp.Or(recordErr, deadlinesErr); err != nil {
			return owners{}, 0, err
		}
		retired = owners{append(retired.indexes, decoded.Indexes...), append(retired.restoredDeadlines, deadlines...)}
		names = append(names, string(record.Key[len(keyPrefix):]))
		firstRetirementIndex = min(firstRetirementIndex, record.ModIndex)
	}
	if len(names) >= maxRetirementCount {
		s.firstKnownIndex, err = strconv.ParseUint(names[0], 16, 64)
	}
	return retired, firstRetirementIndex, err
}

// decodeDeadlines reads the differences of sorted deadlines as varints.
func decodeDeadlines(encoded []byte) (deadlines []int64, err error) {
	var deadline int64
	reader := wire.NewReader(encoded)
	for reader.Len() > 0 && reader.Err() == nil {
		deadline += int64(reader.Uvarint())
		deadlines = append(deadlines, deadline)
	}
	return deadlines, reader.Err()
}

// findRuleSet returns the innermost rule set that covers key, or nil.
func (f *Facts) findRuleSet(key []byte) (set *ruleSet) {
	position, isEqual := slices.BinarySearchFunc(f.ruleSets, key, compareRuleSet)
	if isEqual {
		return f.ruleSets[position]
	}
	if position > 0 {
		set = f.ruleSets[position-1]
	}
	for set != nil && !bytes.HasPrefix(key, set.Prefix) {
		set = set.outer
	}
	return set
}

func compareRuleSet(set *ruleSet, key []byte) int { return bytes.Compare(set.Prefix, key) }

// hasFormat2Attributes is false for each converted item, whose deadline is delayed by at least maxUnloggedStep.
func hasFormat2Attributes(attributes kv.Attributes) bool {
	return attributes.ExpiresAt != 0 && attributes.GetFlags() == 0
}

func (f *Facts) needsConversion(item *kv.Item) bool {
	return item.ModIndex <= f.startIndex && hasFormat2Attributes(item.GetAttributes())
}

// convertItem gives a stored user item its owner and its delay, and reports whether it lacked them.
func (f *Facts) convertItem(item *kv.Item) (isChanged bool) {
	if !f.needsConversion(item) {
		return false
	}
	set := f.findRuleSet(item.Key)
	item.IsPublished = set != nil && set.current.isPublished(item)
	f.delayDeadline(item)
	return true
}

// convertPastItem is convertItem for an item that was stored at index, and has since been replaced.
// If its owner is no longer known it stays unconverted, so that CheckRestoredItem refuses to restore it.
func (f *Facts) convertPastItem(item *kv.Item, index uint64) (isChanged bool) {
	if !f.needsConversion(item) {
		return false
	}
	set := f.findRuleSet(item.Key)
	// A rule set has recorded the owner if it was marked when item was put, or its first publication inherited item.
	for candidate := set; candidate != nil; candidate = candidate.outer {
		if candidate.CreateIndex <= item.ModIndex || candidate.firstPublicationIndex <= index+1 {
			set = candidate
			break
		}
	}
	if set != nil && index < set.firstKnownIndex {
		return false
	}
	item.IsPublished = set != nil && set.past.isPublished(item)
	f.delayDeadline(item)
	return true
}

// delayDeadline adds the clock steps since item was put. Elapsed time continues the block time of format 2,
// which included those steps, so without them the key would end early.
func (f *Facts) delayDeadline(item *kv.Item) {
	delay := maxUnloggedStep
	for i := len(f.steps) - 1; i >= 0 && f.steps[i].Index >= item.ModIndex; i-- {
		delay += f.steps[i].Size
	}
	item.ElapsedDeadline = min(item.ExpiresAt, math.MaxInt64-1-int64(delay)) + int64(delay)
}
