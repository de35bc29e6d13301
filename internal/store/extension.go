package store

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/hulvane/epilog/internal/model/block"
)

// extensionName is the directory of the temporary files of BuildExtendedView.
const extensionName = "extension"

// BuildExtendedView returns the state that blocks would yield, without applying them to the store. They need not have
// committed. It skips those that do not continue the store's log.
func (s *Store) BuildExtendedView(ctx context.Context, blocks []*block.Block) (view *View, err error) {
	s.extensionMutex.Lock()
	defer s.extensionMutex.Unlock()
	directory := s.disk.getPath(extensionName)
	if err := s.disk.removeAll(directory); err != nil { // A crash may have left it.
		return nil, err
	}
	err = s.editPrivateCopy(ctx, directory, func(g *generation) error {
		for _, next := range block.SelectChain(g.head, blocks) {
			if err := g.applyBlock(next); err != nil {
				return err
			}
		}
		g.publishView()
		view = g.view.Load()
		return nil
	})
	return view, err
}

// editPrivateCopy calls edit with a generation that has the store's state, and that no read sees. Its views stay
// valid after the return.
func (s *Store) editPrivateCopy(ctx context.Context, deltaDirectory string, edit func(*generation) error) (err error) {
	current := s.lockGeneration()
	files := catalog{number: current.number, checkpoints: []*Manifest{current.getNewestCheckpoint()}}
	head := current.head
	s.applyMutex.Unlock()
	g, err := s.newGeneration(files, nil, deltaDirectory, nil, s.options.Logger)
	if err != nil {
		return err
	}
	// The mappings outlive the names of the temporary delta files.
	defer func() { err = errors.Join(err, g.close(), s.disk.removeAll(deltaDirectory)) }()
	g.markApplied, g.values.MemoryLimit = nil, 0
	if err := g.replayBlocks(ctx, current.log, math.MaxUint64); err != nil {
		return err
	} else if g.head.Compare(head) < 0 {
		return fmt.Errorf("the log ends at block %d, expected %d: %w", g.head.Sequence, head.Sequence, ErrGap)
	}
	return edit(g)
}
