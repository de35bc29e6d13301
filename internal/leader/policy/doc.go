// Package policy holds what the leader enforces for a prefix: guards, freezes,
// version keeping, and which keys the publication of a rule set may change.
//
// Every function is a pure function of a state and a transaction. The sequencer
// calls Load whenever IsChangedBy says so. For each request it resolves a
// publication to its operations, selects rules with Match, and calls Check and CheckSchema on each.
// So guards and freezes judge what a publication really changes, not what it sent.
//
// ResolvePublication is the one place that decides what an apply or a rollback does. It lists the desired
// entries, from the request or from the kept versions, and joins them with the stored keys. A Planner decides
// each key by its owner, and names the consequences that the request must have confirmed.
package policy
