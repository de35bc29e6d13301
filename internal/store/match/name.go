package match

import (
	"net/netip"
	"regexp"
	"strings"
)

// The limits of RFC 1035.
const maxHostNameSize, maxLabelSize = 253, 63

// namespacePattern matches the start of a key in the style of Redis, such as "geo:".
// Each word has a character that no IPv6 address has.
var namespacePattern = regexp.MustCompile(`^([\w-]*[g-zG-Z_][\w-]*:)+`)

// IsHostName reports whether name is a host name as lookups spell it: in lower case and
// Punycode, without a trailing dot. Its last label starts with a letter, so it is not an address.
func IsHostName(name string) bool {
	var label string
	for label = range strings.SplitSeq(name, ".") {
		if label == "" || len(label) > maxLabelSize || strings.ContainsFunc(label, isNotLabelCharacter) {
			return false
		}
	}
	return len(name) <= maxHostNameSize && label[0] >= 'a'
}

func isNotLabelCharacter(r rune) bool {
	return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '-' && r != '_'
}

// ParseNetwork returns the addresses that text denotes, if netip parses it as an address
// or a network. IPv4-mapped addresses become IPv4, as they do in CIDR.
func ParseNetwork(text string) (network netip.Prefix, isValid bool) {
	if strings.Contains(text, "/") {
		network, _ = netip.ParsePrefix(text)
	} else if address, err := netip.ParseAddr(text); err == nil {
		network = netip.PrefixFrom(address, address.BitLen())
	}
	if network = network.Masked(); network.Addr().Is4In6() {
		const mappedPrefixBits = 96
		network = netip.PrefixFrom(network.Addr().Unmap(), network.Bits()-mappedPrefixBits)
	}
	return network, network.IsValid()
}

// IsNetworkName reports whether CIDR can find name after its prefix.
func IsNetworkName(name string) bool {
	_, isValid := ParseNetworkName(name)
	return isValid
}

// ParseNetworkName is ParseNetwork for only the spelling that CIDR can find.
func ParseNetworkName(name string) (network netip.Prefix, isValid bool) {
	var buffer [64]byte
	network, isValid = ParseNetwork(name)
	spelling := Network{Network: network, IsBareAddress: !strings.Contains(name, "/")}
	return network, isValid && string(spelling.AppendName(buffer[:0])) == name
}

// FindNetworkName returns the end of key that ParseNetwork accepts, or "". It is
// the whole key, or follows a slash or a namespace.
func FindNetworkName(key string) string {
	for _, name := range listCandidateNames(key) {
		if !hasAddressSeparators(name) {
			continue // Most keys end here, without the allocation of a parse error.
		}
		name = trimNamespace(name)
		if _, isValid := ParseNetwork(name); isValid {
			return name
		}
	}
	return ""
}

// listCandidateNames returns the last two segments of key, for a network, and the last one, for an address.
func listCandidateNames(key string) [2]string {
	last := strings.LastIndexByte(key, '/') + 1
	previous := strings.LastIndexByte(key[:max(last-1, 0)], '/') + 1
	return [...]string{key[previous:], key[last:]}
}

func hasAddressSeparators(name string) bool {
	address, _, _ := strings.Cut(name, "/")
	return strings.Count(address, ":") >= 2 || strings.Count(address, ".") >= 3
}

func trimNamespace(name string) string {
	if address, _, _ := strings.Cut(name, "/"); !strings.Contains(address, ":") {
		return name
	}
	return name[len(namespacePattern.FindString(name)):]
}
