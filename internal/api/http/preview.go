package http

import (
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// serveRuleSetCheck answers the body of a publication as the guards and freezes would, and applies nothing.
func serveRuleSetCheck(x *exchange) error {
	maxBodySize := int64(kv.MaxTransactionSize)
	if !x.caller.HasToken() {
		maxBodySize = maxJSONBodySize
	}
	options, err := x.waitBeforeBody()
	if err != nil {
		return err
	}
	decoded, ops, err := x.readTxn(maxBodySize)
	if err != nil {
		return err
	}
	if decoded.RuleSet == nil || len(decoded.Conditions)+len(decoded.Freeze) > 0 || decoded.Override ||
		decoded.KeepVersions != nil || decoded.KeepPermanent || decoded.CountSkipped ||
		decoded.RuleSet.RollbackTo != "" || decoded.Only != nil {
		return errcode.New(errcode.InvalidRequest, `expected only the members "rule_set", "ops" and "counts"`)
	}
	read, err := x.openRead(&options)
	if err != nil {
		return err
	}
	defer read.Release()
	request := &txn.Request{Ops: ops}
	if err := x.addPublication(request, decoded.RuleSet); err != nil {
		return err
	}
	result := apitypes.CheckResult{Index: read.Index, Counts: decoded.Counts}
	read.MeterMemory(func(size int) error { return x.reservation.Resize(x.request.Context(), size) })
	err = read.CheckPublication(x.request.Context(), request, &result.Counts)
	return x.sendResult(result, err)
}
