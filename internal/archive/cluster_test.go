package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/store"
)

// modelCluster commits random blocks to a real store and to a model, and is the Source of their log.
type modelCluster struct {
	t      *testing.T
	random *rand.Rand
	chain  *blocktest.Chain
	store  *store.Store
	id     string
	// blocks[i] has the sequence i+1, and states[i] follows it.
	blocks       []*block.Block
	states       []blocktest.State
	transactions []timedTransaction
	open         *openStaging
	// firstSequence is that of the oldest block that the node still has.
	firstSequence uint64
	name          string
	// isEarlierRelease makes the node ignore a request for its oldest checkpoint, and for a first chunk.
	isEarlierRelease bool
	// maxChunkCount, if positive, ends each response after that many chunks that the archiver lacks.
	maxChunkCount int
	// recordBlock, if set, replaces the model.
	recordBlock func(*block.Block)
}

type timedTransaction struct {
	blocktest.AppliedTransaction
	time int64
}

type openStaging struct {
	block.StagedReference
	needsPut bool
}

func openStore(t *testing.T, directory string) *store.Store {
	stored, err := store.Open(store.Options{
		Directory: directory, Retention: time.Hour, Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(t, err)
	stored.HurryCheckpoints()
	var maintenance sync.WaitGroup
	maintenance.Go(func() { _ = stored.Run(t.Context()) })
	t.Cleanup(func() {
		maintenance.Wait()
		stored.Close()
	})
	return stored
}

func newModelCluster(t *testing.T, seed uint64) *modelCluster {
	return &modelCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), chain: blocktest.NewChain(), store: openStore(t, t.TempDir()),
		id: strings.Repeat("A", 26), firstSequence: 1,
	}
}

// modelBlockInterval is what commitBody adds to the time, with the millisecond of blocktest.Chain.
const modelBlockInterval = 201 * time.Millisecond

func (c *modelCluster) commitBody(body *block.Body) {
	c.chain.Time += int64(modelBlockInterval - time.Millisecond)
	sealed, state := c.chain.SealBody(body), blocktest.NewState()
	testutil.RequireNoError(c.t, c.store.Apply(sealed))
	if c.blocks = append(c.blocks, sealed); c.recordBlock != nil {
		c.recordBlock(sealed)
		return
	} else if len(c.states) > 0 {
		state = c.states[len(c.states)-1]
	}
	state, applied, err := state.ApplyBlock(sealed)
	testutil.RequireNoError(c.t, err)
	c.states = append(c.states, state)
	for _, transaction := range applied {
		c.transactions = append(c.transactions, timedTransaction{transaction, sealed.Time})
	}
}

func (c *modelCluster) commitCheckpoint() {
	c.commitBody(&block.Body{Checkpoint: true})
	var manifest *store.Manifest
	testutil.WaitUntil(c.t, "the checkpoint is written", func() (found bool) {
		manifest, found = c.store.NewestCheckpoint()
		return found && manifest.Position == c.chain.Head
	})
	c.commitBody(&block.Body{
		Certificate: &block.CheckpointAttestation{Sequence: c.chain.Head.Sequence, ManifestHash: manifest.Hash()},
	})
}

var modelKeys = []string{"a", "a/", "a/1", "a/2", "a/3", "b/1", "b/2", "b/\xff", "c"}

func (c *modelCluster) drawKey() string { return modelKeys[c.random.IntN(len(modelKeys))] }

func (c *modelCluster) drawPut() kv.Op {
	value := fmt.Sprint(c.random.Uint64())
	if c.random.IntN(40) == 0 { // It does not compress, and so fills a page.
		value += strings.Map(func(rune) rune { return '0' + c.random.Int32N(64) }, strings.Repeat(" ", 200<<10))
	}
	return blocktest.Put(c.drawKey(), value)
}

