package client

import (
	"context"
	"time"
)

// SetResendWindow stands in for the passing of the cluster's 10 minutes.
func (c *Client) SetResendWindow(window time.Duration) { c.resendWindow = window }

// HandleStaleAnswer does what a read does after a stale answer of the first endpoint, and returns the preferred one.
func (c *Client) HandleStaleAnswer(ctx context.Context) (preferredPosition int64) {
	_ = c.failOverIfFresher(ctx, endpointState{})
	return c.preferred.Load()
}
