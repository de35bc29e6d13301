package block

import (
	"cmp"
	"slices"
	"sort"
)

// Span is the block sequences from First to Last, both included.
type Span struct{ First, Last uint64 }

// CountBlocks returns the number of sequences in s.
func (s Span) CountBlocks() uint64 { return s.Last - s.First + 1 }

// Spans is a set of sequences: ascending spans that neither overlap nor touch.
type Spans []Span

// MergeSpans returns the union of spans. It reuses their storage.
func MergeSpans(spans []Span) Spans {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	merged := spans[:0]
	for _, span := range spans {
		if last := len(merged) - 1; last >= 0 && span.First <= merged[last].Last+1 {
			merged[last].Last = max(merged[last].Last, span.Last)
		} else if span.First <= span.Last {
			merged = append(merged, span)
		}
	}
	return merged
}

// FindSpan returns the span that contains sequence.
func (s Spans) FindSpan(sequence uint64) (Span, bool) {
	index := sort.Search(len(s), func(i int) bool { return s[i].Last >= sequence })
	if index == len(s) || s[index].First > sequence {
		return Span{}, false
	}
	return s[index], true
}

// ListGaps returns the parts of required that s lacks.
func (s Spans) ListGaps(required Span) (gaps Spans) {
	next := required.First
	for _, span := range s {
		if span.First > next && next <= required.Last {
			gaps = append(gaps, Span{next, min(span.First-1, required.Last)})
		}
		next = max(next, span.Last+1)
	}
	if next <= required.Last {
		gaps = append(gaps, Span{next, required.Last})
	}
	return gaps
}

// GetLast returns the highest span, or the zero Span.
func (s Spans) GetLast() Span {
	if len(s) == 0 {
		return Span{}
	}
	return s[len(s)-1]
}
