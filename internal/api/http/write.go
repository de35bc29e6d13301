package http

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func servePut(x *exchange) error {
	key, ttl := []byte(x.wildcard), x.query.getDuration("ttl")
	if ttl <= time.Nanosecond && x.query.Has("ttl") {
		x.query.rejectParameter("ttl", `a positive duration such as "30s"`)
	}
	if err := cmp.Or(validateKey(key), x.query.err); err != nil {
		return err
	}
	value, err := x.readBody("value size in bytes", kv.MaxValueSize)
	if err != nil {
		return err
	}
	return x.commitOp(kv.Op{Kind: kv.Put, Key: key, Value: value, TTL: ttl})
}

func serveDelete(x *exchange) error {
	return x.commitOp(kv.Op{Kind: kv.Delete, Key: []byte(x.wildcard)})
}

func (x *exchange) commitOp(op kv.Op) error {
	conditions, err := x.buildKeyConditions(op.Key)
	if err != nil {
		return err
	}
	return x.commitRequest(&txn.Request{
		ID: x.request.Header.Get(apitypes.HeaderRequestID), Message: x.query.Get("message"), Ops: []kv.Op{op},
		Conditions: conditions,
	})
}

func (x *exchange) commitRequest(request *txn.Request) error {
	ctx, timeout := x.request.Context(), x.query.getTimeout()
	if x.query.err != nil {
		return x.query.err
	}
	x.refusalDeadline = time.Now().Add(min(cmp.Or(timeout/2, maxRefusalDelay), maxRefusalDelay))
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	result, err := x.publishRequest(ctx, request)
	if err == nil && result.Outcome != nil {
		published := apitypes.PublishResult{Index: result.Index, Committed: result.Modified, Outcome: *result.Outcome}
		return x.sendResult(published, nil)
	}
	return x.sendIndex(result.Index, err)
}

// publishRequest commits request. A false condition is an error.
func (x *exchange) publishRequest(ctx context.Context, request *txn.Request) (txn.Result, error) {
	var err error
	if request.Deadline, err = requestid.ParseDeadline(x.request.Header.Get(apitypes.HeaderDeadline)); err != nil {
		return txn.Result{}, err
	}
	if x.request.Header.Get(apitypes.HeaderExactKeys) == "true" {
		ctx = service.WithExactKeys(ctx)
	}
	result, err := x.service.Publish(ctx, x.caller, request, &x.reservation)
	if err != nil || !result.ConditionFailed {
		return result, err
	}
	x.writer.Header().Set(apitypes.HeaderIndex, strconv.FormatUint(result.Index, 10))
	if result.Outcome != nil && result.Outcome.Conflict != "" {
		return result, errcode.New(errcode.ConditionFailed, "%s", result.Outcome.Conflict)
	}
	return result, errcode.New(errcode.ConditionFailed,
		"a condition is false at index %d; nothing was applied", result.Index)
}

// chooseRequestID returns the request ID from the member request_id, which is bodyID, or from the header.
func (x *exchange) chooseRequestID(bodyID string) (string, error) {
	headerID := x.request.Header.Get(apitypes.HeaderRequestID)
	if headerID != "" && bodyID != "" && headerID != bodyID {
		return "", errcode.New(errcode.InvalidRequest,
			"request_id differs from the header %s", apitypes.HeaderRequestID)
	}
	return cmp.Or(bodyID, headerID), nil
}

func serveTxn(x *exchange) error {
	decoded, ops, err := x.readTxn(maxTxnBodySize)
	if err != nil {
		return err
	}
	requestID, idErr := x.chooseRequestID(decoded.RequestID)
	overlay, overlayErr := parseTxnOverlay(&decoded)
	if err := cmp.Or(idErr, overlayErr); err != nil {
		return err
	}
	if decoded.Counts != nil {
		return errcode.New(errcode.InvalidRequest, `member "counts" is only for a check`)
	}
	for _, freeze := range decoded.Freeze {
		ops = append(ops, system.Freezes.Put(freeze.Prefix, freeze))
	}
	if decoded.KeepVersions != nil {
		ops = append(ops, versions.BuildMarkOp([]byte(*decoded.KeepVersions)))
	}
	request := &txn.Request{
		ID: requestID, Message: decoded.Message, Ops: ops, Override: decoded.Override, Overlay: overlay,
		KeepsPermanentKeys: decoded.KeepPermanent, CountsSkipped: decoded.CountSkipped,
	}
	if decoded.RuleSet != nil {
		if err := x.addPublication(request, decoded.RuleSet); err != nil {
			return err
		}
	}
	return x.commitConditionally(request, decoded.Conditions)
}
