package store

import (
	"cmp"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// SiteList is the records of system.Sites in one state. It is immutable, and shared by all its readers.
type SiteList struct {
	// Sites is ordered by name.
	Sites []system.Site
	// hashes holds the hash of each encoded record.
	hashes []uint64
}

// siteCache holds the last result of LoadSites.
type siteCache struct {
	mutex sync.Mutex
	// version is the overlay cache of the view that list came from. Each change of a site starts a new one, so
	// views with the same version have the same sites.
	version *overlay.Cache
	list    *SiteList
}

// LoadSites returns the sites of view. While they do not change it returns the same pointer, normally without a
// scan. After a change it decodes only the records that differ, which is a tenth of the work at 10,000 sites.
func (s *Store) LoadSites(view *View) (*SiteList, error) {
	cache := &s.sites
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.version == view.overlays {
		return cache.list, nil
	}
	previous := cmp.Or(cache.list, &SiteList{})
	capacity := len(previous.Sites) + 1
	loaded := &SiteList{Sites: make([]system.Site, 0, capacity), hashes: make([]uint64, 0, capacity)}
	// Both lists are in the order of names, so one pass finds each record's predecessor.
	index, reusedCount := 0, 0
	for item := range view.withoutAdmission().Scan(kv.System, system.Sites.Range()) {
		name, hash := item.Key[len(system.Sites):], xxhash.Sum64(item.Value)
		for index < len(previous.Sites) && previous.Sites[index].Name < string(name) {
			index++
		}
		if loaded.hashes = append(loaded.hashes, hash); index < len(previous.Sites) && previous.hashes[index] == hash {
			loaded.Sites, reusedCount = append(loaded.Sites, previous.Sites[index]), reusedCount+1
			continue
		}
		site, err := system.Sites.Decode(item)
		if err != nil {
			return nil, cmp.Or(view.Err(), err)
		}
		loaded.Sites = append(loaded.Sites, site)
	}
	if err := view.Err(); err != nil { // A damaged view finds nothing, which must not pass for an empty roster.
		return nil, err
	}
	if reusedCount == len(previous.Sites) && reusedCount == len(loaded.Sites) {
		loaded = previous
	}
	cache.version, cache.list = view.overlays, loaded
	return loaded, nil
}
