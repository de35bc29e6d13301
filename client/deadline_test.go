package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
)

// sendPuts returns the requests with which a client puts values of sizes, each as its method and its deadline.
func sendPuts(t *testing.T, acceptsDeadline bool, sizes ...int) (requests []string) {
	var mutex sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		deadline := request.Header.Get("Epilog-Deadline")
		requests = append(requests, request.Method+" "+deadline)
		switch {
		case request.Method == http.MethodGet:
			fmt.Fprint(writer, `{"deadline":"1.0"}`)
		case deadline != "" && !acceptsDeadline:
			writer.WriteHeader(http.StatusBadRequest)
			fmt.Fprint(writer, `{"error":{"code":"invalid_request","message":"Epilog-Deadline is for administration"}}`)
		default:
			fmt.Fprint(writer, `{"index":2}`)
		}
	}))
	connection, err := client.New(client.Config{Endpoints: []string{server.URL}})
	testutil.RequireNoError(t, err)
	defer connection.Close()
	for _, size := range sizes {
		_, err := connection.Put(t.Context(), "key", make([]byte, size))
		testutil.RequireNoError(t, err)
	}
	server.Close()
	return requests
}

func TestWritesShareADeadlineThatGrowsWithTheirSize(t *testing.T) {
	expected := []string{"GET ", "PUT 1.0", fmt.Sprint("PUT 1.", int64(2*time.Second))}
	if requests := sendPuts(t, true, 1, 128<<10); !slices.Equal(requests, expected) {
		t.Errorf("requests = %q, expected %q", requests, expected)
	}
}

func TestWriteOmitsADeadlineThatANodeOfAnEarlierReleaseRefuses(t *testing.T) {
	expected := []string{"GET ", "PUT 1.0", "PUT "}
	if requests := sendPuts(t, false, 1); !slices.Equal(requests, expected) {
		t.Errorf("requests = %q, expected %q", requests, expected)
	}
}
