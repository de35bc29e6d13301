package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// A branch is a new history whose first state is this store's. PrepareBranch
// writes it beside the current state, where no read sees it, and CopyBranch does so on other voters. Once
// they have committed its first block, InstallBranch switches to it, and peers fetch it as a snapshot.
const (
	branchName           = "branch"
	branchCheckpointName = "checkpoint"
)

// BranchOptions describes a branch.
type BranchOptions struct {
	// Pending are consecutive blocks of the Raft log. The branch includes those that continue the
	// store. Their indexes count as lost, because the lost voters may have committed other blocks instead.
	// So their transactions take indexes of the new history, after the last block that IsIndexRecorded.
	Pending []*block.Block
	// IsIndexRecorded reports whether the values of system records may name the index of a transaction.
	IsIndexRecorded func(block.Transaction) bool
	// ReviseOverlay, which may be nil, returns what the first state holds for a record of system.Overlays. A
	// changed record takes index.
	ReviseOverlay func(record kv.Item, restore system.Restore, index uint64, now kv.Instant) (kv.Item, error)
	// ProveAge, which may be nil, returns a lower bound of the time since the block with sequence and elapsed
	// was sealed. The time of the branch is that much after the last block's, so the outage counts toward each TTL.
	ProveAge func(sequence uint64, elapsed int64) time.Duration
	// Term is that of the leader. It makes the history differ from that of any other leader's branch.
	Term   uint64
	Now    time.Time
	Signer block.Signer
}

// PrepareBranch durably writes a branch in place of an earlier one. It returns the branch's
// first block, which certifies the checkpoint that it follows.
func (s *Store) PrepareBranch(ctx context.Context, options BranchOptions) (*block.Block, error) {
	s.branchMutex.Lock()
	defer s.branchMutex.Unlock()
	directory := s.disk.getPath(branchName)
	if err := s.disk.removeAll(directory); err != nil {
		return nil, err
	}
	first, err := s.writeBranch(ctx, directory, options)
	if err != nil {
		return nil, fmt.Errorf("prepare a new history: %w", errors.Join(err, s.disk.removeAll(directory)))
	}
	return first, nil
}

func (s *Store) writeBranch(ctx context.Context, directory string, options BranchOptions) (*block.Block, error) {
	view, history, err := s.buildBranchView(ctx, filepath.Join(directory, replayName), options)
	if err != nil {
		return nil, err
	}
	// Sequences continue, because they order the request records.
	position := view.position
	position.History, position.Index = history, max(position.Index, history*system.IndexesPerHistory)
	manifest, err := s.writeBranchCheckpoint(ctx, filepath.Join(directory, chunksName), view, position)
	if err != nil {
		return nil, err
	}
	first := block.SealWithStamp(position, options.Term, view.stamp, &block.Body{
		Certificate: &block.CheckpointAttestation{Sequence: position.Sequence, ManifestHash: manifest.Hash()},
	}, options.Signer)
	encoded := Checkpoint{Manifest: manifest, Certificate: first}.encode()
	return first, s.disk.writeFile(filepath.Join(directory, branchCheckpointName), encoded)
}

// writeBranchCheckpoint derives the checkpoint of view from the store's, so that peers have most of its chunks.
func (s *Store) writeBranchCheckpoint(
	ctx context.Context, chunkDirectory string, view *View, position block.Position,
) (*Manifest, error) {
	c := newChunkWriter(s.disk, 0, position, view.stamp, s.options.layout)
	c.directory = chunkDirectory
	if err := s.disk.makeDirectory(chunkDirectory); err != nil {
		return nil, err
	}
	mark := checkpointMark{position: position, stamp: view.stamp}
	pacers := slices.Repeat([]pacer{noPacer{}}, countBulkWorkers())
	if err := c.runJob(s.newCheckpointJob(ctx, s.generation.Load(), view, mark, pacers)); err != nil {
		return nil, err
	}
	currentDirectory := s.disk.getChunkDirectory(s.generation.Load().number)
	for hash, size := range listChunks(c.getManifest()) {
		if c.unsynced[hash] > 0 {
			continue
		}
		if err := s.disk.linkChunk(currentDirectory, chunkDirectory, hash); err != nil {
			return nil, err
		}
		c.unsynced[hash] = size
	}
	return c.finish()
}

