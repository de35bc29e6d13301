package etcd

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
)

// withNewToken returns a copy of f whose gRPC calls present a new token that may read every key.
func (f *fixture) withNewToken(name string) *fixture {
	copied, secret := *f, f.CreateToken(apitypes.Token{Name: name, ReadPrefixes: []string{""}})
	copied.ctx = metadata.AppendToOutgoingContext(f.ctx, rpctypes.TokenFieldNameGRPC, secret)
	return &copied
}

// reserveReadMemory takes size bytes of the token called name, as its slow clients would. hasWaiter is
// closed once a reservation waits for that memory.
func (f *fixture) reserveReadMemory(name string, size int) (held *budget.Reservation, hasWaiter <-chan struct{}) {
	held = &budget.Reservation{Share: f.Service.Budget.Reads.GetTokenShare(name)}
	requireError(f.t, held.Resize(f.ctx, size), nil)
	return held, f.observeWaiters(held)
}

// observeWaiters returns a channel that is closed once a reservation waits for the memory of held.
func (f *fixture) observeWaiters(held *budget.Reservation) (hasWaiter <-chan struct{}) {
	ctx, cancel := context.WithCancel(f.ctx)
	f.t.Cleanup(held.AbortOnStall(&budget.ProgressClock{}, 0, cancel))
	return ctx.Done()
}

func (f *fixture) waitUntilReserved(size int64) {
	f.WaitUntil("the response is reserved", func() bool { return f.Service.Stats().ReservedBytes >= size })
}

func TestWatchesThatWaitForMemoryDelayNoOtherToken(t *testing.T) {
	t.Parallel()
	const capacity = 8 * chunkSize
	f := startServerWithBudget(t, capacity)
	other := f.withNewToken("other")
	held, hasWaiter := f.reserveReadMemory("", capacity)
	var requests []*pb.WatchCreateRequest
	var waiting []pb.Watch_WatchClient
	for _, key := range listKeys("k", 2*maxConcurrentEncodings) {
		request := &pb.WatchCreateRequest{Key: []byte(key), StartRevision: f.putKeys(2*maxPrivateSize, key)}
		stream := f.openStream("", request)
		f.receiveResponse(stream)
		requests, waiting = append(requests, request), append(waiting, stream)
	}
	<-hasWaiter
	requireEvent := func(stream pb.Watch_WatchClient, key []byte) {
		if events := f.receiveResponse(stream).Events; len(events) != 1 || string(events[0].Kv.Key) != string(key) {
			t.Fatalf("got %d events, expected only that of %q", len(events), key)
		}
	}
	for _, request := range requests {
		stream := other.openStream("", request)
		f.receiveResponse(stream)
		requireEvent(stream, request.Key)
	}
	held.Release()
	for i, stream := range waiting {
		requireEvent(stream, requests[i].Key)
	}
	f.waitUntilReleased()
}

// watchBesideSlowTokens fails if a watch of a revision of revisionSize bytes has to wait, once
// 100 other tokens have reserved all that they can in pieces of slowSize bytes.
func watchBesideSlowTokens(t *testing.T, slowSize, revisionSize int) error {
	f := startLoopbackServer(t)
	watcher := f.withNewToken("watcher")
	request := &pb.WatchCreateRequest{Key: []byte("k"), StartRevision: f.putKeys(revisionSize, "k")}
	first, _ := f.reserveReadMemory("first", slowSize)
	for _, name := range listKeys("slow", 100) {
		share := f.Service.Budget.Reads.GetTokenShare(name)
		for (&budget.Reservation{Share: share}).TryResize(slowSize) {
		}
	}
	hasWaiter := f.observeWaiters(first) // A TryResize that fails counts as a waiter for an instant.
	stream := watcher.openStream("", request)
	f.receiveResponse(stream)
	received := make(chan error, 1)
	go func() { received <- getError(stream.Recv()) }()
	select {
	case err := <-received:
		requireError(t, err, nil)
		return nil
	case <-hasWaiter:
		return errors.New("the watch waits for the memory of other tokens")
	}
}

func TestSlowReadersOfManyTokensDelayNoSmallerRevision(t *testing.T) {
	t.Parallel()
	requireError(t, watchBesideSlowTokens(t, 8<<20, 100_000), nil)
}

