package follower_test

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	httpapi "github.com/hulvane/epilog/internal/api/http"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/store"
)

// fixture is a follower of one in-process upstream.
type fixture struct {
	t        *testing.T
	upstream *servicetest.Node
	config   follower.Config
	receiver *follower.StoreReceiver
	runner   *follower.Runner
	// directory holds the follower's store.
	directory         string
	copiesCheckpoints bool
}

// lossBoundKey is the context key of the FollowerConnection.IsLossBound of a request.
type lossBoundKey struct{}

// newFixture serves the upstream through wrapHandler. Call startRunner next.
func newFixture(
	t *testing.T, retention time.Duration, limiter *rate.Limiter, wrapHandler func(http.Handler) http.Handler,
) *fixture {
	t.Parallel()
	f := &fixture{t: t, directory: t.TempDir()}
	f.upstream = servicetest.Start(t, servicetest.Options{Retention: retention})
	server := httptest.NewServer(wrapHandler(httpapi.New(httpapi.Config{
		Service: f.upstream.Service, ObserveFollower: func(ctx context.Context) httpapi.FollowerConnection {
			isLossBound, _ := ctx.Value(lossBoundKey{}).(func() (time.Duration, float64, bool))
			return httpapi.FollowerConnection{SnapshotLimiter: limiter, IsLossBound: isLossBound}
		},
	})))
	t.Cleanup(server.Close)
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	stored, err := store.Open(store.Options{Directory: f.directory, Logger: logger})
	testutil.RequireNoError(t, err)
	applied, err := applier.Open(applier.Config{
		Store: stored, Directory: t.TempDir(), MaxSpoolSize: applier.DefaultMaxSpoolSize, Logger: logger,
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, errors.Join(applied.Close(), stored.Close())) })
	f.receiver = &follower.StoreReceiver{
		Store: stored, Applier: applied, Verifier: blocktest.Key{}, HasDiverged: func() bool { return false },
	}
	f.config = follower.Config{
		Upstreams: []*url.URL{{Scheme: "http", Host: server.Listener.Addr().String()}}, Receiver: f.receiver,
		GetToken: func() string { return servicetest.AdminToken }, GetClusterID: func() string { return "" },
		AcceptHello: func(follower.Hello) error { return nil }, OnContradiction: func() {}, Logger: logger,
		Proxy: http.ProxyURL(nil),
	}
	return f
}

func keepHandler(handler http.Handler) http.Handler { return handler }

func (f *fixture) startRunner() {
	f.runner = follower.NewRunner(f.config)
	if f.copiesCheckpoints {
		f.receiver.Store.SetCheckpointSource(f.runner)
	}
	var group sync.WaitGroup
	for _, run := range []func(context.Context) error{f.runner.Run, f.receiver.Store.Run, f.receiver.Applier.Run} {
		group.Go(func() { _ = run(f.t.Context()) }) // A failure shows in the test's waits.
	}
	group.Go(func() {
		syncutil.Repeat(f.t.Context(), 10*time.Millisecond, nil, func() {
			_ = f.receiver.RepairChunks(f.t.Context(), f.runner) // The next call repeats it.
		})
	})
	f.t.Cleanup(group.Wait)
}

func (f *fixture) waitUntilCurrent() {
	f.t.Helper()
	index := f.upstream.CommitOps(blocktest.Put("last", "value"))
	f.upstream.WaitUntil("the follower is current", func() bool { return f.receiver.Store.Head().Index >= index })
}

// fillUpstream overwrites keyCount values of 1 MiB until a snapshot is cheaper than the log.
func (f *fixture) fillUpstream(keyCount int) {
	buildPut := func(number int) kv.Op {
		value := make([]byte, 1<<20)
		_, _ = rand.Read(value) // It never fails.
		return blocktest.Put(fmt.Sprint("key", number%keyCount), string(value))
	}
	var index uint64
	for i := 0; i < 36; i += 2 {
		index = f.upstream.CommitOps(buildPut(i), buildPut(i+1))
	}
	f.waitForCheckpoint(index)
}

func (f *fixture) waitForCheckpoint(index uint64) {
	f.upstream.WaitUntil("a checkpoint is certified", func() bool {
		checkpoint, found := f.upstream.Store.CertifiedCheckpoint()
		return found && checkpoint.Manifest.Position.Index >= index
	})
}

// truncatingWriter breaks its response within 64 KiB after the first frame. A download resumes at a whole chunk,
// whose size depends on the timing of the checkpoints, so no fixed limit would let every chunk pass.
type truncatingWriter struct {
	http.ResponseWriter
	hasStarted    bool
	remainingSize int
}

func (w *truncatingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *truncatingWriter) Write(data []byte) (int, error) {
	if !w.hasStarted { // The header of a frame is its kind and the size of its payload.
		w.hasStarted, w.remainingSize = true, int(binary.LittleEndian.Uint32(data[1:]))+64<<10
	}
	if w.remainingSize -= len(data); w.remainingSize < 0 {
		return 0, io.ErrClosedPipe
	}
	return w.ResponseWriter.Write(data)
}

