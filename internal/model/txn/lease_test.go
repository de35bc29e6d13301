package txn

import (
	"reflect"
	"testing"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/wire"
)

func fuzzRoundTrip[T any](f *testing.F, seed []T, appendList func([]byte, []T) []byte, read func(*wire.Reader) []T) {
	if decoded := read(wire.NewReader(appendList(nil, seed))); !reflect.DeepEqual(decoded, seed) {
		f.Fatalf("decoded = %+v, expected %+v", decoded, seed)
	}
	f.Add(appendList(nil, seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := wire.NewReader(data)
		decoded := read(reader)
		if reader.Finish() != nil {
			return
		}
		if again := read(wire.NewReader(appendList(nil, decoded))); !reflect.DeepEqual(again, decoded) {
			t.Fatalf("second decoding = %+v, expected %+v", again, decoded)
		}
	})
}

func FuzzReadLeaseQueries(f *testing.F) {
	fuzzRoundTrip(f, []LeaseQuery{{ID: -1, Token: "secret"}, {ID: 2}}, AppendLeaseQueries, ReadLeaseQueries)
}

func FuzzReadLeaseAnswers(f *testing.F) {
	fuzzRoundTrip(f, []LeaseAnswer{
		{Err: errcode.New(errcode.Forbidden, "refused")},
		{TTL: MaxLeaseTTL, Remaining: 1, Keys: [][]byte{[]byte("a")}, IDs: []int64{-1, 2}},
	}, AppendLeaseAnswers, ReadLeaseAnswers)
}
