package http

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
)

const (
	// maxTxnBodySize leaves room for JSON's escapes, base64 and member names.
	maxTxnBodySize = 2 * kv.MaxTransactionSize
	// The decoder buffers each JSON value whole, so the parts of the body have
	// limits too. An escape takes up to six bytes for one.
	maxOpJSONSize     = 6*(kv.MaxValueSize+kv.MaxKeySize) + maxReadAhead
	maxMemberJSONSize = 1 << 20
	// Past unmeteredMemberSize, a byte outside "ops" may take memberMemoryPerByte, as the name of a
	// member that the decoder keeps in order to find repetitions.
	unmeteredMemberSize, memberMemoryPerByte = 8 << 10, 8
	maxFreezeCount                           = 10_000
	// maxReadAhead keeps the decoder from reading one part on another's allowance.
	maxReadAhead = 64 << 10
	// The size of the first sampledOpCount operations predicts the total count.
	sampledOpCount = 1024
)

// opDecoder decodes the member "ops" while the body arrives, so that the body is
// never held in memory and a limit is reported as soon as it is passed. It is
// also the reader of that body.
type opDecoder struct {
	body io.Reader
	// bodySize is negative if unknown.
	bodySize int64
	// reserveMemory gets the total that the operations need.
	reserveMemory func(size int) error
	// partSize is the bytes read for the current part, which may have partLimit.
	partSize, partLimit int64
	ops                 []kv.Op
	size                int
	isPresent           bool
	// listMemory is what the conditions and the freezes take.
	listMemory int
}

// listDecoder decodes an array beside "ops" element by element, so each is a part of its own.
type listDecoder[T any] struct {
	body          *opDecoder
	subject       string
	maxCount      int
	decodeElement func(*jsontext.Decoder) (T, error)
	elements      []T
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (l *listDecoder[T]) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if token, err := decoder.ReadToken(); err != nil || token.Kind() == 'n' {
		return err
	} else if token.Kind() != '[' {
		return errors.New("expected an array")
	}
	for d := l.body; decoder.PeekKind() != ']'; d.partSize = 0 {
		startOffset := decoder.InputOffset()
		element, err := l.decodeElement(decoder)
		if err != nil {
			return err
		}
		if l.elements = append(l.elements, element); len(l.elements) > l.maxCount {
			return newLimitError(l.subject, int64(len(l.elements)), int64(l.maxCount))
		}
		d.listMemory += int(decoder.InputOffset()-startOffset) + budget.OpMemory
		if err := d.reserveMemory(d.measureMemory(len(d.ops))); err != nil {
			return err
		}
	}
	_, err := decoder.ReadToken()
	return err
}

func decodeCondition(decoder *jsontext.Decoder) (condition apitypes.Condition, err error) {
	err = condition.UnmarshalJSONFrom(decoder)
	return condition, err
}

func decodeFreeze(decoder *jsontext.Decoder) (system.Freeze, error) {
	encoded, err := decoder.ReadValue()
	if err != nil {
		return system.Freeze{}, err
	}
	return decodePolicy[system.Freeze](encoded)
}

// readTxn leaves the reservation at the size of the result.
func (x *exchange) readTxn(maxBodySize int64) (apitypes.Txn, []kv.Op, error) {
	const minOpJSONSize = int64(len(`{"op":"delete","key":"k"},`))
	decode, minOpSize := decodeTxn, minOpJSONSize
	if x.request.Header.Get("Content-Type") == apitypes.BinaryTxnType {
		decode, minOpSize = decodeBinaryTxn, minBinaryOpSize
	}
	body, err := x.openBody(bodySizeSubject, maxBodySize, 2+budget.OpMemory/minOpSize)
	if err != nil {
		return apitypes.Txn{}, nil, err
	}
	decoded, ops, err := decode(body, x.request.ContentLength, x.reserveBodyMemory)
	if err == nil {
		size := max(int(x.request.ContentLength), kv.SumSizes(ops), 1) +
			budget.OpMemory*(len(ops)+len(decoded.Conditions)+len(decoded.Freeze))
		err = x.reservation.Resize(x.request.Context(), min(size, x.reservation.Size()))
	}
	return decoded, ops, err
}

// CheckTxnBody fails as POST /v1/txn does for a JSON body that it cannot decode. An apitypes.Txn has no
// way to tell an absent or null member from an empty one, which would select every key.
func CheckTxnBody(body []byte) error {
	_, _, err := decodeTxn(bytes.NewReader(body), int64(len(body)), func(int) error { return nil })
	return err
}

