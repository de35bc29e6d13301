package ruleset

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/ruleset/input"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// startServer returns a client of a server that answers with respond's status and JSON.
func startServer(t *testing.T, respond func(*http.Request) (int, any)) *client.Client {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/healthz" { // The client sends this beside a slow request.
			return
		}
		if request.URL.Path == "/v1/deadline" { // The client sends this before a write.
			_, _ = writer.Write(apitypes.Marshal(apitypes.DeadlineResponse{Deadline: "1.1"}))
			return
		}
		status, body := respond(request)
		writer.WriteHeader(status)
		_, _ = writer.Write(apitypes.Marshal(body))
	}))
	t.Cleanup(server.Close)
	connection, err := client.New(client.Config{Endpoints: []string{server.URL}, RetryTimeout: time.Nanosecond})
	if err != nil {
		t.Fatal(err)
	}
	return connection
}

func TestNonAtomicImportKeepsLastValueUnderOverload(t *testing.T) {
	const keyCount, lineCount = 3 * maxBatchKeys, 10*maxBatchKeys + 1
	var mutex sync.Mutex
	stored, random := map[string]string{}, rand.New(rand.NewPCG(1, 2))
	connection := startServer(t, func(request *http.Request) (int, any) {
		if request.Header.Get("Content-Type") == apitypes.BinaryTxnType { // The client then sends JSON.
			return http.StatusBadRequest, apitypes.ErrorResponse{
				Error: &client.Error{Code: client.InvalidRequest, Message: "invalid JSON at byte 0: unexpected NUL"},
			}
		}
		var txn client.Txn
		if err := json.NewDecoder(request.Body).Decode(&txn); err != nil {
			t.Error(err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if random.IntN(3) > 0 {
			return http.StatusTooManyRequests, apitypes.ErrorResponse{Error: &client.Error{Code: client.Overloaded}}
		}
		for _, op := range txn.Ops {
			stored[op.Key] = string(op.Value)
		}
		return http.StatusOK, apitypes.WriteResult{Index: 2}
	})
	var text strings.Builder
	expected := map[string]string{}
	for i := range lineCount {
		fmt.Fprintf(&text, `{"key":"%d","value":"%d"}`+"\n", i%keyCount, i)
		expected[strconv.Itoa(i%keyCount)] = strconv.Itoa(i)
	}
	source, _ := input.OpenSource(input.StandardInput, strings.NewReader(text.String()), input.Options{})
	result, err := ImportNonAtomic(t.Context(), connection, source, client.Txn{})
	if err != nil || result.KeyCount != lineCount || !maps.Equal(stored, expected) {
		t.Errorf("result = %+v, error = %v, expected %d keys and the last value of each", result, err, lineCount)
	}
}

func TestImportRefusesTwoValuesOfOneKey(t *testing.T) {
	const records = `{"key":"a","value":"1"}` + "\n" + `{"key":"a","value":"2"}`
	source, _ := input.OpenSource(input.StandardInput, strings.NewReader(records), input.Options{})
	_, err := Import(t.Context(), nil, source, client.Txn{})
	if err == nil || !strings.Contains(err.Error(), "first on line 1") {
		t.Errorf("error = %v, expected the lines of the duplicate", err)
	}
}

func TestExportWritesTheDeadlineThatAnImportStores(t *testing.T) {
	connection := startServer(t, func(*http.Request) (int, any) {
		return http.StatusOK, json.RawMessage(
			`{"index":2,"items":[{"key":"a","value":"1","expires_at":"2200-01-01T00:00:00.123456789Z"}]}`)
	})
	var output strings.Builder
	_, err := Export(t.Context(), connection, "", &output)
	if err != nil || !strings.Contains(output.String(), ".123456Z") {
		t.Errorf("output = %q, error = %v, expected a deadline in microseconds", &output, err)
	}
}
