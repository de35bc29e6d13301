package client

import (
	"context"
	"net/http"

	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// GuaranteedRate is the write load that every replica is sized for, and that the leader always accepts.
type GuaranteedRate = system.GuaranteedRate

// Limits is the guaranteed rate, and the link that a replica needs for it.
type Limits = apitypes.Limits

// AlarmBelowGuaranteedRate is among the Status.Alarms of a replica that cannot carry the guaranteed rate.
const AlarmBelowGuaranteedRate = apitypes.AlarmBelowGuaranteedRate

// GetLimits returns the guaranteed rate.
func (c *Client) GetLimits(ctx context.Context, options ...Option) (Limits, error) {
	return fetchJSON[Limits](ctx, c, newCall(kindRead, http.MethodGet, "/v1/limits", nil, options...))
}

// SetLimits changes the members of the guaranteed rate that are not 0 in change.
func (c *Client) SetLimits(ctx context.Context, change GuaranteedRate, options ...Option) (uint64, error) {
	return c.commitWrite(ctx, newPost("/v1/limits", change, options))
}
