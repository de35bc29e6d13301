//go:build !linux

package handover

import "errors"

const isSupported = false

// Execute is unreachable, because CheckProgram fails.
func (*State) Execute() error { return errors.ErrUnsupported }

// Revert does nothing.
func Revert(string) error { return nil }

// RestoreProcessName does nothing.
func RestoreProcessName() {}
