package render

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/kv"
)

// mirror is a copy of the keys under a prefix at one index. It is safe for
// concurrent use.
type mirror struct {
	prefix, clusterID string
	// siteName is that of the site whose state this is, or "" if no node has named it.
	siteName string
	// changed is signaled after the scan, and after each event that changes a key or a value,
	// and when the file must be rendered again.
	changed chan struct{}

	// hasProgressed is set at each line of the watch.
	hasProgressed atomic.Bool

	mutex sync.Mutex
	// changedIndex is the index of the last event that changed a key or a value, if any.
	index, changedIndex uint64
	// values is keyed without the prefix.
	values btree.Map[string, string]
	// hasHeldKeys is set once any state of the mirror has had a key.
	hasHeldKeys bool
	// queue, if set, receives the changes of each transaction. changes collects those of the current one.
	queue   *deltaQueue
	changes []keyChange
}

// scanPrefix returns a mirror of the state that options select.
func scanPrefix(
	ctx context.Context, connection *client.Client, prefix string, options ...client.Option,
) (*mirror, error) {
	m := &mirror{prefix: prefix, siteName: connection.SiteName(), changed: make(chan struct{}, 1)}
	for page, err := range connection.ScanPages(ctx, prefix, options...) {
		if err != nil {
			return nil, err
		}
		m.index, m.siteName = page.Index, cmp.Or(page.Site, m.siteName)
		for _, scanned := range page.Items {
			item := m.copyItem(scanned.Key, scanned.Value)
			m.values.Load(item.Key, item.Value)
		}
	}
	m.clusterID, m.hasHeldKeys = connection.ClusterID(), m.values.Len() > 0
	syncutil.Notify(m.changed)
	return m, nil
}

// followPrefix applies watch events until it fails or ctx ends. Only one call may
// run at a time.
func (m *mirror) followPrefix(ctx context.Context, connection *client.Client) error {
	for event, err := range connection.Watch(ctx, m.prefix, m.index+1) {
		if name := connection.SiteName(); err == nil && name != m.siteName {
			// The first endpoint was down during the scan, or has moved to another site. No event leads from one
			// site's state to another's.
			err = &client.Error{Code: client.Compacted, Message: "the first endpoint belongs to site " + name}
		}
		if err == nil {
			err = m.applyEvent(&event)
		}
		if err != nil {
			return err
		}
	}
	return errors.New("the watch ended")
}

// copyItem puts the key and the value into one allocation, so that they are
// adjacent in memory when they are formatted.
func (m *mirror) copyItem(fullKey string, value []byte) Item {
	key := strings.TrimPrefix(fullKey, m.prefix)
	var text strings.Builder
	text.Grow(len(key) + len(value))
	text.WriteString(key)
	text.Write(value)
	return Item{text.String()[:len(key)], text.String()[len(key):]}
}

