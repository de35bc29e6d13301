package txn

import (
	"bytes"

	"github.com/hulvane/epilog/internal/model/kv"
)

// An annotation is a PastItem that is no value, and states a fact about its key for which the encodings of a PastItem
// have no field. It has expired at the first nanosecond, and no rollback restores an expired value. So a node or
// leader of release 40c47cac passes it on or ignores it, whereas an extension would make that leader refuse the
// rollback. It is hidden, so that no page separates it from the visible value that it follows.
const (
	annotationExpiresAt = 1
	// leaseAnnotation has the LeaseID of the preceding item as its ModIndex.
	leaseAnnotation = "lease"
	// omissionAnnotation has the prefix of a nested rule set, whose keys the PastState lacks, as its key.
	omissionAnnotation = "omitted"
)

func newAnnotation(kind string, key []byte, number uint64) PastItem {
	item := kv.Item{Key: key, Value: []byte(kind), ModIndex: number, ExpiresAt: annotationExpiresAt}
	return PastItem{Item: item, IsHidden: true}
}

func (item *PastItem) hasKind(kind string) bool {
	return item.ExpiresAt == annotationExpiresAt && item.IsHidden && string(item.Value) == kind
}

// IsAnnotation reports whether item is no value.
func (item *PastItem) IsAnnotation() bool {
	return item.hasKind(leaseAnnotation) || item.hasKind(omissionAnnotation)
}

// NewLeaseAnnotation returns the PastItem that must follow that of a leased value.
func NewLeaseAnnotation(leased *kv.Item) PastItem {
	return newAnnotation(leaseAnnotation, leased.Key, uint64(leased.LeaseID))
}

// NewOmissionAnnotation returns the PastItem that stands for the keys of the nested rule set of prefix.
func NewOmissionAnnotation(prefix []byte) PastItem {
	return newAnnotation(omissionAnnotation, prefix, 0)
}

// ScanValues yields the Items of p that are no annotations, each with its LeaseID.
func (p *PastState) ScanValues(yield func(PastItem) bool) {
	for i, item := range p.Items {
		if i+1 < len(p.Items) {
			if next := &p.Items[i+1]; next.hasKind(leaseAnnotation) && bytes.Equal(next.Key, item.Key) {
				item.LeaseID = int64(next.ModIndex)
			}
		}
		if !item.IsAnnotation() && !yield(item) {
			return
		}
	}
}

// ScanOmittedPrefixes yields the prefix of each nested rule set whose keys p lacks.
func (p *PastState) ScanOmittedPrefixes(yield func([]byte) bool) {
	for i := range p.Items {
		if p.Items[i].hasKind(omissionAnnotation) && !yield(p.Items[i].Key) {
			return
		}
	}
}
