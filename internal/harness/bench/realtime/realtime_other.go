//go:build !linux

package realtime

import (
	"context"
	"errors"
	"time"
)

// MeasurePauses returns errors.ErrUnsupported.
func MeasurePauses(context.Context, time.Time, time.Duration) ([]Pause, error) {
	return nil, errors.ErrUnsupported
}

// StealCPU returns errors.ErrUnsupported.
func StealCPU(context.Context, float64, time.Duration) error { return errors.ErrUnsupported }
