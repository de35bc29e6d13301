package transport_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

func TestCallReportsUndeliveredRequests(t *testing.T) {
	runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
		p.server.HandleCalls(transport.ChannelFleet, func(context.Context, transport.Identity, []byte) ([]byte, error) {
			t.Error("a handler ran although the caller saw ErrNotSent")
			return nil, nil
		})
		server := p.server.LocalAddress()
		for _, test := range []struct {
			name     string
			to       netip.AddrPort
			channel  transport.Channel
			size     int
			timeout  time.Duration
			expected error
		}{
			{"timeout during the handshake", server, transport.ChannelFleet, 1, oneWayDelay, context.DeadlineExceeded},
			{"timeout during a transfer", server, transport.ChannelFleet, 8 << 20, roundTrip, context.DeadlineExceeded},
			{
				"too large", server, transport.ChannelFleet, transport.MaxMessageSize + 1, time.Minute,
				transport.ErrTooLarge,
			},
			{"no handler", server, transport.ChannelRaft, 1, time.Minute, transport.ErrNotSent},
			{"no peer", p.NewAddress(), transport.ChannelFleet, 1, time.Minute, transport.ErrUnreachable},
			{"invalid address", netip.AddrPort{}, transport.ChannelFleet, 1, time.Minute, transport.ErrUnreachable},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
			_, err := p.client.Call(ctx, test.to, test.channel, make([]byte, test.size))
			cancel()
			if !errors.Is(err, transport.ErrNotSent) || !errors.Is(err, test.expected) {
				t.Errorf("%s: error = %v, expected ErrNotSent and %v", test.name, err, test.expected)
			}
		}
	})
}

func TestCallReturnsHandlerErrors(t *testing.T) {
	runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
		for _, expected := range []error{
			errors.New("disk is full"), fmt.Errorf("write: %w", errcode.New(errcode.Overloaded, "disk is full")),
		} {
			p.server.HandleCalls(echoChannel, func(context.Context, transport.Identity, []byte) ([]byte, error) {
				return nil, expected
			})
			_, err := p.callServer(t.Context(), nil)
			if errcode.Of(err) != errcode.Of(expected) || !strings.Contains(err.Error(), "disk is full") ||
				errors.Is(err, transport.ErrNotSent) {
				t.Errorf("error = %v, expected %v", err, expected)
			}
		}
	})
}

func TestCancellationReachesEveryHandler(t *testing.T) {
	runPair(t, transporttest.Conditions{Loss: 0.2, Jitter: roundTrip}, func(t *testing.T, p *pair) {
		p.checkEcho(t, 1)
		const callCount = 60
		contexts := make(chan context.Context, callCount)
		p.server.HandleCalls(echoChannel, blockUntilCancelled(contexts))
		for i := range callCount {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i+1)*3*time.Millisecond)
			if _, err := p.callServer(ctx, make([]byte, i%2*80_000)); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("error = %v, expected DeadlineExceeded", err)
			}
			cancel()
		}
		time.Sleep(2 * time.Second)
		if len(contexts) < callCount/2 {
			t.Errorf("%d handlers ran, expected at least %d", len(contexts), callCount/2)
		}
		for range len(contexts) {
			if (<-contexts).Err() == nil {
				t.Error("a handler's context is still open")
			}
		}
	})
}

func TestLongPollEndsWithConnection(t *testing.T) {
	for _, test := range []struct {
		name        string
		disconnect  func(*pair)
		expected    error
		maxDuration time.Duration
	}{
		{"server isolated", func(p *pair) { p.server.SetIsolated(true) }, transport.ErrUnreachable, 9 * time.Second},
		{"server closed", func(p *pair) { _ = p.server.Close() }, transport.ErrUnreachable, 2 * roundTrip},
		{"client closed", func(p *pair) { _ = p.client.Close() }, transport.ErrClosed, 2 * roundTrip},
	} {
		t.Run(test.name, func(t *testing.T) {
			runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
				callError, handlerContext := p.startLongPoll(t.Context())
				time.Sleep(time.Minute)
				if len(callError) > 0 {
					t.Fatal(<-callError)
				}
				start := time.Now()
				test.disconnect(p)
				err := <-callError
				<-handlerContext.Done()
				if !errors.Is(err, test.expected) || errors.Is(err, transport.ErrNotSent) ||
					time.Since(start) > test.maxDuration {
					t.Errorf("error = %v after %v, expected %v within %v", err, time.Since(start), test.expected,
						test.maxDuration)
				}
			})
		})
	}
}

func TestBulkContextLastsUntilResponseEnds(t *testing.T) {
	runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
		const size = 1 << 20
		p.SetLink(p.server.LocalAddress(), transporttest.Link{BitsPerSecond: 8e6, Buffer: time.Second})
		endTimes := make(chan time.Time, 1)
		p.server.HandleCalls(echoChannel, func(ctx context.Context, _ transport.Identity, _ []byte) ([]byte, error) {
			context.AfterFunc(ctx, func() { endTimes <- time.Now() })
			return make([]byte, size), nil
		})
		for _, timeout := range []time.Duration{4 * roundTrip, time.Minute} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, err := p.client.CallBulk(ctx, p.server.LocalAddress(), echoChannel, nil)
			returnedAt := time.Now()
			cancel()
			if lag := (<-endTimes).Sub(returnedAt); lag < 0 || lag > 2*roundTrip {
				t.Errorf("timeout %v: context ended %v after the call (error %v), expected about %v", timeout, lag, err,
					oneWayDelay)
			}
		}
		if sent := p.server.Stats().BytesSent; sent > size*3/2 {
			t.Errorf("server sent %d bytes, expected it to abandon the cancelled response", sent)
		}
	})
}

func TestForwardedCallsReachOnlyVoters(t *testing.T) {
	runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
		replica := p.Listen("replica", peer.Replica)
		replica.HandleCalls(transport.ChannelForward, echoRequest)
		for _, state := range []string{"without a session", "with a session"} {
			_, err := p.client.Call(t.Context(), replica.LocalAddress(), transport.ChannelForward, []byte("token"))
			if !errors.Is(err, transport.ErrNotSent) {
				t.Errorf("%s: error = %v, expected ErrNotSent", state, err)
			}
		}
	})
}
