//go:build !linux

package mapped

// Load hints that the whole region is needed now.
func (r *Region) Load() { r.StartReadahead() }
