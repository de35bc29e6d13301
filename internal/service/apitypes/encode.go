package apitypes

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Marshal returns the JSON of one of this package's types. Invalid UTF-8 in
// descriptive text becomes U+FFFD; keys and values use base64 instead.
func Marshal(value any) []byte {
	encoded, err := json.Marshal(value, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err)) // The types hold plain fields only.
	}
	return encoded
}

// appendBytesMember appends "name":"data", or its base64 form if data is not UTF-8.
func appendBytesMember[T []byte | string](buffer []byte, name string, data T) []byte {
	buffer = append(append(buffer, '"'), name...)
	if quoted, err := jsontext.AppendQuote(append(buffer, `":`...), data); err == nil {
		return quoted
	}
	return append(base64.StdEncoding.AppendEncode(append(buffer, `_base64":"`...), []byte(data)), '"')
}

func appendExpiry(buffer []byte, expiresAt time.Time) []byte {
	if expiresAt.IsZero() {
		return buffer
	}
	return append(expiresAt.UTC().AppendFormat(append(buffer, `,"expires_at":"`...), time.RFC3339Nano), '"')
}

// SpillFunc takes the output so far and returns the buffer to continue with. It
// lets a server send a large value without holding its whole encoding, which can
// be six times its size.
type SpillFunc func(buffer []byte) []byte

func appendValue(buffer, value []byte, spill SpillFunc) []byte {
	const pieceSize = 48 << 10 // A multiple of 3, so that base64 pieces concatenate.
	if spill == nil || len(value) <= pieceSize {
		return appendBytesMember(append(buffer, ','), "value", value)
	}
	if !utf8.Valid(value) {
		buffer = append(buffer, `,"value_base64":"`...)
		for piece := range slices.Chunk(value, pieceSize) {
			buffer = spill(base64.StdEncoding.AppendEncode(buffer, piece))
		}
		return append(buffer, '"')
	}
	buffer = append(buffer, `,"value":"`...)
	for len(value) > 0 {
		length, start := min(pieceSize, len(value)), len(buffer)
		for length < len(value) && !utf8.RuneStart(value[length]) {
			length--
		}
		quoted, _ := jsontext.AppendQuote(buffer, value[:length]) // The piece is valid UTF-8.
		buffer, value = spill(append(quoted[:start], quoted[start+1:len(quoted)-1]...)), value[length:]
	}
	return append(buffer, '"')
}

// AppendItem appends the JSON of an Item with these fields, without allocating.
func AppendItem[T []byte | string](buffer []byte, key T, value []byte, modIndex uint64, expiresAt time.Time) []byte {
	return StreamItem(buffer, key, value, modIndex, expiresAt, nil)
}

// StreamItem is AppendItem with a SpillFunc.
func StreamItem[T []byte | string](
	buffer []byte, key T, value []byte, modIndex uint64, expiresAt time.Time, spill SpillFunc,
) []byte {
	buffer = appendValue(appendBytesMember(append(buffer, '{'), "key", key), value, spill)
	if modIndex != 0 {
		buffer = strconv.AppendUint(append(buffer, `,"mod_index":`...), modIndex, 10)
	}
	return append(appendExpiry(buffer, expiresAt), '}')
}

// MarshalJSON implements json.Marshaler.
func (i Item) MarshalJSON() ([]byte, error) {
	return AppendItem(nil, i.Key, i.Value, i.ModIndex, i.ExpiresAt), nil
}

// AppendJSON appends the JSON of op. spill may be nil.
func (op *Op) AppendJSON(buffer []byte, spill SpillFunc) []byte {
	buffer = appendBytesMember(append(buffer, '{'), "op", string(op.Kind))
	buffer = appendBytesMember(append(buffer, ','), "key", op.Key)
	switch op.Kind {
	case OpPut:
		buffer = appendValue(buffer, op.Value, spill)
	case OpDeleteRange:
		buffer = appendBytesMember(append(buffer, ','), "end", op.End)
	}
	if op.TTL != 0 {
		buffer = append(append(append(buffer, `,"ttl":"`...), op.TTL.String()...), '"')
	}
	return append(appendExpiry(buffer, op.ExpiresAt), '}')
}

// MarshalJSON implements json.Marshaler.
func (op Op) MarshalJSON() ([]byte, error) { return op.AppendJSON(nil, nil), nil }

// MarshalJSON implements json.Marshaler.
func (c Condition) MarshalJSON() ([]byte, error) {
	if c.UnchangedSince == 0 && c.Prefix == "" {
		return fmt.Appendf(appendBytesMember([]byte{'{'}, "key", c.Key), `,"mod_index":%d}`, c.ModIndex), nil
	}
	buffer := fmt.Appendf(appendBytesMember([]byte{'{'}, "prefix", c.Prefix), `,"unchanged_since":%d`, c.UnchangedSince)
	if c.KeyCount != nil {
		buffer = fmt.Appendf(buffer, `,"key_count":%d`, *c.KeyCount)
	}
	return append(buffer, '}'), nil
}

// EncodeTxn returns the JSON of t. It is faster than Marshal for many operations.
func EncodeTxn(t Txn) []byte {
	const opOverhead = 48
	ops, size := t.Ops, 0
	for i := range ops {
		size += len(ops[i].Key) + len(ops[i].Value) + opOverhead
	}
	t.Ops = nil
	buffer := Marshal(t)
	buffer = slices.Grow(buffer[:len(buffer)-1], size+size/8)
	if len(buffer) > 1 {
		buffer = append(buffer, ',')
	}
	buffer = append(buffer, `"ops":[`...)
	for i := range ops {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		buffer = ops[i].AppendJSON(buffer, nil)
	}
	return append(buffer, "]}"...)
}
