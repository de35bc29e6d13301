// Package testutil holds the assertions that the tests of several packages share.
package testutil

import "time"

const (
	// waitTimeout is far above any expected wait, also on a loaded machine.
	waitTimeout  = time.Minute
	pollInterval = 5 * time.Millisecond
)

// T is what *testing.T, *testing.B and *rapid.T have in common.
type T interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// WaitUntil polls condition, and ends the test if it is still false after a minute.
func WaitUntil(t T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %s while waiting: %s", waitTimeout, description)
		}
	}
}
