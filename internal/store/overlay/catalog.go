package overlay

import (
	"cmp"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// maxCachedStackCount exceeds the largest fleet. A client can name any site, so the cache needs a bound.
const maxCachedStackCount = 16_384

// View is the immutable base and system records at one index. *store.View implements it.
type View interface {
	kv.Reader
	GetRecord(space kv.Space, key []byte) (chunk.Record, bool)
	ScanRecords(space kv.Space, keys kv.Range) iter.Seq[*chunk.Record]
	ScanRecordsReverse(space kv.Space, keys kv.Range) iter.Seq[*chunk.Record]
	Position() block.Position
	// MayHaveJustChanged reports false only if the transaction at the view's index has no operation on keys.
	MayHaveJustChanged(space kv.Space, keys kv.Range) bool
	// CatchFault calls use, which may read memory-mapped bytes of the view.
	CatchFault(use func()) error
	// Err is set once a read has met damage, and so may have found nothing.
	Err() error
}

// Site says whose state to resolve. The zero Site stands for the base.
type Site struct {
	Name string `json:"name,omitempty"`
	// IsNode is set if Name is that of a replica. Its roster entry then names the site, and may name another later.
	IsNode bool `json:"is_node,omitempty"`
}

// IsBase reports whether s sees no overlay.
func (s Site) IsBase() bool { return s.Name == "" }

// Cache holds the Catalog of consecutive views between which no operation has satisfied ChangesCatalog.
// The zero value is empty. It is safe for concurrent use, and takes no lock.
type Cache struct {
	// FirstIndex is that of the first of those views.
	FirstIndex uint64
	catalog    atomic.Pointer[Catalog]
}

var catalogKeys = [...]kv.Range{system.Overlays.Range(), system.OverlayHorizons.Range(), system.Sites.Range()}

// ChangesCatalog reports whether op may change the records of overlays, or the labels of a site.
func ChangesCatalog(op *kv.Op) bool {
	return op.Space == kv.System &&
		(op.Overlaps(catalogKeys[0]) || op.Overlaps(catalogKeys[1]) || op.Overlaps(catalogKeys[2]))
}

// Catalog is the overlays of one state. It is safe for concurrent use.
type Catalog struct {
	// records includes the ended overlays. horizon is the record of system.OverlayHorizons.
	records []system.Overlay
	horizon uint64
	// live has every overlay that has not ended, whoever sees it. It is nil if there is none.
	live *Stack
	// stacks maps a Site to its *Stack. stackCount counts those that were built.
	stacks     sync.Map
	stackCount atomic.Int64
	// usual is that of stacks which most reads need: the node's own, or else the first. It saves them the hashing.
	usual atomic.Pointer[Stack]
}

// LoadCatalog returns the Catalog of view, which must be one of the views of c.
func (c *Cache) LoadCatalog(view View) (*Catalog, error) {
	if cached := c.catalog.Load(); cached != nil {
		return cached, nil
	}
	records, listErr := system.ListOverlays(view)
	horizon, _, horizonErr := system.OverlayHorizons.Get(view, "")
	// A damaged view finds nothing. Taking that for "no overlay" would serve the base in place of the site's state.
	if err := cmp.Or(view.Err(), listErr, horizonErr); err != nil {
		return nil, err
	}
	loaded := &Catalog{records: records, horizon: horizon}
	var live []system.Overlay
	for i := range records {
		if !records[i].HasEnded() {
			live = append(live, records[i])
		}
	}
	if len(live) > 0 {
		loaded.live = newStack(live)
	}
	c.catalog.Store(loaded)
	return loaded, nil
}

// IsEmpty reports whether every site has the state of the base.
func (c *Catalog) IsEmpty() bool { return c.live == nil }

// IsUnused reports whether every site has had the state of the base at every index.
func (c *Catalog) IsUnused() bool { return len(c.records) == 0 && c.horizon == 0 }

// Overlaps reports whether some site may see something other than the base in keys.
func (c *Catalog) Overlaps(keys kv.Range) bool { return c.live.Overlaps(keys) }

// ListKeysOverlaidSince returns ranges outside which, within keys, every site has had the state of the base at
// each index from index up to that of c. For a watch of keys that no overlay has touched, the result is empty.
func (c *Catalog) ListKeysOverlaidSince(index uint64, keys kv.Range) (overlaid []kv.Range) {
	if c.horizon > index {
		return []kv.Range{keys} // The record of such an overlay may have been removed.
	}
	for i := range c.records {
		if record := &c.records[i]; !record.HasEnded() || record.ModIndex > index {
			if recordKeys := record.GetKeys(); recordKeys.Overlaps(keys) {
				overlaid = append(overlaid, recordKeys)
			}
		}
	}
	return overlaid
}

// LoadStack returns what site sees. view must be one for which LoadCatalog returns c.
func (c *Catalog) LoadStack(view View, site Site) (*Stack, error) {
	if usual := c.usual.Load(); usual != nil && usual.site == site {
		return usual, nil
	}
	if cached, found := c.stacks.Load(site); found {
		return cached.(*Stack), nil
	}
	stack, err := c.buildStack(view, site)
	if err := cmp.Or(view.Err(), err); err != nil {
		return nil, err
	}
	stack.site = site
	stackCount := c.stackCount.Add(1)
	if stackCount <= maxCachedStackCount {
		c.stacks.Store(site, stack)
	}
	if stackCount == 1 || site.IsNode {
		c.usual.Store(stack)
	}
	return stack, nil
}

func (c *Catalog) buildStack(view View, site Site) (*Stack, error) {
	if site.IsBase() {
		return newStack(nil), nil
	}
	siteName := site.Name
	if site.IsNode {
		entry, _, err := system.Sites.Get(view, site.Name)
		if err != nil {
			return nil, err
		}
		siteName = cmp.Or(entry.GetSiteName(), site.Name)
	}
	labels, isKnown, err := system.ResolveSiteLabels(view, siteName)
	stack := newStack(system.SelectOverlays(c.records, labels))
	stack.SiteName, stack.IsUnknown = siteName, !isKnown
	stack.Entry, stack.RosterErr = system.FindSiteEntry(view, siteName)
	return stack, err
}
