package dashboard

import (
	"net/http/httptest"
	"strings"
	"testing"
)

func TestServeFile(t *testing.T) {
	tests := []struct {
		path           string
		expectedStatus int
		expectedType   string
	}{
		{"/", 200, "text/html"},
		{"/assets/main.js", 200, "text/javascript"},
		{"/assets/style.css", 200, "text/css"},
		{"/assets/icon.svg", 200, "image/svg+xml"},
		{"/assets/", 404, "text/plain"},
		{"/assets/../dashboard.go", 404, "text/plain"},
	}
	for _, test := range tests {
		response := httptest.NewRecorder()
		ServeFile(response, httptest.NewRequest("GET", test.path, nil))
		actualType := response.Header().Get("Content-Type")
		if response.Code != test.expectedStatus || !strings.HasPrefix(actualType, test.expectedType) {
			t.Errorf("%s: status %d and type %q, expected %d and %q", test.path, response.Code, actualType,
				test.expectedStatus, test.expectedType)
		}
		if policy := response.Header().Get("Content-Security-Policy"); response.Code == 200 &&
			!strings.HasPrefix(policy, "default-src 'none'") {
			t.Errorf("%s: Content-Security-Policy is %q", test.path, policy)
		}
	}
}
