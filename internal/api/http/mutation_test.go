package http

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// validRequests are the starting points of TestMutatedBodiesFailCleanly.
var validRequests = []struct{ path, body string }{
	{"/v1/guards", `{"prefix":"a/","schema":"{\"items\":{\"minimum\":1,\"multipleOf\":2},\"uniqueItems\":true}",` +
		`"max_value_size":100000,"max_delete_percent":50,"max_add_percent":1000,"max_change_percent":100}`},
	{"/v1/guards", `{"prefix":"b/","network_keys":true,"min_prefix_length":[8,16],"protect":["192.0.2.0/24"]}`},
	{"/v1/txn", `{"request_id":"","message":"m","conditions":[{"key":"c","mod_index":0}],"keep_versions":"a/",` +
		`"ops":[{"op":"put","key":"a/1","value":"[2,4]","ttl":"1h"},{"op":"put","key":"b/10.0.0.0/8","value":""}]}`},
	{"/v1/txn", `{"conditions":[{"prefix":"c/","unchanged_since":1,"key_count":0}],"keep_permanent":false,` +
		`"ops":[{"op":"replace_prefix","key":"a/"},{"op":"put","key":"a/1","value":"[6]"},` +
		`{"op":"delete_range","key":"b","end":"c"}]}`},
	{"/v1/txn", `{"rule_set":{"prefix":"a/","complete":true,"prune":false,"tag":"v1","restored_index":0},` +
		`"ops":[{"op":"put","key":"a/2","value":"[8]"}]}`},
	{"/v1/txn", `{"rule_set":{"prefix":"a/","rollback_to":"previous"},"ops":[],"override":false}`},
	{"/v1/ruleset/check", `{"rule_set":{"prefix":"a/","complete":true},"ops":[{"op":"put","key":"a/3","value":"[2]"}]}`},
	{"/v1/read", `{"keys":["a/1","b"],"keys_base64":["YS8y"]}`},
	{"/v1/tokens", `{"name":"t","read_prefixes":["a/"],"write_rate":10,"expires_in":"1h"}`},
}

// scalarPattern matches a number anywhere, even inside a string, or else a boolean or a string without a number.
var scalarPattern = regexp.MustCompile(`[0-9]+|true|false|"[^"0-9\\:,{}\[\]]*"`)

var extremeTexts = []string{
	"0", "-1", "1", "7", "1e9999999", "1e999", "9223372036854775807", "18446744073709551615", "null", "true", `""`,
	`"a/"`, `"a"`, `"\u0000"`, `"previous"`, `"delete_prefix"`, `"2562047h"`, `"1ns"`, "[]", "{}", "[null]",
	strings.Repeat("9", 5000), `"` + strings.Repeat("a", 5000) + `"`, strings.Repeat("1e999,", 500) + "2",
	strings.Repeat("[", 2000) + strings.Repeat("]", 2000),
}

// The requests reach guards, schemas and the leader, where a panic has the status 500.
func TestMutatedBodiesFailCleanly(t *testing.T) {
	const baseAllocation, allocationPerByte = 32 << 20, 1000
	node, random := servicetest.Start(t, servicetest.Options{}), rand.New(rand.NewPCG(1, 2))
	handler := New(Config{Service: node.Service})
	statusCounts := map[int]int{}
	for round := range 2000 {
		valid := validRequests[round%len(validRequests)]
		body := valid.body
		for range random.IntN(3) {
			scalars := scalarPattern.FindAllStringIndex(body, -1)
			bounds := scalars[random.IntN(len(scalars))]
			body = body[:bounds[0]] + extremeTexts[random.IntN(len(extremeTexts))] + body[bounds[1]:]
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		request := httptest.NewRequestWithContext(ctx, "POST", valid.path, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+admin)
		response := httptest.NewRecorder()
		size := testutil.MeasureAllocation(func() { handler.ServeHTTP(response, request) })
		cancel()
		statusCounts[response.Code]++
		if response.Code == 500 || errors.Is(ctx.Err(), context.DeadlineExceeded) ||
			!json.Valid(response.Body.Bytes()) || size > baseAllocation+allocationPerByte*len(body) {
			t.Fatalf("%s %.2000s: response %d %.400s after allocating %d bytes", valid.path, body, response.Code,
				response.Body, size)
		}
	}
	if statusCounts[200] < 200 || statusCounts[422] < 10 {
		t.Errorf("statuses = %v, expected many commits and some refusals by a guard", statusCounts)
	}
}
