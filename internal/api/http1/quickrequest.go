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
	// plainURL backs URL, unless the target needs decoding.
	plainURL url.URL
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
	if !hasVersion || !r.parseTarget(target) || !r.parseFields(fields) {
		return 0
	}
	return end + 2*len(lineEnd)
}

// isPlainByte marks the bytes that package url neither decodes nor escapes in a path.
var isPlainByte = func() (table [256]bool) {
	for _, plain := range "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._~/:@$&+,;=" {
		table[plain] = true
	}
	return table
}()

func isPlainText(text string) bool {
	for i := range len(text) {
		if !isPlainByte[text[i]] {
			return false
		}
	}
	return true
}

func (r *quickRequest) parseTarget(target string) (isValid bool) {
	r.RequestURI = target
	path, query, hasQuery := strings.Cut(target, "?")
	if isPlainText(path) && isPlainText(query) {
		r.plainURL, r.URL = url.URL{Path: path, RawQuery: query, ForceQuery: hasQuery && query == ""}, &r.plainURL
		return true
	}
	var err error
	r.URL, err = url.ParseRequestURI(target)
	return err == nil && !strings.Contains(target, " ")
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
