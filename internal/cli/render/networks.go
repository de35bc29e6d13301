package render

import (
	"errors"
	"iter"
	"net/netip"
	"strings"

	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/store/match"
)

// ipv4MappedRange holds the IPv6 forms of IPv4 addresses.
var ipv4MappedRange = netip.MustParsePrefix("::ffff:0:0/96")

var errMalformedNetwork = errors.New("it is not in the form that lookups match; write it as `epilog put` would " +
	"under a guard with --network-keys, and delete it with --exact-keys")

// listNetworks yields each item that a CIDR lookup can return, with its network.
// It omits the others, which match no address in Epilog either. A malformed or misspelled
// network is a rule that has no effect, so it fails the rendering. Other keys get a warning.
func listNetworks(output *Output, snapshot *Snapshot) iter.Seq2[netip.Prefix, Item] {
	return func(yield func(netip.Prefix, Item) bool) {
		var invalidCount int
		var firstInvalidKey string
		for _, item := range snapshot.Items {
			network, isValid := match.ParseNetworkName(item.Key)
			if !isValid && notation.ResemblesNetwork(item.Key) {
				output.unrenderable.skipUnmatchableKey(item, errMalformedNetwork)
				continue
			} else if !isValid {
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
			output.addWarning("omitted %s, such as %.200q: only an address or network can match",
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
