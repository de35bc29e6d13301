package client

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"time"
)

// logIdleTimeout is many times the interval of the statuses in a stream of the log.
const logIdleTimeout = 5 * time.Second

// StreamLog is for `epilog archive`. It passes the log after a block to receive, in the frames of a follower, and
// tries the other endpoints if receive fails. With maySkip, a node that lacks the next block starts at a later one.
func (c *Client) StreamLog(
	ctx context.Context, history, sequence uint64, maySkip bool, receive func(io.Reader) error,
) error {
	request := newArchiveCall("log", history, sequence, logIdleTimeout, receive)
	if maySkip {
		request.query.Set("skip", "true")
	}
	return c.execute(ctx, request)
}

// StreamCheckpoint is StreamLog for a checkpoint at or after a block.
func (c *Client) StreamCheckpoint(ctx context.Context, history, sequence uint64, receive func(io.Reader) error) error {
	return c.execute(ctx, newArchiveCall("checkpoint", history, sequence, baseAttemptTimeout, receive))
}

// StreamOldestCheckpoint is StreamCheckpoint for the oldest such checkpoint, without the chunks before firstChunk.
// A node of an earlier release sends its newest checkpoint whole.
func (c *Client) StreamOldestCheckpoint(
	ctx context.Context, history, sequence uint64, firstChunk int, receive func(io.Reader) error,
) error {
	request := newArchiveCall("checkpoint", history, sequence, baseAttemptTimeout, receive)
	request.firstChunk = strconv.Itoa(firstChunk)
	return c.execute(ctx, request)
}

func newArchiveCall(
	part string, history, sequence uint64, idleTimeout time.Duration, receive func(io.Reader) error,
) *call {
	request := newCall(kindQuery, http.MethodGet, "/v1/archive/"+part, nil, withNumber("history", history),
		withNumber("sequence", sequence))
	request.isStream, request.receive = true, func(response *http.Response) error {
		return receive(&idleTimeoutReader{response: response, timeout: idleTimeout})
	}
	return request
}
