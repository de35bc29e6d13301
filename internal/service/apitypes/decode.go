package apitypes

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// memberSet is a set of the JSON object members of Item, Op and Condition.
type memberSet uint16

const (
	memberOp memberSet = 1 << iota
	memberKey
	memberValue
	memberEnd
	memberPrefix
	memberTTL
	memberExpiresAt
	memberModIndex
	memberUnchangedSince
	memberKeyCount
)

// record holds the union of the members of Item, Op and Condition. These are
// decoded without reflection because one body can hold a million of them.
type record struct {
	present                            memberSet
	kind                               OpKind
	key, end, prefix                   string
	value                              []byte
	ttl                                time.Duration
	expiresAt                          time.Time
	modIndex, unchangedSince, keyCount uint64
}

// decode skips an unknown member only if isLenient. Skipping keeps each name within it, so a
// request could take many times its size.
func (r *record) decode(decoder *jsontext.Decoder, isLenient bool) error {
	if token, err := decoder.ReadToken(); err != nil {
		return err
	} else if token.Kind() != '{' {
		return errors.New("expected an object")
	}
	for decoder.PeekKind() != '}' {
		name, err := readBytes(decoder, false)
		if err != nil {
			return err
		}
		member, isBase64 := findMember(name)
		if r.present&member != 0 {
			return fmt.Errorf("member %q repeats an earlier member", name)
		}
		if member == 0 && !isLenient {
			return fmt.Errorf("unknown member %.64q", name)
		}
		r.present |= member
		if err := r.decodeMember(decoder, member, isBase64); err != nil {
			return err
		}
	}
	_, err := decoder.ReadToken()
	return err
}

func findMember(name []byte) (member memberSet, isBase64 bool) {
	switch string(name) {
	case "op":
		member = memberOp
	case "key", "key_base64":
		member = memberKey
	case "value", "value_base64":
		member = memberValue
	case "end", "end_base64":
		member = memberEnd
	case "prefix", "prefix_base64":
		member = memberPrefix
	case "ttl":
		member = memberTTL
	case "expires_at":
		member = memberExpiresAt
	case "mod_index":
		member = memberModIndex
	case "unchanged_since":
		member = memberUnchangedSince
	case "key_count":
		member = memberKeyCount
	}
	return member, bytes.HasSuffix(name, []byte("_base64"))
}

func (r *record) decodeMember(decoder *jsontext.Decoder, member memberSet, isBase64 bool) (err error) {
	switch member {
	case 0:
		err = decoder.SkipValue()
	case memberModIndex:
		r.modIndex, err = readUint(decoder)
	case memberUnchangedSince:
		r.unchangedSince, err = readUint(decoder)
	case memberKeyCount:
		r.keyCount, err = readUint(decoder)
	case memberValue:
		r.value, err = readValue(decoder, isBase64)
	default:
		var text []byte
		if text, err = readBytes(decoder, isBase64); err == nil {
			err = r.setText(member, text)
		}
	}
	return err
}

func (r *record) setText(member memberSet, text []byte) (err error) {
	switch member {
	case memberOp:
		r.kind = OpPut
		if string(text) != string(OpPut) { // The common kind needs no allocation.
			r.kind = OpKind(text)
		}
	case memberKey:
		r.key = string(text)
	case memberEnd:
		r.end = string(text)
	case memberPrefix:
		r.prefix = string(text)
	case memberTTL:
		if r.ttl, err = time.ParseDuration(string(text)); err != nil || r.ttl <= 0 {
			return fmt.Errorf("ttl is %.64q, expected a positive duration such as \"30s\"", text)
		}
	case memberExpiresAt:
		if r.expiresAt, err = time.Parse(time.RFC3339Nano, string(text)); err != nil {
			return fmt.Errorf("expires_at is %.64q, expected an RFC 3339 time", text)
		}
	}
	return nil
}

// readBytes reads a string. The result is valid until the decoder's next call.
func readBytes(decoder *jsontext.Decoder, isBase64 bool) ([]byte, error) {
	text, _, err := readString(decoder, isBase64)
	return text, err
}

// readValue reads a string into memory of its own. The result is not nil.
func readValue(decoder *jsontext.Decoder, isBase64 bool) ([]byte, error) {
	text, isCopy, err := readString(decoder, isBase64)
	if !isCopy {
		text = bytes.Clone(text)
	}
	return text, err
}

