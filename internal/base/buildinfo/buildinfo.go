// Package buildinfo reports which release a binary is.
package buildinfo

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// releaseVersion is set by the release script, with the linker's -X flag.
var releaseVersion string

// GetVersion returns the release version, or else the main module's.
var GetVersion = sync.OnceValue(func() string {
	var moduleVersion string
	if info, ok := debug.ReadBuildInfo(); ok {
		moduleVersion = info.Main.Version
	}
	return cmp.Or(releaseVersion, moduleVersion, "unknown")
})
