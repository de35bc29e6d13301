package txn

import (
	"reflect"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

func TestEncodingKeepsTTLAndRetryFields(t *testing.T) {
	put := kv.Op{Key: []byte("a"), Value: []byte("1"), TTL: time.Hour}
	request := &Request{
		ID: "id", BaseIndex: 7, IsRetryOnly: true, Ops: []kv.Op{put, kv.ReplacePrefix(put.Key)},
		ElseOps: []kv.Op{put},
		Conditions: []Condition{
			{Keys: kv.PrefixRange([]byte("a")), Target: KeyCount, Number: 3, Value: []byte("v"), IsNumberDerived: true},
		},
	}
	reader := wire.NewReader(AppendRequest(nil, request))
	if decoded := ReadRequest(reader); reader.Finish() != nil || !reflect.DeepEqual(decoded, request) {
		t.Errorf("decoded request = %+v (error %v), expected %+v", decoded, reader.Err(), request)
	}
}
