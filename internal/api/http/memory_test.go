package http

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// observedRecorder calls observe before each write.
type observedRecorder struct {
	*httptest.ResponseRecorder
	observe func()
}

func (r observedRecorder) Write(data []byte) (int, error) {
	r.observe()
	return r.ResponseRecorder.Write(data)
}

func TestLargeResponseHoldsItsMemoryInTheBudget(t *testing.T) {
	const minSize = 4 * writeSize
	f := newFixture(t)
	f.CommitCompressed(blocktest.Put("rule/small", strings.Repeat("origin=blue;", 20)))
	ops := []kv.Op{system.Guards.Put("other/", system.Guard{Prefix: "other/", Schema: strings.Repeat(" ", minSize)})}
	for i := range 100 {
		ops = append(ops, blocktest.Put(fmt.Sprintf("long/%04000d", i), ""))
	}
	f.CommitOps(ops...)
	f.CommitCompressed(blocktest.Put("rule/large", strings.Repeat("origin=blue;", minSize/10)))
	for _, target := range []string{
		"GET /v1/kv/rule/large", "GET /v1/scan?prefix=rule/", "POST /v1/read",
		"GET /v1/match/prefix?subject=rule/large",
		"GET /v1/history?limit=10&key_limit=100", "GET /v1/keys?limit=100", "GET /v1/guards",
	} {
		method, path, _ := strings.Cut(target, " ")
		var reservedSize int64
		response := observedRecorder{httptest.NewRecorder(), func() {
			reservedSize = max(reservedSize, f.Service.Stats().ReservedBytes)
		}}
		body := strings.NewReader(`{"keys":["rule/large"]}`)
		f.handler.ServeHTTP(response, httptest.NewRequest(method, "http://localhost"+path, body))
		if response.Code != http.StatusOK || reservedSize < minSize || f.Service.Stats().ReservedBytes != 0 {
			t.Errorf("%s: status %d, and a response of %d bytes had reserved %d", target, response.Code,
				response.Body.Len(), reservedSize)
		}
	}
}
