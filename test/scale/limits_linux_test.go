package scale_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/test/testcluster"
)

// repeatText returns head, count copies of text, and tail, without holding them all.
func repeatText(head, text string, count int, tail string) io.Reader {
	parts := []io.Reader{strings.NewReader(head)}
	for range count {
		parts = append(parts, strings.NewReader(text))
	}
	return io.MultiReader(append(parts, strings.NewReader(tail))...)
}

func TestOversizedRequestsAreRefusedInBoundedMemory(t *testing.T) {
	// The concurrent requests past the size limit have 8 GiB together.
	const clientCount, maxMemorySize = 2, 1536 << 20
	const opsStart, opsEnd, deleteOp = `{"ops":[`, `{"op":"delete","key":"k"}]}`, `{"op":"delete","key":"k"},`
	megabyte := strings.Repeat("x", 1<<20)
	cluster := testcluster.Start(t, 1, 0)
	node := cluster.Nodes[0]
	// The server exits if an allocation fails.
	testutil.RequireNoError(t,
		unix.Prlimit(node.PID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: maxMemorySize, Max: maxMemorySize}, nil))
	peakSize := trackPeakMemory(node)
	for _, test := range []struct {
		limitName, method, path string
		head, text              string
		count                   int
		tail                    string
	}{
		{"key size", http.MethodPut, "/v1/kv/" + strings.Repeat("k", kv.MaxKeySize+1), "", "v", 1, ""},
		{"value size", http.MethodPut, "/v1/kv/k", "", megabyte, 4096, ""},
		{
			"one operation", http.MethodPost, "/v1/txn", opsStart + `{"op":"put","key":"k","value":"`, megabyte, 4096,
			`"}]}`,
		},
		{
			"operation count", http.MethodPost, "/v1/txn", opsStart, strings.Repeat(deleteOp, 1000),
			kv.MaxTransactionOps / 1000, opsEnd,
		},
		{
			"transaction size", http.MethodPost, "/v1/txn", opsStart,
			`{"op":"put","key":"k","value":"` + megabyte + `"},`, 4096, opsEnd,
		},
	} {
		// No request states its length, so the server has to read up to the limit.
		sendRequest := func() {
			request, _ := http.NewRequestWithContext(t.Context(), test.method, "http://"+node.HTTP+test.path,
				repeatText(test.head, test.text, test.count, test.tail))
			request.Header.Set("Authorization", "Bearer "+cluster.AdminToken)
			response, err := testutil.HTTPClient.Do(request)
			if err != nil {
				t.Errorf("%s: %v", test.limitName, err)
				return
			}
			defer response.Body.Close()
			if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusRequestEntityTooLarge ||
				!bytes.Contains(body, []byte(test.limitName)) {
				t.Errorf("response is %s %s, expected 413 and the text %q", response.Status, body, test.limitName)
			}
		}
		logDuration(t, "refusal for "+test.limitName, func() {
			var clients sync.WaitGroup
			for range clientCount {
				clients.Go(sendRequest)
			}
			clients.Wait()
		})
		t.Logf("peak anonymous memory so far: %d MiB", peakSize.Load()>>20)
	}
	cluster.RequireCommit("put", "k", "v")
}
