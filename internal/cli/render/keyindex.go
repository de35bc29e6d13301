package render

import (
	"cmp"
	"index/suffixarray"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/store/match"
)

// KeyMatching says which lookups a key of the file can answer.
type KeyMatching int

const (
	// MatchSubstring covers lookups by prefix, suffix and substring. It is the choice if the kind is unknown, so a key
	// that is a network is compared as with MatchNetwork: 192.0.2.1 has nothing to do with 192.0.2.15.
	MatchSubstring KeyMatching = iota
	// MatchExact is for a file whose keys match only themselves.
	MatchExact
	// MatchNetwork is for a file of addresses and networks.
	MatchNetwork
)

// coversKey reports whether a lookup that matches narrowKey gets the value of wideKey if narrowKey is absent.
func (k KeyMatching) coversKey(wideKey, narrowKey string) bool {
	if wideKey == narrowKey || wideKey == "" || k == MatchExact {
		return false
	}
	wide, isNetwork := match.ParseNetworkName(wideKey)
	if !isNetwork {
		return k == MatchSubstring && strings.Contains(narrowKey, wideKey)
	}
	narrow, isNetwork := match.ParseNetworkName(narrowKey)
	return isNetwork && wide.Bits() <= narrow.Bits() && wide.Contains(narrow.Addr())
}

// computeSpecificity returns a number that is not higher for a key than for one that it covers.
func computeSpecificity(key string) int {
	const firstNetwork = 1 << 24 // Above the length of any key.
	if network, isNetwork := match.ParseNetworkName(key); isNetwork {
		return firstNetwork + network.Bits()
	}
	return len(key)
}

// keyIndex finds, in a fixed set of keys, the candidates for coversKey with another key. The time of a search does not
// grow with the number of unrelated keys. It is built at the first search, and is not safe for concurrent use.
type keyIndex struct {
	matching KeyMatching
	keys     []string
	isBuilt  bool

	// networks is sorted, so the parts of a network follow it. prefixLengths holds the values of their Bits.
	networks      []networkKey
	prefixLengths []int

	// suffixes indexes the concatenation of keys, in which keys[i] starts at offsets[i].
	suffixes   *suffixarray.Index
	offsets    []int
	keySet     map[string]bool
	keyLengths []int
}

type networkKey struct {
	network netip.Prefix
	key     string
}

func compareNetworkKey(entry networkKey, network netip.Prefix) int {
	return cmp.Or(entry.network.Addr().Compare(network.Addr()), cmp.Compare(entry.network.Bits(), network.Bits()))
}

func (x *keyIndex) buildOnce() {
	if x.isBuilt {
		return
	}
	x.isBuilt, x.keySet = true, map[string]bool{}
	prefixLengths, keyLengths := map[int]bool{}, map[int]bool{}
	for _, key := range x.keys {
		if network, isNetwork := match.ParseNetworkName(key); isNetwork {
			x.networks, prefixLengths[network.Bits()] = append(x.networks, networkKey{network, key}), true
		} else if x.matching == MatchSubstring {
			x.keySet[key], keyLengths[len(key)] = true, true
		}
	}
	slices.SortFunc(x.networks, func(a, b networkKey) int { return compareNetworkKey(a, b.network) })
	x.prefixLengths, x.keyLengths = slices.Sorted(maps.Keys(prefixLengths)), slices.Sorted(maps.Keys(keyLengths))
}

// hasNetwork reports whether accept holds for an entry of networks that is bounds, or with includesParts, is within it.
func (x *keyIndex) hasNetwork(bounds netip.Prefix, includesParts bool, accept func(key string) bool) bool {
	start, _ := slices.BinarySearchFunc(x.networks, bounds, compareNetworkKey)
	for _, entry := range x.networks[start:] {
		if entry.network != bounds && (!includesParts || !bounds.Contains(entry.network.Addr())) {
			break
		} else if accept(entry.key) {
			return true
		}
	}
	return false
}

// hasWiderKey reports whether accept holds for a key of x that covers key.
func (x *keyIndex) hasWiderKey(key string, accept func(wideKey string) bool) bool {
	x.buildOnce()
	isAccepted := func(wideKey string) bool { return x.matching.coversKey(wideKey, key) && accept(wideKey) }
	if network, isNetwork := match.ParseNetworkName(key); isNetwork {
		for _, bits := range x.prefixLengths {
			wider := netip.PrefixFrom(network.Addr(), bits).Masked()
			if bits <= network.Bits() && x.hasNetwork(wider, false, isAccepted) {
				return true
			}
		}
	}
	for _, length := range x.keyLengths {
		for start := 0; start+length <= len(key); start++ {
			if part := key[start : start+length]; x.keySet[part] && isAccepted(part) {
				return true
			}
		}
	}
	return false
}

// hasNarrowerKey reports whether accept holds for a key of x that key covers.
func (x *keyIndex) hasNarrowerKey(key string, accept func(narrowKey string) bool) bool {
	isAccepted := func(narrowKey string) bool { return x.matching.coversKey(key, narrowKey) && accept(narrowKey) }
	if network, isNetwork := match.ParseNetworkName(key); isNetwork {
		x.buildOnce()
		return x.hasNetwork(network, true, isAccepted)
	} else if x.matching != MatchSubstring {
		return false
	}
	if x.suffixes == nil {
		var text []byte
		for _, indexed := range x.keys {
			x.offsets, text = append(x.offsets, len(text)), append(append(text, indexed...), '\n')
		}
		x.suffixes = suffixarray.New(text)
	}
	return slices.ContainsFunc(x.suffixes.Lookup([]byte(key), -1), func(offset int) bool {
		next, _ := slices.BinarySearch(x.offsets, offset+1)
		return isAccepted(x.keys[next-1])
	})
}

// mergeIndexes returns indexes of the same keys, each over twice the size of the next. So there are few, and adding a
// small transaction to a large group does not build the large index again.
func mergeIndexes(indexes []*keyIndex) (merged []*keyIndex) {
	slices.SortFunc(indexes, func(a, b *keyIndex) int { return cmp.Compare(len(b.keys), len(a.keys)) })
	for _, index := range indexes {
		for len(merged) > 0 && len(merged[len(merged)-1].keys) <= 2*len(index.keys) {
			keys := slices.Concat(merged[len(merged)-1].keys, index.keys)
			slices.Sort(keys)
			merged, index = merged[:len(merged)-1], &keyIndex{matching: index.matching, keys: slices.Compact(keys)}
		}
		merged = append(merged, index)
	}
	return merged
}
