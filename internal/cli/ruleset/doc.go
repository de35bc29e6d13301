// Package ruleset imports, exports, compares and atomically applies sets of keys.
// It is a client of the HTTP API, driven by the commands of package cli.
//
// BuildPlan and PlanRollback compare a desired rule set with the stored one, and
// Plan.Commit publishes it. Invariant: whatever other writers do meanwhile, the
// rule set equals the desired one at the returned index, and the keys of other
// owners are untouched. The plan and the leader both use versions.Scope to tell them apart.
package ruleset
