package http

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestScanOmitsAHiddenValueFromItsDeadline(t *testing.T) {
	f := newFixture(t)
	server := httptest.NewServer(f.handler)
	t.Cleanup(server.Close)
	connection, err := client.New(client.Config{Endpoints: []string{server.URL}, Token: admin})
	testutil.RequireNoError(t, err)
	t.Cleanup(connection.Close)
	f.expectResponse(admin, "PUT /v1/kv/r/a?ttl=10m temporary", 200, "")
	f.expectResponse(admin, `POST /v1/txn {"rule_set":{"prefix":"r/"},"ops":[{"op":"put","key":"r/a","value":"entry"}]}`,
		200, "")
	hasHiddenValue := func() (isHidden bool) {
		for item, err := range connection.Scan(t.Context(), "r/", client.WithOwners()) {
			testutil.RequireNoError(t, err)
			isHidden = item.Hidden != nil
		}
		return isHidden
	}
	if !hasHiddenValue() {
		t.Fatal("the scan lacks the hidden value before its deadline")
	}
	if f.advanceElapsedTime(11 * time.Minute); hasHiddenValue() {
		t.Error("the scan has the hidden value after its deadline")
	}
}
