// Package operations tests monitoring, backup and restore on real processes.
package operations

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// fetchPage returns the status and the body of a GET request, or 0 if it fails.
func fetchPage(t *testing.T, address, path, token string) (status int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+path, nil)
	testutil.RequireNoError(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := (&http.Client{Transport: testutil.HTTPClient.Transport, Timeout: testcluster.Timeout}).Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	return response.StatusCode, string(content)
}

func requirePage(t *testing.T, address, path, token string, expectedStatus int) string {
	t.Helper()
	status, body := fetchPage(t, address, path, token)
	if status != expectedStatus {
		t.Fatalf("GET %s%s returned %d, expected %d: %.300s", address, path, status, expectedStatus, body)
	}
	return body
}

// decompressBackup returns the records of a backup file.
func decompressBackup(t *testing.T, content string) string {
	t.Helper()
	var records []byte
	_, err := store.ReadBackup(strings.NewReader(content), func(_ kv.Space, record *chunk.Record) error {
		records = record.Value.AppendTo(append(records, record.Key...))
		return nil
	})
	testutil.RequireNoError(t, err)
	return string(records)
}
