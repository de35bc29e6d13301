package etcd

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/store"
)

var progressRequest = &pb.WatchRequest{
	RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}},
}

func (f *fixture) openStream(token string, requests ...*pb.WatchCreateRequest) pb.Watch_WatchClient {
	stream, err := pb.NewWatchClient(f.newClient(token).ActiveConnection()).Watch(f.ctx)
	requireError(f.t, err, nil)
	for _, request := range requests {
		requireError(f.t,
			stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}), nil)
	}
	return stream
}

func (f *fixture) receiveResponse(stream pb.Watch_WatchClient) *pb.WatchResponse {
	f.t.Helper()
	response, err := stream.Recv()
	requireError(f.t, err, nil)
	return response
}

func TestWatchSplitsARevisionOnlyIntoRequestedFragments(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	revision := f.putKeys(chunkSize/3, "a", "b", "c", "d", "e")
	for allowsFragments, expected := range map[bool][]int{false: {5}, true: {2, 2, 1}} {
		stream := f.openStream("", &pb.WatchCreateRequest{
			RangeEnd: []byte{0}, StartRevision: revision, Fragment: allowsFragments,
		})
		f.receiveResponse(stream)
		var eventCounts []int
		for isFragment := true; isFragment; {
			response := f.receiveResponse(stream)
			eventCounts, isFragment = append(eventCounts, len(response.Events)), response.Fragment
		}
		if !slices.Equal(eventCounts, expected) {
			t.Errorf("event counts with fragment=%t are %v, expected %v", allowsFragments, eventCounts, expected)
		}
	}
}

func TestProgressResponseAlignsBusyAndQuietWatches(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	stream := f.openStream("", &pb.WatchCreateRequest{Key: []byte("busy")},
		&pb.WatchCreateRequest{Key: []byte("quiet")})
	f.receiveResponse(stream)
	lastRevision := f.receiveResponse(stream).Header.Revision
	writer := f.newClient(servicetest.AdminToken)
	var group errgroup.Group
	group.Go(func() (err error) {
		for err == nil {
			_, err = writer.Put(f.ctx, "busy", "")
		}
		return err
	})
	for answerCount, isPending := 0, false; answerCount < 3; {
		response := f.receiveResponse(stream)
		for _, event := range response.Events {
			lastRevision++
			if event.Kv.ModRevision != lastRevision {
				t.Fatalf("event revision = %d, expected %d", event.Kv.ModRevision, lastRevision)
			}
		}
		if response.Header.Revision != lastRevision {
			t.Fatalf("response %v is not at the revision of the last event, %d", response, lastRevision)
		}
		if response.WatchId == noWatchID {
			answerCount, isPending = answerCount+1, false
		} else if !isPending {
			requireError(t, stream.Send(progressRequest), nil)
			isPending = true
		}
	}
	writer.Close()
	_ = group.Wait() // The writer fails because its client is closed.
}

func TestWatchProgressCancellationAndShutdown(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	stream := f.openStream("",
		&pb.WatchCreateRequest{Key: []byte("a")}, &pb.WatchCreateRequest{Key: []byte("quiet")}, &pb.WatchCreateRequest{
			Key: []byte("quiet"), ProgressNotify: true,
		})
	requireError(t,
		stream.Send(&pb.WatchRequest{
			RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 0}},
		}), nil)
	requireError(t, stream.CloseSend(), nil)
	for _, expected := range []string{"0 true false", "1 true false", "2 true false", "0 false true"} {
		response := f.receiveResponse(stream)
		if fmt.Sprint(response.WatchId, response.Created, response.Canceled) != expected {
			t.Fatalf("response = %v, expected ID, created and canceled to be %s", response, expected)
		}
	}
	revision := f.putKeys(1, "a")
	if response := f.receiveResponse(stream); response.WatchId != 2 || response.Header.Revision != revision {
		t.Fatalf("response = %v, expected the progress of watch 2 to revision %d", response, revision)
	}
	requireError(t, f.server.Shutdown(f.ctx), nil)
	if response := f.receiveResponse(stream); response.WatchId != 1 || response.Header.Revision != revision {
		t.Fatalf("response = %v, expected the final progress of watch 1 to revision %d", response, revision)
	}
	requireError(t, getError(stream.Recv()), rpctypes.ErrGRPCStopped)
	if count := f.Service.Stats().OpenWatches; count != 0 {
		t.Errorf("%d watches are open after Shutdown", count)
	}
}

func TestCompactedRevision(t *testing.T) {
	t.Parallel()
	f := startServer(t, servicetest.Start(t, servicetest.Options{Retention: 200 * time.Millisecond}),
		Config{IsLoopback: true})
	revision := f.putKeys(1, "a")
	f.WaitUntil("the first write leaves the log", func() bool {
		f.putKeys(1, "a")
		return getError(f.Store.Watch(store.WatchOptions{FromIndex: uint64(revision) + 1})) != nil
	})
	client := f.newClient("")
	if response := <-client.Watch(f.ctx, "a",
		clientv3.WithRev(revision)); response.CompactRevision <= revision || len(response.Events) > 0 {
		t.Errorf("watch response = %v, expected a compact revision above %d", response, revision)
	}
}

func TestCreatedResponseHasTheRevisionToResumeAfter(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	first, current := f.putKeys(1, "a"), f.putKeys(1, "a")
	for startRevision, expected := range map[int64]int64{0: current, first: first - 1, current + 50: current + 49} {
		created := f.receiveResponse(f.openStream("", &pb.WatchCreateRequest{
			Key: []byte("a"), StartRevision: startRevision,
		}))
		if !created.Created || created.Header.Revision != expected {
			t.Errorf("first response from revision %d = %v, expected revision %d", startRevision, created, expected)
		}
	}
}
