package service

import (
	"testing"
	"time"
)

// SetMinScanDuration replaces minScanDuration until t ends.
func SetMinScanDuration(t *testing.T, duration time.Duration) {
	previous := minScanDuration
	t.Cleanup(func() { minScanDuration = previous })
	minScanDuration = duration
}
