package apitypes

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
)

func encodeBinaryPage(page Page) []byte {
	encoded := AppendBinaryPageStart(nil, page.Index)
	for _, item := range page.Items {
		stored := kv.Item{Key: []byte(item.Key), Value: item.Value, ModIndex: item.ModIndex}
		if !item.ExpiresAt.IsZero() {
			stored.ExpiresAt = item.ExpiresAt.UnixNano()
		}
		encoded = StreamBinaryItem(encoded, &stored, func(buffer []byte) []byte { return buffer })
	}
	return AppendBinaryPageEnd(encoded, page.Cursor)
}

func FuzzBinaryPage(f *testing.F) {
	page := Page{Index: 300, Cursor: "next", Items: []Item{
		{Key: "\xff", Value: []byte{}, ModIndex: 2},
		{Key: "b", Value: []byte(`"\`), ModIndex: 300, ExpiresAt: time.Unix(1e9, 1).UTC()},
	}}
	encoded := encodeBinaryPage(page)
	for size := range len(encoded) + 1 {
		decoded, err := ReadBinaryPage(bytes.NewReader(encoded[:size]))
		if (err == nil) != (size == len(encoded)) || err == nil && !reflect.DeepEqual(decoded, page) {
			f.Errorf("the first %d of %d bytes decode as %+v, %v", size, len(encoded), decoded, err)
		}
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, err := ReadBinaryPage(bytes.NewReader(input))
		if err != nil {
			return
		}
		again, err := ReadBinaryPage(bytes.NewReader(encodeBinaryPage(decoded)))
		if !reflect.DeepEqual(again, decoded) {
			t.Errorf("page = %+v, %v after a round trip, expected %+v", again, err, decoded)
		}
	})
}