func (c *modelCluster) drawOps() (ops []kv.Op) {
	for range 1 + c.random.IntN(3) {
		first, second := c.drawKey(), c.drawKey()
		switch c.random.IntN(12) {
		case 0:
			ops = append(ops, kv.DeletePrefix(kv.User, []byte(first[:c.random.IntN(len(first)+1)])))
		case 1:
			ops = append(ops,
				kv.Op{Kind: kv.DeleteRange, Key: []byte(min(first, second)), End: []byte(max(first, second) + "\x00")})
		case 2, 3:
			ops = append(ops, kv.Op{Kind: kv.Delete, Key: []byte(first)})
		default:
			ops = append(ops, c.drawPut())
		}
	}
	return ops
}

func (c *modelCluster) drawFragment() block.Fragment {
	if c.open == nil {
		c.open = &openStaging{StagedReference: block.StagedReference{ID: c.chain.Head.Sequence + 1}}
	}
	fragment := block.Fragment{StagingID: c.open.ID}
	if c.random.IntN(4) > 0 {
		if fragment.Ops = c.drawOps(); c.open.needsPut {
			fragment.Ops[0] = c.drawPut()
		}
	}
	if c.open.needsPut = len(fragment.Ops) == 0 || c.random.IntN(3) == 0; c.open.needsPut {
		fragment.PartialValue = fmt.Append(nil, "part", c.random.Uint32())
	}
	c.open.FragmentCount, c.open.Hash = c.open.FragmentCount+1, fragment.ExtendHash(c.open.Hash)
	return fragment
}

// commitRandomBlocks leaves a staging open at the end about half of the time.
func (c *modelCluster) commitRandomBlocks(count int) {
	for range count {
		body := &block.Body{}
		if c.random.IntN(100) == 0 {
			c.chain.Term, c.open = c.chain.Term+1, nil
		}
		for range c.random.IntN(5) / 3 * (1 + c.random.IntN(2)) {
			body.Fragments = append(body.Fragments, c.drawFragment())
		}
		for range c.random.IntN(3) {
			transaction := block.Transaction{Modifies: true, Author: c.drawKey(), Ops: c.drawOps()}
			if c.open != nil && !c.open.needsPut && c.random.IntN(8) == 0 {
				transaction.Staged, c.open = &c.open.StagedReference, nil
			}
			body.Transactions = append(body.Transactions, transaction)
		}
		if c.open != nil && c.random.IntN(60) == 0 {
			body.AbortedStagings, c.open = []uint64{c.open.ID}, nil
		}
		c.commitBody(body)
	}
}

func (c *modelCluster) startResponse() *bytes.Buffer {
	response := &bytes.Buffer{}
	status := follower.Status{ClusterID: c.id, Name: c.name, Head: c.chain.Head, Staleness: new(time.Duration)}
	testutil.RequireNoError(c.t, follower.WriteJSONFrame(response, follower.FrameStatus, status))
	return response
}

func (c *modelCluster) StreamLog(
	_ context.Context, history, sequence uint64, maySkip bool, receive func(io.Reader) error,
) error {
	response := c.startResponse()
	after := block.Position{History: history, Sequence: sequence}
	if (sequence+1 < c.firstSequence || history < c.chain.Head.History) && !maySkip {
		_ = follower.WriteError(response, errcode.New(errcode.Compacted, "the block is trimmed"))
	}
	available := slices.DeleteFunc(slices.Clone(c.blocks), func(logged *block.Block) bool {
		return logged.Sequence < c.firstSequence || logged.Position().Compare(after) <= 0
	})
	for blocks := range slices.Chunk(available, 7) {
		var payload []byte
		for _, sent := range blocks {
			payload = wire.AppendBytes(payload, sent.Bytes())
		}
		_ = follower.WriteFrame(response, follower.FrameBlocks, payload)
	}
	return receive(response)
}

func (c *modelCluster) StreamCheckpoint(
	_ context.Context, history, sequence uint64, receive func(io.Reader) error,
) error {
	return c.sendCheckpoint(block.Position{History: history, Sequence: sequence}, false, 0, receive)
}

