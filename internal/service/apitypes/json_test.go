package apitypes

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"
)

func FuzzTxnRoundTrip(f *testing.F) {
	f.Add("a/b", []byte(`{"x": "é\n"}`))
	f.Add("\xff\x00", []byte{0xc3})
	f.Add("", []byte{})
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		expected := Txn{
			Message: "why", KeepVersions: new(""),
			Conditions: []Condition{{Key: key}, {Prefix: key, UnchangedSince: 7, KeyCount: new(uint64(0))}},
			Ops: []Op{
				{Kind: OpPut, Key: key, Value: append([]byte{}, value...), TTL: time.Microsecond},
				{Kind: OpDeleteRange, End: key},
			},
		}
		var actual Txn
		if err := json.Unmarshal(EncodeTxn(expected), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v, %v, expected %+v", actual, err, expected)
		}
	})
}

func TestStreamItemEqualsAppendItem(t *testing.T) {
	for _, unit := range []string{"a", "€\"\x00😀", "\xff\x01"} {
		value := bytes.Repeat([]byte(unit), 100_001)
		var streamed []byte
		rest := StreamItem(nil, "key", value, 3, time.Unix(5, 0), func(buffer []byte) []byte {
			streamed = append(streamed, buffer...)
			return buffer[:0]
		})
		if len(streamed) == 0 ||
			!bytes.Equal(append(streamed, rest...), AppendItem(nil, "key", value, 3, time.Unix(5, 0))) {
			t.Errorf("a value of %q is not streamed, or differs when streamed", unit)
		}
	}
}

func TestIsLoopbackHost(t *testing.T) {
	for host, expected := range map[string]bool{
		"localhost": true, "LOCALHOST:80": true, "127.0.0.2:7100": true, "[::1]": true, "[::1]:7100": true,
		"": false, "0.0.0.0:7100": false, "localhost.example.invalid": false, "127.0.0.1.example.invalid:7100": false,
	} {
		if actual := IsLoopbackHost(host); actual != expected {
			t.Errorf("IsLoopbackHost(%q) = %t, expected %t", host, actual, expected)
		}
	}
}

func TestSplitPutEqualsWholePut(t *testing.T) {
	text := bytes.Repeat([]byte("€\"\x00😀a"), 10_000)
	for _, value := range [][]byte{text, append(text[:len(text):len(text)], 0xe2, 0x82), text[1:], {}} {
		for _, partSize := range []int{1, 2, 7, pieceSize + 1, len(text)} {
			op := Op{Kind: OpPut, Key: "key", Value: value, ExpiresAt: time.Unix(5, 0)}
			actual := op.AppendSplitPut(nil, slices.Chunk(value, partSize), func(data []byte) []byte { return data })
			if !bytes.Equal(actual, op.AppendJSON(nil, nil)) {
				t.Errorf("a value of %d bytes differs when it is encoded in parts of %d", len(value), partSize)
			}
		}
	}
}