// noPacer writes at full speed, because no write commits meanwhile.
type noPacer struct{}

func (noPacer) runStep(step func()) { step() }

func (noPacer) restAfterWork(context.Context) {}

// buildBranchView returns the first state of a branch, and the number of its history.
func (s *Store) buildBranchView(
	ctx context.Context, deltaDirectory string, options BranchOptions,
) (view *View, history uint64, err error) {
	err = s.editPrivateCopy(ctx, deltaDirectory, func(g *generation) error {
		view, history, err = g.startBranch(options)
		return err
	})
	return view, history, err
}

// startBranch applies the pending blocks and the records of a branch to g, which is a private copy.
func (g *generation) startBranch(options BranchOptions) (view *View, history uint64, err error) {
	restore := system.Restore{BackupIndex: g.head.Index, IsVouch: true}
	if kept := block.SelectChain(g.head, options.Pending); len(kept) > 0 {
		restore.KeptTerm, restore.KeptIndex = kept[len(kept)-1].Term, kept[len(kept)-1].Index
	}
	start := system.TermStart{Index: g.head.Index, BlockHash: g.head.Hash.String(), Time: options.Now.UnixNano()}
	if history, err = g.applyPendingBlocks(options); err != nil {
		return nil, 0, err
	}
	g.publishView()
	view = g.view.Load()
	var ops []kv.Op
	if err := view.Guard(func() error {
		voterSet, _, err := system.VoterSets.Get(view, "")
		restore.FirstIndex, restore.Voters = history*system.IndexesPerHistory, voterSet.Voters
		ops = append(start.BuildOps(view), system.PutRestore(history, restore))
		return err
	}); err != nil {
		return nil, 0, err
	}
	body := &block.Body{Transactions: []block.Transaction{{Ops: ops}}}
	var age int64
	if options.ProveAge != nil {
		age = int64(options.ProveAge(g.head.Sequence, g.headStamp.Elapsed))
	}
	stamp := block.NewStamp(g.headStamp.Time+age, g.headStamp.Elapsed+age)
	err = g.applyBlock(block.SealWithStamp(g.head, options.Term, stamp, body, options.Signer))
	if err == nil && options.ReviseOverlay != nil {
		err = g.reviseOverlays(restore, options)
	}
	g.publishView()
	return g.view.Load(), history, err
}

// reviseOverlays applies the results of options.ReviseOverlay to g. A changed record takes an index of the new
// history, as after a restore, so no reader takes it for the one that it has cached. That is restore.FirstIndex,
// unless pending transactions have taken later ones: an archiver takes a first state beyond it for missed changes.
func (g *generation) reviseOverlays(restore system.Restore, options BranchOptions) error {
	previous := g.head
	if previous.Index <= restore.FirstIndex {
		previous.Index = restore.FirstIndex - 1
	}
	g.publishView()
	view, now := g.view.Load(), kv.Instant{Wall: options.Now.UnixNano(), Elapsed: g.headStamp.Elapsed}
	var ops []kv.Op
	err := view.Guard(func() error {
		for record := range view.Scan(kv.System, system.Overlays.Range()) {
			revised, err := options.ReviseOverlay(record, restore, previous.Index+1, now)
			if err != nil {
				return err
			} else if !bytes.Equal(revised.Value, record.Value) {
				key := bytes.Clone(record.Key)
				ops = append(ops, kv.Op{Kind: kv.Put, Space: kv.System, Key: key, Value: revised.Value})
			}
		}
		return nil
	})
	if err != nil || len(ops) == 0 {
		return err
	}
	body := &block.Body{Transactions: []block.Transaction{{Modifies: true, Ops: ops}}}
	return g.applyBlock(block.SealWithStamp(previous, options.Term, g.headStamp, body, options.Signer))
}

