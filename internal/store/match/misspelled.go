package match

import (
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

var (
	hardwareIDPattern = regexp.MustCompile(`^[[:xdigit:]]{2}(:[[:xdigit:]]{2}){7}$`)
	// paddingPattern matches the leading zeros of an octet or a prefix length.
	paddingPattern = regexp.MustCompile(`(^|[./])0{1,2}(\d)`)
	// markRemover undoes "[2001:db8::1]", "192[.]0[.]2[.]7" and the byte-order mark of a file's first line.
	markRemover = strings.NewReplacer("[", "", "]", "", "\ufeff", "")
)

// IsHardwareID reports whether text is an EUI-64 or a World Wide Name, which also parses as IPv6.
func IsHardwareID(text string) bool { return hardwareIDPattern.MatchString(text) }

// FindMisspelledNetwork reports whether key ends in an address or a network that CIDR cannot find
// as it is written. It returns that end of key, and the spelling that CIDR would find.
//
// It recognizes what programs and logs print for one address or network: IPv6 in upper case,
// uncompressed, IPv4-mapped or with a zone, host bits, a dotted mask, padding zeros, brackets, a
// byte-order mark and surrounding white space. An address with a port, a range or a pattern is another kind of key.
func FindMisspelledNetwork(key string) (name, canonical string, isMisspelled bool) {
	if _, port, found := strings.Cut(listCandidateNames(key)[1], "]:"); found && port != "" &&
		strings.Trim(port, "0123456789") == "" {
		return "", "", false
	}
	for _, name := range listCandidateNames(key) {
		if !hasAddressSeparators(name) {
			continue
		}
		if name = trimNamespace(name); IsNetworkName(name) || IsHardwareID(name) {
			return "", "", false
		}
		if address, _, _ := strings.Cut(name, "%"); strings.ContainsFunc(address, isNonHexLetter) {
			continue // Host names end here, before the cost of normalizing them.
		}
		if spelling, isValid := parseAnySpelling(name); isValid {
			return name, string(spelling.AppendName(nil)), true
		}
	}
	return findMisspelledSuffix(key)
}

// findMisspelledSuffix is FindMisspelledNetwork after a namespace that trimNamespace cannot tell from the address,
// such as "feed:" or "block-". The longest suffix that is a network in any spelling decides.
func findMisspelledSuffix(key string) (name, canonical string, isMisspelled bool) {
	const maxSpellingSize = 64
	address, _, _ := strings.Cut(key, "%")
	first := max(len(address)-maxSpellingSize, strings.LastIndexFunc(address, isNonHexLetter)+1, 1)
	for start := first; start < len(address); start++ {
		if name = key[start:]; !followsSeparator(key, start) || !hasAddressSeparators(name) {
			continue
		} else if IsNetworkName(name) || IsHardwareID(name) {
			break
		}
		if spelling, isValid := parseAnySpelling(name); isValid {
			if resemblesIdentifier(name, spelling.Network.Addr()) || isRangeStart(key[:start]) ||
				isNetworkAfterID(name) {
				break
			}
			return name, string(spelling.AppendName(nil)), true
		}
	}
	return "", "", false
}

// isNetworkAfterID reports whether name is one group and then a canonical network of clients: "2027:2a01:4f8::/32".
func isNetworkAfterID(name string) bool {
	_, rest, _ := strings.Cut(name, ":")
	network, isValid := ParseNetworkName(rest)
	return isValid && network.Addr().Is6() && isClientAddress(network.Addr())
}

// isRangeStart reports whether text ends in an address and a hyphen.
func isRangeStart(text string) bool {
	address, found := strings.CutSuffix(text, "-")
	if !found {
		return false
	}
	_, _, isMisspelled := FindMisspelledNetwork(address)
	return isMisspelled || FindNetworkName(address) != ""
}

// resemblesIdentifier reports whether name, which parses as address, is more likely the end of another kind of key:
// a version as in "build-24.01.15.1", or a cache's key as in "orders-2024::0001". Only a key that ends in
// a whole segment or word is refused for those.
func resemblesIdentifier(name string, address netip.Addr) bool {
	if address.Is6() {
		isOneGroup := strings.Index(name, ":") == strings.Index(name, "::")
		return !isClientAddress(address) || isOneGroup && globalUnicast.Contains(address)
	}
	dotted, _, _ := strings.Cut(name, "/")
	return len(dotted) < len("000.000.000.000") && !strings.Contains(dotted, ":") && paddingPattern.MatchString(dotted)
}

// parseAnySpelling is ParseNetwork for every spelling that FindMisspelledNetwork recognizes.
func parseAnySpelling(name string) (spelling Network, isValid bool) {
	text := normalizeNetwork(name)
	network, isValid := ParseNetwork(text)
	return Network{Network: network, IsBareAddress: !strings.Contains(text, "/")}, isValid
}

func isNonHexLetter(r rune) bool { return 'g' <= r && r <= 'z' || 'G' <= r && r <= 'Z' }

// normalizeNetwork rewrites the spellings of a network that ParseNetwork rejects.
func normalizeNetwork(name string) string {
	text := strings.TrimSpace(markRemover.Replace(name))
	if strings.Contains(text, "0") {
		text = paddingPattern.ReplaceAllString(text, "$1$2")
	}
	address, maskText, _ := strings.Cut(text, "/")
	if prefixLength, size := net.IPMask(net.ParseIP(maskText).To4()).Size(); size > 0 {
		return address + "/" + strconv.Itoa(prefixLength)
	}
	return text
}
