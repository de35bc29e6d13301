package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/model/block"
)

// branchFetchConcurrency hides the round trip between two chunks.
const branchFetchConcurrency = 4

// BranchSource is the leader that has prepared a branch.
type BranchSource interface {
	// CheckTerm returns an error unless the source still leads term.
	CheckTerm(term uint64) error
	// FetchChunk returns the result of the source's ReadBranchChunk.
	FetchChunk(ctx context.Context, hash block.Hash) ([]byte, error)
}

// ReadBranchCheckpoint returns the prepared branch's checkpoint, as CopyBranch takes it.
func (s *Store) ReadBranchCheckpoint() ([]byte, error) {
	return os.ReadFile(filepath.Join(s.disk.getPath(branchName), branchCheckpointName))
}

// ReadBranchChunk returns a verified chunk of the prepared branch.
func (s *Store) ReadBranchChunk(hash block.Hash) ([]byte, error) {
	directory := filepath.Join(s.disk.getPath(branchName), chunksName)
	if err := verifyChunkFile(directory, hash); err != nil {
		_ = s.useChunk(hash, verifyChunkFile) // It reports the damage if the state shares that file.
		return nil, err
	}
	return os.ReadFile(getChunkPath(directory, hash))
}

// CopyBranch durably stores the branch of source in place of an earlier one, as if PrepareBranch had written it.
// It fetches only the chunks that neither the store nor an interrupted call has.
func (s *Store) CopyBranch(ctx context.Context, encodedCheckpoint []byte, source BranchSource) error {
	_, payload, err := openEnvelope(branchCheckpointName, encodedCheckpoint)
	if err != nil {
		return err
	}
	checkpoint, err := readCheckpoint(payload)
	if err == nil {
		err = checkpoint.Check()
	}
	if err != nil {
		return err
	}
	s.branchMutex.Lock()
	defer s.branchMutex.Unlock()
	// The delayed request of an earlier leader must not replace a branch that may commit.
	if err := source.CheckTerm(checkpoint.Certificate.Term); err != nil {
		return err
	}
	directory := s.disk.getPath(branchName)
	err = s.copyBranchChunks(ctx, filepath.Join(directory, chunksName), listChunks(checkpoint.Manifest), source)
	if err == nil {
		err = s.disk.writeFile(filepath.Join(directory, branchCheckpointName), encodedCheckpoint)
	}
	s.requestSpaceAfter(err)
	return err
}

func (s *Store) copyBranchChunks(ctx context.Context, directory string, chunks chunkSizes, source BranchSource) error {
	if err := errors.Join(s.disk.makeDirectory(directory), s.disk.removeChunksExcept(directory, chunks)); err != nil {
		return err
	}
	linkChunk := func(from string, hash block.Hash) error {
		if err := verifyChunkFile(from, hash); err != nil {
			return err
		}
		return s.disk.linkChunk(from, directory, hash)
	}
	missing := chunkSizes{}
	for hash, size := range chunks {
		if err := ctx.Err(); err != nil {
			return err
		}
		if verifyChunkFile(directory, hash) != nil && s.useChunk(hash, linkChunk) != nil {
			missing[hash] = size
		}
	}
	// A full disk would also stop the Raft log, which the branch needs to commit.
	if freeSize, err := s.disk.measureFreeSpace(); err != nil {
		return err
	} else if shortage := installReserve + missing.sumSizes() - freeSize; shortage > 0 {
		return fmt.Errorf("the new history needs %d more bytes than the disk has free: %w", shortage, syscall.ENOSPC)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(branchFetchConcurrency)
	for hash := range missing {
		group.Go(func() error {
			data, err := source.FetchChunk(ctx, hash)
			if err == nil {
				err = verifyReceivedChunk(data, hash)
			}
			if err != nil {
				return err
			}
			return s.disk.writeChunk(directory, hash, data)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	err := s.disk.syncChunks(directory, chunks)
	if failed, found := errors.AsType[chunkSyncError](err); found {
		err = errors.Join(err, os.Remove(getChunkPath(directory, failed.hash)))
	}
	return err
}
