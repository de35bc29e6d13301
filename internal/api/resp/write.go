package resp

import (
	"bytes"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
)

// writeBatch is the transaction of one write command, or of a MULTI block of them.
// It owns its bytes: the leader may still use them after a timeout.
type writeBatch struct {
	txn.Request
	// opCounts holds the number of Ops of each command.
	opCounts []int
}

func executeSet(s *session, arguments [][]byte) error {
	op := kv.Op{Kind: kv.Put, Key: bytes.Clone(arguments[0]), Value: bytes.Clone(arguments[1])}
	var conditions []txn.Condition
	for options := arguments[2:]; len(options) > 0; options = options[1:] {
		switch keyword := parseKeyword(options[0]); {
		case (keyword == "NX" || keyword == "XX") && conditions == nil:
			conditions = []txn.Condition{txn.RequireModIndex(kv.User, op.Key, 0)}
			if keyword == "XX" {
				conditions[0].Comparison = txn.NotEqual
			}
		case (keyword == "EX" || keyword == "PX") && op.TTL == 0 && len(options) > 1:
			unit := time.Second
			if keyword == "PX" {
				unit = time.Millisecond
			}
			ttl, err := parseDuration(keyword, options[1], 1, unit)
			if err != nil {
				return err
			}
			op.TTL, options = ttl, options[1:]
		default:
			return errcode.New(errcode.InvalidRequest,
				"syntax error at %q, expected SET key value [NX|XX] [EX seconds|PX milliseconds]", keyword)
		}
	}
	return s.submitOps([]kv.Op{op}, conditions)
}

func executeMSet(s *session, arguments [][]byte) error {
	if len(arguments)%2 != 0 {
		return newArgumentCountError("mset")
	}
	ops := make([]kv.Op, 0, len(arguments)/2)
	for pair := range slices.Chunk(arguments, 2) {
		ops = append(ops, kv.Op{Kind: kv.Put, Key: bytes.Clone(pair[0]), Value: bytes.Clone(pair[1])})
	}
	return s.submitOps(ops, nil)
}

func executeDel(s *session, keys [][]byte) error {
	ops := make([]kv.Op, len(keys))
	for i, key := range keys {
		ops[i] = kv.Op{Kind: kv.Delete, Key: bytes.Clone(key)}
	}
	return s.submitOps(ops, nil)
}

// submitOps commits the operations of one command, or during EXEC adds them to its batch.
func (s *session) submitOps(ops []kv.Op, conditions []txn.Condition) error {
	if s.multi == nil {
		return s.commitBatch(&writeBatch{txn.Request{Ops: ops, Conditions: conditions}, []int{len(ops)}})
	}
	if conditions != nil {
		return errcode.New(errcode.InvalidRequest,
			"NX and XX are not supported inside MULTI; use POST /v1/txn for a conditional transaction")
	}
	batch := &s.multi.writes
	batch.Ops, batch.opCounts = append(batch.Ops, ops...), append(batch.opCounts, len(ops))
	return nil
}

// commitBatch commits batch and writes the reply of each of its commands.
func (s *session) commitBatch(batch *writeBatch) error {
	// After the commit, a refusal for lack of memory would claim that nothing was applied.
	if err := s.reply.reserveSpace(len(batch.opCounts) * maxHeaderSize); err != nil {
		return err
	}
	reservation, err := s.server.service.Reserve(s.server.ctx, int64(batch.Size()))
	if err != nil {
		return err
	}
	defer reservation.Release()
	request := batch.Request
	request.Ops = slices.Clone(batch.Ops)
	result, err := s.server.service.Write(s.server.ctx, s.caller, &request)
	if err != nil {
		return err
	}
	s.lastWriteIndex, s.options.MinIndex = result.Index, max(s.options.MinIndex, result.Index)
	s.waitForLocalApply(result.Index)
	switch {
	case result.ConditionFailed:
		s.reply.writeNull()
	case len(batch.Ops) == 1 && batch.Ops[0].Kind == kv.Delete:
		s.reply.writeFlag(result.Modified)
	default:
		return s.writeBatchReplies(batch, result)
	}
	return nil
}

// waitForLocalApply lets a client read its write on another connection of its pool.
// After a timeout the write is acknowledged anyway, and only this connection waits for it.
func (s *session) waitForLocalApply(index uint64) {
	const timeout = time.Second // Clients retry a write after about 3 s.
	read, err := s.server.service.OpenRead(s.server.ctx, s.caller, &service.ReadOptions{
		MinIndex: index, Timeout: timeout,
	})
	if err == nil {
		read.Release()
	}
}

func (s *session) writeBatchReplies(batch *writeBatch, result txn.Result) error {
	exists, err := s.findDeletedKeys(batch.Ops, result)
	if err != nil {
		// Every other code would tell the client that nothing was applied.
		return errcode.New(errcode.OutcomeUnknown,
			"the write was committed at index %d, but the number of deleted keys is unknown: %v", result.Index, err)
	}
	ops := batch.Ops
	for _, opCount := range batch.opCounts {
		var existingCount int64
		for _, op := range ops[:opCount] {
			if existed, isTracked := exists[string(op.Key)]; isTracked {
				exists[string(op.Key)] = op.Kind == kv.Put
				if existed {
					existingCount++
				}
			}
		}
		if ops[0].Kind == kv.Put {
			s.reply.writeOK()
		} else {
			s.reply.writeInteger(existingCount)
		}
		ops = ops[opCount:]
	}
	return nil
}

// findDeletedKeys reports for each key that ops delete whether it existed just before result.
func (s *session) findDeletedKeys(ops []kv.Op, result txn.Result) (map[string]bool, error) {
	exists := map[string]bool{}
	if !result.Modified || !slices.ContainsFunc(ops, func(op kv.Op) bool { return op.Kind == kv.Delete }) {
		return exists, nil
	}
	before, err := s.server.service.OpenRead(s.server.ctx, s.caller, &service.ReadOptions{Index: result.Index - 1})
	if err != nil {
		return nil, err
	}
	defer before.Release()
	for _, op := range ops {
		if op.Kind == kv.Delete {
			if _, _, exists[string(op.Key)], err = before.Get(op.Key); err != nil {
				return nil, err
			}
		}
	}
	return exists, nil
}
