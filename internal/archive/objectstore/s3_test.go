package objectstore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// startServer makes a server on loopback the endpoint, and removes all credentials.
func startServer(t *testing.T, handler http.HandlerFunc) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	clearAWSEnvironment(t)
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	t.Setenv("AWS_REGION", "us-east-1")
}

func openTestBucket(t *testing.T, timeout time.Duration) Store {
	t.Setenv("AWS_ACCESS_KEY_ID", "test-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	objects, err := openBucket("bucket/archive", timeout)
	testutil.RequireNoError(t, err)
	return objects
}

func TestPrepareChecksTheListings(t *testing.T) {
	for fault, editListing := range map[string]func(all, selected []string) []string{
		"":                    func(_, selected []string) []string { return selected },
		"unordered":           func(_, selected []string) []string { return append(selected[1:], selected[0]) },
		"ignores start-after": func(all, _ []string) []string { return all },
		"lists late":          func(_, selected []string) []string { return selected[1:] },
	} {
		var mutex sync.Mutex
		keys := map[string]bool{}
		startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			mutex.Lock()
			defer mutex.Unlock()
			switch request.Method {
			case http.MethodPut:
				keys[strings.TrimPrefix(request.URL.Path, "/bucket/")] = true
			case http.MethodPost:
				clear(keys)
				fmt.Fprint(writer, "<DeleteResult></DeleteResult>")
			default:
				all := slices.Sorted(maps.Keys(keys))
				first, _ := slices.BinarySearch(all, request.URL.Query().Get("start-after"))
				fmt.Fprintf(writer, "<ListBucketResult><Contents><Key>%s</Key></Contents></ListBucketResult>",
					strings.Join(editListing(all, all[first:]), "</Key></Contents><Contents><Key>"))
			}
		})
		err := openTestBucket(t, progressTimeout).Prepare(t.Context())
		mutex.Lock()
		if (err == nil) != (fault == "") || len(keys) > 0 {
			t.Errorf("the fault %q gives the error %v, and leaves %d objects", fault, err, len(keys))
		}
		mutex.Unlock()
	}
}

func TestStalledTransfersEnd(t *testing.T) {
	var uploadCount atomic.Int64
	startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && uploadCount.Add(1) > 1 {
			_, _ = io.Copy(io.Discard, request.Body)
			return
		} else if request.Method == http.MethodGet {
			fmt.Fprint(writer, "<ListBucketResult>")
			_ = http.NewResponseController(writer).Flush()
		}
		<-t.Context().Done()
	})
	objects := openTestBucket(t, time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	const size = 12 << 20 // It exceeds the buffers of both sockets.
	testutil.RequireNoError(t, objects.Put(ctx, "large", io.MultiReader(bytes.NewReader(make([]byte, size))), size))
	var listErr error
	for _, err := range objects.List(ctx, "log", "") {
		listErr = err
	}
	if listErr == nil || ctx.Err() != nil {
		t.Errorf("a stalled listing ends with the error %v", listErr)
	}
}

func TestCredentialProcess(t *testing.T) {
	var unsignedCount atomic.Int64
	startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		if !strings.Contains(request.Header.Get("Authorization"), "Credential=role-key/") {
			unsignedCount.Add(1)
		}
	})
	directory := t.TempDir()
	for _, test := range []struct{ variable, section, program, command string }{
		{"AWS_SHARED_CREDENTIALS_FILE", "role", "plain", "%s"},
		{"AWS_SHARED_CREDENTIALS_FILE", "role", "with space", `"%s" --role "a b"`},
		{"AWS_CONFIG_FILE", "profile role", "only quoted", `"%s"`},
	} {
		program, profiles := filepath.Join(directory, test.program), filepath.Join(directory, "profiles")
		testutil.RequireNoError(t, os.WriteFile(program, []byte(`#!/bin/sh
test -e "$0.fails" && { echo "the role is unavailable" >&2; exit 1; }
echo '{"Version": 1, "AccessKeyId": "role-key", "SecretAccessKey": "secret", "Expiration": "2001-01-01T00:00:00Z"}'
`), 0o700))
		testutil.RequireNoError(t, os.WriteFile(profiles, fmt.Appendf(nil, "[%s]\r\ncredential_process = %s\r\n",
			test.section, fmt.Sprintf(test.command, program)), 0o600))
		t.Setenv("AWS_PROFILE", "role")
		t.Setenv(test.variable, profiles)
		objects, err := Open("s3://bucket")
		testutil.RequireNoError(t, err)
		putText(t, objects, "a", "signed")
		testutil.RequireNoError(t, os.WriteFile(program+".fails", nil, 0o600))
		err = objects.Put(t.Context(), "b", strings.NewReader(""), 0)
		if err == nil || !strings.Contains(err.Error(), "the role is unavailable") || unsignedCount.Load() > 0 {
			t.Errorf("with %q, a failed command gives the error %v and %d unsigned requests", test.command, err,
				unsignedCount.Load())
		}
	}
}
