package etcd

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

var (
	randomBytes = slices.Concat(slices.Repeat([]string{"a", "b", "c", "g/a", "\x00"}, 4), []string{
		"", "\xff", `{"weight": 1e9999999}`, strings.Repeat("a", 4096), strings.Repeat("[", 4097),
	})
	randomNumbers = []int64{-1 << 63, -1, 1, 2, 3, 1<<63 - 1}
)

// fillRandomly sets the key of message and a few of its other fields. depth bounds the nested messages.
func fillRandomly(random *rand.Rand, message protoreflect.Message, depth int) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		switch kind := field.Kind(); {
		case field.IsList():
			for range random.IntN(max(depth, 1)) {
				fillRandomly(random, message.Mutable(field).List().AppendMutable().Message(), depth-1)
			}
		case kind == protoreflect.MessageKind:
			if i == 0 || random.IntN(i+1) == 0 { // Each member of the union is equally likely to be the last.
				fillRandomly(random, message.Mutable(field).Message(), depth)
			}
		case field.Name() == "key" || kind == protoreflect.BytesKind && random.IntN(2) == 0:
			message.Set(field, protoreflect.ValueOfBytes([]byte(randomBytes[random.IntN(len(randomBytes))])))
		case random.IntN(8) != 0:
		case kind == protoreflect.BoolKind:
			message.Set(field, protoreflect.ValueOfBool(true))
		case kind == protoreflect.EnumKind:
			message.Set(field, protoreflect.ValueOfEnum(protoreflect.EnumNumber(random.IntN(7)-1)))
		case kind == protoreflect.Int64Kind:
			message.Set(field, protoreflect.ValueOfInt64(randomNumbers[random.IntN(len(randomNumbers))]))
		}
	}
}

// The requests reach a schema guard and the leader, where a panic has the status 500.
func TestRandomRequestsFailCleanly(t *testing.T) {
	const baseAllocation, allocationPerByte = 32 << 20, 1000
	f, random := startLoopbackServer(t), rand.New(rand.NewPCG(1, 2))
	f.putKeys(1, "a", "b", "c")
	f.CommitOps(system.Guards.Put("g/", system.Guard{Schema: `{"properties": {"weight": {"minimum": 0}}}`}))
	statusCounts := map[int]int{}
	for range 300 {
		for _, call := range []struct {
			path    string
			request proto.Message
		}{
			{"range", &pb.RangeRequest{}},
			{"rangestream", &pb.RangeRequest{}},
			{"put", &pb.PutRequest{}},
			{"deleterange", &pb.DeleteRangeRequest{}},
			{"txn", &pb.TxnRequest{}},
		} {
			fillRandomly(random, call.request.ProtoReflect(), 3)
			body, err := protojson.Marshal(call.request)
			requireError(t, err, nil)
			var status int
			var text string
			size := testutil.MeasureAllocation(func() {
				response := f.callGateway(f.ctx, "POST", "/v3/kv/"+call.path, servicetest.AdminToken, string(body))
				status, text = response.Code, response.Body.String()
			})
			statusCounts[status]++
			firstLine, _, _ := strings.Cut(text, "\n")
			if status == http.StatusInternalServerError || f.ctx.Err() != nil || !json.Valid([]byte(firstLine)) ||
				size > baseAllocation+allocationPerByte*len(body) {
				t.Fatalf("%s %.2000s: response %d %.400s after allocating %d bytes", call.path, body, status, text,
					size)
			}
		}
	}
	if statusCounts[http.StatusOK] < 500 || statusCounts[http.StatusBadRequest] < 100 {
		t.Errorf("statuses = %v, expected many successes and many refusals", statusCounts)
	}
}
