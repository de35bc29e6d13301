// Package revocation refuses the blocks that a revoked voter's key signs.
//
// The leader marks such keys in system.VoterKeys. A Verifier refuses a marked key only for blocks beyond the
// state in which it has read the mark, so the earlier log stays valid. It accepts every key that is not marked.
//
// An honest leader can still have a marked key, as after a restore from an older backup. So a Verifier asks the
// voters for each block that it refuses. If their log has that block, it accepts the key for that block's term.
package revocation
