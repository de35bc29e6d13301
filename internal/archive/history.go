package archive

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

// Query selects the changes of one key.
type Query struct {
	Key   []byte
	Since time.Time
	// Limit, if positive, keeps only that many of the newest changes.
	Limit       int
	NeedsValues bool
}

// History is the result of a Query.
type History struct {
	// Changes is newest first. HasMore is set if Query.Limit has left out older ones.
	Changes []Change
	HasMore bool
	Coverage
	// IncompleteIndexes has the large transactions that began before the archive or in a gap. They may have
	// changed the key.
	IncompleteIndexes []uint64

	// valueSearch has the values of valuePage, the last page that ReadValue has read.
	valueSearch *search
	valuePage   *pageReference
}

// maxKeptValueSize bounds the values that a search keeps, in all. ReadValue reads each other one when it is needed.
const maxKeptValueSize = 8 << 20

// ReadValue returns the value of one of h.Changes. That is nil unless it is a put, the query needs values, and the
// archive has all of it.
func (h *History) ReadValue(ctx context.Context, change *Change) ([]byte, error) {
	if change.valuePage == nil {
		return change.value, nil
	} else if h.valuePage != change.valuePage {
		h.valuePage, h.valueSearch.found = nil, map[changeID]*foundChange{}
		if _, err := h.valueSearch.searchPage(ctx, rankedPage{pageReference: *change.valuePage}); err != nil {
			return nil, err
		}
		h.valuePage = change.valuePage
	}
	return h.valueSearch.found[change.id].value, nil
}

// FindChanges returns the changes of a key. It reads the tables, and then only the pages that those name.
func (a *Archive) FindChanges(ctx context.Context, query Query) (*History, error) {
	if err := a.checkListingOrder(ctx); err != nil {
		return nil, err
	}
	since := max(0, int64(query.Since.Sub(time.Unix(0, 0)))) // Sub saturates where UnixNano would overflow.
	for searchedSince := since; ; {
		s := &search{
			archive: a, Query: query, since: searchedSince, listedSince: since, neededSince: searchedSince,
			found: map[changeID]*foundChange{}, decoders: sync.Pool{New: func() any { return block.NewDecoder() }},
		}
		history, err := s.findHistory(ctx)
		if err != nil {
			return nil, err
		} else if s.neededSince == searchedSince {
			history.valueSearch, s.found, s.keepsEveryValue = s, nil, true
			history.Gaps, err = a.selectGaps(ctx, history.Gaps, since)
			return history, err
		}
		searchedSince = s.neededSince
	}
}

func (s *search) findHistory(ctx context.Context) (*History, error) {
	segments, pages, err := s.findPages(ctx)
	if err != nil {
		return nil, err
	}
	s.stagings = collectStagings(segments)
	history := &History{Coverage: computeCoverage(segments)}
	for _, staged := range s.stagings {
		if !staged.isComplete() && staged.commit.segment.time >= s.listedSince {
			commit, err := s.readCommit(ctx, staged)
			if err != nil {
				return nil, err
			}
			history.IncompleteIndexes = append(history.IncompleteIndexes, commit.Index)
		}
	}
	slices.Sort(history.IncompleteIndexes)

	// The newest pages come first, in batches that double, so a limit spares a busy key most of its pages.
	ranked := s.rankPages(pages)
	for batchSize := concurrentReadCount; len(ranked) > 0 && !history.HasMore; batchSize *= 2 {
		batch := ranked[:min(batchSize, len(ranked))]
		if _, err := mapConcurrently(ctx, batch, s.searchPage); err != nil {
			return nil, err
		}
		var unsearched block.Position
		if ranked = ranked[len(batch):]; len(ranked) > 0 {
			unsearched = ranked[0].lastCommit
		}
		history.Changes = s.listChanges(unsearched, history)
		if history.HasMore = s.Limit > 0 && len(history.Changes) > s.Limit; history.HasMore {
			history.Changes = history.Changes[:s.Limit]
		}
	}
	return history, nil
}

// search is the state of one FindChanges.
type search struct {
	archive *Archive
	Query
	// The search reads the log from since on, and lists the changes from listedSince on. If neededSince becomes
	// lower than since, a listed change depends on the log in between, and the search must be repeated.
	since, listedSince, neededSince int64
	stagings                        map[stagingID]*staging
	decoders                        sync.Pool
	keepsEveryValue                 bool
	// mutex guards found and keptValueSize.
	mutex         sync.Mutex
	found         map[changeID]*foundChange
	keptValueSize int
}

