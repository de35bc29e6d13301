package testutil

import (
	"runtime/debug"
	"slices"
)

// IsRaceDetectorEnabled reports whether the test was built with -race.
func IsRaceDetectorEnabled() bool {
	build, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// SkipSimulationUnderRace skips a test that runs in one goroutine if it was built with -race.
// The detector can find nothing there, and makes the test about ten times slower.
func SkipSimulationUnderRace(t interface{ Skip(arguments ...any) }) {
	if IsRaceDetectorEnabled() {
		t.Skip("a simulation in one goroutine has no data races")
	}
}
