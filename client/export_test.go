package client

import (
	"context"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/requestid"
)

// SetResendWindow stands in for the passing of the cluster's 10 minutes.
func (c *Client) SetResendWindow(window time.Duration) { c.resendWindow = window }

// HandleStaleAnswer does what a read does after a stale answer of the first endpoint, and returns the preferred one.
func (c *Client) HandleStaleAnswer(ctx context.Context) (preferredPosition int64) {
	_ = c.failOverIfFresher(ctx, endpointState{})
	return c.preferred.Load()
}

// HoldDeadline gives c the deadline of an earlier write, so that the first request of its next write is that write.
func (c *Client) HoldDeadline() *Client {
	deadline := requestid.Deadline{History: 1, Elapsed: math.MaxInt64 / 2}
	c.issuedDeadline.Store(&issuedDeadline{deadline: deadline, fetchedAt: time.Now().Add(time.Hour)})
	return c
}
