package http

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
)

func TestResponsesHoldDecodedValues(t *testing.T) {
	f := newFixture(t)
	first, second := strings.Repeat("origin=blue;", 20), strings.Repeat("origin=green;", 20)
	f.CommitCompressed(blocktest.Put("rule/first", first), blocktest.Put("rule/second", second))
	for _, request := range []string{"GET /v1/kv/rule/first", "GET /v1/scan", `POST /v1/read {"keys":["rule/first"]}`} {
		f.expectResponse(admin, request, 200, first)
	}
	f.expectResponse(admin, "GET /v1/scan", 200, `"key":"rule/second","value":"`+second+`"`)
}
