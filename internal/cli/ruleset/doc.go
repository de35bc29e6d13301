// Package ruleset imports, exports, compares and atomically applies sets of keys.
// It is a client of the HTTP API, driven by the commands of package cli.
//
// BuildPlan compares an input with the stored rule set, for diff and for the questions to the user.
// Plan.Commit and CommitRollback send the whole intent and what the user has confirmed. The leader alone
// decides what they change, from its state at the commit, and returns what it committed.
package ruleset
