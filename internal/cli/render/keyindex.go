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

// KeyMatching says which keys of the file can match one request.
//
// Neither the keys nor the file show that. "files" must wait for a withheld "board minutes" under HAProxy's map_dir,
// and "example.com" need not wait for "my example.com" under map_str. So it comes from the format, from the running
// HAProxy or from --lookup, and is never inferred.
type KeyMatching int

const (
	// MatchNested is for lookups by prefix, by suffix or by network: of two keys that match one request, one contains
	// the other. Networks are compared as with MatchNetwork, so 192.0.2.1 has nothing to do with 192.0.2.15.
	MatchNested KeyMatching = iota
	// MatchExact is for a file whose keys match only themselves.
	MatchExact
	// MatchNetwork is for a file of addresses and networks.
	MatchNetwork
	// MatchOverlapping is for a file of FormatHAProxyMap in which any two keys can match one request, as with map_sub.
	// The one that comes first in the file answers. It also relates all keys that MatchNested relates.
	MatchOverlapping
)

// lookupAdvice is added to a failure that a narrower KeyMatching could avoid.
const lookupAdvice = "pass --lookup exact if each key matches only itself"

// isDeclarable reports whether the format leaves the kind of lookup open.
func (k KeyMatching) isDeclarable() bool { return k == MatchNested || k == MatchOverlapping }

// compareFileOrder orders keys as FormatHAProxyMap does.
func compareFileOrder(a, b string) int { return cmp.Or(cmp.Compare(len(b), len(a)), cmp.Compare(a, b)) }

// coversKey reports whether a lookup that matches narrowKey gets the value of wideKey if narrowKey is absent.
func (k KeyMatching) coversKey(wideKey, narrowKey string) bool {
	if wideKey == narrowKey || wideKey == "" || k == MatchExact {
		return false
	}
	wide, isNetwork := match.ParseNetworkName(wideKey)
	if !isNetwork {
		return k != MatchNetwork && strings.Contains(narrowKey, wideKey)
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

	// With MatchOverlapping, absentItems holds the keys that only the store has, and orderedKeys all keys, both in the
	// order of the file. nextValues[i] is the first position after i in absentItems that has another value.
	absentItems []Item
	nextValues  []int
	orderedKeys []string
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
		} else if x.matching != MatchNetwork {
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
	} else if x.matching == MatchNetwork {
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

func (x *keyIndex) orderOnce() {
	if x.orderedKeys != nil || x.matching != MatchOverlapping {
		return
	}
	x.orderedKeys = slices.SortedFunc(slices.Values(x.keys), compareFileOrder)
	slices.SortFunc(x.absentItems, func(a, b Item) int { return compareFileOrder(a.Key, b.Key) })
	x.nextValues = make([]int, len(x.absentItems))
	for i, item := range slices.Backward(x.absentItems) {
		if x.nextValues[i] = i + 1; i+1 < len(x.absentItems) && x.absentItems[i+1].Value == item.Value {
			x.nextValues[i] = x.nextValues[i+1]
		}
	}
}

// hasPrecedingKey reports whether accept holds for a key of absentItems that comes before key in the file, and whose
// value differs from stored.
func (x *keyIndex) hasPrecedingKey(key string, stored storedValue, accept func(precedingKey string) bool) bool {
	x.orderOnce()
	for i := 0; i < len(x.absentItems) && compareFileOrder(x.absentItems[i].Key, key) < 0; {
		switch item := x.absentItems[i]; {
		case stored == storedValue{item.Value, true}:
			i = x.nextValues[i]
		case accept(item.Key):
			return true
		default:
			i++
		}
	}
	return false
}

// hasFollowingKey reports whether accept holds for a key of orderedKeys that comes after key in the file.
func (x *keyIndex) hasFollowingKey(key string, accept func(followingKey string) bool) bool {
	x.orderOnce()
	start, _ := slices.BinarySearchFunc(x.orderedKeys, key, compareFileOrder)
	return slices.ContainsFunc(x.orderedKeys[start:], func(other string) bool { return other != key && accept(other) })
}
