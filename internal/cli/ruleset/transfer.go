package ruleset

import (
	"context"
	"fmt"
	"hash/maphash"
	"io"
	"slices"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/cli/ruleset/input"
	"github.com/hulvane/epilog/internal/model/kv"
)

// A non-atomic import keeps maxPendingBatches transactions in flight, which
// covers a commit's latency, and each is small enough not to delay other writes.
const (
	maxBatchSize      = 512 << 10
	maxBatchKeys      = 2000
	maxPendingBatches = 16
	// batchTimeout outlasts the time for which the leader holds batches back, to write a checkpoint on a slow host.
	batchTimeout = time.Minute
)

// Transfer is the result of an import or export.
type Transfer struct {
	// Index is the export's index, or that of the import's last transaction.
	Index    uint64 `json:"index"`
	KeyCount int    `json:"key_count"`
	// KeptPermanentCount counts the expiring entries that an import skipped because
	// their keys are permanent. KeyCount excludes them.
	KeptPermanentCount int `json:"kept_permanent,omitzero"`
	// CommonPrefix starts every key of an atomic import.
	CommonPrefix string `json:"-"`
	// Overridden is set if some sites do not see an imported key.
	Overridden *client.Overridden `json:"-"`
}

// addOverridden adds the sites of one transaction. The keys, which are only examples, stay those of the first.
func (t *Transfer) addOverridden(added *client.Overridden) {
	if added != nil && t.Overridden != nil {
		t.Overridden.Sites = slices.Compact(slices.Sorted(slices.Values(append(t.Overridden.Sites, added.Sites...))))
	} else if added != nil {
		t.Overridden = added
	}
}

// Import writes the unexpired entries of source in one transaction, which is
// template plus their operations. It refuses a key that has two values.
func Import(
	ctx context.Context, connection *client.Client, source *input.Source, template client.Txn,
) (Transfer, error) {
	entries, err := source.Load()
	for i := range entries {
		template.Ops = append(template.Ops, buildPut(&entries[i]))
	}
	if err != nil || len(template.Ops) == 0 {
		return Transfer{}, err
	}
	result, err := commitImport(ctx, connection, template)
	result.CommonPrefix = template.Ops[0].Key
	for i := range template.Ops {
		result.CommonPrefix = kv.FindCommonPrefix(result.CommonPrefix, template.Ops[i].Key)
	}
	return result, err
}

// commitImport commits txn, and counts its keys. The leader decides which entries to skip, by its clock and state.
func commitImport(
	ctx context.Context, connection *client.Client, txn client.Txn, options ...client.Option,
) (Transfer, error) {
	txn.CountSkipped = slices.ContainsFunc(txn.Ops, func(op client.Op) bool {
		return op.TTL != 0 || !op.ExpiresAt.IsZero()
	})
	txn.KeepPermanent = txn.KeepPermanent && txn.CountSkipped
	result, err := commitWhenAdmitted(ctx, connection.PublishRuleSet, txn, options...)
	return Transfer{
		Index: result.Index, KeyCount: len(txn.Ops) - result.SkippedExpired - result.SkippedPermanent,
		KeptPermanentCount: result.SkippedPermanent, Overridden: result.Overridden,
	}, err
}

// batch is one transaction of a non-atomic import.
type batch struct {
	ops       []client.Op
	keyHashes []uint64
	byteCount int
	// result and err are valid once done is closed.
	done   chan struct{}
	result Transfer
	err    error
}

// newBatch returns an empty batch with capacity for opCount operations.
func newBatch(opCount int) *batch {
	return &batch{ops: make([]client.Op, 0, opCount), keyHashes: make([]uint64, 0, opCount), done: make(chan struct{})}
}

// pipeline commits batches concurrently.
type pipeline struct {
	commit  func([]client.Op) (Transfer, error)
	current *batch
	// Invariant: no key is in two of current and pending, so the order in which
	// the pending batches commit does not matter.
	pending []*batch
	// byKeyHash finds the one batch that may have a key. A collision only causes a wait.
	byKeyHash map[uint64]*batch
	seed      maphash.Seed
	result    Transfer
}

