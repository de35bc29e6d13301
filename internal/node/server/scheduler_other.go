//go:build !linux

package server

import (
	"errors"
	"time"
)

func setTimerSlack(time.Duration, bool) error { return errors.ErrUnsupported }

func collapseProgramPages() error { return errors.ErrUnsupported }
