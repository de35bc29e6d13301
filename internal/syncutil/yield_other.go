//go:build !linux

package syncutil

import "runtime"

func yieldThread() { runtime.Gosched() }
