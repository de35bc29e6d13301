package etcd

import (
	"cmp"
	"iter"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// userReader is a kv.Reader of the user keys of a read. It keeps the first error.
type userReader struct {
	read *service.Read
	// Without decodesValues its items have no Value, and so need no memory.
	decodesValues bool
	err           error
}

func (r *userReader) GetItem(_ kv.Space, key []byte) (item kv.Item, found bool) {
	var err error
	if r.decodesValues {
		item, found, err = r.read.GetItem(key)
	} else {
		var record chunk.Record
		record, found, err = r.read.GetRecord(key)
		item = record.BuildItem(nil)
	}
	r.err = cmp.Or(r.err, err)
	return item, found
}

func (r *userReader) Scan(_ kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	return func(yield func(kv.Item) bool) {
		var err error
		if r.decodesValues {
			err = r.read.Scan(keys, yield)
		} else {
			err = r.read.ScanRecords(keys, func(record *chunk.Record) bool { return yield(record.BuildItem(nil)) })
		}
		r.err = cmp.Or(r.err, err)
	}
}

// undeletedReader is the Base of stack. It does not scan the ranges that stack has deleted,
// so overlapping deletes visit each key once.
type undeletedReader struct {
	kv.Reader
	stack *writeset.Stack
}

func (r undeletedReader) Scan(space kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	return func(yield func(kv.Item) bool) {
		for _, part := range r.stack.SubtractDeletedRanges(space, keys) {
			isStopped := false
			r.Reader.Scan(space, part)(func(item kv.Item) bool {
				isStopped = !yield(item)
				return !isStopped
			})
			if isStopped {
				return
			}
		}
	}
}

// evaluation runs a Txn on an immutable base, without committing it. It implements
// state for the point that it has reached.
type evaluation struct {
	call *call
	base userReader
	// index is that of base until an operation has changed a key, and then one more.
	index uint64
	// ops holds the writes so far, and inputs the keys that determined them.
	ops    []kv.Op
	inputs []kv.Range
	// stack holds the first pushedCount of ops.
	stack       writeset.Stack
	pushedCount int
}

func (c *call) newEvaluation(read *service.Read) *evaluation {
	e := &evaluation{call: c, base: userReader{read: read}, index: read.Index}
	e.stack.Base = undeletedReader{&e.base, &e.stack}
	chargedSize := 0
	read.MeterMemory(func(size int) error {
		increase := size - chargedSize
		chargedSize = size
		return c.growResponse(increase)
	})
	return e
}

// updateStack adds the newest ops to the stack.
func (e *evaluation) updateStack() {
	if e.pushedCount < len(e.ops) {
		e.stack.Push(writeset.Layer{Set: writeset.New(e.ops[e.pushedCount:]), Index: e.base.read.Index + 1})
		e.pushedCount = len(e.ops)
	}
}

func (e *evaluation) GetRecord(key []byte) (chunk.Record, bool, error) {
	e.updateStack()
	item, found := e.stack.GetItem(kv.User, key)
	if !found {
		return chunk.Record{}, false, e.base.err
	}
	record, err := e.findRecord(&item)
	return record, true, cmp.Or(e.base.err, err)
}

func (e *evaluation) ScanRecords(keys kv.Range, visit func(*chunk.Record) bool) (err error) {
	if len(e.ops) == 0 {
		return e.base.read.ScanRecords(keys, visit)
	}
	e.updateStack()
	var record chunk.Record
	e.stack.Scan(kv.User, keys)(func(item kv.Item) bool {
		record, err = e.findRecord(&item)
		return err == nil && visit(&record)
	})
	return cmp.Or(e.base.err, err)
}

// findRecord returns an item of the stack with its value, which is not decoded if it is that of the base.
func (e *evaluation) findRecord(item *kv.Item) (chunk.Record, error) {
	if item.ModIndex > e.base.read.Index {
		return chunk.NewRecord(item), nil
	}
	record, _, err := e.base.read.GetRecord(item.Key)
	return record, err
}

// evaluateRequest evaluates the outermost Txn on read. Its response holds no bytes of the store.
func (c *call) evaluateRequest(
	read *service.Read, request *pb.TxnRequest,
) (finished *evaluation, response *pb.TxnResponse, err error) {
	err = c.buildWithinBudget(func() error {
		e := c.newEvaluation(read)
		var evaluated *pb.TxnResponse
		err := read.Guard(func() (err error) {
			evaluated, err = e.evaluateTxn(request)
			return err
		})
		if err == nil {
			finished, response = e, evaluated
		}
		return err
	})
	return finished, response, err
}

// evaluateTxn follows etcd: the comparisons, even those of a nested Txn, see the
// base, and the operations see the earlier operations.
func (e *evaluation) evaluateTxn(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	response := &pb.TxnResponse{Succeeded: true}
	for i := 0; i < len(request.Compare) && response.Succeeded; i++ {
		condition := convertComparison(request.Compare[i])
		compared := userReader{read: e.base.read, decodesValues: condition.Target == txn.Value}
		response.Succeeded, e.inputs = condition.Holds(&compared), append(e.inputs, condition.Keys)
		if err := cmp.Or(compared.err, e.call.ctx.Err()); err != nil {
			return nil, err
		}
	}
	for _, op := range selectBranch(request, response.Succeeded) {
		opResponse, err := e.evaluateOp(op)
		if err = cmp.Or(err, e.call.ctx.Err()); err != nil {
			return nil, err
		}
		response.Responses = append(response.Responses, opResponse)
	}
	response.Header = e.newHeader()
	return response, nil
}

func (e *evaluation) newHeader() *pb.ResponseHeader { return e.call.server.newHeader(e.index) }

func (e *evaluation) evaluateOp(op *pb.RequestOp) (*pb.ResponseOp, error) {
	switch request := op.Request.(type) {
	case *pb.RequestOp_RequestRange:
		response, err := e.evaluateRange(request.RequestRange)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: response}}, err
	case *pb.RequestOp_RequestPut:
		response, err := e.evaluatePut(request.RequestPut)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: response}}, err
	case *pb.RequestOp_RequestDeleteRange:
		response, err := e.evaluateDeletion(request.RequestDeleteRange)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: response}}, err
	default:
		response, err := e.evaluateTxn(op.GetRequestTxn())
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: response}}, err
	}
}

