package testutil

import "testing"

// ExpectFailure marks the test of a bug that docs/known-issues.md lists. check
// returns an error that describes the wrong behaviour while the bug exists, and nil once it
// is gone, which fails the test. A set-up error ends the test in the usual way.
func ExpectFailure(t testing.TB, knownIssue string, check func() error) {
	t.Helper()
	if err := check(); err != nil {
		t.Logf("expected failure of the known issue %q: %v", knownIssue, err)
		return
	}
	t.Errorf("the known issue %q no longer occurs: remove ExpectFailure and its entry in docs/known-issues.md",
		knownIssue)
}
