package notation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go4.org/netipx"
	"golang.org/x/text/width"

	"github.com/hulvane/epilog/internal/store/match"
)

// mappedPrefixBits is the length of ::ffff:0:0/96, the IPv4-mapped addresses.
const mappedPrefixBits = 96

var (
	dottedQuadPattern = regexp.MustCompile(`^\d{1,3}(\.\d{1,3}){3}$`)
	wildcardPattern   = regexp.MustCompile(`^((?:\d{1,3}\.){1,3})(?:\*|[xX]{1,3})(?:\.(?:\*|[xX]{1,3})){0,2}$`)
	// malformedIPv4Pattern matches an abbreviated network such as 10/8 or 10.0., and three or more dotted numbers.
	malformedIPv4Pattern = regexp.MustCompile(`^\d{1,3}((\.\d*)*/\d+|(\.\d+)+\.\d*)$`)

	errNotAddress = errors.New("is not an address")
)

// IsNetwork reports whether text is in a notation for an address, a network or a range,
// even if converting it is an error.
func IsNetwork(text string) bool {
	if text != "" && text[0] <= '9' && !strings.Contains(text, ":") && match.IsNetworkName(text) {
		return true // Most entries of a list end here, without a conversion.
	}
	names, err := Rules{}.convertNetwork(cleanName(text))
	return names != nil || err != nil
}

// malformedIPv6Pattern matches hexadecimal groups that have a prefix length or a double colon.
var malformedIPv6Pattern = regexp.MustCompile(`^[[:xdigit:]:]*(:[[:xdigit:]]*/\d+|::[[:xdigit:]:]*(/\d+)?)$`)

// ResemblesNetwork is IsNetwork, but also accepts a port, a URL, an invalid mask, and wrong or missing octets.
// It also accepts such a network in quotes, or before a separator or a comment.
func ResemblesNetwork(text string) bool {
	const separators = " \t,;#|\"'"
	field := strings.TrimLeft(text, separators)
	if end := strings.IndexAny(field, separators); end >= 0 {
		field = field[:end]
	}
	return resemblesOneNetwork(text) || field != text && resemblesOneNetwork(field)
}

func resemblesOneNetwork(text string) bool {
	whole, _ := splitPartialName(cleanName(text))
	address, _, _ := strings.Cut(whole, "/")
	return IsNetwork(strings.TrimSuffix(address, ".")) || malformedIPv4Pattern.MatchString(whole) ||
		malformedIPv6Pattern.MatchString(text)
}

// convertNetwork returns the canonical networks that text denotes. It returns
// neither names nor an error if text is not in a notation for networks.
func (r Rules) convertNetwork(text string) (names []string, err error) {
	text = width.Fold.String(text) // East Asian keyboards type full-width digits.
	if text == "" || text[0] > '9' && !strings.Contains(text, ":") && text[0] != '[' {
		return nil, nil // Most host names end here, without the allocation of a parse error.
	}
	if addressText, maskText, hasMask := strings.Cut(text, "/"); hasMask {
		names, err = r.convertMasked(addressText, maskText)
	} else if first, last, isRange := strings.Cut(text, "-"); isRange && !strings.Contains(first, "%") {
		names, err = convertRange(first, last)
	} else if parts := wildcardPattern.FindStringSubmatch(text); parts != nil {
		if strings.Count(text, ".") <= 3 {
			octetCount := strings.Count(parts[1], ".")
			addressText := parts[1] + strings.Repeat("0.", 3-octetCount) + "0"
			names, err = r.convertMasked(addressText, strconv.Itoa(8*octetCount))
		}
	} else {
		names, err = r.convertAddress(text)
	}
	if errors.Is(err, errNotAddress) {
		return nil, nil
	}
	return names, err
}

func (r Rules) convertAddress(text string) ([]string, error) {
	address, err := parseAddress(text)
	if err != nil {
		return nil, err
	}
	names := []string{address.Unmap().WithZone("").String()}
	if address.Zone() != "" {
		return r.widenName(names, "has a zone")
	}
	return names, nil
}

