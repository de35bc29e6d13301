package txn

import (
	"reflect"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
	"github.com/hulvane/epilog/internal/model/wire"
)

func TestConditionHolds(t *testing.T) {
	first, second := kv.Op{Key: []byte("p/a"), Value: []byte("x")}, kv.Op{Key: []byte("p/b")}
	state := kvtest.Model{}.ApplyOps(2, []kv.Op{first, second}).ApplyOps(5, []kv.Op{first})
	key, absent, prefix := kv.KeyRange(first.Key), kv.KeyRange([]byte("q")), kv.PrefixRange([]byte("p/"))
	tests := []struct {
		name      string
		condition Condition
		expected  bool
	}{
		{"current mod index", Condition{Keys: key, Number: 5}, true},
		{"old mod index", Condition{Keys: key, Number: 2}, false},
		{"existing key as absent", Condition{Keys: key}, false},
		{"absent key", Condition{Keys: absent}, true},
		{"create index", Condition{Keys: key, Target: CreateIndex, Number: 2}, true},
		{"version", Condition{Keys: key, Target: Version, Comparison: Greater, Number: 1}, true},
		{"value", Condition{Keys: key, Target: Value, Value: []byte("x")}, true},
		{
			"value of absent key", Condition{Keys: absent, Target: Value, Comparison: NotEqual, Value: []byte("x")},
			false,
		},
		{"unchanged prefix", Condition{Keys: prefix, Comparison: Less, Number: 6}, true},
		{"changed prefix", Condition{Keys: prefix, Comparison: Less, Number: 5}, false},
		{"key count", Condition{Keys: prefix, Target: KeyCount, Number: 2}, true},
		{"key count after a delete", Condition{Keys: prefix, Target: KeyCount, Number: 3}, false},
	}
	for _, test := range tests {
		if actual := test.condition.Holds(state); actual != test.expected {
			t.Errorf("%s: Holds = %v, expected %v", test.name, actual, test.expected)
		}
	}
}

func TestValidateEnforcesLimits(t *testing.T) {
	largest := kv.Op{Key: make([]byte, kv.MaxKeySize), Value: make([]byte, kv.MaxValueSize, kv.MaxValueSize+1)}
	tests := []struct {
		name     string
		request  Request
		expected errcode.Code
	}{
		{"at the limits", Request{Ops: []kv.Op{largest}}, ""},
		{"empty key", Request{ElseOps: []kv.Op{{}}}, errcode.InvalidRequest},
		{"negative ttl", Request{Ops: []kv.Op{{Key: []byte("a"), TTL: -1}}}, errcode.InvalidRequest},
		{"two expiries", Request{Ops: []kv.Op{{Key: []byte("a"), ExpiresAt: 1, TTL: 1}}}, errcode.InvalidRequest},
		{"else deadline", Request{ElseOps: []kv.Op{{Key: []byte("a"), ExpiresAt: 1}}}, errcode.InvalidRequest},
		{"long key", Request{Ops: []kv.Op{{Key: make([]byte, kv.MaxKeySize+1)}}}, errcode.TooLarge},
		{"long value", Request{Ops: []kv.Op{{Key: []byte("a"), Value: append(largest.Value, 0)}}}, errcode.TooLarge},
		{"long ID", Request{ID: strings.Repeat("a", MaxIDSize+1)}, errcode.TooLarge},
	}
	for _, test := range tests {
		if actual := errcode.Of(test.request.Validate()); actual != test.expected {
			t.Errorf("%s: code = %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func FuzzReadRequest(f *testing.F) {
	f.Add(AppendRequest(nil, buildIntentRequest()))
	f.Add(AppendRequest(nil, &Request{Lease: &LeaseChange{ID: -1, TTL: MinLeaseTTL}, Ops: []kv.Op{{LeaseID: 7}}}))
	f.Add(AppendRequest(nil, &Request{
		ID: "id", Token: "secret", Conditions: []Condition{RequireModIndex(kv.User, []byte("a"), 3)},
		Ops: []kv.Op{{Key: []byte("a"), Value: []byte("b")}}, ElseOps: []kv.Op{kv.DeletePrefix(kv.System, []byte("c"))},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := wire.NewReader(data)
		request := ReadRequest(reader)
		if reader.Finish() != nil {
			return
		}
		again := ReadRequest(wire.NewReader(AppendRequest(nil, request)))
		if !reflect.DeepEqual(again, request) || again.Digest() != request.Digest() {
			t.Fatalf("second decoding = %+v, expected %+v", again, request)
		}
	})
}
