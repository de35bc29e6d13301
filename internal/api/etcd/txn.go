package etcd

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
)

const (
	// maxPlanAttempts bounds the retries of a planned Txn whose inputs keep changing.
	maxPlanAttempts = 64
	// A write that the leader refuses as overloaded is repeated for overloadTimeout, with a
	// random delay whose bound doubles from minOverloadDelay to maxOverloadDelay.
	overloadTimeout                    = 10 * time.Second
	minOverloadDelay, maxOverloadDelay = 100 * time.Millisecond, time.Second
)

func (c *call) servePut(request *pb.PutRequest) (*pb.PutResponse, error) {
	response, err := c.serveOp(&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}})
	return response.GetResponsePut(), err
}

func (c *call) serveDeleteRange(request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	if keys := convertRange(request.Key, request.RangeEnd); len(request.Key) > 0 && !request.PrevKv &&
		keys.EndsAfter(keys.Start) && !c.service.StoresRange(keys) {
		return c.deleteOutsideScope(request, keys)
	}
	response, err := c.serveOp(&pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}})
	return response.GetResponseDeleteRange(), err
}

// deleteOutsideScope lets the upstream of a scoped follower count the deleted keys.
func (c *call) deleteOutsideScope(request *pb.DeleteRangeRequest, keys kv.Range) (*pb.DeleteRangeResponse, error) {
	if err := cmp.Or(c.checkLeaderAccess(), c.caller.CheckWriter()); err != nil {
		return nil, err
	}
	// An upstream that cannot count must refuse before anything is applied.
	if _, err := c.service.CountKeysRemotely(c.ctx, c.caller, kv.KeyRange(request.Key), 0); err != nil {
		return nil, err
	}
	result, err := c.commitRequest(&txn.Request{Ops: []kv.Op{convertDeletion(request)}})
	if err != nil {
		return nil, err
	}
	var keyCount uint64
	if result.Modified {
		keyCount, err = c.service.CountKeysRemotely(c.ctx, c.caller, keys, result.Index-1)
	}
	// The range may include stored keys, and a serializable read here must then see the deletion.
	applyErr := c.service.CheckRead(c.ctx, c.caller, &service.ReadOptions{MinIndex: result.Index})
	if err = cmp.Or(err, applyErr); err != nil {
		return nil, newLostResponseError(result, err)
	}
	return &pb.DeleteRangeResponse{Header: c.server.newHeader(result.Index), Deleted: int64(keyCount)}, nil
}

func (c *call) serveOp(op *pb.RequestOp) (*pb.ResponseOp, error) {
	response, err := c.serveTxn(&pb.TxnRequest{Success: []*pb.RequestOp{op}})
	if err != nil {
		return nil, err
	}
	return response.Responses[0], nil
}

// serveTxn commits first. It then computes the response by evaluating request on
// the local state just before the commit, so the leader never sends values back.
func (c *call) serveTxn(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	summary, err := summarizeTxn(request)
	if err != nil {
		return nil, err
	}
	if !summary.hasWrite {
		if err := c.chargeAsRead(); err != nil {
			return nil, err
		}
		// Comparisons alone have no way to ask for a serializable read.
		isSerializable := !summary.hasLinearizableRead && len(request.Success)+len(request.Failure) > 0
		read, err := c.openRead(isSerializable, summary.maxRevision)
		if err != nil {
			return nil, err
		}
		defer read.Release()
		_, response, err := c.evaluateRequest(&read, request)
		return response, err
	}
	if err := c.checkWrite(summary); err != nil {
		return nil, err
	}
	result, err := c.commitTxn(request, summary)
	if err != nil {
		return nil, err
	}
	response, err := c.describeCommit(request, summary, result)
	if err != nil {
		return nil, newLostResponseError(result, err)
	}
	return response, nil
}

func newLostResponseError(result txn.Result, cause error) error {
	return status.Errorf(codeMayHaveCommitted,
		"epilog: the request was applied at revision %d, but its response is unavailable: %v", result.Index, cause)
}

