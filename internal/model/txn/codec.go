package txn

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// AppendRequest appends the encoding of request.
func AppendRequest(buffer []byte, request *Request) []byte {
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, request.ID), request.Token)
	buffer = wire.AppendBool(wire.AppendUvarints(buffer, request.BaseIndex), request.IsRetryOnly)
	buffer = request.appendPreamble(buffer, func(buffer []byte, c *Condition) []byte {
		return wire.AppendBool(appendCondition(buffer, c), c.IsNumberDerived)
	})
	buffer = wire.AppendList(buffer, request.Ops, appendRequestOp)
	buffer = request.appendOptions(wire.AppendList(buffer, request.ElseOps, appendRequestOp))
	return request.appendExtensions(appendIndexes(buffer, request.listReplacements()), true)
}

// readPreamble reads the fields before the lists of a request.
func readPreamble(reader *wire.Reader) Request {
	return Request{
		ID: reader.Text(), Token: reader.Text(), BaseIndex: reader.Uvarint(), IsRetryOnly: reader.Bool(),
		Message: reader.Text(), Override: reader.Bool(),
	}
}

const minConditionSize = 7

// PeekRequest returns the token of an encoded request, and the number of its Conditions and Ops. It decodes no list,
// so a node can reserve their memory first. The count is meaningless if ReadRequest would fail.
func PeekRequest(reader *wire.Reader) (token string, partCount int) {
	token, partCount = readPreamble(reader).Token, reader.Count(minConditionSize)
	for range partCount {
		readCondition(reader)
	}
	return token, partCount + reader.Count(1)
}

// ReadRequest reads what AppendRequest wrote, up to the end of reader. The request aliases the input.
func ReadRequest(reader *wire.Reader) *Request {
	request := new(readPreamble(reader))
	request.Conditions = wire.ReadList(reader, minConditionSize, readCondition)
	request.Ops, request.ElseOps = readRequestOps(reader), readRequestOps(reader)
	request.Publication, request.KeepsPermanentKeys = readPublication(reader), reader.Bool()
	for _, index := range wire.ReadList(reader, 1, (*wire.Reader).Uvarint) {
		if index >= uint64(len(request.Ops)) || request.Ops[index].Kind != kv.DeleteRange {
			reader.Failf("replacement %d is not a range delete among %d operations", index, len(request.Ops))
			break
		}
		request.Ops[index].IsReplacement = true
	}
	request.readExtensions(reader)
	return request
}

// listReplacements returns the indexes of the Ops that have IsReplacement.
func (r *Request) listReplacements() (indexes []uint64) {
	for i := range r.Ops {
		if r.Ops[i].IsReplacement {
			indexes = append(indexes, uint64(i))
		}
	}
	return indexes
}

func appendIndexes(buffer []byte, indexes []uint64) []byte {
	return wire.AppendUvarints(wire.AppendUvarints(buffer, uint64(len(indexes))), indexes...)
}

// Digest fingerprints what the client sent, apart from ID and Token. Digests are stored,
// so the result for a request must never change.
func (r *Request) Digest() uint64 {
	if r.ChangeDigest != 0 {
		return r.ChangeDigest
	}
	var digest xxhash.Digest
	digest.Reset()
	buffer := r.appendPreamble(make([]byte, 0, 128), func(buffer []byte, c *Condition) []byte {
		sent := *c
		if sent.IsNumberDerived {
			sent.Number = 0
		}
		return appendCondition(buffer, &sent)
	})
	buffer = wire.AppendUvarints(buffer, uint64(len(r.Ops)))
	_, _ = digest.Write(buffer) // Writing to a hash never fails.
	for _, ops := range [...][]kv.Op{r.Ops, r.ElseOps} {
		for _, op := range ops {
			valueDigest := xxhash.Sum64(op.Value)
			op.Value = nil
			buffer = wire.AppendUvarints(appendRequestOp(buffer[:0], &op), valueDigest)
			_, _ = digest.Write(buffer)
		}
	}
	// Digests are stored, so that of a request without these options must not change.
	if r.Publication != nil || r.KeepsPermanentKeys {
		_, _ = digest.Write(r.appendOptions(buffer[:0]))
	}
	if indexes := r.listReplacements(); len(indexes) > 0 {
		_, _ = digest.Write(appendIndexes(buffer[:0], indexes))
	}
	_, _ = digest.Write(r.appendExtensions(buffer[:0], false))
	return digest.Sum64()
}

// appendRequestOp encodes the TTL of op where a block of format 2 has its ExpiresAt. Digests and
// leaders that read only that format depend on these bytes.
func appendRequestOp(buffer []byte, op *kv.Op) []byte {
	encoded := *op
	encoded.SetAttributes(kv.NewFormat2Attributes(int64(op.TTL)))
	encoded.LeaseID = op.LeaseID
	return kv.AppendOp(buffer, &encoded)
}

func readRequestOps(reader *wire.Reader) []kv.Op {
	ops := kv.ReadOps(reader)
	for i := range ops {
		if ops[i].Kind == kv.Restate {
			reader.Failf("operation %d restates a key, which no request may do", i)
		}
		ops[i].TTL = time.Duration(ops[i].ExpiresAt)
		ops[i].SetAttributes(kv.Attributes{LeaseID: ops[i].LeaseID})
	}
	return ops
}

func (r *Request) appendOptions(buffer []byte) []byte {
	return wire.AppendBool(appendPublication(buffer, r.Publication), r.KeepsPermanentKeys)
}

func (r *Request) appendPreamble(buffer []byte, encodeCondition func([]byte, *Condition) []byte) []byte {
	buffer = wire.AppendBool(wire.AppendBytes(buffer, r.Message), r.Override)
	return wire.AppendList(buffer, r.Conditions, encodeCondition)
}

func appendCondition(buffer []byte, c *Condition) []byte {
	buffer = wire.AppendUvarints(append(buffer, byte(c.Space), byte(c.Target), byte(c.Comparison)), c.Number)
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(buffer, c.Keys.Start), c.Keys.End), c.Value)
}

func readCondition(reader *wire.Reader) Condition {
	return Condition{
		Space:           kv.Space(reader.Enum(byte(kv.System))),
		Target:          Target(reader.Enum(byte(LeaseID))),
		Comparison:      Comparison(reader.Enum(byte(Greater))),
		Number:          reader.Uvarint(),
		Keys:            kv.Range{Start: reader.Bytes(), End: reader.Bytes()},
		Value:           reader.Bytes(),
		IsNumberDerived: reader.Bool(),
	}
}
