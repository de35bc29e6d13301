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

// maxJournalLength is the number of transactions at which a rendering empties the journal, even without a change.
const maxJournalLength = 1 << 14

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
	// transactionIndex is that of the last event with an operation on a key, even one that changed nothing.
	transactionIndex uint64
	// values is keyed without the prefix.
	values btree.Map[string, string]
	// modIndexes has the index of each key's last put. It is nil once a selection is known to continue from the file.
	modIndexes *btree.Map[string, uint64]
	// hasHeldKeys is set once any state of the mirror has had a key.
	hasHeldKeys bool
	// journal holds the transactions since the last takeState.
	journal []transaction
	// withheld, syntaxKeys and version are those of the selection, in a mirror that holds a selected state.
	withheld   *withheldKeys
	syntaxKeys []string
	version    uint64

	// selection is nil before the first selectState. Only the goroutine that calls that uses it and hasOutdatedFaults.
	selection *selection
	// hasOutdatedFaults makes the next selectState try the withheld transactions again.
	hasOutdatedFaults bool
	// isWithholding is set while selection differs from values.
	isWithholding atomic.Bool
}

// storedChange is the state of a key after an operation.
type storedChange struct {
	key string
	storedValue
}

// transaction also lists the keys that it has set to what they were, since the proxy may have other values for them.
type transaction struct {
	author  string
	changes []storedChange
}

// scanPrefix returns a mirror of the state that options select.
func scanPrefix(
	ctx context.Context, connection *client.Client, prefix string, options ...client.Option,
) (*mirror, error) {
	m := &mirror{prefix: prefix, siteName: connection.SiteName(), changed: make(chan struct{}, 1)}
	m.modIndexes = &btree.Map[string, uint64]{}
	for page, err := range connection.ScanPages(ctx, prefix, options...) {
		if err != nil {
			return nil, err
		}
		m.index, m.siteName = page.Index, cmp.Or(page.Site, m.siteName)
		for _, scanned := range page.Items {
			item := m.copyItem(scanned.Key, scanned.Value)
			m.values.Load(item.Key, item.Value)
			m.modIndexes.Load(item.Key, scanned.ModIndex)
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
	var changes []storedChange
	var isChanged bool
	for i := range event.Ops {
		opChanges := m.expandOp(&event.Ops[i])
		isChanged, changes = m.applyChanges(opChanges) || isChanged, append(changes, opChanges...)
	}
	for i := 0; i < len(changes) && m.modIndexes != nil; i++ {
		if m.modIndexes.Delete(changes[i].key); changes[i].Exists {
			m.modIndexes.Set(changes[i].key, event.Index)
		}
	}
	if len(changes) > 0 {
		m.journal, m.transactionIndex = append(m.journal, transaction{event.Author, changes}), event.Index
		if isChanged || m.isWithholding.Load() || len(m.journal) >= maxJournalLength {
			m.changedIndex = event.Index
			syncutil.Notify(m.changed)
		}
	}
	m.hasProgressed.Store(true)
	m.index = max(m.index, event.Index)
	m.hasHeldKeys = m.hasHeldKeys || m.values.Len() > 0
	return nil
}

// expandOp returns what op does to each key of the current state.
func (m *mirror) expandOp(op *client.Op) []storedChange {
	switch op.Kind {
	case client.OpPut:
		item := m.copyItem(op.Key, op.Value)
		return []storedChange{{item.Key, storedValue{item.Value, true}}}
	case client.OpDelete:
		return []storedChange{{key: strings.TrimPrefix(op.Key, m.prefix)}}
	case client.OpDeletePrefix:
		return m.expandRange(op.Key, string(kv.PrefixRange([]byte(op.Key)).End))
	default:
		return m.expandRange(op.Key, op.End)
	}
}

// expandRange returns the deletions of the full keys from start to the exclusive end, which is
// unbounded if empty. The range overlaps the prefix, and may extend beyond it.
func (m *mirror) expandRange(start, end string) (changes []storedChange) {
	relativeStart := strings.TrimPrefix(max(start, m.prefix), m.prefix)
	relativeEnd, isBounded := strings.CutPrefix(end, m.prefix)
	m.values.Ascend(relativeStart, func(key, _ string) bool {
		if isBounded && key >= relativeEnd {
			return false
		}
		changes = append(changes, storedChange{key: key})
		return true
	})
	return changes
}

func (m *mirror) applyChanges(changes []storedChange) (isChanged bool) {
	for _, change := range changes {
		// Set alone would keep the old key, and with it the old value's memory.
		previous, existed := m.values.Delete(change.key)
		if change.Exists {
			m.values.Set(change.key, change.Value)
		}
		isChanged = isChanged || change.storedValue != storedValue{previous, existed}
	}
	return isChanged
}

func (m *mirror) hasItem(item Item) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	value, exists := m.values.Get(item.Key)
	return exists && value == item.Value
}

func (m *mirror) getIndexes() (index, transactionIndex uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.index, m.transactionIndex
}

// hasVersion reports whether m has adopted a selected state with version.
func (m *mirror) hasVersion(version uint64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.index != 0 && m.version == version
}

// takeState returns the current state as a mirror of its own, and empties the journal that leads to it. The two share
// their tree until one changes, so this takes constant time.
func (m *mirror) takeState() (*mirror, []transaction) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := &mirror{
		prefix: m.prefix, clusterID: m.clusterID, siteName: m.siteName, index: m.index, changedIndex: m.changedIndex,
		values: *m.values.Copy(), hasHeldKeys: m.hasHeldKeys, transactionIndex: m.transactionIndex,
	}
	if m.modIndexes != nil {
		state.modIndexes = m.modIndexes.Copy()
	}
	journal := m.journal
	m.journal = nil
	return state, journal
}

func (m *mirror) dropModIndexes() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.modIndexes = nil
}

// adoptState makes m equal to state, a result of selectState that is not used afterwards.
func (m *mirror) adoptState(state *mirror) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.index == 0 || state.changedIndex > m.changedIndex || state.version != m.version {
		syncutil.Notify(m.changed)
	}
	m.index, m.changedIndex, m.values, m.hasHeldKeys = state.index, state.changedIndex, state.values, state.hasHeldKeys
	m.withheld, m.version, m.transactionIndex = state.withheld, state.version, state.transactionIndex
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
	*snapshot = Snapshot{
		Prefix: m.prefix, Index: m.index, Items: items, clusterID: m.clusterID, siteName: m.siteName,
		withheld: m.withheld, syntaxKeys: m.syntaxKeys,
	}
	return m.hasHeldKeys
}
