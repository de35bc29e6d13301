package http1

import (
	"bytes"
	"net/http"
	"net/textproto"
	"net/url"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// quickRequest is an http.Request with storage that the next one uses again.
type quickRequest struct {
	*http.Request
	// values backs the values of Header.
	values []string
}

// parseHead returns the size of the request at the start of input, or 0 unless that is a complete and
// ordinary GET without a body.
//
// It is no second opinion on HTTP. It accepts a subset on which net/http certainly agrees, and never
// reports an error: net/http judges whatever it declines. FuzzQuickRequest compares the two.
func (r *quickRequest) parseHead(input []byte) (size int) {
	const method, version, lineEnd = "GET ", " HTTP/1.1", "\r\n"
	if !bytes.HasPrefix(input, []byte(method+"/")) {
		return 0
	}
	end := bytes.Index(input, []byte(lineEnd+lineEnd))
	if end < 0 {
		return 0
	}
	// The handler may keep a string, so all of them share one copy of the head.
	line, fields, _ := strings.Cut(string(input[len(method):end+len(lineEnd)]), lineEnd)
	target, hasVersion := strings.CutSuffix(line, version)
	if !hasVersion || strings.IndexByte(target, ' ') >= 0 || !r.parseFields(fields) {
		return 0
	}
	var err error
	if r.URL, err = url.ParseRequestURI(target); err != nil {
		return 0
	}
	r.RequestURI = target
	return end + 2*len(lineEnd)
}

// parseFields takes lines that each end with CRLF. A continuation line has no valid name.
func (r *quickRequest) parseFields(lines string) (isOrdinary bool) {
	clear(r.Header)
	r.Host, r.values = "", r.values[:0]
	for lines != "" {
		var line string
		line, lines, _ = strings.Cut(lines, "\r\n")
		name, value, hasColon := strings.Cut(line, ":")
		if !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return false
		}
		switch name, value = textproto.CanonicalMIMEHeaderKey(name), textproto.TrimString(value); name {
		case "Host":
			if r.Host != "" || value == "" || !httpguts.ValidHostHeader(value) {
				return false
			}
			r.Host = value
			continue
		case "Connection":
			if !strings.EqualFold(value, "keep-alive") {
				return false
			}
		case "Content-Length":
			if value != "0" || r.Header[name] != nil {
				return false
			}
		case "Transfer-Encoding", "Trailer", "Expect", "Pragma": // net/http acts on these.
			return false
		}
		if earlier := r.Header[name]; earlier != nil {
			r.Header[name] = append(earlier, value)
		} else {
			r.values = append(r.values, value)
			r.Header[name] = r.values[len(r.values)-1 : len(r.values) : len(r.values)]
		}
	}
	return r.Host != ""
}
