// Package membership detects failed nodes with SWIM, by running hashicorp/memberlist over the
// authenticated transport. docs/design/membership.md describes it.
//
// Invariants:
//   - Its output is only a hint. It suggests peers and appears in the fleet's status, but never
//     closes a link or influences an election.
//   - A dead member is remembered, also across restarts, and contacted from time to time. So a
//     partition heals however long it has lasted.
//
// The node calls New and Run, supplies addresses with SetSeeds and SetAddress, and reads
// Members after each call of Config.OnChange.
package membership
