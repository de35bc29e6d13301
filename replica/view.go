package replica

import (
	"context"
	"iter"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
)

// View is the immutable state at one index: it holds whole transactions only, and
// later writes never change it. It is safe to copy and for concurrent use. The View
// that is returned with an error must not be used.
//
// A View needs no release and never delays replication. While it is reachable, the
// files behind it keep their disk space, so take one per request instead of storing it.
type View struct{ read service.Read }

// ViewOptions are requirements on a View. The zero value has none.
type ViewOptions struct {
	// MinIndex waits until the replica has applied that index.
	MinIndex uint64
	// Linearizable waits for every write that was acknowledged before the call. It
	// costs a round trip to the leader, and fails at a site that is cut off.
	Linearizable bool
	// Timeout bounds each of those waits. The default is 3 s.
	Timeout time.Duration
	// MaxStaleness, if positive, refuses a view whose staleness is greater or unknown.
	MaxStaleness time.Duration
}

// View returns the current state. It never waits for replication.
func (r *Replica) View() (View, error) { return r.ViewWith(context.Background(), ViewOptions{}) }

// ViewWith returns the current state once it meets options.
func (r *Replica) ViewWith(ctx context.Context, options ViewOptions) (View, error) {
	if r.running.Err() != nil {
		return View{}, errStopped
	}
	read, err := r.service.OpenRead(ctx, service.LocalReader, &service.ReadOptions{
		MinIndex: options.MinIndex, Linearizable: options.Linearizable, Timeout: options.Timeout,
		MaxStaleness: options.MaxStaleness,
	})
	read.SetScanContext(context.Background()) // The view outlasts ctx.
	return View{read}, err
}

// Index returns the index of the last transaction in the view.
func (v View) Index() uint64 { return v.read.Index }

// Staleness bounds how long before its creation the view was the newest committed
// state. It is unknown under serve-stale-on-start, until a peer has been reached.
func (v View) Staleness() (bound time.Duration, isKnown bool) {
	return v.read.Staleness, v.read.IsStalenessKnown
}

func (v View) wrapBytes(data codec.Value) Bytes {
	owner := v.read.Owner()
	return Bytes{data, owner, owner.ComputeChecksum(data.Data)}
}

// borrowString converts without a copy, for a callee that only reads.
func borrowString(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// Get returns the value of key. Like every read of a View, it fails only outside the scope of a
// follower, or if the local files are damaged; the replica then repairs them by itself.
func (v View) Get(key string) (value Bytes, found bool, err error) {
	return v.GetByBytes(borrowString(key))
}

// GetByBytes is Get for a key that was assembled in a buffer.
func (v View) GetByBytes(key []byte) (value Bytes, found bool, err error) {
	data, _, found, err := v.read.Get(key)
	if !found || err != nil {
		return Bytes{}, false, err
	}
	return v.wrapBytes(data), true, nil
}

// Lookup is one key of GetBatch and its result.
type Lookup struct {
	Key   []byte
	Value Bytes
	Found bool
}

// GetBatch sets Value and Found in each of lookups. It is faster than a Get of each,
// because their cache misses overlap. After an error, the results must not be used.
func (v View) GetBatch(lookups []Lookup) error {
	var results [store.MaxBatchSize]store.Lookup
	for batch := range slices.Chunk(lookups, len(results)) {
		for i := range batch {
			results[i].Key = batch[i].Key
		}
		if err := v.read.GetBatch(results[:len(batch)]); err != nil {
			return err
		}
		for i := range batch {
			batch[i].Value, batch[i].Found = v.wrapBytes(results[i].Value), results[i].Found
		}
	}
	return nil
}

// Route is the result of MatchPrefix.
type Route struct {
	// Matched is the start of the subject that the key ends with.
	Matched string
	Value   Bytes
}

// MatchPrefix finds the longest key that consists of prefix and the first bytes of
// subject. The key prefix itself is the default route.
func (v View) MatchPrefix(prefix, subject string) (route Route, found bool, err error) {
	match, found, err := v.read.MatchPrefix(borrowString(prefix), borrowString(subject))
	if !found || err != nil {
		return Route{}, false, err
	}
	return Route{subject[:match.Length], v.wrapBytes(match.Value)}, true, nil
}

// Network is the result of MatchCIDR.
type Network struct {
	Matched netip.Prefix
	Value   Bytes
}

// MatchCIDR finds the most specific network that contains address, among the keys
// that consist of prefix and an address or a network in canonical form.
func (v View) MatchCIDR(prefix string, address netip.Addr) (network Network, found bool, err error) {
	match, found, err := v.read.MatchCIDR(borrowString(prefix), address)
	if !found || err != nil {
		return Network{}, false, err
	}
	return Network{match.Network, v.wrapBytes(match.Value)}, true, nil
}

// Item is a key with its value.
type Item struct {
	Key, Value Bytes
	// ModIndex is the index of the key's last put.
	ModIndex uint64
}

// Scan yields the items whose keys start with prefix, in key order. An error is
// the last element, and means that the items before it are incomplete.
func (v View) Scan(prefix string) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		canYield := true
		read := v.read // A scan changes its Read, and several goroutines may range over the result.
		err := read.ScanRecords(kv.PrefixRange([]byte(prefix)), func(item *chunk.Record) bool {
			if v.read.Err() != nil {
				return false
			}
			canYield = yield(Item{v.wrapBytes(codec.Plain(item.Key)), v.wrapBytes(item.Value), item.ModIndex}, nil)
			return canYield
		})
		if err != nil && canYield {
			yield(Item{}, err)
		}
	}
}