// checkWrite refuses, before anything is applied, a write whose response this node
// could not compute or the caller may not see.
func (c *call) checkWrite(summary *txnSummary) error {
	if err := c.checkLeaderAccess(); err != nil {
		return err
	}
	read, err := c.service.OpenRead(c.ctx, c.caller, &service.ReadOptions{})
	if err != nil {
		return err
	}
	defer read.Release()
	for _, keys := range summary.readRanges {
		if err := read.CheckRange(keys); err != nil {
			return err
		}
	}
	return c.caller.CheckWriter()
}

// checkLeaderAccess refuses a call that needs the leader, on a read-only listener or without a token.
func (c *call) checkLeaderAccess() error {
	switch {
	case c.server.config.Mode.isReadOnly():
		return c.newReadOnlyError()
	case !c.caller.HasToken():
		return rpctypes.ErrGRPCUserEmpty
	}
	return nil
}

func (c *call) commitTxn(request *pb.TxnRequest, summary *txnSummary) (txn.Result, error) {
	if !summary.needsPlanning {
		direct := &txn.Request{Ops: convertOps(request.Success), ElseOps: convertOps(request.Failure)}
		for _, comparison := range request.Compare {
			direct.Conditions = append(direct.Conditions, convertComparison(comparison))
		}
		return c.commitRequest(direct)
	}
	for range maxPlanAttempts {
		planned, err := c.planTxn(request)
		if err != nil {
			return txn.Result{}, err
		}
		if result, err := c.commitRequest(planned); err != nil || !result.ConditionFailed {
			return result, err
		}
	}
	return txn.Result{}, errcode.New(errcode.Overloaded,
		"%d attempts conflicted with concurrent changes of the compared keys", maxPlanAttempts)
}

// planTxn evaluates request on the newest state. It returns the resulting writes,
// on the condition that the keys that determined them have not changed.
func (c *call) planTxn(request *pb.TxnRequest) (*txn.Request, error) {
	read, err := c.service.OpenRead(c.ctx, c.caller, &service.ReadOptions{Linearizable: true, Site: service.Base})
	if err != nil {
		return nil, err
	}
	defer read.Release()
	trial, _, err := c.evaluateRequest(&read, request)
	if err != nil {
		return nil, err
	}
	c.responseSize = 0 // The response of the trial is discarded.
	planned := &txn.Request{Ops: trial.ops}
	for _, keys := range trial.inputs {
		var keyCount uint64
		for range trial.base.Scan(kv.User, keys) {
			keyCount++
		}
		planned.Conditions = append(planned.Conditions,
			service.RequireUnchanged(kv.User, keys, read.Index, keyCount)...)
	}
	return planned, trial.base.err
}

// commitRequest absorbs a burst above the cluster's write rate, because etcd's clients do
// not repeat a refused write. The reservation bounds the writes that wait.
func (c *call) commitRequest(request *txn.Request) (txn.Result, error) {
	if err := c.reservation.Grow(c.ctx, max(service.MeasureMemory(request), 1), 0); err != nil {
		return txn.Result{}, err
	}
	deadline := time.Now().Add(overloadTimeout)
	for maxDelay := minOverloadDelay; ; maxDelay = min(2*maxDelay, maxOverloadDelay) {
		result, err := c.service.Write(c.ctx, c.caller, request)
		if errcode.Of(err) != errcode.Overloaded || time.Now().After(deadline) {
			return result, err
		}
		syncutil.Sleep(c.ctx, rand.N(maxDelay))
		if c.ctx.Err() != nil || c.server.stopping.Err() != nil {
			return result, err
		}
	}
}