func (c *modelCluster) StreamOldestCheckpoint(
	_ context.Context, history, sequence uint64, firstChunk int, receive func(io.Reader) error,
) error {
	return c.sendCheckpoint(block.Position{History: history, Sequence: sequence}, true, firstChunk, receive)
}

func (c *modelCluster) sendCheckpoint(
	start block.Position, needsOldest bool, firstChunk int, receive func(io.Reader) error,
) error {
	checkpoint, found := c.store.CertifiedCheckpoint()
	if needsOldest && !c.isEarlierRelease {
		checkpoint, found = c.store.FindOldestCheckpoint(start)
	}
	if !found || checkpoint.Manifest.Position.Compare(start) < 0 {
		return errcode.New(errcode.NotReady, "no checkpoint from block %d on", start.Sequence)
	}
	response, chunks := c.startResponse(), checkpoint.Manifest.Chunks
	if c.maxChunkCount > 0 {
		chunks = chunks[:min(firstChunk+c.maxChunkCount, len(chunks))]
	}
	if !c.isEarlierRelease {
		chunks = chunks[firstChunk:]
	}
	_ = follower.WriteFrame(response, follower.FrameCheckpoint, protocol.AppendCheckpoint(nil, checkpoint))
	for _, info := range chunks {
		file, err := c.store.OpenChunk(info.Hash)
		testutil.RequireNoError(c.t, err)
		data, _ := io.ReadAll(file)
		file.Close()
		_ = follower.WriteFrame(response, follower.FrameChunk, data)
	}
	return receive(response)
}

// newReceiver returns a restarted archiver, whose tasks the test calls one at a time.
func (c *modelCluster) newReceiver(archive *Archive, segmentInterval time.Duration) *logReceiver {
	receiver := &logReceiver{Archiver: NewArchiver(archive, Config{
		Source: c, Retention: time.Hour, SegmentInterval: segmentInterval, CheckpointInterval: time.Nanosecond,
		Logger: slog.New(slog.DiscardHandler),
	})}
	testutil.RequireNoError(c.t, receiver.loadEnd(c.t.Context()))
	return receiver
}

// archiveLog stores all of the node's log, and the indexes that are due.
func (c *modelCluster) archiveLog(receiver *logReceiver) {
	for range 3 { // The first attempt may find a gap, and the last stores what the second has received.
		_ = receiver.followOnce(c.t.Context())
	}
	index := &indexer{archive: receiver.archive, logger: receiver.Logger, indexed: map[kind]block.Position{}}
	testutil.RequireNoError(c.t, index.writeIndexes(c.t.Context(), receiver.head))
}

// archiveCheckpoint commits a checkpoint, and stores it with the log so far.
func (c *modelCluster) archiveCheckpoint(receiver *logReceiver) {
	c.commitCheckpoint()
	c.archiveLog(receiver)
	testutil.RequireNoError(c.t, receiver.storeCheckpointIfDue(c.t.Context()))
}

// endpointList is a Source of several nodes. Like the client, it tries each once.
type endpointList []*modelCluster

func (l endpointList) tryEach(stream func(*modelCluster) error) (err error) {
	for _, node := range l {
		if err = stream(node); err == nil {
			break
		}
	}
	return err
}

func (l endpointList) StreamLog(
	ctx context.Context, history, sequence uint64, maySkip bool, receive func(io.Reader) error,
) error {
	return l.tryEach(func(c *modelCluster) error { return c.StreamLog(ctx, history, sequence, maySkip, receive) })
}

func (l endpointList) StreamCheckpoint(
	ctx context.Context, history, sequence uint64, receive func(io.Reader) error,
) error {
	return l.tryEach(func(c *modelCluster) error { return c.StreamCheckpoint(ctx, history, sequence, receive) })
}

func (l endpointList) StreamOldestCheckpoint(
	ctx context.Context, history, sequence uint64, firstChunk int, receive func(io.Reader) error,
) error {
	return l.tryEach(func(c *modelCluster) error {
		return c.StreamOldestCheckpoint(ctx, history, sequence, firstChunk, receive)
	})
}
