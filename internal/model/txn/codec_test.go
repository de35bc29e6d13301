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

func buildIntentRequest() *Request {
	return &Request{
		Ops: []kv.Op{{Key: []byte("r/a"), Value: []byte("1"), ExpiresAt: 5000}}, CountsSkipped: true,
		Publication: &Publication{Prefix: []byte("r/"), Intent: &Intent{
			Target: "7", OmittedIndex: 1, OmittedHash: 2,
			Confirmed: Confirmation{All: true, Loss: true, AddedIndex: 3, RestoredIndex: 4},
			PastState: &PastState{
				Items: []PastItem{{IsHidden: true, Item: kv.Item{
					Key: []byte("r/b"), Value: []byte("2"), ModIndex: 5, ExpiresAt: 6,
					ElapsedDeadline: 7, IsPublished: true,
				}}},
				OmittedCount: 8,
			},
		}},
	}
}

func TestIntentIsEncodedAndOnlyItsClientPartIsInTheDigest(t *testing.T) {
	request := buildIntentRequest()
	reader := wire.NewReader(AppendRequest(nil, request))
	decoded := ReadRequest(reader)
	if reader.Finish() != nil || !reflect.DeepEqual(decoded, request) {
		t.Fatalf("decoded request = %+v (error %v), expected %+v", decoded, reader.Err(), request)
	}
	intent := decoded.GetIntent()
	if intent.Confirmed, intent.PastState = (Confirmation{}), nil; decoded.Digest() != request.Digest() {
		t.Error("the confirmation or the past state changes the digest")
	}
	if intent.Target = "8"; decoded.Digest() == request.Digest() {
		t.Error("the target does not change the digest")
	}
}
