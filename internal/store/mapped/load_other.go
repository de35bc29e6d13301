//go:build !linux

package mapped

import "math"

// LoadRegions hints that whole regions are needed now.
func LoadRegions(regions ...*Region) {
	for _, region := range regions {
		region.StartReadahead()
	}
}

// LoadPages hints that data is needed now.
func LoadPages(data []byte) { StartReading(data) }

// Deactivate does nothing on this system.
func (r *Region) Deactivate() {}

// ReadAvailableMemory knows no limit on this system.
func ReadAvailableMemory() int64 { return math.MaxInt64 }

// ReadMemoryLimit returns 0, which means that the limit is unknown.
func ReadMemoryLimit() int64 { return 0 }

func populateHugePages([]byte) {}
