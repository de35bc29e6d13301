package fleet

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// repairTimeout is how long a digest waits for the node to repair its files.
const repairTimeout = 30 * time.Second

// digestPoint names the state that a digest describes, and how.
//
// With a checkpoint, the digest covers that checkpoint's manifest and the changes from it to index. Every node
// writes the same manifest, and it has the hash of each chunk. So equal digests imply equal items as long as
// the chunks have their hashes. The digest checks that. With checkpoint 0 it covers every item itself.
type digestPoint struct {
	index, checkpoint uint64
	// hasLeases appends a second hash, of the keys' lease IDs. A node of 40c47cac ignores it, and returns only the
	// first. So two digests are compared as far as both reach; see areDigestsEqual.
	hasLeases bool
}

// leasesFlag in the secretHash of a request sets digestPoint.hasLeases. No request for a digest has a secret.
const leasesFlag = "leases"

// getStateHash returns the first hash of a digest in hexadecimal.
func getStateHash(digest string) string { return digest[:min(len(digest), 2*sha256.Size)] }

func areDigestsEqual(a, b string) bool {
	return a != "" && (a == b || a == getStateHash(b) || getStateHash(a) == b)
}

// digestedTables are the system records that administrators set. The leader changes
// the others without taking an index, so two nodes at one index may differ in them.
var digestedTables = []kv.Range{
	system.Freezes.Range(), system.Guards.Range(), system.Revocations.Range(), system.Sites.Range(),
	system.Tokens.Range(), system.GuaranteedRates.Range(),
}

// appendDigest waits for the repair of any damage that it meets, which it may be the first to find.
func (p *pastReader) appendDigest(
	ctx context.Context, response []byte, point digestPoint, prefixes []string,
) ([]byte, error) {
	for deadline := (time.Time{}); ; {
		extended, err := p.hashState(ctx, response, point, prefixes)
		if deadline.IsZero() {
			deadline = time.Now().Add(repairTimeout)
		}
		if !errors.Is(err, store.ErrCorrupt) {
			return extended, err
		} else if !p.waitForRepair(ctx, deadline) { // An error without a code would count as no answer.
			return extended, errcode.New(errcode.NotReady, "%v", err)
		}
	}
}

func (p *pastReader) waitForRepair(ctx context.Context, deadline time.Time) bool {
	const pollInterval = 100 * time.Millisecond
	for time.Now().Before(deadline) && syncutil.Sleep(ctx, pollInterval) {
		if p.store.CheckIntegrity() == nil {
			return true
		}
	}
	return false
}

// hashState hashes the user keys, the overlays and digestedTables, with values and metadata. Unless prefixes is
// nil, it hashes only the keys and overlays under them, which is what a scoped follower has in common with a
// voter. Their checkpoints differ, so it then reads every such key.
func (p *pastReader) hashState(
	ctx context.Context, response []byte, point digestPoint, prefixes []string,
) ([]byte, error) {
	stateHash := sha256.New()
	hasher := stateHasher{ctx: ctx, output: bufio.NewWriterSize(stateHash, 64<<10), userRanges: system.Grant{{}}}
	hasher.leases = sha256.New()
	tables, hashUserKeys := digestedTables, hasher.hashItems
	acquire := func() (*store.View, error) { return p.store.AcquireAt(ctx, point.index, kv.Range{}) }
	if prefixes != nil {
		hasher.userRanges, tables = (&system.Token{ReadPrefixes: prefixes}).ReadGrant(), nil
	} else if point.checkpoint != 0 {
		hashUserKeys = hasher.hashChanges
		acquire = func() (*store.View, error) { return p.store.AcquireSince(ctx, point.index, point.checkpoint) }
	}
	if point.index == block.Origin.Index { // The genesis records take no index either.
		tables = nil
	}
	var hashErr, chunkErr error
	err := p.readView(ctx, point.index, acquire, func(view *store.View) {
		// The scope may have narrowed since the caller listed prefixes. The keys that it dropped are no difference.
		for _, keys := range hasher.userRanges {
			if !view.GetScope().ContainsRange(keys) {
				hashErr = errcode.New(errcode.NotReady, "the follower's scope has changed during the verification")
				return
			}
		}
		var group sync.WaitGroup
		defer group.Wait()
		if prefixes == nil {
			group.Go(func() { chunkErr = p.store.VerifyChunks(ctx) })
		}
		hashErr = hashUserKeys(view)
		for _, table := range tables {
			for record := range view.ScanRecords(kv.System, table) {
				hasher.hashRecord(record)
			}
		}
		hashErr = cmp.Or(hashErr, hashOverlays(ctx, hasher.output, view, hasher.userRanges), hasher.output.Flush())
	})
	response = stateHash.Sum(wire.AppendUvarints(response, uint64(hasher.keyCount)))
	if point.hasLeases {
		response = hasher.leases.Sum(response)
	}
	return response, cmp.Or(err, chunkErr, hashErr)
}

type stateHasher struct {
	ctx        context.Context
	output     *bufio.Writer
	leases     hash.Hash
	userRanges system.Grant
	keyCount   int64
	// value is reused from record to record.
	value []byte
}

func (h *stateHasher) hashRecord(record *chunk.Record) {
	h.value = record.Value.AppendTo(h.value[:0])
	item := record.BuildItem(h.value)
	_, _ = h.output.Write(appendItem(h.output.AvailableBuffer(), &item)) // Writing to a hash never fails.
	if item.LeaseID != 0 {
		h.value = wire.AppendUvarints(wire.AppendBytes(h.value[:0], item.Key), uint64(item.LeaseID))
		h.leases.Write(h.value)
	}
}

func (h *stateHasher) hashItems(view *store.View) error {
	for _, keys := range h.userRanges {
		for record := range view.ScanRecords(kv.User, keys) {
			if err := h.ctx.Err(); err != nil {
				return err
			}
			h.keyCount++
			h.hashRecord(record)
		}
	}
	return nil
}

func (h *stateHasher) hashChanges(view *store.View) (err error) {
	manifestHash := view.GetManifestHash()
	_, _ = h.output.Write(manifestHash[:])
	h.keyCount, err = view.VisitChanges(func(change *store.Change) error {
		// The migration to format 3 restates attributes without an index, so no digest covers those.
		before, after := &change.Before, &change.After
		if before.ModIndex != after.ModIndex || before.Version != after.Version || before.ExpiresAt != after.ExpiresAt {
			h.hashRecord(after)
		}
		return h.ctx.Err()
	})
	return err
}
