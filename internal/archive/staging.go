package archive

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

// stagingID names a large transaction within the archive.
type stagingID struct {
	history uint64
	stagingKey
}

// locatedRecord is a stagingRecord with its segment.
type locatedRecord struct {
	stagingRecord
	segment *segmentInfo
}

func (r locatedRecord) getOrder() opOrder { return opOrder{r.sequence, r.ordinal} }

// staging is a large transaction that has committed.
type staging struct {
	// fragments has those that the searched segments have, in order.
	fragments []locatedRecord
	commit    locatedRecord
}

func (s *staging) isComplete() bool { return uint64(len(s.fragments)) == s.commit.fragmentCount }

// collectStagings returns the stagings that segments commit.
func collectStagings(segments []*segmentInfo) map[stagingID]*staging {
	stagings := map[stagingID]*staging{}
	for _, segment := range segments {
		for _, record := range segment.stagingRecords {
			id := stagingID{segment.last.History, record.stagingKey}
			if stagings[id] == nil {
				stagings[id] = &staging{}
			}
			if staged, located := stagings[id], (locatedRecord{record, segment}); record.isCommit {
				staged.commit = located
			} else {
				staged.fragments = append(staged.fragments, located)
			}
		}
	}
	maps.DeleteFunc(stagings, func(_ stagingID, staged *staging) bool { return staged.commit.segment == nil })
	for _, staged := range stagings {
		slices.SortFunc(staged.fragments, func(a, b locatedRecord) int { return a.getOrder().compare(b.getOrder()) })
		staged.fragments = slices.CompactFunc(staged.fragments, func(a, b locatedRecord) bool {
			return a.getOrder() == b.getOrder()
		})
	}
	return stagings
}

// readRecord returns the block that record names, with its body.
func (a *Archive) readRecord(ctx context.Context, record locatedRecord) (*block.Block, *block.Body, error) {
	page := record.segment.findPage(record.sequence)
	blocks, err := a.readPages(ctx, record.segment, page, page+1)
	if err != nil {
		return nil, nil, err
	}
	for _, source := range blocks {
		if source.Sequence != record.sequence {
			continue
		}
		body, err := source.DecodeBody()
		if err != nil {
			return nil, nil, a.wrapDamage(record.segment.object, err)
		}
		count := len(body.Fragments)
		if record.isCommit {
			count = len(body.Transactions)
		}
		if record.ordinal < uint64(count) {
			return source, body, nil
		}
	}
	return nil, nil, a.wrapDamage(record.segment.object,
		fmt.Errorf("block %d lacks element %d of staging %d", record.sequence, record.ordinal, record.id))
}

func (s *search) readCommit(ctx context.Context, staged *staging) (*commit, error) {
	source, body, err := s.archive.readRecord(ctx, staged.commit)
	if err != nil {
		return nil, err
	}
	return describeCommit(source, &body.Transactions[staged.commit.ordinal]), nil
}

// addStagedRecords adds to described the records of the overlays from which ops remove an entry. The leader stages
// the records of ended overrides, after the entries, if they do not fit in the commit.
func (s *search) addStagedRecords(ctx context.Context, described *commit, staged *staging, ops []selectedOp) error {
	lacksRecord := func(op selectedOp) bool {
		_, hasRecord := described.overlays[op.overlayID]
		return op.isInOverlay && op.Kind == kv.Delete && !hasRecord
	}
	for _, fragment := range slices.Backward(staged.fragments) {
		if !slices.ContainsFunc(ops, lacksRecord) {
			break
		} else if !fragment.hasOps {
			continue
		}
		_, body, err := s.archive.readRecord(ctx, fragment)
		if err != nil {
			return err
		}
		fragmentOps, recordCount := body.Fragments[fragment.ordinal].Ops, 0
		for i := range fragmentOps {
			if record, isRecord := decodeOverlayRecord(&fragmentOps[i]); isRecord {
				described.overlays[record.ID] = record
				recordCount++
			}
		}
		if recordCount == 0 {
			break
		}
	}
	return nil
}

// visitFinalOps calls visit with the lists of operations of staged, from the commit's back to the last one that has a
// user key. The leader puts the deletions of rollouts' entries after every operation on a user key.
func (a *Archive) visitFinalOps(ctx context.Context, staged *staging, visit func(opOrder, []kv.Op)) error {
	for _, record := range slices.Backward(slices.Concat(staged.fragments, []locatedRecord{staged.commit})) {
		if !record.isCommit && !record.hasOps {
			continue
		}
		_, body, err := a.readRecord(ctx, record)
		if err != nil {
			return err
		}
		var ops []kv.Op
		order := record.getOrder()
		if record.isCommit {
			ops, order.ordinal = body.Transactions[record.ordinal].Ops, math.MaxUint64
		} else {
			ops = body.Fragments[record.ordinal].Ops
		}
		if visit(order, ops); slices.ContainsFunc(ops, func(op kv.Op) bool { return op.Space == kv.User }) {
			break
		}
	}
	return nil
}

// completeValue prepends what the earlier fragments have of the value of op, the first of the fragment at order.
// Those are the fragments back to the last one with operations; see block.Fragment.Assemble.
func (s *search) completeValue(ctx context.Context, op *selectedOp, staged *staging, order opOrder) error {
	if !staged.isComplete() {
		op.isValueUnknown = true
		return nil
	}
	var parts []locatedRecord
	for _, fragment := range staged.fragments {
		if fragment.getOrder().compare(order) >= 0 {
			break
		} else if fragment.hasOps {
			parts = nil
		}
		if fragment.hasPartialValue {
			parts = append(parts, fragment)
		}
	}
	if op.isValueUnknown = len(parts) > 0 && !s.keepsEveryValue; op.isValueUnknown {
		return nil
	}
	values, err := mapConcurrently(ctx, parts, func(ctx context.Context, part locatedRecord) ([]byte, error) {
		_, body, err := s.archive.readRecord(ctx, part)
		if err != nil {
			return nil, err
		}
		return body.Fragments[part.ordinal].PartialValue, nil
	})
	op.Value = slices.Concat(append(values, op.Value)...)
	return err
}
