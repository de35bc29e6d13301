package http

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestKeyPagesAreBoundedAndGoBothWays(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"o", "p/a", "p/b", "p/c", "q"} {
		f.expectResponse(admin, "PUT /v1/kv/"+key+" "+strings.Repeat("x", 100_000), 200, "")
	}
	for parameters, expected := range map[string]string{
		"": "false p/a p/b true", "after=p/b": "true p/c false", "after=p/c": "true false", "after=z": "true false",
		"before=": "true p/b p/c false", "before=p/b": "false p/a true", "before=a": "false true",
		"after=a": "false p/a p/b true",
	} {
		body := f.expectResponse(admin, "GET /v1/keys?prefix=p/&limit=2&"+parameters, 200, "").Body.Bytes()
		var page apitypes.KeyPage
		testutil.RequireNoError(t, json.Unmarshal(body, &page))
		actual := fmt.Sprint(page.HasPrevious)
		for _, item := range page.Items {
			actual += " " + string(item.Key)
		}
		if actual += fmt.Sprint(" ", page.HasNext); actual != expected || len(body) > 1000 {
			t.Errorf("%q: page %q in %d bytes, expected %q in under 1000", parameters, actual, len(body), expected)
		}
	}
	f.expectResponse(admin, "GET /v1/keys?after=a&before=b", 400, "")
}

func TestHistoryCountsTheKeysOfARangeWithinItsPrefix(t *testing.T) {
	f := newFixture(t)
	var ops []string
	for i := range 30 {
		ops = append(ops, fmt.Sprintf(`{"op":"put","key":"p/%02d","value":""}`, i))
	}
	f.expectResponse(admin, `POST /v1/txn {"ops":[`+strings.Join(ops, ",")+`]}`, 200, "")
	f.expectResponse(admin, "GET /v1/history?limit=1&key_limit=30", 200, `"p/29"]`)
	f.expectResponse(admin, `POST /v1/txn {"ops":[{"op":"delete_prefix","key":"p/"}]}`, 200, "")
	f.expectResponse(admin, "GET /v1/history?limit=1", 200, `[{"start":"p/","end":"p0","is_prefix":true}]`)
	f.expectResponse(admin, "GET /v1/history?count_deleted=true", 200, `"is_prefix":true,"key_count":30}`)
	f.expectResponse(admin, "GET /v1/history?count_deleted=true&prefix=p/1", 200,
		`{"start":"p/1","end":"p/2","is_prefix":true,"key_count":10}`)
}
