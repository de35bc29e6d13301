package ruleset

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestDiffRefusesExpiringKeysFromANodeWithoutOwners(t *testing.T) {
	for _, test := range []struct {
		expiry                 string
		isForCommit, isRefused bool
	}{
		{`,"expires_at":"2200-01-01T00:00:00Z"`, false, true},
		{`,"expires_at":"2200-01-01T00:00:00Z"`, true, false}, // The leader plans a commit again.
		{"", false, false},
	} {
		// A node of 2d8a7d4 answers a request for owners with a plain page.
		oldNode := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(writer, `{"index":5,"items":[{"key":"block/a","value":"","mod_index":5%s}]}`, test.expiry)
		}))
		defer oldNode.Close()
		connection, err := client.New(client.Config{Endpoints: []string{oldNode.URL}})
		testutil.RequireNoError(t, err)
		defer connection.Close()
		_, err = BuildPlan(t.Context(), connection, Options{Prefix: "block/", IsForCommit: test.isForCommit},
			func() ([]Entry, error) { return nil, nil })
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "older release") {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}