// ImportNonAtomic is Import in many transactions, and holds no entry beyond those in flight. The last of
// several entries for a key wins, with a notice. After an error, part of the input may have been written.
func ImportNonAtomic(
	ctx context.Context, connection *client.Client, source *input.Source, template client.Txn,
) (Transfer, error) {
	p := &pipeline{current: newBatch(0), byKeyHash: map[uint64]*batch{}, seed: maphash.MakeSeed()}
	p.commit = func(ops []client.Op) (Transfer, error) {
		txn := template
		txn.Ops = ops
		return commitImport(ctx, connection, txn, client.WithTimeout(batchTimeout))
	}
	err := source.Scan(func(entry Entry) error { return p.addOp(buildPut(&entry)) })
	if err == nil {
		err = p.sendBatch()
	}
	for len(p.pending) > 0 {
		if waitErr := p.waitOldest(); err == nil || client.CodeOf(waitErr) == client.OutcomeUnknown {
			err = waitErr
		}
	}
	if err != nil {
		return p.result, fmt.Errorf("import stopped with %s written: %w",
			plural.FormatCount(p.result.KeyCount, "key"), err)
	}
	return p.result, nil
}

func (p *pipeline) addOp(op client.Op) error {
	hash := maphash.String(p.seed, op.Key)
	for holder := p.byKeyHash[hash]; holder != nil && holder != p.current; holder = p.byKeyHash[hash] {
		if err := p.waitOldest(); err != nil {
			return err
		}
	}
	p.current.ops, p.current.keyHashes = append(p.current.ops, op), append(p.current.keyHashes, hash)
	p.byKeyHash[hash] = p.current
	p.current.byteCount += len(op.Key) + len(op.Value)
	if p.current.byteCount < maxBatchSize && len(p.current.ops) < maxBatchKeys {
		return nil
	}
	return p.sendBatch()
}

func (p *pipeline) sendBatch() error {
	sent := p.current
	if len(sent.ops) == 0 {
		return nil
	}
	p.current, p.pending = newBatch(len(sent.ops)*9/8), append(p.pending, sent)
	go func() {
		defer close(sent.done)
		sent.result, sent.err = p.commit(sent.ops)
	}()
	if len(p.pending) < maxPendingBatches {
		return nil
	}
	return p.waitOldest()
}

func (p *pipeline) waitOldest() error {
	oldest := p.pending[0]
	p.pending = slices.Delete(p.pending, 0, 1)
	for _, hash := range oldest.keyHashes {
		delete(p.byKeyHash, hash)
	}
	<-oldest.done
	if oldest.err == nil {
		p.result.Index = max(p.result.Index, oldest.result.Index)
		p.result.KeyCount += oldest.result.KeyCount
		p.result.KeptPermanentCount += oldest.result.KeptPermanentCount
		p.result.addOverridden(oldest.result.Overridden)
	}
	return oldest.err
}

// Export writes the keys under prefix at one index as JSON Lines, in key order.
// Equal states give equal bytes.
func Export(
	ctx context.Context, connection *client.Client, prefix string, output io.Writer, options ...client.Option,
) (Transfer, error) {
	var result Transfer
	var buffer []byte
	for page, err := range connection.ScanPages(ctx, prefix, options...) {
		if err != nil {
			return result, err
		}
		buffer = buffer[:0]
		for _, item := range page.Items {
			// An import stores no finer deadline.
			buffer = input.AppendRecord(buffer, item.Key, item.Value, item.ExpiresAt.Truncate(time.Microsecond))
		}
		if _, err := output.Write(buffer); err != nil {
			return result, err
		}
		result = Transfer{Index: page.Index, KeyCount: result.KeyCount + len(page.Items)}
	}
	return result, nil
}
