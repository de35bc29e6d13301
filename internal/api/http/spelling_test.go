package http

import (
	"net/http"
	"testing"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestMisspelledAddressIsRefusedUnlessKeysAreExact(t *testing.T) {
	f := newFixture(t)
	f.expectResponse(admin, "PUT /v1/kv/block/::ffff:192.0.2.7 1", 400, "lookups spell 192.0.2.7")
	const ops = `"ops":[{"op":"put","key":"block/a","value":""},{"op":"put","key":"block/10.1.2.3/24","value":""}]`
	f.expectResponse(admin, "POST /v1/txn {"+ops+"}", 400, "lookups spell 10.1.2.0/24")
	f.expectResponse(admin, `POST /v1/txn {"rule_set":{"prefix":"block/"},`+ops+"}", 400, "lookups spell 10.1.2.0/24")
	f.expectResponse("", "GET /v1/scan", 200, `"items":[]`)

	f.sendWithHeaders("PUT", "/v1/kv/block/2001:DB8::1", "exact", http.Header{apitypes.HeaderExactKeys: {"true"}})
	f.expectResponse("", "GET /v1/kv/block/2001:DB8::1", 200, "exact")
	f.expectResponse("", "GET /v1/kv/block/2001:db8::1", 404, "")
	f.expectResponse(admin, "DELETE /v1/kv/block/2001:DB8::1", 200, "")
	f.expectResponse("", "GET /v1/scan", 200, `"items":[]`)

	f.expectResponse(admin, `POST /v1/guards {"prefix":"eth0/","exact_keys":true}`, 200, "")
	f.expectResponse(admin, "PUT /v1/kv/eth0/10.1.2.3/24 1", 200, "")
	f.expectResponse(admin, "PUT /v1/kv/eth1/10.1.2.3/24 1", 400, `--prefix \"eth1/\" --exact-keys`)
}
