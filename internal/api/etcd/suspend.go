package etcd

import (
	"cmp"
	"context"
	"time"

	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/base/syncutil"
)

const (
	// goAwayTimeout is how long a gRPC client without a call has to confirm a GOAWAY. It exceeds a round
	// trip from any region. grpc-go would wait 5 s for a client that hangs, and every other client with it.
	goAwayTimeout    = 300 * time.Millisecond
	callPollInterval = 5 * time.Millisecond
	// suspendedSendTimeout is how long a client may accept no bytes of a response while all others wait for it.
	suspendedSendTimeout = 500 * time.Millisecond
	writePollInterval    = 50 * time.Millisecond
)

// Suspend is Shutdown for a handover. It passes the plaintext connections of the gateway to keep, and ends that
// gateway's long requests with cause. HTTP/2 has too much state to pass on, so a gRPC client gets GOAWAY and
// connects again. Accepting stops first, so that its new connection waits for the next program.
func (s *Server) Suspend(ctx context.Context, keep handover.KeepFunc, cause error) error {
	s.keep.Store(&keep)
	s.startStop()
	if err := syncutil.StartCall(s.waitForRouting)(ctx); err != nil {
		return err
	}
	grpcContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		s.grpc.GracefulStop()
		cancel()
	}()
	err := s.gatewayServer.Suspend(ctx, keep, cause)
	for lastCallAt := time.Now(); time.Since(lastCallAt) < goAwayTimeout && syncutil.Sleep(grpcContext,
		callPollInterval); {
		if s.openCallCount.Load() > 0 {
			lastCallAt = time.Now()
		}
	}
	return cmp.Or(err, ctx.Err())
}

// abortIfSuspendWaits closes the connection of c if, before stop is called, Suspend waits for a client that has
// accepted no bytes for suspendedSendTimeout.
func (c *call) abortIfSuspendWaits() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	unregister := context.AfterFunc(c.server.stopping, func() {
		if c.server.keep.Load() == nil {
			return
		}
		connection := c.stream.getConnection()
		writeCount, writtenAt := connection.writeCount.Load(), time.Now()
		for syncutil.Sleep(ctx, writePollInterval) {
			if count := connection.writeCount.Load(); count != writeCount {
				writeCount, writtenAt = count, time.Now()
			} else if time.Since(writtenAt) >= suspendedSendTimeout {
				connection.abort()
				return
			}
		}
	})
	return func() {
		unregister()
		cancel()
	}
}

// waitForRouting returns once Serve has returned, and each connection that it accepted is routed or passed on.
func (s *Server) waitForRouting() {
	<-s.acceptStopped
	s.routing.Wait()
}