// findPages returns the sorted segments that the search covers, and their pages that may change the key.
func (s *search) findPages(ctx context.Context) (segments []*segmentInfo, pages []pageReference, err error) {
	// An index outlives those of its segments that the retention has deleted.
	var oldest object
	err = s.archive.visitObjects(ctx, kindSegment, block.Position{}, func(segment object) bool {
		oldest = segment
		return false
	})
	if err != nil {
		return nil, nil, err
	}
	names, err := s.archive.listTables(ctx, block.Position{})
	if err != nil {
		return nil, nil, err
	}
	// The tables before the first that counts show whether a gap precedes it. One may only seem old: see findBase.
	isRecent := func(name object) bool { return name.time >= s.since-int64(maxStagingDuration) }
	for len(names) > 2 && !slices.ContainsFunc(names[:3], isRecent) {
		names = names[1:]
	}
	isDeleted := func(segment *segmentInfo) bool { return segment.last.Compare(oldest.position) < 0 }
	var mutex sync.Mutex
	tables, err := mapConcurrently(ctx, names, func(ctx context.Context, name object) (*table, error) {
		source, err := s.archive.readTable(ctx, name, maxCachedTableSize)
		if err != nil {
			return nil, err
		}
		found, err := s.archive.findPages(ctx, source, s.Key)
		mutex.Lock()
		defer mutex.Unlock()
		for _, page := range found {
			if !isDeleted(page.segment) {
				pages = append(pages, pageReference{new(*page.segment), page.index}) // A copy retains no other segment.
			}
		}
		return &table{segments: condenseSegments(source.segments, isDeleted)}, err
	})
	if err != nil {
		return nil, nil, err
	} else if segments = sortSegments(tables); len(segments) == 0 {
		return nil, nil, fmt.Errorf("the key's history is %w: %s has no log", ErrNotArchived, s.archive.location)
	}
	return segments, pages, nil
}

// condenseSegments keeps what the coverage and the stagings need. It joins consecutive segments without a staging
// into one that has no pages, because 90 days are 1.5 million segments.
func condenseSegments(segments []segmentInfo, isDeleted func(*segmentInfo) bool) (condensed []segmentInfo) {
	for _, segment := range segments {
		last := len(condensed) - 1
		switch {
		case isDeleted(&segment):
		case len(segment.stagingRecords) > 0:
			condensed = append(condensed, segment)
		case last >= 0 && condensed[last].pages == nil && condensed[last].last == segment.previous:
			condensed[last].last, condensed[last].time = segment.last, segment.time
		default:
			segment.pages = nil
			condensed = append(condensed, segment)
		}
	}
	return condensed
}

// rankedPage is a page with the position of the last block that can commit one of its operations.
type rankedPage struct {
	pageReference
	lastCommit block.Position
}

// rankPages returns the pages that can have a change since s.since, by descending lastCommit.
func (s *search) rankPages(pages []pageReference) (ranked []rankedPage) {
	for _, page := range pages {
		segment := page.segment
		lastSequence, lastTime := segment.pages[page.index].lastSequence, segment.time
		for _, record := range segment.stagingRecords {
			staged := s.stagings[stagingID{segment.last.History, record.stagingKey}]
			if staged != nil && segment.findPage(record.sequence) == page.index {
				lastSequence = max(lastSequence, staged.commit.sequence)
				lastTime = max(lastTime, staged.commit.segment.time)
			}
		}
		if lastTime >= s.since {
			lastCommit := block.Position{History: segment.last.History, Sequence: lastSequence}
			ranked = append(ranked, rankedPage{page, lastCommit})
		}
	}
	slices.SortFunc(ranked, func(a, b rankedPage) int { return b.lastCommit.Compare(a.lastCommit) })
	return ranked
}

// searchPage records what the operations of page do to the key.
func (s *search) searchPage(ctx context.Context, page rankedPage) (none struct{}, err error) {
	blocks, err := s.archive.readPages(ctx, page.segment, page.index, page.index+1)
	if err != nil {
		return none, err
	}
	decoder := s.decoders.Get().(*block.Decoder)
	defer s.decoders.Put(decoder)
	for _, source := range blocks {
		body, err := decoder.DecodeBody(source)
		if err != nil {
			return none, s.archive.wrapDamage(page.segment.object, err)
		}
		for i := range body.Fragments {
			if err := s.searchFragment(ctx, &page.pageReference, source, &body.Fragments[i], uint64(i)); err != nil {
				return none, err
			}
		}
		for i := range body.Transactions {
			transaction := &body.Transactions[i]
			if matching := s.selectOps(transaction.Ops); transaction.Modifies && len(matching) > 0 {
				order := opOrder{source.Sequence, math.MaxUint64}
				s.recordOps(&page.pageReference, describeCommit(source, transaction), order, matching)
			}
		}
	}
	return none, nil
}

// selectedOp is an operation on the key.
type selectedOp struct {
	kv.Op
	subject
	// isFirst is set for the first operation of a list, whose value may have begun in earlier fragments.
	isFirst        bool
	isValueUnknown bool
}

func (s *search) selectOps(ops []kv.Op) (selected []selectedOp) {
	for i := range ops {
		if changed, isFound := findSubject(&ops[i]); isFound && changed.contains(s.Key) {
			selected = append(selected, selectedOp{Op: ops[i], subject: changed, isFirst: i == 0})
		}
	}
	if hasRangeDeletion(selected) {
		selected = append(selected, s.selectEntryDeletions(ops)...)
	}
	return selected
}

func hasRangeDeletion(ops []selectedOp) bool {
	return slices.ContainsFunc(ops, func(op selectedOp) bool { return op.Kind == kv.DeleteRange })
}

