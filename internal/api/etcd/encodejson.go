package etcd

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/watch"
)

// jsonEncoding is the encoding of the gateway: protobuf's JSON mapping, with the field
// names of the .proto files and without white space.
type jsonEncoding struct{}

func (jsonEncoding) encodeMessage(message proto.Message) ([]byte, error) {
	text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
	var compact bytes.Buffer
	if err == nil {
		err = json.Compact(&compact, text)
	}
	if err != nil {
		return nil, fmt.Errorf("encode the response: %w", err)
	}
	return compact.Bytes(), nil
}

// encodeResponse encodes a large message field by field, because encodeMessage takes several times its result.
func (e jsonEncoding) encodeResponse(message proto.Message) ([][]byte, error) {
	var parts jsonParts
	err := e.writeMessage(&parts, message.ProtoReflect())
	return parts, err
}

// jsonParts is a text in parts of about chunkSize bytes.
type jsonParts [][]byte

// write may retain and extend text.
func (p *jsonParts) write(text []byte) {
	if last := len(*p) - 1; last >= 0 && len((*p)[last])+len(text) <= chunkSize {
		(*p)[last] = append((*p)[last], text...)
	} else {
		*p = append(*p, text)
	}
}

func (e jsonEncoding) writeMessage(parts *jsonParts, message protoreflect.Message) error {
	if proto.Size(message.Interface()) <= chunkSize {
		text, err := e.encodeMessage(message.Interface())
		parts.write(text)
		return err
	}
	separator, fields := byte('{'), message.Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); message.Has(field) {
			parts.write([]byte{separator})
			if err := e.writeField(parts, message, field); err != nil {
				return err
			}
			separator = ','
		}
	}
	parts.write([]byte("}"))
	return nil
}

// writeField writes the name and the value of a field that is set. No response has a map.
func (e jsonEncoding) writeField(
	parts *jsonParts, message protoreflect.Message, field protoreflect.FieldDescriptor,
) error {
	value := message.Get(field)
	if field.Message() == nil {
		single := message.New()
		single.Set(field, value)
		text, err := e.encodeOpenObject(single.Interface())
		parts.write(bytes.TrimPrefix(text, []byte("{")))
		return err
	}
	parts.write(fmt.Appendf(nil, "%q:", field.Name()))
	if !field.IsList() {
		return e.writeMessage(parts, value.Message())
	}
	separator := byte('[')
	for i := range value.List().Len() {
		parts.write([]byte{separator})
		if err := e.writeMessage(parts, value.List().Get(i).Message()); err != nil {
			return err
		}
		separator = ','
	}
	parts.write([]byte("]"))
	return nil
}

// encodeOpenObject encodes a message with at least one field, without the closing brace.
func (e jsonEncoding) encodeOpenObject(message proto.Message) ([]byte, error) {
	text, err := e.encodeMessage(message)
	return bytes.TrimSuffix(text, []byte("}")), err
}

func (e jsonEncoding) encodeRange(result *rangeResult, header *pb.ResponseHeader) ([]byte, error) {
	buffer, err := e.encodeOpenObject(&pb.RangeResponse{Header: header})
	buffer = slices.Grow(buffer, base64.StdEncoding.EncodedLen(result.estimateSize(itemOverhead)))
	separator := `,"kvs":[`
	for i := range result.items {
		buffer, separator = appendJSONItem(append(buffer, separator...), &result.items[i]), ","
	}
	if len(result.items) > 0 {
		buffer = append(buffer, ']')
	}
	if result.hasMore {
		buffer = append(buffer, `,"more":true`...)
	}
	return append(appendJSONNumber(buffer, `,"count":"`, uint64(result.count)), '}'), err
}

// appendEvent starts each event with a comma, which encodeWatchResponse removes from the first.
func (jsonEncoding) appendEvent(buffer []byte, change *watch.Change, includesPrevious bool) []byte {
	buffer = append(buffer, ",{"...)
	if change.Deleted {
		buffer = append(buffer, `"type":"DELETE",`...)
	}
	buffer = appendJSONItem(append(buffer, `"kv":`...), &change.Item)
	if includesPrevious && change.Previous != nil {
		buffer = appendJSONItem(append(buffer, `,"prev_kv":`...), change.Previous)
	}
	return append(buffer, '}')
}

func (e jsonEncoding) encodeWatchResponse(response *pb.WatchResponse, events [][]byte) ([][]byte, error) {
	start, err := e.encodeOpenObject(response)
	first := [][]byte{append(start, `,"events":[`...), events[0][1:]}
	return slices.Concat(first, events[1:], [][]byte{[]byte("]}")}), err
}

func appendJSONItem(buffer []byte, item *kv.Item) []byte {
	buffer = append(base64.StdEncoding.AppendEncode(append(buffer, `{"key":"`...), item.Key), '"')
	buffer = appendJSONNumber(buffer, `,"create_revision":"`, item.CreateIndex)
	buffer = appendJSONNumber(buffer, `,"mod_revision":"`, item.ModIndex)
	buffer = appendJSONNumber(buffer, `,"version":"`, item.Version)
	if len(item.Value) > 0 {
		buffer = append(base64.StdEncoding.AppendEncode(append(buffer, `,"value":"`...), item.Value), '"')
	}
	if item.LeaseID != 0 {
		buffer = append(strconv.AppendInt(append(buffer, `,"lease":"`...), item.LeaseID, 10), '"')
	}
	return append(buffer, '}')
}

// appendJSONNumber appends memberStart, value and the closing quote, unless value is 0.
func appendJSONNumber(buffer []byte, memberStart string, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return append(strconv.AppendUint(append(buffer, memberStart...), value, 10), '"')
}