// ParseAddress returns the address that text is in any notation that is converted, or else the zero value.
func ParseAddress(text string) netip.Addr {
	address, _ := parseAddress(cleanName(text))
	return address.Unmap()
}

// parseAddress also accepts brackets, and leading zeros that cannot mean octal.
func parseAddress(text string) (netip.Addr, error) {
	text = strings.TrimSpace(text)
	if strings.HasPrefix(text, "[") && strings.HasSuffix(text, "]") {
		text = text[1 : len(text)-1]
	}
	if address, err := netip.ParseAddr(text); err == nil && !match.IsHardwareID(text) {
		return address, nil
	}
	if !dottedQuadPattern.MatchString(text) {
		return netip.Addr{}, errNotAddress
	}
	var octets [4]byte
	isAmbiguous := false
	for i, digits := range strings.Split(text, ".") {
		octet, err := strconv.ParseUint(digits, 10, 8)
		if err != nil {
			return netip.Addr{}, errNotAddress
		}
		octets[i], isAmbiguous = byte(octet), isAmbiguous || digits[0] == '0' && octet > 7
	}
	// Lists that pad every octet to three digits are decimal.
	if isAmbiguous && len(text) != len("000.000.000.000") {
		return netip.Addr{}, fmt.Errorf(
			"has a leading zero, which some programs read as octal; write %s if it is decimal",
			netip.AddrFrom4(octets))
	}
	return netip.AddrFrom4(octets), nil
}

func (r Rules) convertMasked(addressText, maskText string) ([]string, error) {
	address, err := parseAddress(addressText)
	if err != nil {
		return nil, err
	}
	bitCount, isMask := parseMask(strings.TrimSpace(maskText))
	if !isMask || bitCount > address.BitLen() || address.Is6() && strings.Contains(maskText, ".") {
		return nil, errNotAddress
	}
	if address.Is4In6() && bitCount >= mappedPrefixBits {
		address, bitCount = address.Unmap(), bitCount-mappedPrefixBits
	}
	network := netip.PrefixFrom(address, bitCount)
	names := []string{network.Masked().String()}
	switch {
	case network != network.Masked() && (bitCount == 0 || address.Is4In6()):
		return nil, fmt.Errorf("has host bits set, and its mask selects all of %s", names[0])
	case network != network.Masked():
		return r.widenName(names, "has host bits set")
	case address.Zone() != "":
		return r.widenName(names, "has a zone")
	}
	return names, nil
}

// parseMask returns the prefix length of "24", "255.255.255.0" or "0.0.0.255".
func parseMask(text string) (bitCount int, isMask bool) {
	if number, err := strconv.ParseUint(text, 10, 8); err == nil {
		return int(number), true
	}
	address, err := parseAddress(text)
	if err != nil || !address.Is4() {
		return 0, false
	}
	mask := binary.BigEndian.Uint32(address.AsSlice())
	for _, candidate := range []uint32{mask, ^mask} {
		if ones := bits.OnesCount32(candidate); ones == bits.LeadingZeros32(^candidate) {
			return ones, true
		}
	}
	return 0, false
}

// convertRange returns the fewest networks that cover an inclusive range.
// lastText may be only the last octet.
func convertRange(firstText, lastText string) ([]string, error) {
	first, err := parseAddress(firstText)
	if err != nil {
		return nil, err
	}
	if octet, err := strconv.ParseUint(lastText, 10, 8); err == nil && first.Is4() {
		octets := first.As4()
		octets[3] = byte(octet)
		lastText = netip.AddrFrom4(octets).String()
	}
	last, err := parseAddress(lastText)
	if err != nil {
		return nil, err
	}
	networks := netipx.IPRangeFrom(first.Unmap(), last.Unmap()).Prefixes()
	isMapped := func(network netip.Prefix) bool { return network.Addr().Is4In6() }
	if len(networks) == 0 || last.Zone() != "" || slices.ContainsFunc(networks, isMapped) {
		return nil, errors.New("is not a valid range; expected the lower address first, and both of one family")
	}
	names := make([]string, len(networks))
	for i, network := range networks {
		names[i] = network.String()
		if network.IsSingleIP() {
			names[i] = network.Addr().String()
		}
	}
	return names, nil
}
