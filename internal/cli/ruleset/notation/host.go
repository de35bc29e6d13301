package notation

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/idna"
	"golang.org/x/net/publicsuffix"
)

var errInvalidHost = errors.New("is not a valid host name; write one name, without wildcards or punctuation")

var (
	// hostProfile accepts the underscores and hyphens of names that are in use.
	hostProfile = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false))
	hostPattern = regexp.MustCompile(`^([a-z0-9_-]+\.)*[a-z]([a-z0-9_-]*[a-z0-9])?$`)
	// privateDomains are top-level domains that the public suffix list lacks.
	privateDomains = []string{"example", "test", "invalid", "localhost", "local", "internal", "lan", "corp", "home"}
	// commonDomains are top-level domains that are not also file extensions or
	// setting names, as .md and .host are.
	commonDomains = []string{"com", "net", "org", "edu", "gov", "example", "test"}

	punctuationPattern = regexp.MustCompile(`[^\w.[:^ascii:]-]`)
	urlPattern         = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+]*://(?:[^/?#@]*@)?([^/?#]*)`)
	domainRulePattern  = regexp.MustCompile(`^\|\|([^/^$|*]+)\^\|?(?:\$(?:important|all))?$`)
	// filterPattern matches the other rules of ad blockers, and regular expressions.
	filterPattern = regexp.MustCompile(`^\||^@@|\^$|\^\$|\\\.|\$(third-party|domain=|script|image|popup)`)
	// brokenAddressPattern matches text that resembles an address or contains one.
	brokenAddressPattern = regexp.MustCompile(`\d+\.\d+\.\d+\.\d+|^[\d*]+(\.[\d*-]*){2,}(/.*)?$|^\d+\.\d+/\d+$|` +
		`^(\d+\.){3}|^\d{1,3}/\d\d?$|^0x[[:xdigit:]]{8}$|` +
		`^0x[[:xdigit:]]+\.|^\[?[[:xdigit:]]{4}:[[:xdigit:]]*:[[:xdigit:]:*]*\]?([/%-].*)?$`)
)

// convertHost returns name as it appears in a request: in lower case and
// Punycode, without a trailing dot.
func convertHost(name string) (host string, isHost bool) {
	host, err := hostProfile.ToASCII(name)
	host = strings.TrimSuffix(host, ".")
	return host, err == nil && hostPattern.MatchString(host) && !IsNetwork(host)
}

// convertKnownHost is convertHost for names below a top-level domain that exists,
// so that it does not accept a user name such as Ann.Smith.
func convertKnownHost(name string) (host string, isHost bool) {
	host, isHost = convertHost(name)
	dot := strings.LastIndexByte(host, '.')
	if !isHost || dot < 0 {
		return "", false
	}
	// Some top-level domains are listed only through the domains below them.
	_, isListed := publicsuffix.PublicSuffix("example.co" + host[dot:])
	_, isTopLevelListed := publicsuffix.PublicSuffix(host[dot+1:])
	return host, isListed || isTopLevelListed || slices.Contains(privateDomains, host[dot+1:])
}

// IsHost reports whether text is a host name below a top-level domain that exists.
func IsHost(text string) bool {
	_, isHost := convertKnownHost(text)
	return isHost
}

// checkHostSpelling refuses a name outside a list that is probably a host name in
// a spelling that no request has. It may be an identifier such as System.Net, so
// it is not converted.
func checkHostSpelling(name string) error {
	if match := domainRulePattern.FindStringSubmatch(name); match != nil {
		return fmt.Errorf("ends in an ad blocker's rule, which no lookup would match; write %s", match[1])
	}
	host, isHost := convertKnownHost(cleanName(name))
	if isHost && host != name && slices.Contains(commonDomains, host[strings.LastIndexByte(host, '.')+1:]) {
		return fmt.Errorf("ends in a host name that requests spell differently; write %s", host)
	}
	return nil
}

// convertMachine converts a network or a host name, and returns nil for other text.
func (r Rules) convertMachine(text string) ([]string, error) {
	if names, err := r.convertNetwork(text, true); names != nil || err != nil {
		return names, err
	}
	if host, isHost := convertKnownHost(text); isHost {
		return []string{host}, nil
	}
	return nil, nil
}

// convertEntry converts an entry of a list. It returns neither names nor an error
// if text is in no notation for a network or a host.
func (r Rules) convertEntry(text string) ([]string, error) {
	if names, err := r.convertMachine(text); names != nil || err != nil {
		return names, err
	}
	if match := domainRulePattern.FindStringSubmatch(text); match != nil {
		if host, isHost := convertHost(match[1]); isHost {
			return []string{host}, nil
		}
		return r.convertMachine(match[1])
	}
	if strings.HasPrefix(text, "@@") {
		return nil, errors.New(
			"is an exception, which a key would turn into a block; remove it and the rule that it undoes")
	}
	if filterPattern.MatchString(text) {
		return nil, errors.New(
			"is a filter rule or pattern that covers less or more than one host; write the host name")
	}
	if host, isHost := convertKnownHost(strings.TrimPrefix(text, ".")); isHost {
		return []string{host}, nil
	}
	if hostText, path, hasPath := strings.Cut(text, "/"); hasPath && !strings.Contains(path, "*") {
		if host, isHost := convertKnownHost(hostText); isHost {
			return []string{host + "/" + path}, nil
		}
	}
	whole, feature := splitPartialName(text)
	names, err := r.convertMachine(whole)
	if names == nil {
		return nil, err
	}
	return r.widenName(names, feature)
}

// splitPartialName returns the host or address in text, and describes the rest.
func splitPartialName(text string) (whole, feature string) {
	whole, feature = text, "has a port"
	if match := urlPattern.FindStringSubmatch(text); match != nil {
		whole, feature = match[1], "is a URL"
	} else if domain, isWildcard := strings.CutPrefix(text, "*."); isWildcard && !IsNetwork(domain) {
		whole, feature = domain, "is a wildcard"
	}
	if host, port, err := net.SplitHostPort(whole); err == nil && strings.Trim(port, "0123456789") == "" {
		whole = host
	}
	return whole, feature
}

// checkUnknownNotation refuses a list entry that convertEntry does not know, but
// that was probably meant as an address or a host.
func checkUnknownNotation(text string) error {
	if _, isHost := convertHost(text); !isHost && brokenAddressPattern.MatchString(text) {
		return errors.New("is not a valid address, network or range; write it as in 192.0.2.0/24 or 2001:db8::/32")
	}
	if strings.Contains(text, "@") { // An email address.
		return nil
	}
	for _, word := range punctuationPattern.Split(strings.ReplaceAll(text, "*.", "a."), -1) {
		labels := strings.FieldsFunc(word, func(r rune) bool { return r == '.' })
		if IsHost(strings.Join(labels, ".")) {
			return errInvalidHost
		}
	}
	return nil
}
