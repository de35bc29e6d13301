//go:build !linux

package probe

import (
	"context"
	"errors"
)

// Measure returns errors.ErrUnsupported.
func Measure(context.Context, Config) (Result, error) { return Result{}, errors.ErrUnsupported }
