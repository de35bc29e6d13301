package server

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTimerSlackReachesOtherGoroutines(t *testing.T) {
	const slack = 70 * time.Microsecond
	if err := setTimerSlack(slack); errors.Is(err, syscall.ENOTSUP) {
		t.Skip("the test binary uses cgo")
	} else if err != nil {
		t.Fatal(err)
	}
	results := make(chan int)
	for range 8 {
		go func() {
			actual, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
			results <- actual
		}()
	}
	for range 8 {
		if actual := time.Duration(<-results); actual != slack {
			t.Errorf("timer slack = %v, expected %v", actual, slack)
		}
	}
}
