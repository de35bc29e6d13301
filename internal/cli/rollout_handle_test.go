package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestFinishWaitsForTheVersionOfALargeRollout(t *testing.T) {
	var finishCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/rollouts/finish" && finishCount.Add(1) >= 3 {
			fmt.Fprint(writer, `{"index": 9, "version_index": 9}`)
		} else {
			fmt.Fprint(writer, `{"index": 7}`)
		}
	}))
	defer server.Close()
	connection, err := client.New(client.Config{Endpoints: []string{server.URL}})
	testutil.RequireNoError(t, err)
	handle := rolloutHandle{connection: connection, versionTimeout: time.Minute}
	result, err := handle.FinishRollout(t.Context())
	if expected := (client.RolloutResult{Index: 7, VersionIndex: 9}); result != expected || err != nil {
		t.Errorf("FinishRollout() = %+v, %v, expected %+v", result, err, expected)
	}
}
