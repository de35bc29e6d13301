//go:build !linux

package priority

// RunInBackground calls work. Only Linux has a priority for each thread.
func RunInBackground(work func()) { work() }
