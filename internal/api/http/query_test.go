package http

import (
	"net/http"
	"testing"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestReadRefusesAnIndexBelowItsMinIndex(t *testing.T) {
	f := newFixture(t)
	for _, value := range []string{"1", "2"} {
		f.CommitOps(blocktest.Put("a", value))
	}
	for request, status := range map[string]int{
		"GET /v1/kv/a?min_index=3&index=2":    http.StatusBadRequest,
		"GET /v1/kv/a?min_index=3&index=3":    http.StatusOK,
		"GET /v1/history?min_index=3&index=2": http.StatusOK,
	} {
		f.expectResponse(servicetest.AdminToken, request, status, "")
	}
}
