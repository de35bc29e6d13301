package render

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/cli/render/runtimeapi"
	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/store/match"
)

// maxDeltaCount bounds the memory of the commands that wait for HAProxy. A replacement of the map takes their place.
const maxDeltaCount = 1024

// keyChange is what one transaction did to a key of a selection.
type keyChange struct {
	key, oldValue, newValue string
	existed, exists         bool
}

// delta is a keyChange that changes exactly one line of the file, which one command of HAProxy can do too.
type delta struct {
	entry           runtimeapi.Entry
	existed, exists bool
	// subject is a lookup that the entry matches. Of two entries that match, the higher specificity answers.
	subject     string
	specificity int
}

// deltaQueue holds the commands that take a map from one state of a selection to the current one, through states
// that the selection had too.
type deltaQueue struct {
	isNetworkMap bool
	deltas       []delta
	// needsReplacement is set if there are no such commands.
	needsReplacement bool
}

// addTransaction records the changes of one transaction. hasKey reads the state after it.
//
// HAProxy cannot change two entries at once, so a transaction of several keys needs a replacement of the map. Expiry
// is the exception: it only collects keys whose own deadlines have passed, and does so constantly in a large
// blocklist. Its changes go from the widest entry to the narrowest. If 10.0.0.0/8 "deny" and 10.1.2.3 "allow" expire
// together, the other order would deny that address for a moment, as neither state does.
func (q *deltaQueue) addTransaction(author string, changes []keyChange, hasKey func(string) bool) {
	isDivisible := len(changes) <= 1 || author == sequencer.ExpiryAuthor &&
		!slices.ContainsFunc(changes, func(change keyChange) bool { return !change.existed })
	if !isDivisible || len(q.deltas)+len(changes) > maxDeltaCount {
		q.needsReplacement = true
	}
	start := len(q.deltas)
	for i := 0; i < len(changes) && !q.needsReplacement; i++ {
		if q.isNetworkMap {
			q.needsReplacement = !q.addNetworkChange(changes[i], hasKey)
		} else {
			q.needsReplacement = !q.addTextChange(changes[i])
		}
	}
	if q.needsReplacement {
		q.deltas = nil
		return
	}
	// Of two matching keys of one length, map_sub returns the first in the file, which must therefore change last.
	slices.SortFunc(q.deltas[start:], func(a, b delta) int {
		return cmp.Or(cmp.Compare(a.specificity, b.specificity), cmp.Compare(b.entry.Key, a.entry.Key))
	})
}

// addTextChange reports whether FormatHAProxyMap writes the key as it is stored, before and after change.
// An unrenderable entry goes through the Formatter, which owns what happens to it.
func (q *deltaQueue) addTextChange(change keyChange) bool {
	if checkHAProxyKey(change.key) != nil || !change.hasRenderableValues(len(change.key)) {
		return false
	}
	q.deltas = append(q.deltas, delta{
		runtimeapi.Entry{Key: change.key, Value: change.newValue}, change.existed, change.exists,
		change.key, len(change.key),
	})
	return true
}

// addNetworkChange reports whether change affects no line of FormatHAProxyIPMap but its own.
func (q *deltaQueue) addNetworkChange(change keyChange, hasKey func(string) bool) bool {
	network, isValid := match.ParseNetworkName(change.key)
	if !isValid {
		return !notation.ResemblesNetwork(change.key) // Any other key has no line.
	}
	// An address and the same address with /32 or /128 share a line.
	otherSpelling := network.String()
	if strings.Contains(change.key, "/") {
		otherSpelling = network.Addr().String()
	}
	sharesLine := network.IsSingleIP() && hasKey(otherSpelling)
	// A network around the mapped range is written as its parts, and each of those may be a key too.
	parent := netip.PrefixFrom(network.Addr(), max(network.Bits()-1, 0))
	if sharesLine || parent.Contains(ipv4MappedRange.Addr()) || !change.hasRenderableValues(maxNetworkTextSize) {
		return false
	}
	entry := runtimeapi.Entry{Key: string(appendHAProxyNetwork(nil, network, change.key)), Value: change.newValue}
	q.deltas = append(q.deltas, delta{entry, change.existed, change.exists, network.Addr().String(), network.Bits()})
	return true
}

func (c keyChange) hasRenderableValues(keySize int) bool {
	return checkHAProxyValue(c.oldValue, keySize) == nil && checkHAProxyValue(c.newValue, keySize) == nil
}

// sendTo fails with runtimeapi.ErrNeedsReplacement if the map would then not answer as its file does.
func (d delta) sendTo(target runtimeapi.Map, hasOrderedLookups bool) error {
	switch {
	case !d.exists:
		return target.DeleteEntry(d.entry.Key)
	case d.existed:
		return target.SetEntry(d.entry, d.subject)
	case hasOrderedLookups:
		// The file has the longest keys first. Such lookups visit every entry, so these maps are small.
		return runtimeapi.ErrNeedsReplacement
	}
	return target.AddEntry(d.entry)
}
