package http

import (
	"cmp"
	"context"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const defaultOverrideLimit, maxOverrideLimit = 100, 1_000_000

// parseOverlayChange returns the change with the members "only" and "revert_after".
func parseOverlayChange(action txn.OverlayAction, only []string, revertAfter string) (*txn.OverlayChange, error) {
	change := &txn.OverlayChange{Action: action, Selectors: only}
	if revertAfter == "" {
		return change, nil
	}
	var err error
	if change.RevertAfter, err = time.ParseDuration(revertAfter); err != nil || change.RevertAfter <= 0 {
		return nil, errcode.New(errcode.InvalidRequest,
			`revert_after is %.100q, expected a positive duration such as "10m"`, revertAfter)
	}
	return change, nil
}

// parseTxnOverlay returns what decoded does to overlays, or nil for a write to every site.
func parseTxnOverlay(decoded *apitypes.Txn) (change *txn.OverlayChange, err error) {
	switch {
	case decoded.Only != nil: // An empty list must be refused, not taken for every site.
		change, err = parseOverlayChange(txn.ChangeOverride, decoded.Only, "")
	case decoded.RuleSet != nil && decoded.RuleSet.Rollout != nil:
		start := decoded.RuleSet.Rollout
		if change, err = parseOverlayChange(txn.StartRollout, start.Only, start.RevertAfter); err == nil {
			change.PlannedStages = start.PlannedStages
		}
	}
	return change, err
}

func serveRolloutChange(action txn.OverlayAction) func(*exchange) error {
	return passBody(func(x *exchange, decoded apitypes.RolloutChange) error {
		change, err := parseOverlayChange(action, decoded.Only, decoded.RevertAfter)
		requestID, idErr := x.chooseRequestID(decoded.RequestID)
		timeout := x.query.getTimeout()
		if err = cmp.Or(err, idErr, x.query.err); err != nil {
			return err
		}
		change.Prefix, change.RolloutID = []byte(decoded.Prefix), decoded.ID
		// The response to a finish that has committed must not be late for a client that has the same timeout.
		waitDeadline := time.Now().Add(cmp.Or(timeout, txn.EstimateTimeout(0, 0)) * 3 / 4)
		if timeout == 0 {
			timeout = x.service.EstimateRolloutTimeout(change)
		}
		ctx, cancel := context.WithTimeout(x.request.Context(), timeout)
		defer cancel()
		written, err := x.publishRequest(ctx,
			&txn.Request{ID: requestID, Message: decoded.Message, Override: decoded.Override, Overlay: change})
		result := apitypes.RolloutResult{Index: written.Index}
		if err == nil && action == txn.FinishRollout {
			waitContext, cancel := context.WithDeadline(ctx, waitDeadline)
			defer cancel()
			result.VersionIndex = x.service.WaitForRolloutVersion(waitContext, change, written.Index)
		}
		return x.sendResult(result, err)
	})
}

func serveListRollouts(x *exchange) error {
	options, prefix := x.query.getReadOptions(), x.query.getPrefix()
	sinceIndex, endedWithin := x.query.getUint("served_since"), x.query.getDuration("ended_within")
	read, err := x.openRead(&options)
	if err != nil {
		return err
	}
	defer read.Release()
	read.MeterList(x.reserveResponse)
	list, err := read.ListRollouts(prefix, endedWithin)
	if err == nil {
		err = x.service.AddRolloutEvidence(x.request.Context(), &read, &list, sinceIndex)
	}
	return x.sendResult(list, err)
}

func serveListOverrides(x *exchange) error {
	options, prefix := x.query.getReadOptions(), x.query.getPrefix()
	limit := x.query.getLimit(defaultOverrideLimit, maxOverrideLimit)
	read, err := x.openRead(&options)
	if err != nil {
		return err
	}
	defer read.Release()
	read.MeterMemory(x.reserveResponse)
	items, err := read.ListOverrides(prefix, limit)
	return x.sendResult(apitypes.List[apitypes.Override]{Index: read.Index, Items: items}, err)
}
