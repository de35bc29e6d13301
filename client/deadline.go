package client

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// deadlineReuseDuration is for how long writes of keys share a deadline, which spares them a request each.
	deadlineReuseDuration = 10 * time.Second
	// minDeadlineBytesPerSecond is the slowest upload that the deadline of a large request allows.
	minDeadlineBytesPerSecond = 64 << 10
)

// issuedDeadline is a deadline, which may be zero, and when the client asked for it.
type issuedDeadline struct {
	deadline  requestid.Deadline
	fetchedAt time.Time
}

// sendWriteAttempt is sendAttempt for a write, with the deadline after which the leader refuses this attempt.
func (c *Client) sendWriteAttempt(ctx context.Context, position int, write *call) error {
	issued := c.issuedDeadline.Load()
	if issued == nil || write.isAdministrative || time.Since(issued.fetchedAt) > deadlineReuseDuration {
		var err error
		if issued, err = c.fetchDeadline(ctx, position, write); err != nil {
			return err
		}
	}
	var age time.Duration
	if write.unknownCause != nil {
		age = write.delivery.measureAge()
	}
	uploadDuration := time.Duration(len(write.body)/minDeadlineBytesPerSecond) * time.Second
	write.deadline = issued.deadline.Extend(write.serverTimeout+uploadDuration, age).String()
	err := c.sendAttempt(ctx, position, write)
	switch code := CodeOf(err); {
	case code == InvalidRequest && write.deadline != "" && strings.Contains(err.Error(), apitypes.HeaderDeadline):
		write.deadline = "" // During an upgrade, a node may accept deadlines only for administration.
		return c.sendAttempt(ctx, position, write)
	case code == NotReady:
		c.issuedDeadline.Store(nil) // A restore or an outage may have ended it.
	}
	return err
}

// fetchDeadline asks the endpoint at position for the deadline of the next attempt of write.
//
// If the node refuses that for good, the attempt has no deadline. Either the node has none for such a write, or it
// refuses the write too, with an error that names the write.
func (c *Client) fetchDeadline(ctx context.Context, position int, write *call) (*issuedDeadline, error) {
	var response apitypes.DeadlineResponse
	query, issued := newCall(kindQuery, http.MethodGet, "/v1/deadline", nil), &issuedDeadline{fetchedAt: time.Now()}
	if write.serverTimeout > 0 && !write.isAdministrative {
		WithTimeout(write.serverTimeout)(query)
	}
	if query.token = write.token; query.token == "" && write.unknownCause != nil {
		query.token = write.clientToken
	}
	receiveJSON(query, &response)
	if err := c.sendAttempt(ctx, position, query); canFailOver(CodeOf(err)) {
		return nil, err
	}
	issued.deadline, _ = requestid.ParseDeadline(response.Deadline)
	c.issuedDeadline.Store(issued)
	return issued, nil
}
