package apitypes

import (
	"encoding/binary"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
)

// BinaryTxnType is the media type of a Txn whose operations need no escaping. It has only puts and deletes
// of single keys. Numbers and strings are as in BinaryPageType:
//
//	txn = 0, the JSON of the Txn with empty "ops", operation count, operation...
//	operation = 0, key, value, ttl in nanoseconds or 0, expires_at in Unix nanoseconds or 0 | 1, key
//
// The first byte is no JSON, so a node that lacks this format refuses the request at once.
const BinaryTxnType = "application/vnd.epilog.txn"

// The first number of an operation in BinaryTxnType.
const (
	BinaryPut = iota
	BinaryDelete
)

// ConvertDeadline returns the ExpiresAt of a kv.Op for that of an Op in a request.
func ConvertDeadline(expiresAt time.Time) int64 {
	if expiresAt.IsZero() {
		return 0
	}
	// Sub saturates, and a deadline before 1970 has passed like any other.
	return max(int64(expiresAt.Sub(time.Unix(0, 0)).Truncate(time.Microsecond)), 1)
}

// EncodeBinaryTxn returns t as BinaryTxnType, or nil if that cannot express one of its operations.
func EncodeBinaryTxn(t Txn) []byte {
	const opOverhead = 8
	ops, size := t.Ops, 0
	for i := range ops {
		op := &ops[i]
		expires := op.TTL != 0 || !op.ExpiresAt.IsZero()
		if op.Kind != OpPut && (op.Kind != OpDelete || expires) {
			return nil
		}
		if size += len(op.Key) + len(op.Value) + opOverhead; expires {
			size += binary.MaxVarintLen64
		}
	}
	t.Ops = nil
	buffer := wire.AppendUvarints(wire.AppendBytes([]byte{0}, EncodeTxn(t)), uint64(len(ops)))
	buffer = append(make([]byte, 0, len(buffer)+size), buffer...)
	for i := range ops {
		if op := &ops[i]; op.Kind == OpDelete {
			buffer = wire.AppendBytes(append(buffer, BinaryDelete), op.Key)
		} else {
			buffer = wire.AppendBytes(wire.AppendBytes(append(buffer, BinaryPut), op.Key), op.Value)
			buffer = wire.AppendUvarints(buffer, uint64(op.TTL), uint64(ConvertDeadline(op.ExpiresAt)))
		}
	}
	return buffer
}