// selectEntryDeletions returns the deletions of rollouts' entries for the key, which accompany a range deletion of the
// base. The tables name only the latter.
func (s *search) selectEntryDeletions(ops []kv.Op) (selected []selectedOp) {
	for i := range ops {
		if changed, isFound := findDeletedEntries(&ops[i], s.Key); isFound {
			selected = append(selected, selectedOp{Op: ops[i], subject: changed})
		}
	}
	return selected
}

func (s *search) searchFragment(
	ctx context.Context, page *pageReference, source *block.Block, fragment *block.Fragment, ordinal uint64,
) error {
	staged := s.stagings[stagingID{source.History, stagingKey{source.Term, fragment.StagingID}}]
	matching, order := s.selectOps(fragment.Ops), opOrder{source.Sequence, ordinal}
	if staged == nil || len(matching) == 0 { // Without a commit, the fragment has changed nothing.
		return nil
	}
	if first := &matching[0]; first.isFirst && first.Kind == kv.Put {
		if err := s.completeValue(ctx, first, staged, order); err != nil {
			return err
		}
	}
	commit, err := s.readCommit(ctx, staged)
	if err != nil {
		return err
	}
	if err := s.addStagedRecords(ctx, commit, staged, matching); err != nil {
		return err
	}
	if s.recordOps(page, commit, order, matching); !hasRangeDeletion(matching) {
		return nil
	}
	return s.archive.visitFinalOps(ctx, staged, func(order opOrder, ops []kv.Op) {
		s.recordOps(page, commit, order, s.selectEntryDeletions(ops))
	})
}

// opOrder orders the lists of operations of one transaction: its fragments, and then its own.
type opOrder struct{ sequence, ordinal uint64 }

func (o opOrder) compare(other opOrder) int {
	return cmp.Or(cmp.Compare(o.sequence, other.sequence), cmp.Compare(o.ordinal, other.ordinal))
}

// changeID names the effect of one transaction on the base, or on one overlay. Segments that overlap give it twice.
type changeID struct {
	position block.Position
	index    uint64
	overlay  string
}

type foundChange struct {
	Change
	order opOrder
}

// recordOps keeps the last operation of a transaction on the key, which alone decides its effect.
func (s *search) recordOps(page *pageReference, source *commit, order opOrder, ops []selectedOp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range ops {
		op := &ops[i]
		isKept := s.keepsEveryValue || !op.isValueUnknown && s.keptValueSize+len(op.Value) <= maxKeptValueSize
		change := source.describeOp(op, s.NeedsValues && isKept)
		if s.keptValueSize += len(change.value); s.NeedsValues && !isKept && change.Action == ActionPut {
			change.valuePage = page
		}
		change.id = changeID{position: source.position, index: source.Index, overlay: change.overlayID}
		if earlier := s.found[change.id]; earlier == nil || earlier.order.compare(order) <= 0 {
			s.found[change.id] = &foundChange{Change: change, order: order}
		}
	}
}

// listChanges returns the changes after unsearched, newest first, as far as the pages before cannot alter them.
//
// It omits what has left the key as it was: the deletion of a key that is known to be absent, such as each further
// deletion of its prefix, and the withdrawal of a rollout's entries if it had none for the key. Both depend on the
// change before.
func (s *search) listChanges(unsearched block.Position, history *History) (changes []Change) {
	sorted := slices.SortedFunc(maps.Values(s.found), func(a, b *foundChange) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.id.overlay, b.id.overlay))
	})
	previousByOverlay := map[string]*foundChange{}
	for _, found := range sorted {
		if found.id.position.Compare(unsearched) <= 0 {
			continue
		}
		previous := previousByOverlay[found.id.overlay]
		previousByOverlay[found.id.overlay] = found
		wasAbsent := previous != nil && previous.isRemoval() && !history.isUnknownBetween(previous.Index, found.Index)
		dependsOnUnsearched := previous == nil && unsearched != block.Position{}
		switch {
		case found.isRemoval() && dependsOnUnsearched:
			changes = nil
		case found.Time.UnixNano() < s.listedSince, found.isRemoval() && wasAbsent:
		case found.isWithdrawal && previous == nil:
			s.neededSince = min(s.neededSince, found.rolloutStart.time)
			// An abort stays listed if the archive may lack the rollout's entries. A range deletion has its own line.
			start := found.rolloutStart.index
			if start != 0 && (start <= history.From.Index || history.isUnknownBetween(start, found.Index)) {
				changes = append(changes, found.Change)
			}
		default:
			changes = append(changes, found.Change)
		}
	}
	slices.Reverse(changes)
	return changes
}

// isUnknownBetween reports whether the archive may lack a change between the indexes first and last.
func (h *History) isUnknownBetween(first, last uint64) bool {
	isBetween := func(index uint64) bool { return first <= index && index < last }
	return slices.ContainsFunc(h.Gaps, func(gap Gap) bool {
		return isBetween(gap.From.Index) || gap.From.Index < first && first <= gap.To.Index
	}) ||
		slices.ContainsFunc(h.IncompleteIndexes, isBetween)
}
