package client

import (
	"context"
	"net/http"
	"time"
)

// GetStatus returns the status of the first endpoint that answers, ready or not.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return fetchJSON[Status](ctx, c, newCall(kindQuery, http.MethodGet, "/v1/status", nil))
}

// GetFleetStatus returns the status of every voter and every site on the roster, as a
// current endpoint sees them if there is one.
func (c *Client) GetFleetStatus(ctx context.Context) (FleetStatus, error) {
	return fetchJSON[FleetStatus](ctx, c, newCall(kindFleet, http.MethodGet, "/v1/fleet/status", nil))
}

// WaitFleet returns once every site has applied index, or after timeout with
// Complete false and the sites that are behind. To show progress, call it
// repeatedly with a short timeout and WithNamesOnly: the node remembers which
// sites are done.
func (c *Client) WaitFleet(
	ctx context.Context, index uint64, timeout time.Duration, options ...Option,
) (WaitResult, error) {
	options = append([]Option{withNumber("index", index), WithTimeout(timeout)}, options...)
	return fetchJSON[WaitResult](ctx, c, newCall(kindFleet, http.MethodGet, "/v1/fleet/wait", nil, options...))
}

// VerifyFleet compares the state of every site at one index. A site that has not
// answered after timeout makes the verdict VerdictIncomplete.
func (c *Client) VerifyFleet(ctx context.Context, timeout time.Duration) (VerifyResult, error) {
	return fetchJSON[VerifyResult](ctx, c,
		newCall(kindFleet, http.MethodPost, "/v1/fleet/verify", nil, WithTimeout(timeout)))
}
