package follower

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestNoFollowerPassesACallOnTwice(t *testing.T) {
	first, second, header := &Runner{id: "first"}, &Runner{id: "second"}, http.Header{}
	for hop, runner := range []*Runner{first, second, first} {
		request := httptest.NewRequestWithContext(WithCallers(t.Context(), header), http.MethodPost, "/", nil)
		if err := runner.addCallers(request); errors.Is(err, ErrNotAttempted) != (hop == 2) {
			t.Errorf("error at hop %d = %v, expected one only at hop 2", hop, err)
		}
		header = request.Header
	}
}
