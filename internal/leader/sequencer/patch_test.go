package sequencer

import (
	"reflect"
	"testing"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
)

func TestPatchNeverCorrectsUserKeysOrForeignRecords(t *testing.T) {
	put := blocktest.Put
	putRecord := func(key, value string) kv.Op {
		return kv.Op{Space: kv.System, Key: []byte(key), Value: []byte(value)}
	}
	deleteKey := func(space kv.Space, key string) kv.Op {
		return kv.Op{Kind: kv.Delete, Space: space, Key: []byte(key)}
	}
	state := kvtest.Model{}.ApplyOps(1, []kv.Op{put("existing", "0"), putRecord("existing", "0")})
	for _, test := range []struct {
		name                      string
		staged, desired, expected []kv.Op // A nil expected means that no patch is possible.
	}{
		{"added key", []kv.Op{put("b", "1")}, []kv.Op{put("a", "1"), put("b", "1")}, []kv.Op{put("a", "1")}},
		{"changed record", []kv.Op{putRecord("a", "1")}, []kv.Op{putRecord("a", "2")}, []kv.Op{putRecord("a", "2")}},
		{"obsolete record", []kv.Op{putRecord("a", "1")}, nil, []kv.Op{deleteKey(kv.System, "a")}},
		{"key deleted meanwhile", []kv.Op{deleteKey(kv.User, "a")}, []kv.Op{put("b", "1")}, []kv.Op{put("b", "1")}},
		{"changed key", []kv.Op{put("a", "1")}, []kv.Op{put("a", "2")}, nil},
		{"obsolete put", []kv.Op{put("a", "1")}, nil, nil},
		{"obsolete delete", []kv.Op{deleteKey(kv.User, "existing")}, nil, nil},
		{"foreign record", []kv.Op{putRecord("existing", "1")}, nil, nil},
		{"staged range", []kv.Op{kv.DeletePrefix(kv.User, []byte("a"))}, nil, nil},
		{"desired range", []kv.Op{put("b", "1")}, []kv.Op{kv.DeletePrefix(kv.User, nil), put("b", "1")}, nil},
	} {
		patch, isPossible := buildPatch(test.staged, test.desired, func(op *kv.Op) ([]kv.Op, bool) {
			return buildRevertOps(state, op)
		})
		if isPossible != (test.expected != nil) || !reflect.DeepEqual(patch, test.expected) {
			t.Errorf("%s: patch = %v, %t, expected %v", test.name, patch, isPossible, test.expected)
		}
	}
}
