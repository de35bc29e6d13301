package render

import (
	"iter"
	"net/netip"
	"strings"

	"github.com/hulvane/epilog/internal/base/plural"
)

// ipv4MappedRange holds the IPv6 forms of IPv4 addresses.
var ipv4MappedRange = netip.MustParsePrefix("::ffff:0:0/96")

// parseNetworkKey returns the network that key stands for in a CIDR lookup. A key
// that is not in canonical form stands for none.
func parseNetworkKey(key string) (network netip.Prefix, isValid bool) {
	addressText, _, hasBits := strings.Cut(key, "/")
	var err error
	if hasBits {
		network, err = netip.ParsePrefix(key)
	} else {
		var address netip.Addr
		address, err = netip.ParseAddr(key)
		network = netip.PrefixFrom(address, address.BitLen())
	}
	address := network.Addr()
	if err != nil || network != network.Masked() || address.Is4In6() {
		return netip.Prefix{}, false
	}
	// netip accepts only one spelling of an IPv4 address.
	var buffer [64]byte
	return network, address.Is4() || string(address.AppendTo(buffer[:0])) == addressText
}

// listNetworks yields each item that a CIDR lookup can return, with its network.
// It omits the others, which match no address in Epilog either, and warns of those
// that are not networks.
func listNetworks(output *Output, snapshot *Snapshot) iter.Seq2[netip.Prefix, Item] {
	return func(yield func(netip.Prefix, Item) bool) {
		var invalidCount int
		var firstInvalidKey string
		for _, item := range snapshot.Items {
			network, isValid := parseNetworkKey(item.Key)
			if !isValid {
				if invalidCount == 0 {
					firstInvalidKey = snapshot.Prefix + item.Key
				}
				invalidCount++
				continue
			}
			// A bare address takes precedence over the same address with /32 or /128.
			address, _, hasBits := strings.Cut(item.Key, "/")
			if hasBits && network.IsSingleIP() && snapshot.hasKey(address) {
				continue
			}
			if !yield(network, item) {
				return
			}
		}
		if invalidCount > 0 {
			output.addWarning("omitted %s, such as %.200q: only an address or network in canonical form can match",
				plural.FormatCount(invalidCount, "key"), firstInvalidKey)
		}
	}
}

// findSiblingNetwork returns the other half of the network that is one bit shorter.
func findSiblingNetwork(network netip.Prefix) netip.Prefix {
	address, lastBit := network.Addr().As16(), network.Bits()-1
	address[lastBit/8] ^= 0x80 >> (lastBit % 8)
	return netip.PrefixFrom(netip.AddrFrom16(address), network.Bits())
}
