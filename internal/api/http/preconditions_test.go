package http

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

func (f *fixture) sendWithHeaders(method, path, body string, header http.Header) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, "http://localhost"+path, strings.NewReader(body))
	request.Header = header.Clone()
	request.Header.Set("Authorization", "Bearer "+admin)
	response := httptest.NewRecorder()
	f.handler.ServeHTTP(response, request)
	return response
}

// The model is section 13.2.2 of RFC 9110. It knows entity tags only as the strings that GET has returned.
func TestPreconditionsOnAKeyFollowRFC9110(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	seenTags := []string{`"x"`, `"a,b"`, `""`, formatEntityTag("other", 2), formatEntityTag(f.Service.GetClusterID(), 0)}
	var currentTag, currentValue string
	drawList := func() (tags []string) {
		if random.IntN(5) == 0 {
			return []string{"*"}
		}
		for range random.IntN(4) * random.IntN(2) {
			tag := seenTags[max(random.IntN(len(seenTags)), random.IntN(2)*(len(seenTags)-1))]
			tags = append(tags, []string{"", "", "W/"}[random.IntN(3)]+tag)
		}
		return tags
	}
	matchesAny := func(tags []string, accepted ...string) bool {
		isAccepted := func(tag string) bool { return slices.Contains(accepted, tag) }
		return currentTag != "" && slices.ContainsFunc(tags, isAccepted)
	}
	statusCounts := map[int]int{}
	for step := range 600 {
		method := []string{"GET", "HEAD", "PUT", "PUT", "DELETE"}[random.IntN(5)]
		ifMatch, ifNoneMatch, isRead := drawList(), drawList(), method == "GET" || method == "HEAD"
		header := http.Header{apitypes.HeaderRequestID: {fmt.Sprint(step)}}
		if ifMatch != nil {
			header[headerIfMatch] = ifMatch
		}
		if ifNoneMatch != nil {
			header.Set(headerIfNoneMatch, strings.Join(ifNoneMatch, " , "))
		}
		expected, isExcluded := http.StatusOK, matchesAny(ifNoneMatch, "*", currentTag, "W/"+currentTag)
		switch {
		case isRead && currentTag == "":
			expected = http.StatusNotFound
		case ifMatch != nil && !matchesAny(ifMatch, "*", currentTag), isExcluded && !isRead:
			expected = http.StatusPreconditionFailed
		case isExcluded:
			expected = http.StatusNotModified
		}
		statusCounts[expected]++
		for attempt := range 2 { // A retry under the same request ID gets the first result.
			response := f.sendWithHeaders(method, "/v1/kv/key", fmt.Sprint(step), header)
			if response.Code != expected || isRead && response.Header().Get("ETag") != currentTag {
				t.Fatalf("attempt %d of %s with %v at tag %s: response %d %v %s, expected %d", attempt, method, header,
					currentTag, response.Code, response.Header(), response.Body, expected)
			}
		}
		if expected == http.StatusOK && !isRead {
			currentValue = map[string]string{"PUT": fmt.Sprint(step)}[method]
		}
		stored := f.sendWithHeaders("GET", "/v1/kv/key?consistency=linearizable", "", http.Header{})
		exists := stored.Code == http.StatusOK
		if exists != (currentValue != "") || exists && stored.Body.String() != currentValue {
			t.Fatalf("value after %s with %v is %s, expected %q", method, header, stored.Body, currentValue)
		}
		if currentTag = stored.Header().Get("ETag"); currentTag != "" {
			seenTags = append(seenTags, currentTag)
		}
	}
	if len(statusCounts) != 4 {
		t.Errorf("statuses = %v, expected 200, 304, 404 and 412", statusCounts)
	}
}

func TestNoRouteIgnoresAPrecondition(t *testing.T) {
	f := newFixture(t)
	for _, candidate := range f.handler.routes {
		if candidate.isSubrequest {
			continue // Its headers are those of a proxy's client, and must not change the decision.
		}
		headers := []http.Header{{headerIfMatch: {"2"}}, {headerIfMatch: {""}}, {headerIfNoneMatch: {`*, "2"`}}}
		if candidate.pattern != keyPattern {
			headers = []http.Header{{headerIfMatch: {`"x"`}}, {headerIfMatch: {"*"}}, {headerIfNoneMatch: {"*"}}}
		}
		if candidate.method != http.MethodGet {
			headers = append(headers, http.Header{headerIfUnmodifiedSince: {"Sat, 29 Oct 1994 19:43:31 GMT"}})
		}
		for _, header := range headers {
			response := f.sendWithHeaders(candidate.method, strings.ReplaceAll(candidate.pattern, "*", "a"), "", header)
			if response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), "If-") {
				t.Errorf("%s %s with %v: response %d %s, expected 400 that names the header", candidate.method,
					candidate.pattern, header, response.Code, response.Body)
			}
		}
	}
	if response := f.sendWithHeaders("GET", "/v1/scan", "", http.Header{headerIfNoneMatch: {`"x"`}}); response.Code != 200 {
		t.Errorf("status of a scan that lists a cached tag is %d, expected 200", response.Code)
	}
}
