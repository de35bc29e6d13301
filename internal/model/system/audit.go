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
