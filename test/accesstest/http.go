package accesstest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// SendHTTP sends request, which is "METHOD TARGET BODY", to the server at baseURL. The returned
// text includes the headers.
func (c *Caller) SendHTTP(t *testing.T, baseURL, request string) (Outcome, string) {
	parts := append(strings.SplitN(request, " ", 3), "")
	sent, err := http.NewRequestWithContext(t.Context(), parts[0], baseURL+parts[1], strings.NewReader(parts[2]))
	testutil.RequireNoError(t, err)
	if c.Secret != "" {
		sent.Header.Set("Authorization", "Bearer "+c.Secret)
	}
	response, err := testutil.HTTPClient.Do(sent)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	text := fmt.Sprint(ReadResponse(response.Body, strings.HasSuffix(sent.URL.Path, "/watch")), response.Header)
	if sent.URL.Path == "/v1/authorize" && response.StatusCode != http.StatusOK { // Each of its errors is a 5xx.
		hasRefusalCode := strings.Contains(text, `"unauthenticated"`) || strings.Contains(text, `"forbidden"`)
		if response.StatusCode == http.StatusServiceUnavailable && hasRefusalCode {
			return Refused, text
		}
		return Failed, text
	}
	switch response.StatusCode {
	case http.StatusOK:
		return Succeeded, text
	case http.StatusUnauthorized, http.StatusForbidden:
		return Refused, text
	default:
		return Failed, text
	}
}