func TestSlowReadersOfManyTokensYieldToARevisionOfTheirSize(t *testing.T) {
	t.Parallel()
	for _, size := range []int{2 * maxPrivateSize, kv.MaxValueSize + 8} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			t.Parallel()
			f := startLoopbackServer(t)
			watcher := f.withNewToken("watcher")
			request := &pb.WatchCreateRequest{
				Key: []byte("k"), RangeEnd: []byte("l"), Fragment: true,
				StartRevision: f.putKeys(size/8, listKeys("k", 8)...),
			}
			var clock budget.ProgressClock // The slow readers never pause.
			for _, name := range listKeys("slow", 100) {
				share := f.Service.Budget.Reads.GetTokenShare(name)
				for held := (&budget.Reservation{Share: share}); held.TryResize(size); {
					defer held.AbortOnStall(&clock, budget.ResponseStallTimeout, held.Release)()
					held = &budget.Reservation{Share: share}
				}
			}
			stream := watcher.openStream("", request)
			f.receiveResponse(stream)
			received := make(chan error, 1)
			go func() { received <- getError(stream.Recv()) }()
			f.WaitUntil("the watch gets the revision", func() bool {
				clock.RecordProgress()
				return len(received) > 0
			})
			requireError(t, <-received, nil)
		})
	}
}

func TestTokensShareOneCopyOfARevision(t *testing.T) {
	t.Parallel()
	const tokenCount, keyCount = 8, 3
	f := startLoopbackServer(t)
	var streams []pb.Watch_WatchClient
	for _, name := range listKeys("token", tokenCount) {
		streams = append(streams, f.withNewToken(name).stallGRPCWatch(0))
	}
	f.putKeys(chunkSize, listKeys("k", keyCount)...)
	cache := f.server.revisions
	f.WaitUntil("every token has the revision", func() bool {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		referenceCount := 0
		for _, revisions := range cache.revisions {
			for _, revision := range revisions {
				if isClosed(revision.encoded) {
					referenceCount += revision.referenceCount
				}
			}
		}
		return referenceCount == tokenCount
	})
	if size := f.Service.Stats().ReservedBytes; size/chunkSize != keyCount {
		t.Errorf("%d bytes are reserved, expected about %d", size, keyCount*chunkSize)
	}
	for _, stream := range streams {
		if count := len(f.receiveResponse(stream).Events); count != keyCount {
			t.Errorf("got %d events, expected %d", count, keyCount)
		}
	}
	f.waitUntilReleased()
}

func TestRevocationEndsAWatchWithinARevision(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	stream := f.withNewToken("reader").stallGRPCWatch(f.putKeys(chunkSize, "k"))
	f.waitUntilReserved(chunkSize)
	f.revokeAndWaitForRelease("reader")
	if _, err := stream.Recv(); err == nil {
		t.Error("the watch delivered the revision, expected an error")
	}
}

// revokeAndWaitForRelease requires that the revocation, and not budget.PauseTimeout, ends the open calls.
func (f *fixture) revokeAndWaitForRelease(name string) {
	requireError(f.t, getError(f.Service.RevokeToken(f.ctx, f.Admin, name)), nil)
	startTime := time.Now()
	f.waitUntilReleased()
	if duration := time.Since(startTime); duration > budget.PauseTimeout*2/3 {
		f.t.Errorf("the call ended %v after the revocation", duration)
	}
}

func TestRevocationEndsARangeStream(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	f.putKeys(chunkSize, listKeys("k", 3)...)
	stream, err := pb.NewKVClient(f.dialWithStaticWindow()).RangeStream(f.withNewToken("reader").ctx,
		&pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})
	requireError(t, err, nil)
	f.waitUntilReserved(chunkSize)
	f.revokeAndWaitForRelease("reader")
	if _, err := stream.Recv(); err == nil {
		t.Error("the stream continued, expected an error")
	}
}

func TestRevocationEndsAWatchThatWaitsForMemory(t *testing.T) {
	t.Parallel()
	f := startServerWithBudget(t, chunkSize)
	_, hasWaiter := f.reserveReadMemory("reader", chunkSize)
	stream := f.withNewToken("reader").stallGRPCWatch(f.putKeys(chunkSize/2, "k"))
	<-hasWaiter
	requireError(t, getError(f.Service.RevokeToken(f.ctx, f.Admin, "reader")), nil)
	requireError(t, getError(stream.Recv()), rpctypes.ErrGRPCPermissionDenied)
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
