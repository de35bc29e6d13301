//go:build !linux

package priority

// RunInBackground calls work. Only Linux has a priority for each thread.
func RunInBackground(work func()) { work() }

// yieldProcessor does nothing. Only on Linux do reads have threads of their own.
func yieldProcessor() {}
