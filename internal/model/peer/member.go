package peer

import (
	"time"

	"github.com/hulvane/epilog/internal/model/requestid"
)

// Member is a voter, or a learner that is becoming one.
type Member struct {
	Name     string `json:"name"`
	ID       uint64 `json:"id,omitzero,string"`
	Address  string `json:"address"`
	Region   string `json:"region,omitempty"`
	Learner  bool   `json:"learner,omitzero"`
	IsLeader bool   `json:"is_leader,omitzero"`
}

// MemberAction selects what a MemberChange does.
type MemberAction string

// The actions. MemberList changes nothing.
const (
	MemberList     MemberAction = "list"
	MemberAdd      MemberAction = "add"
	MemberRemove   MemberAction = "remove"
	MemberReplace  MemberAction = "replace"
	MemberTransfer MemberAction = "transfer"
)

// MemberChange is a request to the leader. Its JSON travels between nodes, and is the body of POST /v1/members.
type MemberChange struct {
	Action MemberAction `json:"action"`
	// Name is the existing voter to remove, replace or transfer leadership to.
	Name string `json:"name,omitempty"`
	// Member is the new voter of MemberAdd and MemberReplace.
	Member Member `json:"member,omitzero"`
	// RevokeBefore, if MemberReplace keeps the name, revokes its certificates that were issued earlier.
	RevokeBefore time.Time `json:"revoke_before,omitzero"`
	// Token is the caller's secret. The service sets it from the request's
	// credentials, and the leader authorizes every action but MemberList with it.
	Token string `json:"token,omitempty"`
	// These are as in txn.Request, and set by the service. They are not part of the HTTP body.
	RequestID    string             `json:"-"`
	ChangeDigest uint64             `json:"-"`
	Deadline     requestid.Deadline `json:"-"`
}
