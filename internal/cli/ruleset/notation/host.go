package notation

import (
	"net"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/idna"
	"golang.org/x/net/publicsuffix"

	"github.com/hulvane/epilog/internal/store/match"
)

var (
	// hostProfile accepts the underscores and hyphens of names that are in use.
	hostProfile = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false))
	// privateDomains are top-level domains that the public suffix list lacks.
	privateDomains = []string{"example", "test", "invalid", "localhost", "local", "internal", "lan", "corp", "home"}
	commonDomains  = []string{"com", "net", "org"}

	urlPattern = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+]*://(?:[^/?#@]*@)?([^/?#]*)`)
)

// convertHost returns name as it appears in a request: in lower case and
// Punycode, without a trailing dot.
func convertHost(name string) (host string, isHost bool) {
	if match.IsHostName(name) {
		return name, true
	}
	host, err := hostProfile.ToASCII(name)
	host = strings.TrimSuffix(host, ".")
	return host, err == nil && utf8.ValidString(name) && match.IsHostName(host)
}

// IsHost reports whether text is a host name below a top-level domain that exists,
// which a user name such as Ann.Smith is not.
func IsHost(text string) bool {
	host, isHost := convertHost(text)
	dot := strings.LastIndexByte(host, '.')
	if !isHost || dot < 0 {
		return false
	}
	// Some top-level domains are listed only through the domains below them.
	_, isListed := publicsuffix.PublicSuffix("example.co" + host[dot:])
	_, isTopLevelListed := publicsuffix.PublicSuffix(host[dot+1:])
	return isListed || isTopLevelListed || slices.Contains(privateDomains, host[dot+1:])
}

// IsMisspelledHost reports whether text is a host name with capitals, a trailing dot or letters outside ASCII.
// A capitalized last label, as in Orders.Read, marks an identifier instead, unless it is a common domain.
func IsMisspelledHost(text string) bool {
	if !strings.Contains(text, ".") || match.IsHostName(text) || !IsHost(text) {
		return false
	}
	name := strings.TrimSuffix(text, ".")
	label := name[strings.LastIndexByte(name, '.')+1:]
	lowerCase := strings.ToLower(label)
	return label == lowerCase || label == strings.ToUpper(label) || slices.Contains(commonDomains, lowerCase)
}

// splitPartialName returns the host or address in text, and describes the rest.
func splitPartialName(text string) (whole, feature string) {
	whole, feature = text, "has a port"
	if parts := urlPattern.FindStringSubmatch(text); parts != nil {
		whole, feature = parts[1], "is a URL"
	} else if domain, isWildcard := strings.CutPrefix(strings.TrimPrefix(text, "*"), "."); isWildcard &&
		!IsNetwork(domain) {
		whole, feature = domain, "is a pattern for subdomains"
	}
	if host, port, err := net.SplitHostPort(whole); err == nil && strings.Trim(port, "0123456789") == "" {
		whole = host
	}
	return whole, feature
}