// applyEvent applies one whole transaction. After an error the mirror is unchanged.
func (m *mirror) applyEvent(event *client.Event) error {
	knownKinds := []client.OpKind{client.OpPut, client.OpDelete, client.OpDeletePrefix, client.OpDeleteRange}
	for i := range event.Ops {
		if kind := event.Ops[i].Kind; !slices.Contains(knownKinds, kind) {
			return fmt.Errorf("the transaction at index %d has the unknown operation %q", event.Index, kind)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for i := range event.Ops {
		if m.applyOp(&event.Ops[i]) {
			m.changedIndex = event.Index
			syncutil.Notify(m.changed)
		}
	}
	if m.queue != nil {
		m.queue.addTransaction(event.Author, m.changes, m.hasKey)
		m.changes = nil
	}
	m.hasProgressed.Store(true)
	m.index = max(m.index, event.Index)
	m.hasHeldKeys = m.hasHeldKeys || m.values.Len() > 0
	return nil
}

func (m *mirror) applyOp(op *client.Op) (isChanged bool) {
	switch op.Kind {
	case client.OpPut:
		item := m.copyItem(op.Key, op.Value)
		previous, found := m.values.Get(item.Key)
		if found && previous == item.Value {
			return false
		}
		m.values.Delete(item.Key) // Set would keep the old key, and with it the old value's memory.
		m.values.Set(item.Key, item.Value)
		m.recordChange(keyChange{key: item.Key, oldValue: previous, newValue: item.Value, existed: found, exists: true})
		return true
	case client.OpDelete:
		return m.deleteKey(strings.TrimPrefix(op.Key, m.prefix))
	case client.OpDeletePrefix:
		return m.deleteRange(op.Key, string(kv.PrefixRange([]byte(op.Key)).End))
	default:
		return m.deleteRange(op.Key, op.End)
	}
}

// deleteRange deletes the full keys from start to the exclusive end, which is
// unbounded if empty. The range overlaps the prefix, and may extend beyond it.
func (m *mirror) deleteRange(start, end string) (isChanged bool) {
	relativeStart := strings.TrimPrefix(max(start, m.prefix), m.prefix)
	relativeEnd, isBounded := strings.CutPrefix(end, m.prefix)
	var keys []string
	m.values.Ascend(relativeStart, func(key, _ string) bool {
		if isBounded && key >= relativeEnd {
			return false
		}
		keys = append(keys, key)
		return true
	})
	for _, key := range keys {
		m.deleteKey(key)
	}
	return len(keys) > 0
}

func (m *mirror) deleteKey(key string) (isChanged bool) {
	previous, found := m.values.Delete(key)
	if found {
		m.recordChange(keyChange{key: key, oldValue: previous, existed: true})
	}
	return found
}

// recordChange stops at more changes than a queue takes, since the rest cannot alter that outcome.
func (m *mirror) recordChange(change keyChange) {
	if m.queue != nil && len(m.changes) <= maxDeltaCount {
		m.changes = append(m.changes, change)
	}
}

func (m *mirror) hasKey(key string) bool {
	_, found := m.values.Get(key)
	return found
}

// takeState returns the current state as a mirror of its own, and empties the queue that leads to it. The two share
// their tree until one changes, so this takes constant time.
func (m *mirror) takeState() (*mirror, deltaQueue) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := &mirror{
		prefix: m.prefix, clusterID: m.clusterID, siteName: m.siteName, index: m.index, changedIndex: m.changedIndex,
		values: *m.values.Copy(), hasHeldKeys: m.hasHeldKeys,
	}
	state.hasProgressed.Store(m.hasProgressed.Swap(false))
	queue := *m.queue
	m.queue.deltas, m.queue.needsReplacement = nil, false
	return state, queue
}

// adoptState makes m equal to state, a result of takeState that is not used afterwards.
func (m *mirror) adoptState(state *mirror) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.index == 0 || state.changedIndex > m.changedIndex {
		syncutil.Notify(m.changed)
	}
	m.index, m.changedIndex, m.values, m.hasHeldKeys = state.index, state.changedIndex, state.values, state.hasHeldKeys
	if state.hasProgressed.Load() {
		m.hasProgressed.Store(true)
	}
}

// extendIndex returns the highest index at which the prefix is known to be as at index.
func (m *mirror) extendIndex(index uint64) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.changedIndex > index {
		return index
	}
	return m.index
}

// copyTo overwrites snapshot with the current state, and reuses its memory. It
// reports whether any state of the mirror has had a key.
func (m *mirror) copyTo(snapshot *Snapshot) (hasHeldKeys bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	items := slices.Grow(snapshot.Items[:0], m.values.Len())
	m.values.Scan(func(key, value string) bool {
		items = append(items, Item{key, value})
		return true
	})
	clear(items[len(items):cap(items)]) // Deleted keys must not stay reachable.
	*snapshot = Snapshot{Prefix: m.prefix, Index: m.index, Items: items, clusterID: m.clusterID, siteName: m.siteName}
	return m.hasHeldKeys
}
