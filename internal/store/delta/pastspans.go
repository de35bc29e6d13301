package delta

import (
	"sort"
	"sync"
)

// groupFactor is how many deletions, or smaller groups, make up a group.
const groupFactor = 16

// pastSpans finds the newest deletion of a key among the first ones of a tombstoneSet, however many
// later ones cover it. It divides those into aligned groups, whose spans it computes on first use.
type pastSpans struct {
	// groups maps a deletionGroup to a function that returns its spans in key order.
	groups sync.Map
}

type deletionGroup struct{ start, size int }

// findSpan takes all deletions in the order of their version IDs.
func (p *pastSpans) findSpan(deletions []span, key []byte, limit uint32) span {
	end := sort.Search(len(deletions), func(i int) bool { return deletions[i].tombstone.versionID > limit })
	for size := 1; end > 0; end -= size {
		for end%(size*groupFactor) == 0 {
			size *= groupFactor
		}
		spans := deletions[end-size : end]
		if size > 1 {
			spans = p.getSpans(deletionGroup{end - size, size}, spans)
		}
		if found := searchSpans(spans, key); found.tombstone != nil {
			return found
		}
	}
	return span{}
}

func (p *pastSpans) getSpans(group deletionGroup, deletions []span) []span {
	compute, found := p.groups.Load(group)
	if !found {
		compute, _ = p.groups.LoadOrStore(group, sync.OnceValue(func() []span {
			var spans spanTree
			for _, deletion := range deletions {
				insertSpan(&spans, deletion, listOverlaps(&spans, deletion.Range))
			}
			return spans.Values()
		}))
	}
	return compute.(func() []span)()
}
