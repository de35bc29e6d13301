package client

import (
	"context"
	"net/http"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// fetchDeadline asks the endpoint at position for the deadline of the next attempt of an administrative change.
//
// If the node refuses that for good, the attempt has no deadline. Either the node predates deadlines, or it
// refuses the change too, with an error that names the change.
func (c *Client) fetchDeadline(ctx context.Context, position int, change *call) (string, error) {
	var response apitypes.DeadlineResponse
	query := newCall(kindQuery, http.MethodGet, "/v1/deadline", nil)
	if query.token = change.token; query.token == "" && change.unknownCause != nil {
		query.token = change.clientToken
	}
	receiveJSON(query, &response)
	if err := c.sendAttempt(ctx, position, query); canFailOver(CodeOf(err)) {
		return "", err
	}
	return response.Deadline, nil
}
