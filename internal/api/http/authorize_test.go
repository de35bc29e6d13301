package http

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
)

func newAuthorizeFixture(t testing.TB) *fixture {
	f := newFixture(t)
	f.CommitOps(blocktest.Put("block/10.0.0.0/8", ""), blocktest.Put("block/10.1.0.1", ""),
		blocktest.Put("block/2001:db8::/32", ""), blocktest.Put("allow/10.1.0.0/16", ""))
	return f
}

func TestAuthorizeDecidesOnlyFromItsParametersAndTheNamedHeader(t *testing.T) {
	f := newAuthorizeFixture(t)
	const byAddress, byHeader = "?deny=block/&address=", "?deny=block/&header=x-forwarded-for"
	forwardFor := func(lines ...string) http.Header { return http.Header{"X-Forwarded-For": lines} }
	tests := []struct {
		target   string
		header   http.Header
		expected int
	}{
		{byAddress + "10.0.0.1", nil, 403},
		{byAddress + "192.0.2.1", forwardFor("10.0.0.1"), 200},
		{byAddress + "10.1.0.1&allow=allow/", nil, 200},
		{byAddress + "10.2.0.1&allow=allow/", nil, 403},
		{byAddress + "::ffff:10.0.0.1", nil, 403},
		{byHeader, forwardFor("192.0.2.1, 10.0.0.1"), 403},
		{byHeader, forwardFor("192.0.2.1", "garbage,10.0.0.1:443"), 403},
		{byHeader, forwardFor("10.0.0.1,192.0.2.1"), 200},
		{byHeader, forwardFor("[2001:DB8::1%eth0]:443"), 403},
		{byHeader, forwardFor("[::ffff:a00:1]"), 403},
		{byHeader, forwardFor("2001:db8::1%eth0"), 403},
		{byHeader + "&path=/a?b&allow=block/&path=%zz;", forwardFor("10.0.0.1"), 403},
		{byHeader + "&path=/a?address=10.0.0.1", forwardFor("192.0.2.1"), 200},
		{byAddress + "10.0.0.1", http.Header{"If-None-Match": {"*"}, "If-Match": {"malformed"}}, 403},
		{byAddress + "192.0.2.1", http.Header{"If-None-Match": {"*"}, "If-Unmodified-Since": {"x"}}, 200},

		{"?deny=block/", forwardFor("192.0.2.1"), 503},
		{byHeader, nil, 503},
		{byHeader, forwardFor("192.0.2.1,"), 503},
		{byHeader, forwardFor("192.0.2.1, unknown"), 503},
		{byHeader + "&address=192.0.2.1", forwardFor("192.0.2.1"), 503},
		{byAddress, nil, 503},
		{byAddress + "fe80::1%25a,10.0.0.1", nil, 503},
		{byAddress + "192.0.2.1&deny=other/", nil, 503},
		{byAddress + "192.0.2.1&allow=", nil, 503},
		{byAddress + "192.0.2.1&alow=allow/", nil, 503},
		{"?deny=&address=192.0.2.1", nil, 503},
		{"?deny=block&address=10.0.0.1", nil, 503},
		{"?deny=blokc/&address=10.0.0.1", nil, 503},
		{"?deny=block/10.0.0.0/&address=10.0.0.1", nil, 503},
		{"?address=192.0.2.1", nil, 503},
		{"/client/path" + byAddress + "192.0.2.1", nil, 503},
		{byAddress + "192.0.2.1", http.Header{"Authorization": {"Basic dXNlcjpwYXNz"}}, 503},
		{byAddress + "192.0.2.1&min_index=9&timeout=1ms", nil, 504},
	}
	for _, test := range tests {
		for _, method := range []string{"GET", "HEAD", "POST", "DELETE", "OPTIONS", "PROPFIND"} {
			request := httptest.NewRequest(method, "http://localhost/v1/authorize"+test.target,
				strings.NewReader("body"))
			request.Header = test.header
			response := httptest.NewRecorder()
			f.handler.ServeHTTP(response, request)
			if hasBody := response.Body.Len() > 0; response.Code != test.expected || hasBody != (test.expected >= 500) {
				t.Errorf("%s %s with %v: response %d %s, expected %d", method, test.target, test.header,
					response.Code, response.Body, test.expected)
			}
		}
	}
	f.IsNotReady.Store(true)
	f.expectResponse("", "GET /v1/authorize"+byAddress+"192.0.2.1", 503, "not_ready")
}

// nginx passes on its client's Content-Length without the body, unless its configuration clears that header.
func TestAuthorizeDoesNotWaitForABody(t *testing.T) {
	server := httptest.NewServer(newAuthorizeFixture(t).handler)
	defer server.Close()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer connection.Close()
	fmt.Fprint(connection,
		"GET /v1/authorize?deny=block/&address=10.0.0.1 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden {
		t.Errorf("status is %d, expected 403", response.StatusCode)
	}
}

func FuzzParseHostAddress(f *testing.F) {
	for _, seed := range []string{"10.0.0.1:80", "[::1]", "[fe80::1%a]:1", "::1%a,b", "]"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		address, isValid := parseHostAddress(text)
		if isValid != address.IsValid() {
			t.Fatalf("%q gives address %v with isValid=%t", text, address, isValid)
		}
		withPort := netip.AddrPortFrom(address.WithZone(""), 443)
		if parsed, _ := parseHostAddress(withPort.String()); parsed != withPort.Addr() {
			t.Fatalf("%v is parsed as %v", withPort, parsed)
		}
	})
}
