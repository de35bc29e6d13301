package kv

import (
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
)

// OpKind selects what an Op does.
type OpKind uint8

// The operations. DeleteRange removes Range{Key, End}.
const (
	Put OpKind = iota
	Delete
	DeleteRange
	// Restate replaces the ElapsedDeadline and IsPublished of a key, and does nothing if the key is
	// absent. The value, the indexes and the Version stay, and ExpiresAt must be the item's. It is never
	// in a request. It belongs in a transaction that takes no index, which watchers do not see.
	Restate
)

// Op is one change. The operations of a transaction apply in order.
type Op struct {
	Kind  OpKind
	Space Space
	// IsReplacement marks a DeleteRange in a request that leaves a key untouched if the request
	// puts its value again. The leader resolves it, so AppendOp does not encode it.
	IsReplacement bool
	// IsPublished is for a Put or a Restate, and never in a request; see Item.
	IsPublished bool
	Key         []byte
	Value       []byte // Put only.
	End         []byte // DeleteRange only.
	// ExpiresAt and ElapsedDeadline are for a Put or a Restate, and never in a request; see Item.
	ExpiresAt, ElapsedDeadline int64
	// LeaseID is for a Put of a user key without a deadline; see Item.
	LeaseID int64
	// TTL is the time to live of a Put in a request. The leader replaces it by
	// ExpiresAt, so AppendOp does not encode it.
	TTL time.Duration
}

// DeletePrefix returns the operation that removes the keys starting with prefix.
func DeletePrefix(space Space, prefix []byte) Op {
	return Op{Kind: DeleteRange, Space: space, Key: prefix, End: PrefixRange(prefix).End}
}

// ReplacePrefix is DeletePrefix for user keys, with IsReplacement.
func ReplacePrefix(prefix []byte) Op {
	op := DeletePrefix(User, prefix)
	op.IsReplacement = true
	return op
}

// Range returns the keys that op can change.
func (op *Op) Range() Range {
	if op.Kind == DeleteRange {
		return Range{Start: op.Key, End: op.End}
	}
	return KeyRange(op.Key)
}

// Overlaps reports whether op can change one of keys. It does not allocate.
func (op *Op) Overlaps(keys Range) bool {
	if op.Kind == DeleteRange {
		return keys.Overlaps(op.Range())
	}
	return keys.Contains(op.Key)
}

// Size returns the bytes of op that count toward MaxTransactionSize.
func (op *Op) Size() int { return len(op.Key) + len(op.Value) + len(op.End) }

// SumSizes returns the total Size of ops.
func SumSizes(ops []Op) int {
	size := 0
	for i := range ops {
		size += ops[i].Size()
	}
	return size
}

// AppendOps appends the encoding of ops.
func AppendOps(buffer []byte, ops []Op) []byte { return wire.AppendList(buffer, ops, AppendOp) }

// AppendOp appends the encoding of op.
func AppendOp(buffer []byte, op *Op) []byte {
	var attributes Attributes
	if op.Kind == Put || op.Kind == Restate {
		attributes = op.GetAttributes()
	}
	buffer = wire.AppendBytes(append(buffer, attributes.GetFlags().PackWith(byte(op.Kind)), byte(op.Space)), op.Key)
	switch op.Kind {
	case Put:
		return attributes.AppendDeadlines(wire.AppendBytes(buffer, op.Value))
	case Restate:
		return attributes.AppendDeadlines(buffer)
	case DeleteRange:
		return wire.AppendBytes(buffer, op.End)
	default:
		return buffer
	}
}

// SplitAtValue takes encoded, which has the encoding of put at offset. It returns the bytes that precede and follow
// omittedSize further bytes at the start of that value, so that a sender needs no copy of those. tail aliases encoded.
func SplitAtValue(encoded []byte, offset int, put *Op, omittedSize int) (head, tail []byte) {
	offset += len(AppendOp(nil, &Op{Kind: Delete, Key: put.Key})) // That is a put up to its value.
	head = wire.AppendUvarints(encoded[:offset:offset], uint64(omittedSize+len(put.Value)))
	return head, encoded[offset+len(wire.AppendUvarints(nil, uint64(len(put.Value)))):]
}

// ReadOps reads what AppendOps wrote. The operations alias the reader's input.
func ReadOps(reader *wire.Reader) []Op { return ReadOpsInto(nil, reader) }

// ReadOpsInto is ReadOps, but overwrites buffer if the operations fit in it.
func ReadOpsInto(buffer []Op, reader *wire.Reader) []Op {
	// An Op is much larger than its encoding, so a count alone reserves little memory. Once that many are
	// valid the rest is reserved at once, since growing a list of a million in steps would copy it five times.
	const minEncodedOpSize, maxReservedCount = 3, 1 << 14
	opCount := reader.Count(minEncodedOpSize)
	if opCount > MaxTransactionOps+MaxSystemOps {
		reader.Failf("more than %d operations", MaxTransactionOps+MaxSystemOps)
	}
	if opCount == 0 || reader.Err() != nil {
		return nil
	} else if opCount > len(buffer) {
		buffer = make([]Op, min(opCount, maxReservedCount))
	}
	ops := buffer[:0:min(opCount, len(buffer))]
	for len(ops) < opCount && reader.Err() == nil {
		if len(ops) == cap(ops) {
			ops = GrowOps(ops, opCount-len(ops))[:len(ops):opCount]
		}
		ops = ops[:len(ops)+1]
		readOp(reader, &ops[len(ops)-1])
	}
	return ops
}

// readOp overwrites op in place, because copying its 112 bytes takes as long as decoding them.
func readOp(reader *wire.Reader, op *Op) {
	flags, kind := ReadFlagsAndEnum(reader, byte(Restate))
	*op = Op{}
	op.Kind, op.Space, op.Key = OpKind(kind), Space(reader.Enum(byte(System))), reader.Bytes()
	switch op.Kind {
	case Put:
		op.Value = reader.Bytes()
		op.SetAttributes(ReadAttributes(reader, flags))
	case Restate:
		op.SetAttributes(ReadAttributes(reader, flags))
	case DeleteRange:
		if end := reader.Bytes(); len(end) > 0 {
			op.End = end
		}
	}
}
