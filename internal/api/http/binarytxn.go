package http

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
)

const (
	// minBinaryOpSize is the deletion of a key of one byte.
	minBinaryOpSize = 3
	// spareOpCount leaves room for the operations that the handler adds, so that it need not copy the list.
	spareOpCount = 16
)

// binaryTxnReader decodes apitypes.BinaryTxnType while the body arrives. It keeps its first
// error, after which it reads only zeros and empty strings.
type binaryTxnReader struct {
	input *bufio.Reader
	// reserveMemory gets the total that the request needs, which is fixedMemory and size.
	reserveMemory func(size int) error
	// size counts the keys and values so far.
	fixedMemory, size int
	arena             kv.ByteArena
	err               error
}

// decodeBinaryTxn is decodeTxn for apitypes.BinaryTxnType.
func decodeBinaryTxn(
	body io.Reader, bodySize int64, reserveMemory func(size int) error,
) (apitypes.Txn, []kv.Op, error) {
	r := &binaryTxnReader{input: bufio.NewReaderSize(body, maxReadAhead), reserveMemory: reserveMemory}
	decoded := r.readHeader()
	opCount := r.readCount("operation count", kv.MaxTransactionOps)
	if bodySize >= 0 && int64(opCount) > bodySize/minBinaryOpSize {
		r.setError(io.ErrUnexpectedEOF)
	}
	if r.fixedMemory += opCount * budget.OpMemory; r.err == nil {
		r.err = reserveMemory(r.fixedMemory)
	}
	if r.err != nil {
		return decoded, nil, r.err
	}
	ops := make([]kv.Op, 0, opCount+spareOpCount)
	for range opCount {
		op := r.readOp()
		if r.err == nil {
			r.err = txn.ValidateOp(&op)
		}
		if r.err != nil {
			return decoded, nil, errcode.New(errcode.Of(r.err), "ops[%d]: %s", len(ops), errcode.From(r.err).Message)
		}
		ops = append(ops, op)
	}
	if _, err := r.input.ReadByte(); !errors.Is(err, io.EOF) {
		r.setError(cmp.Or(err, errors.New("bytes follow the last operation")))
	}
	return decoded, ops, r.err
}

// setError keeps the code of an error of the body, such as that of its size limit.
func (r *binaryTxnReader) setError(err error) {
	if _, hasCode := errors.AsType[*errcode.Error](err); err != nil && !hasCode {
		err = errcode.New(errcode.InvalidRequest, "invalid body of type %s: %v", apitypes.BinaryTxnType, err)
	}
	r.err = cmp.Or(r.err, err)
}

func (r *binaryTxnReader) readHeader() (decoded apitypes.Txn) {
	if version := r.readNumber(); version != 0 {
		r.setError(errors.New("it does not start with 0"))
	}
	size := int64(r.readCount("JSON size in bytes of the other members", maxMemberJSONSize))
	if r.err != nil {
		return decoded
	}
	decoded, ops, err := decodeTxn(io.LimitReader(r.input, size), size, func(size int) error {
		r.fixedMemory = max(r.fixedMemory, size)
		return r.reserveMemory(size)
	})
	if r.setError(err); len(ops) > 0 {
		r.setError(errors.New(`its JSON has "ops", expected an empty array`))
	}
	return decoded
}

func (r *binaryTxnReader) readNumber() uint64 {
	if r.err != nil {
		return 0
	}
	number, err := binary.ReadUvarint(r.input)
	if err != nil {
		r.setError(err)
		return 0
	}
	return number
}

// readCount reads a number of at most limit. subject names it in an error.
func (r *binaryTxnReader) readCount(subject string, limit int64) int {
	count := r.readNumber()
	if count > uint64(limit) {
		r.setError(newLimitError(subject, int64(min(count, 1<<62)), limit))
		return 0
	}
	return int(count)
}

// readBytes reserves the memory of a string before it allocates it.
func (r *binaryTxnReader) readBytes(subject string, limit int64) []byte {
	length := r.readCount(subject, limit)
	if r.size += length; r.size > kv.MaxTransactionSize {
		r.setError(newLimitError("transaction size in bytes", int64(r.size), kv.MaxTransactionSize))
	} else if r.err == nil {
		r.err = r.reserveMemory(r.fixedMemory + r.size)
	}
	if r.err != nil {
		return nil
	}
	data := r.arena.Allocate(length)
	if _, err := io.ReadFull(r.input, data); err != nil {
		r.setError(err)
	}
	return data
}

func (r *binaryTxnReader) readOp() kv.Op {
	kind := r.readNumber()
	op := kv.Op{Kind: kv.Delete, Key: r.readBytes("key size in bytes", kv.MaxKeySize)}
	switch kind {
	case apitypes.BinaryPut:
		op.Kind, op.Value = kv.Put, r.readBytes("value size in bytes", kv.MaxValueSize)
		op.TTL, op.ExpiresAt = time.Duration(r.readNumber()), int64(r.readNumber())
		if op.ExpiresAt > 0 {
			op.ExpiresAt = apitypes.ConvertDeadline(time.Unix(0, op.ExpiresAt))
		}
	case apitypes.BinaryDelete:
	default:
		r.setError(errors.New("the kind of the operation is neither 0 nor 1"))
	}
	return op
}