func readString(decoder *jsontext.Decoder, isBase64 bool) (text []byte, isCopy bool, err error) {
	quoted, err := readScalar(decoder)
	if err != nil {
		return nil, false, err
	}
	if quoted[0] != '"' {
		return nil, false, errors.New("expected a string")
	}
	text = quoted[1 : len(quoted)-1]
	isCopy = bytes.IndexByte(text, '\\') >= 0
	if isCopy {
		text, err = jsontext.AppendUnquote(make([]byte, 0, len(text)), quoted)
	}
	if isBase64 && err == nil {
		text, err = base64.StdEncoding.AppendDecode([]byte{}, text)
	}
	return text, isCopy || isBase64, err
}

// readScalar reads the next value. For an object or an array, which may be large, it returns only
// the opening bracket, and the caller must fail.
func readScalar(decoder *jsontext.Decoder) (jsontext.Value, error) {
	if kind := decoder.PeekKind(); kind == '{' || kind == '[' {
		return jsontext.Value{byte(kind)}, nil
	}
	return decoder.ReadValue()
}

func readUint(decoder *jsontext.Decoder) (uint64, error) {
	text, err := readScalar(decoder)
	if err != nil {
		return 0, err
	}
	number, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return 0, errors.New("expected an unsigned integer")
	}
	return number, nil
}

// checkMembers fails unless r has every required member and otherwise only
// optional ones. expected describes them.
func (r *record) checkMembers(required, optional memberSet, expected string) error {
	if r.present&^optional != required {
		return errors.New(expected)
	}
	return nil
}

// UnmarshalJSONFrom decodes an item and ignores unknown members.
func (i *Item) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	var r record
	if err := r.decode(decoder, true); err != nil {
		return err
	}
	if r.present&memberKey == 0 || r.present&memberValue == 0 {
		return errors.New(`an item needs "key" and "value"`)
	}
	*i = Item{Key: r.key, Value: r.value, ModIndex: r.modIndex, ExpiresAt: r.expiresAt}
	return nil
}

// UnmarshalJSONFrom decodes an operation strictly: an omitted key must not
// delete every key, nor a misspelled value store an empty one.
func (op *Op) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	var r record
	if err := r.decode(decoder, false); err != nil {
		return err
	}
	*op = Op{Kind: r.kind, Key: r.key, Value: r.value, End: r.end, TTL: r.ttl, ExpiresAt: r.expiresAt}
	switch r.kind {
	case OpPut:
		return r.checkMembers(memberOp|memberKey|memberValue, memberTTL|memberExpiresAt,
			`a put takes "key", "value" and optionally "ttl"`)
	case OpDelete, OpDeletePrefix, OpReplacePrefix:
		return r.checkMembers(memberOp|memberKey, 0,
			`delete, delete_prefix and replace_prefix take "key" and nothing else`)
	case OpDeleteRange:
		return r.checkMembers(memberOp|memberKey|memberEnd, 0, `delete_range takes "key" and "end"`)
	default:
		return fmt.Errorf(`op is %.64q, expected "put", "delete", "delete_prefix" or "replace_prefix"`, r.kind)
	}
}

// UnmarshalJSONFrom decodes a condition strictly.
func (c *Condition) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	const expected = `a condition takes "key" and "mod_index", or "prefix", a positive "unchanged_since" and optionally "key_count"`
	var r record
	if err := r.decode(decoder, false); err != nil {
		return err
	}
	*c = Condition{Key: r.key, ModIndex: r.modIndex, Prefix: r.prefix, UnchangedSince: r.unchangedSince}
	if r.unchangedSince == 0 {
		return r.checkMembers(memberKey|memberModIndex, 0, expected)
	}
	if r.present&memberKeyCount != 0 {
		c.KeyCount = new(r.keyCount)
	}
	return r.checkMembers(memberPrefix|memberUnchangedSince, memberKeyCount, expected)
}

// UnmarshalJSON implements encoding/json.Unmarshaler.
func (i *Item) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, i) }

// UnmarshalJSON implements encoding/json.Unmarshaler.
func (op *Op) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, op) }

// UnmarshalJSON implements encoding/json.Unmarshaler.
func (c *Condition) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, c) }