// applyPendingBlocks applies those of options.Pending that continue g, and returns the history of the branch.
func (g *generation) applyPendingBlocks(options BranchOptions) (history uint64, err error) {
	head, headTime := g.head, g.headStamp.Time
	for _, pending := range options.Pending {
		if pending.Follows(head) {
			head, headTime = pending.Position(), pending.Time
		}
	}
	if history, err = chooseBranchHistory(head, time.Unix(0, headTime), options); err != nil {
		return 0, err
	}
	blocks, err := options.ReindexPending(g.head, history*system.IndexesPerHistory)
	for i := 0; err == nil && i < len(blocks); i++ {
		err = g.applyBlock(blocks[i])
	}
	return history, err
}

// ReindexPending returns the blocks of Pending that continue head. After the last one
// that IsIndexRecorded, their transactions have the indexes that follow firstIndex.
func (o BranchOptions) ReindexPending(head block.Position, firstIndex uint64) (blocks []*block.Block, err error) {
	var bodies []*block.Body
	unchangedCount := 0
	for _, pending := range o.Pending {
		if !pending.Follows(head) {
			continue
		}
		body, err := pending.DecodeBody()
		if err != nil {
			return nil, err
		}
		blocks, bodies, head = append(blocks, pending), append(bodies, body), pending.Position()
		if slices.ContainsFunc(body.Transactions, o.IsIndexRecorded) {
			unchangedCount = len(blocks)
		}
	}
	for i := unchangedCount; i < len(blocks); i++ {
		previous := blocks[i].Previous()
		if previous.Index = firstIndex; i > unchangedCount {
			previous = blocks[i-1].Position()
		}
		blocks[i] = block.SealWithStamp(previous, blocks[i].Term, blocks[i].Stamp, bodies[i], o.Signer)
	}
	return blocks, nil
}

func chooseBranchHistory(head block.Position, headTime time.Time, options BranchOptions) (uint64, error) {
	var afterIndex uint64
	if options.Now.Before(headTime) { // The clock cannot tell how long the lost leader went on.
		afterIndex = head.Index + system.LaggingIndexMargin
	}
	source := system.HistorySource{History: head.History, Index: head.Index, Time: headTime}
	history, err := system.ChooseHistory(source, afterIndex, options.Now)
	return history + options.Term, err
}

// InstallBranch switches the store to the prepared branch if that has the given history, and
// then removes it. Any other prepared branch of a lower history is obsolete, and is removed too.
func (s *Store) InstallBranch(ctx context.Context, history uint64) error {
	s.branchMutex.Lock()
	defer s.branchMutex.Unlock()
	directory := s.disk.getPath(branchName)
	var prepared Checkpoint
	_, payload, err := readEnvelope(filepath.Join(directory, branchCheckpointName))
	if err == nil {
		prepared, err = readCheckpoint(payload)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return s.disk.removeAll(directory) // It is absent or incomplete.
	case err != nil:
		return fmt.Errorf("read the prepared history: %w", err)
	case prepared.Certificate.History > history:
		return nil
	}
	s.rebuildMutex.Lock() // Catch-up may be installing the same history.
	defer s.rebuildMutex.Unlock()
	if prepared.Certificate.History == history && s.Head().History < history {
		err := s.rebuildGeneration(ctx, prepared.Manifest, filepath.Join(directory, chunksName),
			singleBlockSource{prepared.Certificate})
		if err != nil {
			return fmt.Errorf("install history %d: %w", history, err)
		}
	}
	return s.disk.removeAll(directory)
}

type singleBlockSource struct{ held *block.Block }

func (s singleBlockSource) ReadBlocks(from uint64, _ int) ([]*block.Block, error) {
	if from != s.held.Sequence {
		return nil, nil
	}
	return []*block.Block{s.held}, nil
}