func TestSnapshotResumesAfterEachBrokenConnection(t *testing.T) {
	var requestCount atomic.Int64
	limiter := rate.NewLimiter(20<<20, 32<<10)
	f := newFixture(t, time.Second, limiter, func(handler http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, follower.MethodChunks) {
				requestCount.Add(1)
				writer = &truncatingWriter{ResponseWriter: writer}
			}
			handler.ServeHTTP(writer, request)
		})
	})
	f.fillUpstream(13) // A chunk holds at most 6 of these values.
	f.startRunner()
	f.waitUntilCurrent()
	if f.receiver.CountSnapshots() != 1 || requestCount.Load() < 3 {
		t.Errorf("%d snapshots in %d requests, expected one in several", f.receiver.CountSnapshots(),
			requestCount.Load())
	}
}

func TestSnapshotWaitsForTheLimiterAndTheLogDoesNot(t *testing.T) {
	const burstSize = 64 << 20
	limiter := rate.NewLimiter(1, burstSize)
	f := newFixture(t, time.Second, limiter, keepHandler)
	f.fillUpstream(9)
	f.startRunner()
	f.waitUntilCurrent()
	remaining := limiter.Tokens()
	if burstSize-remaining < 9<<20 {
		t.Errorf("the snapshot took %.0f bytes from the limiter, expected its 9 MiB", burstSize-remaining)
	}
	if f.waitUntilCurrent(); limiter.Tokens() < remaining {
		t.Error("the live log took bytes from the limiter")
	}
}

func TestReturningFollowerTakesOnlyTheDifferenceOfAChunk(t *testing.T) {
	f := newFixture(t, time.Second, nil, keepHandler)
	f.fillUpstream(9)
	f.startRunner()
	f.waitUntilCurrent()
	f.runner.SetIsolated(true)
	f.fillUpstream(2)
	// Deleting five of the nine keys is too much for a patch, so the other four get new base chunks.
	f.waitForCheckpoint(f.upstream.CommitOps(kv.Op{Kind: kv.DeleteRange, Key: []byte("key4"), End: []byte("key9")}))
	receivedBytes := f.runner.Stats().ReceivedBytes
	f.runner.SetIsolated(false)
	f.waitUntilCurrent()
	if receivedBytes = f.runner.Stats().ReceivedBytes - receivedBytes; receivedBytes > 5<<19 {
		t.Errorf("the follower received %d bytes for two changed values of 1 MiB", receivedBytes)
	}
}

func TestDamagedChunksAreRepairedWithoutASnapshot(t *testing.T) {
	f := newFixture(t, time.Hour, nil, keepHandler)
	f.upstream.CommitOps(blocktest.Put("key", "value"))
	f.startRunner()
	f.waitUntilCurrent()
	f.upstream.RequestCheckpoint(0)
	stored := f.receiver.Store
	f.upstream.WaitUntil("both nodes have the checkpoint", func() bool {
		_, found := stored.CertifiedCheckpoint()
		return found
	})
	paths, _ := filepath.Glob(filepath.Join(f.directory, "*", "chunks", "*")) // The pattern is valid.
	for _, path := range paths {
		testutil.RequireNoError(t, os.Truncate(path, 0))
	}
	f.upstream.WaitUntil("the key is readable after a repair", func() bool {
		view, found := stored.Acquire(), false
		defer view.Release()
		err := view.Guard(func() error { _, found = view.GetItem(kv.User, []byte("key")); return nil })
		return found && err == nil && stored.Stats().ChunkRepairs > 0
	})
	if count := f.receiver.CountSnapshots(); count > 0 {
		t.Errorf("%d snapshots, expected none", count)
	}
}

// The only checkpoint precedes the follower's head, and its own copy of the log in between is gone.
func TestDamagedFollowerFetchesTheLogAfterTheCheckpoint(t *testing.T) {
	f := newFixture(t, time.Hour, nil, keepHandler)
	f.upstream.RequestCheckpoint(0)
	f.upstream.WaitUntil("a checkpoint is certified", func() bool {
		_, found := f.upstream.Store.CertifiedCheckpoint()
		return found
	})
	f.startRunner()
	f.waitUntilCurrent()
	stored := f.receiver.Store
	head := stored.Head()
	f.runner.SetIsolated(true)
	paths, _ := filepath.Glob(filepath.Join(f.directory, "*", "log", "*")) // The pattern is valid.
	for _, path := range paths {
		testutil.RequireNoError(t, errors.Join(os.Truncate(path, 0), os.Remove(path)))
	}
	f.upstream.WaitUntil("the store needs a snapshot", func() bool {
		_, _ = stored.Sync() // Its failure is what reveals the damage.
		return stored.NeedsSnapshot()
	})
	f.runner.SetIsolated(false)
	f.upstream.WaitUntil("a snapshot repairs the store", func() bool {
		if actual := stored.Head(); actual.Compare(head) < 0 {
			t.Fatalf("the head went back from %d to %d", head.Sequence, actual.Sequence)
		}
		return f.receiver.CountSnapshots() > 0 && stored.CheckIntegrity() == nil
	})
	f.waitUntilCurrent()
}

