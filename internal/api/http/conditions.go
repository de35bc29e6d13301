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
	for i := range conditions {
		if err := x.addCondition(request, &conditions[i]); err != nil {
			return err
		}
	}
	countErr := x.deriveKeyCounts(request)
	if errcode.Of(countErr) == errcode.Compacted && request.ID != "" {
		request.IsRetryOnly = true
	} else if countErr != nil {
		return countErr
	}
	err := x.commitRequest(request)
	if request.IsRetryOnly && errcode.Of(err) == errcode.NotFound {
		return countErr
	}
	return err
}

// addCondition appends condition to request. A missing key_count is left to deriveKeyCounts.
func (x *exchange) addCondition(request *txn.Request, condition *apitypes.Condition) error {
	index := condition.UnchangedSince
	if index == 0 {
		key := []byte(condition.Key)
		request.Conditions = append(request.Conditions, txn.RequireModIndex(kv.User, key, condition.ModIndex))
		return validateKey(key)
	}
	if err := x.service.CheckIndex(index); err != nil {
		return err
	}
	if len(condition.Prefix) > kv.MaxKeySize {
		return newLimitError("prefix size in bytes", int64(len(condition.Prefix)), kv.MaxKeySize)
	}
	keys := kv.PrefixRange([]byte(condition.Prefix))
	var keyCount uint64
	if condition.KeyCount != nil {
		keyCount = *condition.KeyCount
	}
	for _, required := range service.RequireUnchanged(kv.User, keys, index, keyCount) {
		required.IsNumberDerived = required.Target == txn.KeyCount && condition.KeyCount == nil
		request.Conditions = append(request.Conditions, required)
	}
	request.BaseIndex = max(request.BaseIndex, index)
	return nil
}

// deriveKeyCounts counts the keys of each distinct prefix condition that lacks key_count.
func (x *exchange) deriveKeyCounts(request *txn.Request) (err error) {
	type pastPrefix struct {
		prefix string
		index  uint64
	}
	var keyCounts map[pastPrefix]uint64
	for i := range request.Conditions {
		condition := &request.Conditions[i]
		if !condition.IsNumberDerived {
			continue
		}
		if keyCounts == nil {
			// The limit on overlapping conditions bounds the counting too.
			if err := request.Validate(); err != nil {
				return err
			}
			keyCounts = map[pastPrefix]uint64{}
		}
		// The preceding condition is the other half of service.RequireUnchanged.
		counted := pastPrefix{string(condition.Keys.Start), request.Conditions[i-1].Number - 1}
		if _, isKnown := keyCounts[counted]; !isKnown {
			keyCounts[counted], err = x.service.CountKeys(x.request.Context(), x.caller, condition.Keys, counted.index)
			if err != nil {
				return err
			}
		}
		condition.Number = keyCounts[counted]
	}
	return nil
}
