package store

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

// GetDigestPoint returns the newest index, and the sequence of the last checkpoint that the log has marked up to it.
// Every node can describe that state as this checkpoint and the changes since; see AcquireSince. The sequence is 0
// before the first checkpoint, and until the switch to format 3, when other nodes may not know that description.
func (s *Store) GetDigestPoint() (index, checkpointSequence uint64) {
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	switch {
	case g.headStamp.Format <= block.Format2:
		return g.head.Index, 0
	case len(g.marks) > 0:
		return g.head.Index, g.marks[len(g.marks)-1].position.Sequence
	}
	return g.head.Index, g.base.Position.Sequence
}

// AcquireSince is AcquireAt for all keys, and returns a view whose base is the checkpoint at checkpointSequence.
// If the store has yet to write that, it does so without its usual rests.
func (s *Store) AcquireSince(ctx context.Context, index, checkpointSequence uint64) (*View, error) {
	if s.getSharedView().base.Position.Sequence < checkpointSequence {
		defer s.HurryCheckpoints()()
	}
	const pollInterval = 10 * time.Millisecond
	for s.getSharedView().base.Position.Sequence < checkpointSequence {
		err := cmp.Or(s.CheckIntegrity(), s.CheckCheckpoints())
		if err != nil || !syncutil.Sleep(ctx, pollInterval) {
			return nil, fmt.Errorf("wait for checkpoint %d: %w", checkpointSequence, cmp.Or(err, ctx.Err()))
		}
	}
	return s.acquirePastState(ctx, pastState{index: index, keys: kv.Range{}, baseSequence: checkpointSequence})
}

// GetManifestHash returns the hash of the manifest of the view's base, which has the hash of every chunk.
func (v *View) GetManifestHash() block.Hash { return v.base.ManifestHash }

// VerifyChunks checks the hash of each chunk of the base. Damage is recorded, so that Run repairs it, and returned.
func (s *Store) VerifyChunks(ctx context.Context) error {
	g := s.generation.Load()
	files := g.view.Load().base.Files
	for i := 0; i < len(files) && ctx.Err() == nil && s.CheckIntegrity() == nil; i++ {
		// useOwnChunk tells damage from a file that a checkpoint has removed meanwhile.
		if err := s.useOwnChunk(g, files[i].Info.Hash, verifyChunkFile); err != nil && !checkpoint.IsDamage(err) {
			return err
		}
	}
	return cmp.Or(ctx.Err(), s.CheckIntegrity())
}
