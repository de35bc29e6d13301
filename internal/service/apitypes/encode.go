package apitypes

import (
	"encoding/base64"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Marshal returns the JSON of one of this package's types. Invalid UTF-8 in
// descriptive text becomes U+FFFD; keys and values use base64 instead. Maps are
// sorted, because the digest of an administrative change hashes the result.
func Marshal(value any) []byte {
	encoded, err := json.Marshal(value, jsontext.AllowInvalidUTF8(true), json.Deterministic(true))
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

// pieceSize is the most bytes of a value that are encoded between two calls of a SpillFunc.
const pieceSize = 3 << 9

func appendValue(buffer, value []byte, spill SpillFunc) []byte {
	if spill == nil || len(value) <= pieceSize {
		return appendBytesMember(append(buffer, ','), "value", value)
	}
	return appendSplitValue(buffer, slices.Values([][]byte{value}), spill)
}

// appendSplitValue iterates twice over the parts of a value: first to choose its encoding.
func appendSplitValue(buffer []byte, parts iter.Seq[[]byte], spill SpillFunc) []byte {
	if !isValidUTF8(parts) {
		buffer = append(buffer, `,"value_base64":"`...)
		for piece := range alignPieces(parts, func(data []byte) int { return len(data) / 3 * 3 }) {
			buffer = spill(base64.StdEncoding.AppendEncode(buffer, piece))
		}
		return append(buffer, '"')
	}
	buffer = append(buffer, `,"value":"`...)
	for piece := range alignPieces(parts, measureWholeRunes) {
		start := len(buffer)
		quoted, _ := jsontext.AppendQuote(buffer, piece) // The piece is valid UTF-8.
		buffer = spill(append(quoted[:start], quoted[start+1:len(quoted)-1]...))
	}
	return append(buffer, '"')
}

func isValidUTF8(parts iter.Seq[[]byte]) bool {
	for piece := range alignPieces(parts, measureWholeRunes) {
		if !utf8.Valid(piece) {
			return false
		}
	}
	return true
}

// measureWholeRunes returns the length of data without a final incomplete rune.
func measureWholeRunes(data []byte) int {
	for i := len(data) - 1; i >= max(0, len(data)-utf8.UTFMax); i-- {
		if utf8.RuneStart(data[i]) && !utf8.FullRune(data[i:]) {
			return i
		}
	}
	return len(data)
}

// alignPieces yields the bytes of parts in pieces of about pieceSize at most. Each but the last has the
// length that measurePiece returns for the bytes that are available.
func alignPieces(parts iter.Seq[[]byte], measurePiece func([]byte) int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var remainder []byte
		for part := range parts {
			for data := range slices.Chunk(part, pieceSize) {
				if len(remainder) > 0 {
					remainder = append(remainder, data...)
					data = remainder
				}
				length := measurePiece(data)
				if !yield(data[:length]) {
					return
				}
				remainder = append(remainder[:0], data[length:]...)
			}
		}
		yield(remainder)
	}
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
	buffer = op.appendStart(buffer)
	switch op.Kind {
	case OpPut:
		buffer = appendValue(buffer, op.Value, spill)
	case OpDeleteRange:
		buffer = appendBytesMember(append(buffer, ','), "end", op.End)
	}
	return op.appendEnd(buffer)
}

// AppendSplitPut is AppendJSON for a put whose value is the concatenation of parts, which it iterates twice.
func (op *Op) AppendSplitPut(buffer []byte, parts iter.Seq[[]byte], spill SpillFunc) []byte {
	return op.appendEnd(appendSplitValue(op.appendStart(buffer), parts, spill))
}

func (op *Op) appendStart(buffer []byte) []byte {
	buffer = appendBytesMember(append(buffer, '{'), "op", string(op.Kind))
	return appendBytesMember(append(buffer, ','), "key", op.Key)
}

func (op *Op) appendEnd(buffer []byte) []byte {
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
