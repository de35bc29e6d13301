package http

import (
	"net/http"
	"net/netip"
	"strings"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// This file serves the subrequest with which a proxy asks whether to admit a client.
//
// The proxy builds it from its client's request, so the method, the body and most headers are the client's, and
// none of them may change the answer. The proxy reads only the status: 2xx admits, and a 4xx blocks. Every
// error therefore has a 5xx, even a missing right, which is 403 elsewhere and would block every client unnoticed.

// clientPathMarker ends the parameters. Envoy appends its client's path and query to the configured target. Without
// the marker, a request for "/?x&allow=block/" would add a parameter that exempts every blocked address.
const clientPathMarker = "&path="

// isolateSubrequest returns the query without the part that the proxy's client has written.
func (x *exchange) isolateSubrequest() (encodedQuery string, err error) {
	if x.wildcard != "" { // The client's path follows the endpoint's, so the whole query is the client's too.
		return "", errcode.New(errcode.InvalidRequest, "the path continues with %.64q; a proxy that appends its "+
			"client's path needs the prefix /v1/authorize?deny=PREFIX&header=NAME%s", x.wildcard, clientPathMarker)
	}
	encodedQuery, _, _ = strings.Cut(x.request.URL.RawQuery, clientPathMarker)
	return encodedQuery, nil
}

func serveAuthorize(x *exchange) error {
	address, denyPrefix := x.parseClientAddress(), x.query.getListPrefix("deny")
	var allowPrefix []byte
	if x.query.Has("allow") {
		allowPrefix = x.query.getListPrefix("allow")
	}
	options := x.getSiteOptions()
	read, err := x.openRead(&options)
	if err != nil {
		return err
	}
	defer read.Release()
	if x.describeSite(&read, kv.PrefixRange(denyPrefix)); allowPrefix != nil {
		x.describeSite(&read, kv.PrefixRange(allowPrefix))
	}
	isAllowed, err := read.AuthorizeAddress(denyPrefix, allowPrefix, address)
	if err != nil {
		return err
	}
	if !x.service.IsKnownDenyList(denyPrefix) {
		if x.isQuick {
			return errNotQuick
		} else if err := x.service.CheckDenyList(&read, denyPrefix); err != nil && isAllowed {
			return err
		}
	}
	status, decision := http.StatusForbidden, apitypes.DecisionDeny
	if isAllowed {
		status, decision = http.StatusOK, apitypes.DecisionAllow
	}
	x.setHeader(apitypes.HeaderDecision, decision)
	x.sendBeforeBody(status, nil, nil)
	return nil
}

// getListPrefix refuses an empty prefix, which an unset variable in a proxy's configuration gives.
func (q *query) getListPrefix(name string) []byte {
	prefix := q.Get(name)
	if prefix == "" || len(prefix) > kv.MaxKeySize {
		q.rejectParameter(name, `a key prefix such as "block/"`)
	}
	return []byte(prefix)
}

// parseClientAddress reports a failure in x.query.err. It never falls back to the connection's address, which is
// the proxy's and would admit every client.
//
// Of a list, as in X-Forwarded-For, only the last element counts. Each proxy appends the address that it has seen,
// so the earlier ones are whatever the client has sent.
func (x *exchange) parseClientAddress() netip.Addr {
	if x.query.Has("address") == x.query.Has("header") {
		x.query.err = errcode.New(errcode.InvalidRequest, "expected exactly one of the parameters address and header")
		return netip.Addr{}
	}
	source, text := "address", x.query.Get("address")
	if x.query.Has("header") {
		list := strings.Join(x.request.Header.Values(x.query.Get("header")), ",")
		source, text = "the last element of header "+x.query.Get("header"), list[strings.LastIndexByte(list, ',')+1:]
	}
	address, isValid := parseHostAddress(strings.TrimSpace(text))
	if !isValid {
		x.query.err = errcode.New(errcode.InvalidRequest, "%.100s is %.64q, expected an IPv4 or IPv6 address",
			source, text)
	}
	return address
}

// parseHostAddress accepts an address with or without a port, and an IPv6 address in brackets.
func parseHostAddress(text string) (address netip.Addr, isValid bool) {
	if strings.Contains(text, ",") { // A zone may hold any character, so it would hide the rest of a list.
		return netip.Addr{}, false
	}
	if address, err := netip.ParseAddr(text); err == nil {
		return address, true
	}
	if strings.HasSuffix(text, "]") {
		text += ":0"
	}
	withPort, err := netip.ParseAddrPort(text)
	return withPort.Addr(), err == nil
}
