package server

import (
	"errors"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/node"
)

func TestStartWaitsForThePortOfAKilledProcess(t *testing.T) {
	previous, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	time.AfterFunc(50*time.Millisecond, func() { previous.Close() })
	listeners, err := openListeners(t.Context(), &Config{HTTP: previous.Addr().String()}, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	listeners[0].Close()
}

func TestOnlyAnOrdinaryStartWaitsForALockOrAPort(t *testing.T) {
	for _, test := range []struct {
		cause             error
		inherited         *handover.State
		expectedCallCount int
	}{
		{node.ErrInUse, nil, 2}, {syscall.EADDRINUSE, nil, 2}, {syscall.EACCES, nil, 1},
		{syscall.EADDRINUSE, &handover.State{}, 1},
	} {
		config, callCount := &Config{Handover: HandoverConfig{Inherited: test.inherited}}, 0
		err := config.retryWhileInUse(t.Context(), func() error {
			if callCount++; callCount == 1 {
				return test.cause
			}
			return nil
		})
		if callCount != test.expectedCallCount || errors.Is(err, test.cause) != (callCount == 1) {
			t.Errorf("%+v: error = %v after %d calls", test, err, callCount)
		}
	}
}