func (e *evaluation) evaluateRange(request *pb.RangeRequest) (*pb.RangeResponse, error) {
	var source state = e
	if request.Revision > 0 {
		past, err := e.call.openRevision(request, e.base.read.Index)
		if err != nil {
			return nil, err
		}
		defer past.Release()
		source = &past
	}
	result, err := e.call.selectItems(source, request)
	return result.buildResponse(e.newHeader()), err
}

func (e *evaluation) evaluatePut(request *pb.PutRequest) (*pb.PutResponse, error) {
	response, op := &pb.PutResponse{}, convertPut(request)
	if request.PrevKv {
		previous, err := e.evaluateRange(&pb.RangeRequest{Key: request.Key})
		if err != nil {
			return nil, err
		} else if previous.Count > 0 {
			response.PrevKv = previous.Kvs[0]
		}
	}
	if requiresKey(request) {
		previous, found, err := e.GetRecord(request.Key)
		if err != nil || !found {
			return nil, cmp.Or(err, rpctypes.ErrGRPCKeyNotFound)
		}
		e.inputs = append(e.inputs, op.Range())
		if request.IgnoreLease {
			op.LeaseID = previous.LeaseID
		}
		if request.IgnoreValue {
			if err := e.call.growResponse(previous.Value.Size); err != nil {
				return nil, err
			}
			op.Value = previous.Value.AppendTo(nil)
		}
	}
	e.ops, e.index = append(e.ops, op), e.base.read.Index+1
	response.Header = e.newHeader()
	return response, nil
}

func (e *evaluation) evaluateDeletion(request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	previous, err := e.evaluateRange(&pb.RangeRequest{
		Key: request.Key, RangeEnd: request.RangeEnd, CountOnly: !request.PrevKv,
	})
	if err != nil {
		return nil, err
	}
	e.ops = append(e.ops, convertDeletion(request))
	if previous.Count > 0 {
		e.index = e.base.read.Index + 1
	}
	return &pb.DeleteRangeResponse{Header: e.newHeader(), Deleted: previous.Count, PrevKvs: previous.Kvs}, nil
}
