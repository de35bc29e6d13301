//go:build !linux

package mapped

// LoadRegions hints that whole regions are needed now.
func LoadRegions(regions ...*Region) {
	for _, region := range regions {
		region.StartReadahead()
	}
}

// Deactivate does nothing on this system.
func (r *Region) Deactivate() {}

// ReadAvailableMemory returns 0 on this system, where nothing is preloaded.
func ReadAvailableMemory() int64 { return 0 }
