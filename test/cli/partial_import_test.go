package cli_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestImportExitsWith7OnlyIfNothingWasWritten(t *testing.T) {
	t.Parallel()
	shell := testcluster.NewShell(t)
	var records strings.Builder
	for i := range 20 {
		fmt.Fprintf(&records, `{"key":"%d","value":"%s"}`+"\n", i, strings.Repeat("v", 1<<20))
	}
	path := shell.WriteFile("records.jsonl", records.String())
	for acceptedCount, exitCode := range []int{7, 8} {
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			switch {
			case request.URL.Path == "/v1/deadline":
				fmt.Fprint(writer, `{"deadline":"1.1"}`)
			case requestCount.Add(1) <= int64(acceptedCount):
				fmt.Fprint(writer, `{"index":2}`)
			default:
				http.Error(writer, `{"error":{"code":"no_quorum","message":"no leader"}}`, http.StatusServiceUnavailable)
			}
		}))
		shell.RequireExit(exitCode, "no leader", "import", path, "--non-atomic", "--exact-keys",
			"--endpoints", server.URL, "--retry-timeout", "1ms")
		server.Close()
	}
}
