package sequencer

import (
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// keepTokensExpired moves the end of each expired secret back together with wall time, when that steps back.
//
// Expiry leaves a token's record in place, so only its ExpiresAt shows that it has ended, and after a backward step
// that would be in the future again. The new ExpiresAt is in the first block with the earlier time, so no node sees
// that time without it. It precedes that time by wallTimePrecision, which covers the steps that are too small to act
// on. The transaction takes an index, because a node checks the record of an open connection once for each index.
func (c *Core) keepTokensExpired() {
	c.peakWall = max(c.peakWall, c.time.Wall)
	if c.hasSteppedDown || c.peakWall-c.time.Wall <= int64(wallTimePrecision) {
		return
	}
	peak, end := time.Unix(0, c.peakWall), c.time.GetWallTime().UTC().Add(-wallTimePrecision).Truncate(time.Millisecond)
	c.peakWall = c.time.Wall
	tokens, err := system.Tokens.List(&c.state)
	if err != nil {
		c.effects.Warnings = append(c.effects.Warnings, fmt.Errorf("keep tokens expired after a step of time: %w", err))
	}
	var ops []kv.Op
	for _, token := range tokens {
		if token.CheckExpiry(peak) != nil && token.ExpiresAt.After(end) {
			token.Lifetime = new(token.GetLifetime())
			token.ExpiresAt = end
			ops = append(ops, system.Tokens.Put(token.SecretHash, token))
		}
	}
	for part := range slices.Chunk(ops, opsPerMaintenance) {
		transaction := block.Transaction{Modifies: true, Author: audit.ClusterAuthor, Ops: part}
		c.appendTransaction(transaction, nil, writeset.New(part))
		c.sealIfFull()
	}
}
