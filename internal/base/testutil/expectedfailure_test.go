package testutil

import (
	"io"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailureFailsOnlyOnceTheBugIsGone(t *testing.T) {
	for _, checkErr := range []error{io.EOF, nil} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, "example", func() error { return checkErr })
		if expected := checkErr == nil; recorder.hasFailed != expected {
			t.Errorf("check returned %v: hasFailed is %t, expected %t", checkErr, recorder.hasFailed, expected)
		}
	}
}
