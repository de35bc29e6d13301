// Package rollout holds the leader's decisions about overlays: rollouts, which show a version of a rule set to some
// sites first, and overrides, which give some sites a value of their own. Package system has their stored form.
//
// Every function is a pure function of a state and a request. The sequencer keeps a Catalog of the records, and
// selects with Match those that a request concerns. An Input then decides the request, and returns a Change: the
// operations on entries, which may be staged, and the records, which are built at the commit.
//
// A rollout goes through these states, each of which is one put of its record:
//
//	active --finish--> finished --completion--> applied
//	   \__________________\_______abort_______> aborted
//
// The completion is the leader's own request. It writes the entries to the base as an applied version. Since the
// record alone asks for it, any later leader repeats an interrupted one.
//
// Invariants:
//   - The prefixes of the rollouts that have not ended are disjoint, and no mark that overlaps one changes meanwhile,
//     except by the rollback of a nested rule set. So the version from which a rollout differs, and the rule set of
//     each key, stay the same until its completion.
//   - A rollout has no entry for a key that was deleted, or put without an expiry, since its start.
//   - A rollout's entry for a key that it drops is a tombstone, unless the base hides a temporary value under the
//     dropped one. It is then a copy of that value, because readers do not look at hidden values.
//   - No site sees two overrides of equal priority that have an entry for the same key.
package rollout
