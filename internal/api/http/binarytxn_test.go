package http

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
)

var sampleBinaryTxn = apitypes.Txn{
	Message: "move to pool b", RuleSet: &apitypes.Publication{Prefix: "routes/", Complete: true},
	Ops: []apitypes.Op{
		{Kind: apitypes.OpPut, Key: "routes/a", Value: []byte("\"\n\xff"), TTL: time.Minute},
		{Kind: apitypes.OpPut, Key: "routes/\xff", Value: []byte("1"), ExpiresAt: time.Unix(2e9, 1234)},
		{Kind: apitypes.OpPut, Key: "routes/b", Value: bytes.Repeat([]byte("v"), 100_000), ExpiresAt: time.Unix(-1, 0)},
		{Kind: apitypes.OpDelete, Key: "routes/c"},
	},
}

// The digest of a request must not depend on its format, or a retry in the other one would be refused.
func TestBinaryTxnDecodesLikeJSON(t *testing.T) {
	text, body := apitypes.EncodeTxn(sampleBinaryTxn), apitypes.EncodeBinaryTxn(sampleBinaryTxn)
	expected, expectedOps, err := decodeTxn(bytes.NewReader(text), int64(len(text)), acceptSize)
	if err != nil {
		t.Fatal(err)
	}
	for _, bodySize := range []int64{int64(len(body)), -1} {
		reservedSize := 0
		actual, ops, err := decodeBinaryTxn(bytes.NewReader(body), bodySize, func(size int) error {
			reservedSize = max(reservedSize, size)
			return nil
		})
		if err != nil || !reflect.DeepEqual(actual, expected) || !reflect.DeepEqual(ops, expectedOps) {
			t.Errorf("decoded %+v with %.200v, %v, expected %+v with %.200v", actual, ops, err, expected, expectedOps)
		}
		if neededSize := kv.SumSizes(ops) + len(ops)*budget.OpMemory; reservedSize < neededSize {
			t.Errorf("reserved %d bytes, expected at least %d", reservedSize, neededSize)
		}
	}
}

func TestInvalidBinaryTxnIsRefused(t *testing.T) {
	valid, header := apitypes.EncodeBinaryTxn(sampleBinaryTxn), wire.AppendBytes([]byte{0}, `{"ops":[]}`)
	buildBody := func(numbers ...uint64) []byte { return wire.AppendUvarints(bytes.Clone(header), numbers...) }
	for _, test := range []struct {
		name     string
		body     []byte
		code     errcode.Code
		expected string
	}{
		{"JSON", []byte(`{"ops":[]}`), errcode.InvalidRequest, "does not start with 0"},
		{"truncated", valid[:len(valid)-1], errcode.InvalidRequest, "ops[3]"},
		{"trailing byte", append(bytes.Clone(valid), 0), errcode.InvalidRequest, "follow the last"},
		{"unknown kind", buildBody(1, 2, 1, 'k'), errcode.InvalidRequest, "neither 0 nor 1"},
		{"empty key", buildBody(1, 1, 0), errcode.InvalidRequest, "key is empty"},
		{"negative ttl", buildBody(1, 0, 1, 'k', 0, 1<<63, 0), errcode.InvalidRequest, "ttl"},
		{"count beyond the body", buildBody(1000), errcode.InvalidRequest, "unexpected EOF"},
		{"operation count", buildBody(kv.MaxTransactionOps + 1), errcode.TooLarge, "operation count"},
		{"value size", buildBody(1, 0, 1, 'k', kv.MaxValueSize+1), errcode.TooLarge, "value size"},
		{
			"operation in the JSON", append(wire.AppendBytes([]byte{0}, `{"ops":[{"op":"delete","key":"k"}]}`), 0),
			errcode.InvalidRequest, "empty array",
		},
	} {
		_, _, err := decodeBinaryTxn(bytes.NewReader(test.body), int64(len(test.body)), acceptSize)
		if errcode.Of(err) != test.code || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error = %v, expected %s with %q", test.name, err, test.code, test.expected)
		}
	}
}

func FuzzDecodeBinaryTxn(f *testing.F) {
	f.Add(apitypes.EncodeBinaryTxn(apitypes.Txn{Ops: sampleBinaryTxn.Ops[:2]}))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, ops, err := decodeBinaryTxn(bytes.NewReader(body), int64(len(body)), acceptSize)
		if errcode.Of(err) == errcode.Internal || err == nil && kv.SumSizes(ops) > len(body) {
			t.Fatalf("decoded %d bytes of operations from %d bytes: %v", kv.SumSizes(ops), len(body), err)
		}
	})
}
