package client

import (
	"context"
	"net/http"

	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

//revive:disable:exported The aliased types carry the documentation.

// The types of rollouts and overrides. Publication.Rollout starts a rollout, and Txn.Only changes overrides.
type (
	RolloutStart    = apitypes.RolloutStart
	RolloutChange   = apitypes.RolloutChange
	RolloutResult   = apitypes.RolloutResult
	RolloutState    = apitypes.RolloutState
	Rollout         = apitypes.Rollout
	RolloutStage    = apitypes.RolloutStage
	RolloutEvidence = apitypes.RolloutEvidence
	RolloutEnd      = apitypes.RolloutEnd
	RolloutList     = apitypes.RolloutList
	Override        = apitypes.Override
	Overridden      = txn.Overridden
	OverlayEvent    = apitypes.OverlayEvent
)

//revive:enable:exported

// The values of RolloutState.
const (
	RolloutActive    = apitypes.RolloutActive
	RolloutFinishing = apitypes.RolloutFinishing
	RolloutFinished  = apitypes.RolloutFinished
	RolloutAborted   = apitypes.RolloutAborted
)

// PromoteRollout adds the sites of change.Only, if there are any, and renews the deadline.
// It returns ConditionFailed once the rollout has ended.
func (c *Client) PromoteRollout(ctx context.Context, change RolloutChange, options ...Option) (RolloutResult, error) {
	return c.changeRollout(ctx, "promote", change, options)
}

// FinishRollout shows the rollout to every site. The leader then makes it an applied version.
func (c *Client) FinishRollout(ctx context.Context, change RolloutChange, options ...Option) (RolloutResult, error) {
	return c.changeRollout(ctx, "finish", change, options)
}

// AbortRollout withdraws the rollout from every site. change.Message is the reason.
func (c *Client) AbortRollout(ctx context.Context, change RolloutChange, options ...Option) (RolloutResult, error) {
	return c.changeRollout(ctx, "abort", change, options)
}

func (c *Client) changeRollout(
	ctx context.Context, action string, change RolloutChange, options []Option,
) (RolloutResult, error) {
	options = append([]Option{WithRequestID(change.RequestID)}, options...)
	request := newCall(kindWrite, http.MethodPost, "/v1/rollouts/"+action, apitypes.Marshal(change), options...)
	request.namesIndex = true // The rollout's ID is an index.
	if request.requestID == "" {
		request.requestID = requestIDs.GenerateID()
	}
	result, err := fetchJSON[RolloutResult](ctx, c, request)
	c.observeClusterIndex(request.header, max(result.Index, result.VersionIndex), 0)
	return result, err
}

// ListRollouts returns the rollouts in progress that overlap prefix, and the last ended one of each such prefix.
func (c *Client) ListRollouts(ctx context.Context, prefix string, options ...Option) (RolloutList, error) {
	request := newCall(kindRead, http.MethodGet, "/v1/rollouts", nil, options...)
	request.query.Set("prefix", prefix)
	return fetchJSON[RolloutList](ctx, c, request)
}

// WithServedSince makes ListRollouts omit from each RolloutEvidence the sites at which a commit after index has hidden
// a staged key, however briefly. The node's log must still have that index.
func WithServedSince(index uint64) Option { return withNumber("served_since", index) }

// ListOverrides returns the overrides that have a key under prefix. WithLimit sets how many keys each one lists.
func (c *Client) ListOverrides(ctx context.Context, prefix string, options ...Option) ([]Override, error) {
	request := newCall(kindRead, http.MethodGet, "/v1/overrides", nil, options...)
	request.query.Set("prefix", prefix)
	list, err := fetchJSON[apitypes.List[Override]](ctx, c, request)
	return list.Items, err
}
