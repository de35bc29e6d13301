package apitypes

import (
	"time"

	"github.com/hulvane/epilog/internal/model/system"
)

type (
	// AuditEntry describes one commit in the audit.
	AuditEntry = system.AuditEntry
	// AuditChange is one action of an AuditEntry.
	AuditChange = system.AuditChange
)

// AuditFilter selects entries of the audit. Its zero value selects all.
type AuditFilter struct {
	Since time.Time
	// Prefix selects the entries that concern a key under it.
	Prefix, Author string
}

// Audit is the response of GET /v1/audit.
type Audit struct {
	Index uint64 `json:"index"`
	// Entries is newest first.
	Entries []AuditEntry `json:"entries"`
	// StartsAt is the time of the oldest kept entry, whatever the filter. Nothing earlier is known.
	StartsAt time.Time `json:"starts_at,omitzero"`
	// CompleteSince is set once the audit has dropped entries. None of those is newer.
	CompleteSince time.Time `json:"complete_since,omitzero"`
}