type refusingVerifier struct{}

func (refusingVerifier) VerifyBlock(*block.Block) error { return errors.New("wrong signature") }

func TestUnverifiedBlockIsNeverApplied(t *testing.T) {
	f := newFixture(t, time.Hour, nil, keepHandler)
	f.receiver.Verifier = refusingVerifier{}
	f.startRunner()
	f.upstream.WaitUntil("the stream fails", func() bool {
		return strings.Contains(f.runner.Stats().Failures, "wrong signature")
	})
	if _, isKnown := f.runner.Staleness(); isKnown || f.receiver.Store.Head() != block.Origin {
		t.Errorf("head = %+v and isKnown = %t, expected an empty store without a bound",
			f.receiver.Store.Head(), isKnown)
	}
}

func TestEachAddressOfANameIsAnUpstream(t *testing.T) {
	f := newFixture(t, time.Hour, nil, keepHandler)
	port := f.config.Upstreams[0].Port()
	f.config.Upstreams[0].Host = net.JoinHostPort("site.invalid", port)
	var lookupCount atomic.Int64
	f.config.Resolve = func(context.Context, string) ([]netip.Addr, error) {
		if lookupCount.Add(1) == 1 {
			return nil, errors.New("the resolver is not up yet")
		}
		// Only the second address listens.
		return []netip.Addr{netip.IPv6Loopback(), netip.MustParseAddr("::ffff:127.0.0.1")}, nil
	}
	f.startRunner()
	f.waitUntilCurrent()
	if actual, expected := f.runner.GetUpstream(), "site.invalid:"+port+" (127.0.0.1)"; actual != expected {
		t.Errorf("upstream = %q, expected %q", actual, expected)
	}
}

// A write may be reported as refused only if the upstream certainly has not passed it on.
func TestCallTellsARefusalFromALostResponse(t *testing.T) {
	responses := map[string]func(http.ResponseWriter){
		"refused": func(writer http.ResponseWriter) {
			http.Error(writer, `{"error":{"code":"unauthenticated","message":"revoked"}}`, http.StatusUnauthorized)
		},
		"failed": func(writer http.ResponseWriter) {
			_ = follower.WriteError(writer, errcode.New(errcode.GuardFailed, "no"))
		},
		"balancer":  func(writer http.ResponseWriter) { http.Error(writer, "timeout", http.StatusGatewayTimeout) },
		"empty":     func(http.ResponseWriter) {},
		"truncated": func(writer http.ResponseWriter) { _, _ = writer.Write([]byte{1, 9, 0, 0, 0}) },
		"reset":     func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
	}
	f := newFixture(t, time.Hour, nil, func(handler http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if respond := responses[strings.TrimPrefix(request.URL.Path, follower.PathPrefix)]; respond != nil {
				respond(writer)
			} else {
				handler.ServeHTTP(writer, request)
			}
		})
	})
	f.startRunner()
	f.waitUntilCurrent()
	for method := range responses {
		_, err := f.runner.CallUpstream(t.Context(), f.config.Upstreams[0].Host, method, nil)
		_, hasCode := errors.AsType[*errcode.Error](err)
		if err == nil || errors.Is(err, follower.ErrNotAttempted) != (method == "refused") ||
			hasCode != (method == "refused" || method == "failed") {
			t.Errorf("%s: error = %v", method, err)
		}
	}
}

// A handover cancels each request with a cause that has a code. That code is no verdict of the upstream.
func TestCanceledCallDoesNotPassForARefusal(t *testing.T) {
	var cancelCall atomic.Pointer[context.CancelCauseFunc]
	f := newFixture(t, time.Hour, nil, func(handler http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch strings.TrimPrefix(request.URL.Path, follower.PathPrefix) {
			case "within-the-body":
				_, _ = writer.Write([]byte{byte(follower.FrameResult), 9})
				_ = http.NewResponseController(writer).Flush()
				time.Sleep(100 * time.Millisecond) // The follower reads the header meanwhile.
				fallthrough
			case "before-the-header":
				(*cancelCall.Load())(errcode.New(errcode.NotReady, "the node is handing over"))
				<-request.Context().Done()
			default:
				handler.ServeHTTP(writer, request)
			}
		})
	})
	f.startRunner()
	f.waitUntilCurrent()
	for _, method := range []string{"before-the-header", "within-the-body"} {
		ctx, cancel := context.WithCancelCause(t.Context())
		cancelCall.Store(&cancel)
		_, err := f.runner.CallUpstream(ctx, f.config.Upstreams[0].Host, method, nil)
		_, hasCode := errors.AsType[*errcode.Error](err)
		if err == nil || hasCode || errors.Is(err, follower.ErrNotAttempted) {
			t.Errorf("%s: error = %v, expected one without a code", method, err)
		}
	}
}
