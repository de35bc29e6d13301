package http

import (
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// commitConditionally adds conditions to request and commits it.
//
// A prefix condition without key_count needs the state at its index. If this node has
// compacted that state, a retry must still get its first result, so the leader is asked.
func (x *exchange) commitConditionally(request *txn.Request, conditions []apitypes.Condition) error {
	var compactedErr error
	for i := range conditions {
		err := x.addCondition(request, &conditions[i])
		if errcode.Of(err) == errcode.Compacted && request.ID != "" {
			compactedErr, request.IsRetryOnly = err, true
		} else if err != nil {
			return err
		}
	}
	err := x.commitRequest(request)
	if request.IsRetryOnly && errcode.Of(err) == errcode.NotFound {
		return compactedErr
	}
	return err
}

// addCondition appends condition to request, even if its keys cannot be counted.
func (x *exchange) addCondition(request *txn.Request, condition *apitypes.Condition) (err error) {
	index := condition.UnchangedSince
	if index == 0 {
		key := []byte(condition.Key)
		request.Conditions = append(request.Conditions, txn.RequireModIndex(kv.User, key, condition.ModIndex))
		return validateKey(key)
	}
	if err := x.service.CheckIndex(index); err != nil {
		return err
	}
	keys := kv.PrefixRange([]byte(condition.Prefix))
	var keyCount uint64
	if condition.KeyCount != nil {
		keyCount = *condition.KeyCount
	} else {
		keyCount, err = x.service.CountKeys(x.request.Context(), x.caller, keys, index)
	}
	for _, required := range service.RequireUnchanged(kv.User, keys, index, keyCount) {
		required.IsNumberDerived = required.Target == txn.KeyCount && condition.KeyCount == nil
		request.Conditions = append(request.Conditions, required)
	}
	request.BaseIndex = max(request.BaseIndex, index)
	return err
}
