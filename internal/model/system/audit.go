package system

import "time"

// AuditEntry describes one commit in the audit. It holds no secret, hash of a secret or stored value.
type AuditEntry struct {
	Index   uint64    `json:"index"`
	Time    time.Time `json:"time"`
	Author  string    `json:"author"`
	Message string    `json:"message,omitempty"`
	// Override is set if the commit bypassed guards and freezes.
	Override bool          `json:"override,omitempty"`
	Changes  []AuditChange `json:"changes"`
	// OmittedCount counts the changes that exceeded the size of an entry.
	OmittedCount int `json:"omitted_count,omitempty"`
}

// AuditChange is one action of an AuditEntry.
type AuditChange struct {
	// Action is named after its command, such as "guard remove".
	Action string `json:"action"`
	// Subject is a name, a key or a prefix.
	Subject string `json:"subject"`
	Detail  string `json:"detail,omitempty"`
	// Prefixes covers the user keys that the change concerns.
	Prefixes []string `json:"prefixes,omitempty"`
}

// AuditFilter selects entries of the audit. Its zero value selects all.
type AuditFilter struct {
	Since time.Time
	// Prefix selects the entries that concern a key under it.
	Prefix, Author string
}

// Audit is a listing of the audit, and the response of GET /v1/audit.
type Audit struct {
	Index uint64 `json:"index"`
	// Entries is newest first.
	Entries []AuditEntry `json:"entries"`
	// StartsAt is the time of the oldest kept entry, whatever the filter. Nothing earlier is known.
	StartsAt time.Time `json:"starts_at,omitzero"`
	// CompleteSince is set once the audit has dropped entries. None of those is newer.
	CompleteSince time.Time `json:"complete_since,omitzero"`
}

// MemberRequests has one record, called "". It is put before the voters are changed,
// because Raft's own entry for that change has no author.
const MemberRequests Table[MemberRequest] = "member-request"

// MemberRequest is the last change of the voters that an administrator asked for.
type MemberRequest struct {
	Action string `json:"action"`
	// Name is the existing voter, and Added the new one.
	Name  string `json:"name,omitempty"`
	Added Site   `json:"added,omitzero"`
}