// describeCommit returns the response of a committed request. It waits for the
// local apply, as etcd does, so that a serializable read here then sees the write.
func (c *call) describeCommit(request *pb.TxnRequest, summary *txnSummary, result txn.Result) (*pb.TxnResponse, error) {
	options := service.ReadOptions{MinIndex: result.Index, Site: service.Base}
	branch := selectBranch(request, !result.ConditionFailed)
	readsState := func(op *pb.RequestOp) bool { return op.GetRequestPut() == nil || op.GetRequestPut().PrevKv }
	if !summary.needsPlanning && !slices.ContainsFunc(branch, readsState) {
		if err := c.service.CheckRead(c.ctx, c.caller, &options); err != nil {
			return nil, err
		}
		header := c.server.newHeader(result.Index)
		put := &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{Header: header}}}
		return &pb.TxnResponse{
			Header: header, Succeeded: !result.ConditionFailed,
			Responses: slices.Repeat([]*pb.ResponseOp{put}, len(branch)),
		}, nil
	}
	options.Index = result.Index
	if result.Modified {
		options.Index--
	}
	if len(summary.readRanges) > 0 {
		options.Keys = summary.mergeReadRanges()
	}
	read, err := c.service.OpenRead(c.ctx, c.caller, &options)
	if err != nil {
		return nil, err
	}
	defer read.Release()
	_, response, err := c.evaluateRequest(&read, request)
	if err == nil && !summary.needsPlanning && response.Succeeded == result.ConditionFailed {
		return nil, fmt.Errorf("the comparisons yield %t at this node, but %t at the leader", response.Succeeded,
			!result.ConditionFailed)
	}
	if err == nil && result.Modified && response.Header.Revision < int64(result.Index) {
		// It has deleted only keys that a rollout stages, which the base lacks.
		setHeaders(response, c.server.newHeader(result.Index))
	}
	return response, err
}

// setHeaders gives header to response, and to its deletions at any depth.
func setHeaders(response *pb.TxnResponse, header *pb.ResponseHeader) {
	response.Header = header
	for _, op := range response.Responses {
		if deletion := op.GetResponseDeleteRange(); deletion != nil {
			deletion.Header = header
		} else if nested := op.GetResponseTxn(); nested != nil {
			setHeaders(nested, header)
		}
	}
}

func selectBranch(request *pb.TxnRequest, succeeded bool) []*pb.RequestOp {
	if succeeded {
		return request.Success
	}
	return request.Failure
}

func convertOps(branch []*pb.RequestOp) (ops []kv.Op) {
	for _, op := range branch {
		if put := op.GetRequestPut(); put != nil {
			ops = append(ops, convertPut(put))
		} else if deletion := op.GetRequestDeleteRange(); deletion != nil {
			ops = append(ops, convertDeletion(deletion))
		}
	}
	return ops
}

func convertPut(request *pb.PutRequest) kv.Op {
	return kv.Op{Kind: kv.Put, Key: request.Key, Value: request.Value, LeaseID: request.Lease}
}

func convertDeletion(request *pb.DeleteRangeRequest) kv.Op {
	if len(request.RangeEnd) == 0 {
		return kv.Op{Kind: kv.Delete, Key: request.Key}
	}
	return kv.Op{Kind: kv.DeleteRange, Key: request.Key, End: convertRange(request.Key, request.RangeEnd).End}
}

var comparisons = [...]txn.Comparison{
	pb.Compare_EQUAL: txn.Equal, pb.Compare_NOT_EQUAL: txn.NotEqual, pb.Compare_LESS: txn.Less,
	pb.Compare_GREATER: txn.Greater,
}

func convertComparison(comparison *pb.Compare) txn.Condition {
	condition := txn.Condition{
		Keys: convertRange(comparison.Key, comparison.RangeEnd), Comparison: comparisons[comparison.Result],
	}
	var operand int64
	switch comparison.Target {
	case pb.Compare_VALUE:
		condition.Target, condition.Value = txn.Value, comparison.GetValue()
	case pb.Compare_VERSION:
		condition.Target, operand = txn.Version, comparison.GetVersion()
	case pb.Compare_CREATE:
		condition.Target, operand = txn.CreateIndex, comparison.GetCreateRevision()
	case pb.Compare_MOD:
		condition.Target, operand = txn.ModIndex, comparison.GetModRevision()
	case pb.Compare_LEASE:
		condition.Target, operand = txn.LeaseID, comparison.GetLease()
	}
	if operand >= 0 || condition.Target == txn.LeaseID {
		condition.Number = uint64(operand)
		return condition
	}
	// No other property is negative, so the result is a constant. It is
	// expressed through the key count of one key, which is never 2.
	constant := txn.Condition{Keys: kv.KeyRange(comparison.Key), Target: txn.KeyCount, Comparison: txn.Equal, Number: 2}
	if condition.Comparison == txn.NotEqual || condition.Comparison == txn.Greater {
		constant.Comparison = txn.NotEqual
	}
	return constant
}
