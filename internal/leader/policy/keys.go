package policy

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/match"
)

// maxProtectedCount bounds the comparisons that the leader makes for each key.
const maxProtectedCount = 1000

// mappedAddresses is the IPv6 form of every IPv4 address.
var mappedAddresses = netip.MustParsePrefix("::ffff:0:0/96")

// KeyRules are the rules of a guard that depend only on a key.
type KeyRules struct {
	prefix                      string
	allowsNetworks, allowsHosts bool
	minPrefixLength             [2]int
	protected                   []netip.Prefix
}

// CompileKeyRules returns the rules of guard, or an error that names an invalid one.
func CompileKeyRules(guard *system.Guard) (*KeyRules, error) {
	rules := &KeyRules{
		allowsNetworks: guard.NetworkKeys, allowsHosts: guard.HostKeys, minPrefixLength: guard.MinPrefixLength,
		prefix: guard.Prefix,
	}
	if v4, v6 := guard.MinPrefixLength[0], guard.MinPrefixLength[1]; min(v4, v6) < 0 || v4 > 32 || v6 > 128 {
		return nil, fmt.Errorf("min_prefix_length is %d,%d, expected 0 to 32 for IPv4 and 0 to 128 for IPv6", v4, v6)
	}
	if len(guard.Protect) > maxProtectedCount {
		return nil, fmt.Errorf("protect has %d networks, over the limit of %d", len(guard.Protect), maxProtectedCount)
	}
	for _, name := range guard.Protect {
		network, isValid := match.ParseNetworkName(name)
		if !isValid {
			return nil, fmt.Errorf("protect has %.100q, expected an address or network in canonical form, "+
				"such as 192.0.2.0/24 or 2001:db8::/32", name)
		}
		rules.protected = append(rules.protected, network)
	}
	return rules, nil
}

// checkName checks the part of a key that follows the guard's prefix.
func (r *KeyRules) checkName(name string) error {
	var network netip.Prefix
	var isNetwork bool
	if r.allowsNetworks {
		network, isNetwork = match.ParseNetworkName(name)
	}
	if !isNetwork && (r.allowsNetworks || r.allowsHosts) {
		if err := r.checkType(name); err != nil {
			return err
		}
	}
	if r.minPrefixLength == [2]int{} && len(r.protected) == 0 {
		return nil
	}
	if isNetwork {
		return r.checkMatchedAddresses(network)
	}
	address := match.FindNetworkName(name)
	if network, isNetwork = match.ParseNetwork(address); !isNetwork {
		return nil
	}
	for _, alternative := range match.ListAlternativeNetworks(r.prefix+name, address) {
		if err := r.checkMatchedAddresses(alternative); err != nil {
			return err
		}
	}
	return r.checkMatchedAddresses(network)
}

// checkMatchedAddresses is checkNetwork for all addresses that a proxy may match with network.
func (r *KeyRules) checkMatchedAddresses(network netip.Prefix) error {
	if err := r.checkNetwork(network); err != nil || !network.Overlaps(mappedAddresses) {
		return err
	}
	// HAProxy matches IPv4 clients against IPv6 networks too.
	if err := r.checkNetwork(netip.PrefixFrom(netip.IPv4Unspecified(), 0)); err != nil {
		return fmt.Errorf("network %s includes every IPv4-mapped address, and %w", network, err)
	}
	return nil
}

// checkType checks a name that is not an allowed network.
func (r *KeyRules) checkType(name string) error {
	const (
		network = "an IP address or network in canonical form, such as 192.0.2.0/24 or 2001:db8::/32"
		host    = "a host name in lower case and Punycode, such as ads.example"
	)
	switch {
	case r.allowsHosts && match.IsHostName(name):
		return nil
	case !r.allowsHosts:
		return errors.New("no CIDR lookup would match it; expected the prefix and " + network)
	case !r.allowsNetworks:
		return errors.New("no lookup would match it; expected the prefix and " + host)
	}
	return errors.New("no lookup would match it; expected the prefix and " + network + ", or " + host)
}

func (r *KeyRules) checkNetwork(network netip.Prefix) error {
	minLength := r.minPrefixLength[0]
	if network.Addr().Is6() {
		minLength = r.minPrefixLength[1]
	}
	if network.Bits() < minLength {
		return fmt.Errorf("network %s is wider than the limit of /%d", network, minLength)
	}
	for _, protected := range r.protected {
		if network.Overlaps(protected) {
			return fmt.Errorf("network %s overlaps the protected network %s", network, protected)
		}
	}
	return nil
}
