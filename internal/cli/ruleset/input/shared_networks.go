package input

import (
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"go4.org/netipx"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/store/match"
)

// The rows that nested_ranges.go compares are those of one file with a last column, up to the size of a transaction.
// Two ranges can also share a network if they are in different files or parts, or are written as one key each.
// So each network of a split range remembers that range, and of two entries for one network the inner one wins.

// findSplitRange returns the addresses that keys cover, if they are the several networks of one range, or else nil.
func findSplitRange(keys []string) *netipx.IPRange {
	if len(keys) < 2 {
		return nil
	}
	first, _ := match.ParseNetwork(match.FindNetworkName(keys[0]))
	last, _ := match.ParseNetwork(match.FindNetworkName(keys[len(keys)-1]))
	if addresses := netipx.IPRangeFrom(first.Addr(), netipx.PrefixLastIP(last)); addresses.IsValid() {
		return &addresses
	}
	return nil
}

// isInnerRange takes the location.splitRange of two entries for one network. It reports whether the range
// of the first lies strictly within that of the second. nil stands for the network itself.
func isInnerRange(inner, outer *netipx.IPRange) bool {
	if outer == nil || inner == nil {
		return outer != nil
	}
	return *inner != *outer && outer.Contains(inner.From()) && outer.Contains(inner.To())
}

// checkInnerLifetime refuses an inner range whose expiry would leave a gap in the outer one.
func (s *Source) checkInnerLifetime(inner, outer *locatedEntry, now time.Time) error {
	if computeLifetime(&inner.Entry, now) >= computeLifetime(&outer.Entry, now) {
		return nil
	}
	return s.describeGap(inner.location, outer.location, outer.Key)
}

func (s *Source) describeGap(inner, outer location, key string) error {
	return &Error{Path: s.paths[inner.file], Err: textfile.Errorf(inner.line, "the range expires before the one "+
		"around it on %s, and both need key %.200q; give them one expiry, or make the two disjoint",
		outer.describeFrom(inner, s.paths), key)}
}

// hostSuffixes are the prefix lengths of a network of one address.
var hostSuffixes = [...]string{"/32", "/128"}

// trimHostSuffix returns the key of the bare address if key ends in a network of one address, and otherwise key.
func trimHostSuffix(key string) string {
	for _, suffix := range hostSuffixes {
		if bare, found := strings.CutSuffix(key, suffix); found {
			if network, _ := match.ParseNetwork(match.FindNetworkName(key)); network.IsSingleIP() {
				return bare
			}
		}
	}
	return key
}

// removeOuterAddresses removes from the sorted entries each single address of a split range to which another line
// gives another value as a network. A lookup would prefer the bare address.
func (s *Source) removeOuterAddresses(entries []sortItem, now time.Time) ([]sortItem, error) {
	if !slices.ContainsFunc(entries, func(entry sortItem) bool { return entry.splitRange != nil }) {
		return entries, nil
	}
	isRemoved := map[*locatedEntry]bool{}
	for _, inner := range entries {
		bareKey := trimHostSuffix(inner.Key)
		if len(bareKey) == len(inner.Key) {
			continue
		}
		index, found := slices.BinarySearchFunc(entries, bareKey, func(entry sortItem, key string) int {
			return strings.Compare(entry.Key, key)
		})
		if !found || entries[index].splitRange == nil || entries[index].Value == inner.Value {
			continue
		}
		if err := s.checkInnerLifetime(inner.locatedEntry, entries[index].locatedEntry, now); err != nil {
			return nil, err
		}
		isRemoved[entries[index].locatedEntry] = true
	}
	return slices.DeleteFunc(entries, func(entry sortItem) bool { return isRemoved[entry.locatedEntry] }), nil
}

// streamedRanges lets the inner of two ranges win in a stream, whose entries may be written as they are read.
type streamedRanges struct {
	source     *Source
	duplicates *duplicateFinder
	// networks holds the entry that decides each network so far, by the hash of its key. It is nil until the first
	// split range, because it takes several times the memory of duplicates, and most inputs have none.
	networks map[uint64]streamedNetwork
}

type streamedNetwork struct {
	location
	latestValue
}

// indexEarlierEntries fills networks from the entries so far, none of which is of a split range.
func (r *streamedRanges) indexEarlierEntries() {
	r.networks = map[uint64]streamedNetwork{}
	for _, digests := range r.duplicates.partitions {
		for _, digest := range digests {
			value, found := r.duplicates.latest[digest.keyHash]
			if !found {
				value = latestValue{digest.valueHash, float32(r.duplicates.firstLifetime)}
			}
			r.networks[digest.keyHash] = streamedNetwork{r.duplicates.findLocation(digest.position), value}
		}
	}
}

// visitNarrowest passes entry to visit, unless an earlier entry of an inner range has given its network another value.
func (r *streamedRanges) visitNarrowest(entry Entry, at location, visit func(Entry, location) error) error {
	options := &r.source.options
	_, declared := options.Notation.FindKeyType(entry.Key)
	mayHaveRanges := options.LastColumn != "" || declared&notation.Networks != 0
	if !mayHaveRanges || r.networks == nil && at.splitRange == nil {
		return visit(entry, at)
	} else if r.networks == nil {
		r.indexEarlierEntries()
	}
	bareKey, seed := trimHostSuffix(entry.Key), r.duplicates.seed
	keyHash := maphash.String(seed, bareKey)
	added := streamedNetwork{at, latestValue{
		uint32(maphash.String(seed, entry.Value)), float32(computeLifetime(&entry, r.duplicates.now)),
	}}
	earlier, found := r.networks[keyHash]
	for i := 0; i < len(hostSuffixes) && !found && at.splitRange != nil; i++ { // Earlier entries keep that suffix.
		if spelling := bareKey + hostSuffixes[i]; trimHostSuffix(spelling) == bareKey {
			earlier, found = r.networks[maphash.String(seed, spelling)]
		}
	}
	hasOtherValue := found && earlier.valueHash != added.valueHash
	switch {
	case found && isInnerRange(earlier.splitRange, at.splitRange):
		if !hasOtherValue {
			return visit(entry, at)
		} else if earlier.lifetime < added.lifetime {
			return r.source.describeGap(earlier.location, at, entry.Key)
		}
		return nil
	case hasOtherValue && isInnerRange(at.splitRange, earlier.splitRange):
		if added.lifetime < earlier.lifetime {
			return r.source.describeGap(at, earlier.location, bareKey)
		}
		entry.Key = bareKey // It must replace the key that the outer range has written.
	}
	r.networks[keyHash] = added
	return visit(entry, at)
}
