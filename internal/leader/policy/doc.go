// Package policy holds what the leader enforces for a prefix: guards, freezes,
// version keeping, and which values of its keys a write may change. docs/ownership.md is its specification.
//
// Every function is a pure function of a state and a transaction. The sequencer calls Load once, and then
// FollowWrites. For each request it calls CheckQuotas, selects rules with Match, and resolves the request
// to its operations: with ResolvePublication for an apply or a rollback, and with BuildHidingOps for any other write.
// It then calls Check and CheckSchema on each rule, and BuildVersionOps. So guards and freezes judge what a
// request really changes, not what it sent. BuildExpiryOps ends the keys whose time has come.
//
// ResolvePublication joins the desired values, from the request or from the kept versions, with the
// stored ones. A Planner counts each key, and names the consequences that the request must have confirmed.
package policy
