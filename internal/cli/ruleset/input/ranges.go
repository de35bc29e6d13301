package input

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"go4.org/netipx"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/match"
)

// addressRule is an entry that gives a value to a range of addresses.
type addressRule struct {
	addresses netipx.IPRange
	value     string
	// index is the rule's position in the file, in which several can share a line.
	line, index int
	// overridesEarlier is set if the file's program prefers a later line to a narrower range.
	overridesEarlier bool
}

// addAddressRule keeps rule for checkAddressRules. To bound the memory, a non-atomic import is checked
// in parts of the size of one transaction.
func (p *parser) addAddressRule(rule addressRule) error {
	rule.index = len(p.addressRules)
	if p.addressRules = append(p.addressRules, rule); len(p.addressRules) > kv.MaxTransactionOps {
		return p.finishAddressRules()
	}
	return nil
}

// finishAddressRules checks the rules so far, and adds the rows that have waited for that.
func (p *parser) finishAddressRules() error {
	if err := p.checkAddressRules(); err != nil {
		return err
	}
	return p.addRangeRows()
}

// checkAddressRules refuses overlapping rules for which a lookup would give another value than the file does.
//
// A lookup returns the narrowest network. That is what a file means if its ranges nest. If two are equal or
// overlap in part, the file's program goes by the order of the lines, which keys do not have. For example,
// after "192.0.2.1 a" and "192.0.2.1/32 b", HAProxy answers a, and nginx answers b.
func (p *parser) checkAddressRules() error {
	rules := p.addressRules
	p.addressRules = nil
	slices.SortFunc(rules, func(a, b addressRule) int {
		return cmp.Or(compareRanges(a.addresses, b.addresses), a.index-b.index)
	})
	var enclosing []addressRule
	for _, inner := range rules {
		for len(enclosing) > 0 && !enclosing[len(enclosing)-1].addresses.Overlaps(inner.addresses) {
			enclosing = enclosing[:len(enclosing)-1]
		}
		if len(enclosing) > 0 {
			outer := enclosing[len(enclosing)-1]
			isNested := outer.addresses != inner.addresses && outer.addresses.Contains(inner.addresses.To())
			isOverridden := outer.overridesEarlier && outer.index > inner.index
			if !isNested && outer.value != inner.value || isNested && isOverridden {
				return textfile.Errorf(max(outer.line, inner.line), "the addresses overlap those of line %d, so their "+
					"value depends on the order of the lines, which stored keys do not have; make the two disjoint",
					min(outer.line, inner.line))
			}
		}
		enclosing = append(enclosing, inner)
	}
	return nil
}

// compareRanges orders ranges by their first address, and a range before those that it contains.
func compareRanges(a, b netipx.IPRange) int {
	return cmp.Or(a.From().Compare(b.From()), b.To().Compare(a.To()))
}

// addRange adds entry, whose key is the first address of a range, for each network of that range.
// An empty lastText makes it a range of one address or network.
func (p *parser) addRange(entry Entry, lastText string, from origin) error {
	from.kind, from.isListedNetwork = networkEntry, from.kind == listEntry
	firstText := entry.Key
	if p.Keys == FullKeys || p.Keys != RelativeKeys && from.isFull {
		firstText = strings.TrimPrefix(firstText, p.Prefix)
	}
	if lastText == "" || lastText == entry.Key {
		if network, isValid := match.ParseNetwork(firstText); isValid && !p.isKeyColumnLast() {
			return p.deferRangeRow(rangeRow{entry, from, netipx.RangeOfPrefix(network)})
		}
		return p.addEntry(entry, from)
	}
	addresses := parseRange(firstText, lastText)
	if !addresses.IsValid() {
		return p.refuseLine(from.line, fmt.Errorf("%.100q to %.100q is not a range; expected two addresses of "+
			"one family, the lower in --key-column and the higher in --last-column", firstText, lastText))
	}
	entry.Key += "-" + lastText
	return p.deferRangeRow(rangeRow{entry, from, addresses})
}

// parseRange returns an invalid range unless both texts are addresses of one family, in order.
func parseRange(firstText, lastText string) netipx.IPRange {
	return netipx.IPRangeFrom(notation.ParseAddress(firstText), notation.ParseAddress(lastText))
}

// checkDroppedAddress refuses to leave out the field called name if its text may end a range that starts at key.
// Only the first address of that range would match. With LastColumn, the user has said which field ends it.
func (o *Options) checkDroppedAddress(key, name, text string) error {
	if o.LastColumn != "" || !strings.ContainsAny(text, ".:") {
		return nil
	}
	addresses := parseRange(strings.TrimPrefix(key, o.Prefix), text)
	if !addresses.IsValid() || addresses.From() == addresses.To() {
		return nil
	}
	if _, err := parseProxyNetwork("0.0.0.0/" + text); err == nil && strings.HasPrefix(text, "255.") {
		return fmt.Errorf("%s may be the netmask of %s; write both in one field, as %[2]s/%[1]s", text, key)
	}
	return fmt.Errorf("%s and %s are two addresses, which may be the first and last of a range; pass --last-column=%s "+
		"if so, or --last-column=%s if each key is one address", key, text, name, cmp.Or(o.KeyColumn, "key"))
}

// parseProxyNetwork parses an address with an optional prefix length or netmask. It accepts no notation
// that HAProxy or nginx reads differently from package notation, such as a wildcard mask or leading zeros.
func parseProxyNetwork(text string) (netip.Prefix, error) {
	addressText, maskText, hasMask := strings.Cut(text, "/")
	address, err := netip.ParseAddr(addressText)
	network := netip.PrefixFrom(address, address.BitLen())
	if mask, maskErr := netip.ParseAddr(maskText); maskErr == nil && mask.Is4() && address.Is4() {
		bitCount, size := net.IPMask(mask.AsSlice()).Size()
		if network = netip.PrefixFrom(address, bitCount); size == 0 {
			return network, fmt.Errorf("the mask of %.200q is not a netmask; write a prefix length, such as /24", text)
		}
	} else if hasMask {
		network, err = netip.ParsePrefix(text)
	}
	if err != nil {
		return network, fmt.Errorf("%.200q is not an address or network without leading zeros, such as 192.0.2.0/24",
			text)
	}
	return network.Masked(), nil
}

// checkUndeclaredNetwork refuses a network in a spelling that lookups do not find, in a proxy's file that does
// not say whether its keys are networks or text. remedy says how to declare that.
func (p *parser) checkUndeclaredNetwork(key, remedy string) error {
	_, declared := p.Notation.FindKeyType(p.Prefix + key)
	isConvertedOrExact := declared != 0 || p.Notation.Exact
	if isConvertedOrExact || match.IsNetworkName(key) || !notation.IsNetwork(key) {
		return nil
	}
	return fmt.Errorf("%.200q may be text, or a network in a spelling that lookups do not find; %s", key, remedy)
}
