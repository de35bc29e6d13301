package apitypes

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strings"
)

// IsLoopbackHost reports whether host, which may have a port, is "localhost" or
// a loopback IP address. Only those are used without TLS. It resolves no names.
func IsLoopbackHost(host string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	if strings.EqualFold(host, "localhost") {
		return true
	}
	address, err := netip.ParseAddr(strings.Trim(host, "[]"))
	return err == nil && address.IsLoopback()
}

// ParseEndpoint returns the base URL of an HTTP listener, which is given as a URL or as host:port. The latter
// uses HTTPS, unless its host is loopback and the caller has no TLS configuration.
func ParseEndpoint(endpoint string, hasTLSConfig bool) (string, error) {
	endpoint = strings.TrimSpace(endpoint)
	base := endpoint
	if !strings.Contains(endpoint, "://") {
		base = "https://" + endpoint
		if !hasTLSConfig && IsLoopbackHost(endpoint) {
			base = "http://" + endpoint
		}
	}
	parsed, err := url.Parse(base)
	if err != nil || parsed.Host == "" || parsed.RawQuery != "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return "", fmt.Errorf("endpoint is %q, expected host:port or an http or https URL", endpoint)
	}
	return strings.TrimSuffix(base, "/"), nil
}
