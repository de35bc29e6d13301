package client

import (
	"context"
	"net/http"
	"time"

	"github.com/hulvane/epilog/internal/model/system"
)

type (
	// Audit is the result of GetAudit.
	Audit = system.Audit
	// AuditFilter selects entries of the audit. Its zero value selects all.
	AuditFilter = system.AuditFilter
	// AuditEntry describes one commit.
	AuditEntry = system.AuditEntry
	// AuditChange is one action of an AuditEntry.
	AuditChange = system.AuditChange
)

// GetAudit returns the administrative commits, publications and overrides that filter
// selects, however old. It needs an administrator's token.
func (c *Client) GetAudit(ctx context.Context, filter AuditFilter, options ...Option) (Audit, error) {
	request := newCall(kindRead, http.MethodGet, "/v1/audit", nil, options...)
	request.query.Set("prefix", filter.Prefix)
	request.query.Set("author", filter.Author)
	if !filter.Since.IsZero() {
		request.query.Set("since", filter.Since.UTC().Format(time.RFC3339Nano))
	}
	return fetchJSON[Audit](ctx, c, request)
}
