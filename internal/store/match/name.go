package match

import (
	"net/netip"
	"strings"
)

// The limits of RFC 1035.
const maxHostNameSize, maxLabelSize = 253, 63

// maxNetworkNameSize is that of an IPv6 network without leading zeros to omit.
const maxNetworkNameSize = len("1111:2222:3333:4444:5555:6666:7777:8888/128")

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
// the whole key, or follows a slash or a namespace. Otherwise it is the result of findNetworkSuffix.
func FindNetworkName(key string) string {
	for _, name := range listCandidateNames(key) {
		if !hasAddressSeparators(name) {
			continue // Most keys end here, without the allocation of a parse error.
		}
		name = trimNamespace(name)
		if _, isValid := ParseNetwork(name); isValid {
			// The last word of the namespace may end in the first group, as in "ip-2001:db8::1".
			if suffix := findNetworkSuffix(key); len(suffix) > len(name) {
				if network, _ := ParseNetwork(suffix); isClientAddress(network.Addr()) {
					return suffix
				}
			}
			return name
		}
	}
	return findNetworkSuffix(key)
}

// findNetworkSuffix returns the longest end of key that follows a separator and that CIDR can find, or "".
// A lookup's prefix may end anywhere, as "feed:" and "block/ip-" do.
func findNetworkSuffix(key string) string {
	for start := max(len(key)-maxNetworkNameSize, 1); start < len(key); start++ {
		name := key[start:]
		if !followsSeparator(key, start) || strings.ContainsFunc(name, isNonHexLetter) {
			continue
		}
		if hasAddressSeparators(name) && IsNetworkName(name) {
			return name
		}
	}
	return ""
}

// followsSeparator reports whether a lookup's prefix could plausibly be key[:start]. start must be positive.
func followsSeparator(key string, start int) bool {
	previous := key[start-1]
	isInWord := isDigit(previous) || 'a' <= previous|0x20 && previous|0x20 <= 'z'
	isInDottedNumber := previous == '.' && start > 1 && isDigit(key[start-2])
	return !isInWord && !isInDottedNumber
}

// globalUnicast is the only block from which IANA assigns public IPv6 addresses.
var globalUnicast = netip.MustParsePrefix("2000::/3")

// isClientAddress reports whether a client could have the IPv6 address: it is public, unique local or link-local.
func isClientAddress(address netip.Addr) bool {
	return globalUnicast.Contains(address) || address.IsPrivate() || address.IsLinkLocalUnicast()
}

// ListAlternativeNetworks returns the other networks that name, the result of FindNetworkName for key, may stand for,
// because its first groups may be a namespace. In "tenant:42:2001:db8::1" the name starts at 42, not the address.
//
// Not every suffix counts, or the public 2a01:4f8:fd12::/48 would pass for the private fd12::/48. One does if no client
// could be in the longer readings, or if it is public and follows only decimal numbers, after a word.
func ListAlternativeNetworks(key, name string) (networks []netip.Prefix) {
	before := strings.TrimSuffix(key, name)
	hasClientReading, followsWord := false, before != "" && !strings.HasSuffix(before, "/")
	for start := 0; ; {
		if network, isValid := ParseNetworkName(name[start:]); isValid && network.Addr().Is6() {
			followsNumbers := followsWord && strings.Trim(name[:start], "0123456789:") == ""
			// The first group may be the end of a word, as in "tenant-3f2a:".
			followsID := followsWord && !strings.HasSuffix(before, ":") && strings.Count(name[:start], ":") == 1
			if start > 0 && (!hasClientReading || followsNumbers && globalUnicast.Contains(network.Addr()) ||
				followsID && isClientAddress(network.Addr())) {
				networks = append(networks, network)
			}
			hasClientReading = hasClientReading || isClientAddress(network.Addr())
		}
		groupSize := strings.IndexByte(name[start:], ':')
		if groupSize <= 0 { // A namespace has no empty word.
			return networks
		}
		start += groupSize + 1
	}
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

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

// trimNamespace removes the start of a key in the style of Redis, such as "tenant:42:geo:". That ends with the last
// word that has a character which no IPv6 address has.
func trimNamespace(name string) string {
	address, _, _ := strings.Cut(name, "/")
	address, _, _ = strings.Cut(address, "%")
	words := address[:strings.LastIndexByte(address, ':')+1]
	last := strings.LastIndexFunc(words, func(r rune) bool { return isNonHexLetter(r) || r == '_' })
	if last < 0 {
		return name
	}
	return name[last+strings.IndexByte(words[last:], ':')+1:]
}