// decodeTxn returns the operations of a transaction apart from its other members.
func decodeTxn(body io.Reader, bodySize int64, reserveMemory func(size int) error) (apitypes.Txn, []kv.Op, error) {
	var decoded struct {
		apitypes.Txn
		Decoder          opDecoder                       `json:"ops"`
		ConditionDecoder listDecoder[apitypes.Condition] `json:"conditions"`
		FreezeDecoder    listDecoder[system.Freeze]      `json:"freeze"`
	}
	decoded.Decoder = opDecoder{
		body: body, bodySize: bodySize, reserveMemory: reserveMemory, partLimit: maxMemberJSONSize,
	}
	decoded.ConditionDecoder = listDecoder[apitypes.Condition]{
		body: &decoded.Decoder, subject: "condition count", maxCount: txn.MaxConditions, decodeElement: decodeCondition,
	}
	decoded.FreezeDecoder = listDecoder[system.Freeze]{
		body: &decoded.Decoder, subject: "freeze count", maxCount: maxFreezeCount, decodeElement: decodeFreeze,
	}
	err := convertJSONError(json.UnmarshalRead(&decoded.Decoder, &decoded, json.RejectUnknownMembers(true)))
	if err == nil && !decoded.Decoder.isPresent {
		err = errcode.New(errcode.InvalidRequest, `member "ops" is missing`)
	}
	decoded.Conditions, decoded.Freeze = decoded.ConditionDecoder.elements, decoded.FreezeDecoder.elements
	return decoded.Txn, decoded.Decoder.ops, err
}

func (d *opDecoder) measureMemory(opCount int) int {
	return d.size + budget.OpMemory*opCount + d.listMemory
}

func (d *opDecoder) Read(buffer []byte) (int, error) {
	if d.partSize > d.partLimit {
		return 0, newLimitError("JSON size in bytes of one operation or of one other member", d.partSize, d.partLimit)
	}
	if d.partLimit == maxMemberJSONSize && d.partSize > unmeteredMemberSize {
		if err := d.reserveMemory(d.measureMemory(len(d.ops)) + memberMemoryPerByte*int(d.partSize)); err != nil {
			return 0, err
		}
	}
	count, err := d.body.Read(buffer[:min(len(buffer), maxReadAhead)])
	d.partSize += int64(count)
	return count, err
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (d *opDecoder) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if token, err := decoder.ReadToken(); err != nil {
		return err
	} else if token.Kind() != '[' {
		return errors.New("expected an array")
	}
	for d.isPresent, d.partLimit = true, maxOpJSONSize; decoder.PeekKind() != ']'; d.partSize = 0 {
		var op apitypes.Op
		err := convertJSONError(op.UnmarshalJSONFrom(decoder))
		if err == nil {
			err = d.addOp(&op)
		}
		if err != nil {
			return errcode.New(errcode.Of(err), "ops[%d]: %s", len(d.ops), errcode.From(err).Message)
		}
		opCount := len(d.ops)
		if opCount == sampledOpCount {
			// Growing by append would copy a million operations five times.
			estimate := d.bodySize*sampledOpCount/decoder.InputOffset() + sampledOpCount
			opCount = int(min(max(estimate, sampledOpCount), kv.MaxTransactionOps+sampledOpCount))
		}
		if err := d.reserveMemory(d.measureMemory(opCount)); err != nil {
			return err
		}
		d.ops = slices.Grow(d.ops, opCount-len(d.ops))
	}
	d.partLimit = maxMemberJSONSize
	_, err := decoder.ReadToken()
	return err
}

func (d *opDecoder) addOp(decoded *apitypes.Op) error {
	op := kv.Op{Kind: kv.Put, Key: []byte(decoded.Key), Value: decoded.Value, TTL: decoded.TTL}
	switch decoded.Kind {
	case apitypes.OpDelete:
		op.Kind = kv.Delete
	case apitypes.OpDeletePrefix:
		op = kv.DeletePrefix(kv.User, op.Key)
	case apitypes.OpReplacePrefix:
		op = kv.ReplacePrefix(op.Key)
	case apitypes.OpDeleteRange:
		op.Kind, op.End = kv.DeleteRange, []byte(decoded.End)
	}
	op.ExpiresAt = apitypes.ConvertDeadline(decoded.ExpiresAt)
	d.size += op.Size()
	switch {
	case decoded.Kind == apitypes.OpDeleteRange && decoded.End == "": // The store takes that for no bound.
		return errcode.New(errcode.InvalidRequest, `"end" is empty, expected the first key that is not deleted`)
	case len(d.ops) == kv.MaxTransactionOps:
		return newLimitError("operation count", kv.MaxTransactionOps+1, kv.MaxTransactionOps)
	case d.size > kv.MaxTransactionSize:
		return newLimitError("transaction size in bytes", int64(d.size), kv.MaxTransactionSize)
	}
	if err := txn.ValidateOp(&op); err != nil {
		return err
	}
	d.ops = append(kv.GrowOps(d.ops, 1), op)
	return nil
}
