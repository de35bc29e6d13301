//go:build !linux

package powerloss

import "errors"

func interceptSyncs(func(descriptorPath string) bool) error { return errors.ErrUnsupported }
