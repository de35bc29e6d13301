package client_test

import (
	"context"
	"log/slog"
	"math"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// logBuffer collects the lines of a logger.
type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(line)
}

func (b *logBuffer) countWarnings() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return strings.Count(b.text.String(), "level=WARN")
}

func newLoggedConfig() (client.Config, *logBuffer) {
	log := &logBuffer{}
	return client.Config{Logger: slog.New(slog.NewTextHandler(log, nil))}, log
}

// startNodeWithValues returns a node that has committed each value to the key "a".
func startNodeWithValues(
	t *testing.T, staleness time.Duration, values ...string,
) (*servicetest.Node, http.HandlerFunc) {
	node, serve := startNode(t)
	// The nodes stand for replicas of one log, so the same record follows that of each node's own term.
	view := node.Store.Acquire()
	defer view.Release()
	sharedTerm := system.TermStart{Index: view.Position().Index, Time: math.MaxInt64}.BuildOps(view)
	for _, value := range values {
		node.CommitOps(append(sharedTerm, blocktest.Put("a", value))...)
	}
	node.SetStaleness(staleness)
	return node, serve
}

func TestReadsUseTheFreshestEndpoint(t *testing.T) {
	_, serveEmpty := startNodeWithValues(t, time.Hour)
	_, serveOld := startNodeWithValues(t, time.Minute, "old")
	_, serveUnknown := startNodeWithValues(t, servicetest.UnknownStaleness, "old")
	_, serveNew := startNodeWithValues(t, 0, "old", "new")
	tests := []struct {
		name                 string
		endpoints            []http.HandlerFunc
		expectedValue        string
		expectedWarningCount int
	}{
		{"stale value", []http.HandlerFunc{serveOld, serveNew}, "new", 0},
		{"stale absence", []http.HandlerFunc{serveEmpty, serveOld, serveNew}, "new", 0},
		{"unknown staleness", []http.HandlerFunc{serveUnknown, serveNew}, "new", 0},
		{"hung endpoint in between", []http.HandlerFunc{serveOld, blockUntilCanceled, serveNew}, "new", 0},
		{"all stale", []http.HandlerFunc{serveEmpty, serveOld, serveEmpty}, "old", 1},
		{"others not ready", []http.HandlerFunc{serveOld, refuseWith(client.NotReady)}, "old", 1},
		{"only endpoint", []http.HandlerFunc{serveOld}, "old", 1},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			config, log := newLoggedConfig()
			c := connectClient(t, config, test.endpoints...)
			for range 3 {
				if result, err := c.Get(t.Context(), "a"); string(result.Item.Value) != test.expectedValue {
					t.Fatalf("value = %q, error = %v, expected %q", result.Item.Value, err, test.expectedValue)
				}
			}
			if count := log.countWarnings(); count != test.expectedWarningCount {
				t.Errorf("warning count = %d, expected %d", count, test.expectedWarningCount)
			}
		})
	}
}

func TestReadsDoNotProbeEachTimeWhileAllAreStale(t *testing.T) {
	_, serveOld := startNodeWithValues(t, time.Minute, "old")
	newNode, serveNew := startNodeWithValues(t, 0, "old", "new")
	newNode.IsNotReady.Store(true)
	var probeCount atomic.Int32
	config, _ := newLoggedConfig()
	c := connectClient(t, config, serveOld, func(w http.ResponseWriter, r *http.Request) {
		probeCount.Add(1)
		serveNew(w, r)
	})
	start := time.Now()
	for range 100 {
		requireSuccess(c.Get(t.Context(), "a"))
	}
	if count, limit := int(probeCount.Load()), 1+int(time.Since(start).Seconds()); count > limit {
		t.Errorf("probe count = %d, expected at most %d", count, limit)
	}
	newNode.IsNotReady.Store(false)
	newNode.WaitUntil("the client uses the recovered endpoint", func() bool {
		return string(requireSuccess(c.Get(t.Context(), "a")).Item.Value) == "new"
	})
}

func TestReadsSurviveTheLossOfTheFreshestStaleEndpoint(t *testing.T) {
	_, serveOld := startNodeWithValues(t, time.Minute, "old")
	_, serveNew := startNodeWithValues(t, time.Minute, "old", "new")
	config, _ := newLoggedConfig()
	c := connectClient(t, config, serveOld, serveInOrder(serveNew, refuseWith(client.NotReady)))
	if result, err := c.Get(t.Context(), "a"); string(result.Item.Value) != "old" {
		t.Errorf("value = %q, error = %v, expected the old value", result.Item.Value, err)
	}
}

func TestWatchLeavesAnEndpointThatBecomesStale(t *testing.T) {
	oldNode, serveOld := startNodeWithValues(t, 0, "old")
	_, serveNew := startNodeWithValues(t, 0, "old", "new")
	config, _ := newLoggedConfig()
	progressCount := 0
	for event, err := range connectClient(t, config, serveOld, serveNew).Watch(t.Context(), "a", 0) {
		progressCount++
		if err != nil || progressCount > 30 {
			t.Fatalf("error = %v after %d progress events, expected the new value", err, progressCount)
		}
		if !event.Progress {
			if value := string(event.Ops[0].Value); value != "new" {
				t.Errorf("value = %q, expected new", value)
			}
			break
		}
		oldNode.SetStaleness(time.Minute)
	}
}

func TestCurrentEndpointsRefusalOverridesAStaleAnswer(t *testing.T) {
	_, serveOld := startNodeWithValues(t, time.Minute, "old")
	_, serveNew := startNodeWithValues(t, 0, "old", "new")
	config, _ := newLoggedConfig()
	c := connectClient(t, config, serveOld, serveInOrder(serveNew, refuseWith(client.Compacted), serveNew))
	for event, err := range c.Watch(t.Context(), "a", 2) {
		if client.CodeOf(err) != client.Compacted {
			t.Errorf("event = %+v, error = %v, expected compacted", event, err)
		}
		break
	}
}

func TestTokenThatAStaleEndpointLacksFailsOver(t *testing.T) {
	_, serveNew := startNodeWithValues(t, 0, "old", "new")
	refuseToken := func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error":{"code":"unauthenticated","message":"unknown token"}}`, http.StatusUnauthorized)
	}
	if _, err := connectClient(t, client.Config{}, refuseToken, serveNew).Put(t.Context(), "b", nil); err != nil {
		t.Errorf("put failed with %v, expected a failover", err)
	}
	_, err := connectClient(t, client.Config{}, refuseToken, refuseToken).Put(t.Context(), "b", nil)
	if client.CodeOf(err) != client.Unauthenticated {
		t.Errorf("put without a node that knows the token: error = %v, expected %s", err, client.Unauthenticated)
	}

	// The watch starts before the token is rotated, so only its status requests are refused.
	oldNode, serveOld := startNodeWithValues(t, 0, "old")
	config, _ := newLoggedConfig()
	progressCount := 0
	for event, err := range connectClient(t, config, serveInOrder(serveOld, refuseToken), serveNew).
		Watch(t.Context(), "a", 0) {
		if progressCount++; err != nil || progressCount > 30 {
			t.Fatalf("error = %v after %d progress events, expected the new value", err, progressCount)
		}
		if !event.Progress {
			break
		}
		oldNode.SetStaleness(time.Minute)
	}
}

func TestWatchLeavesASilentEndpointBeforeItsProbeTimeout(t *testing.T) {
	_, serveOld := startNodeWithValues(t, 0, "old")
	_, serveNew := startNodeWithValues(t, 0, "old", "new")
	var isPaused atomic.Bool
	servePausable := func(w http.ResponseWriter, r *http.Request) {
		if isPaused.Swap(true) {
			blockUntilCanceled(w, r)
			return
		}
		serveOld(pausingWriter{w, r.Context().Done()}, r)
	}
	config, _ := newLoggedConfig()
	config.ProbeTimeout = time.Hour
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for event, err := range connectClient(t, config, servePausable, serveNew).Watch(ctx, "a", 0) {
		if err != nil {
			t.Fatalf("error = %v, expected the new value from the second endpoint", err)
		} else if !event.Progress {
			break
		}
	}
}

// pausingWriter sends nothing after its first flush.
type pausingWriter struct {
	http.ResponseWriter
	resumed <-chan struct{}
}

func (w pausingWriter) Flush() {
	w.ResponseWriter.(http.Flusher).Flush()
	<-w.resumed
}

func TestStaleEndpointsGuardRefusalFailsOver(t *testing.T) {
	frozen, serveFrozen := startNodeWithValues(t, time.Minute)
	frozen.CommitOps(system.Freezes.Put("r/", system.Freeze{Prefix: "r/"}))
	_, serveCurrent := startNodeWithValues(t, 0, "old", "new")
	txn := client.Txn{RuleSet: &client.Publication{Prefix: "r/"}, Ops: []client.Op{{Kind: client.OpPut, Key: "r/a"}}}
	config, _ := newLoggedConfig()
	if err := connectClient(t, config, serveFrozen, serveCurrent).CheckRuleSet(t.Context(), txn); err != nil {
		t.Errorf("error = %v, expected the answer of the current endpoint", err)
	}
}

func TestCallsWithShortDeadlinesFailOver(t *testing.T) {
	blockWrites := func(staleness time.Duration) http.HandlerFunc {
		_, serve := startNodeWithValues(t, staleness)
		return func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut {
				blockUntilCanceled(w, r)
			} else {
				serve(w, r)
			}
		}
	}
	for name, serveFirst := range map[string]http.HandlerFunc{
		"hung": blockUntilCanceled, "partitioned": blockWrites(time.Minute), "without voters": blockWrites(0),
	} {
		t.Run(name, func(t *testing.T) {
			node, serveCurrent := startNodeWithValues(t, 0)
			c := connectClient(t, client.Config{ProbeTimeout: 500 * time.Millisecond}, serveFirst, serveCurrent)
			node.WaitUntil("a put succeeds", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				defer cancel()
				_, err := c.Put(ctx, "a", nil)
				return err == nil
			})
		})
	}
}

func TestWriteThatTimesOutLeavesReadsAtTheirEndpoint(t *testing.T) {
	_, serveLocal := startNodeWithValues(t, 0, "local")
	node, serveDistant := startNodeWithValues(t, 0, "local")
	var distantPutCount, distantReadCount atomic.Int64
	blockWrites := func(serve http.HandlerFunc, putCount, readCount *atomic.Int64) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut {
				putCount.Add(1)
				blockUntilCanceled(w, r)
				return
			} else if r.URL.Path != "/v1/status" {
				readCount.Add(1)
			}
			serve(w, r)
		}
	}
	c := connectClient(t, client.Config{ProbeTimeout: time.Minute},
		blockWrites(serveLocal, new(atomic.Int64), new(atomic.Int64)),
		blockWrites(serveDistant, &distantPutCount, &distantReadCount))
	node.WaitUntil("a put reaches the distant endpoint", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := c.Put(ctx, "a", nil)
		return err != nil && distantPutCount.Load() > 0
	})
	if _, err := c.Get(t.Context(), "a"); distantReadCount.Load() > 0 {
		t.Errorf("the read went to the distant endpoint, with error %v", err)
	}
}

func TestCanceledWritesLeaveAHungEndpointAfterALateWrite(t *testing.T) {
	node, serve := startNodeWithValues(t, 0, "value")
	var isSecondHung atomic.Bool
	var secondPutCount atomic.Int64
	var cancelPut atomic.Value
	serveFirst := func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && !isSecondHung.Load() {
			blockUntilCanceled(w, r)
		} else {
			serve(w, r)
		}
	}
	serveSecond := func(w http.ResponseWriter, r *http.Request) {
		switch cancel, _ := cancelPut.Load().(context.CancelFunc); {
		case cancel != nil && r.Method == http.MethodPut:
			cancel()
			blockUntilCanceled(w, r)
		case isSecondHung.Load():
			blockUntilCanceled(w, r)
		default:
			if r.Method == http.MethodPut {
				secondPutCount.Add(1)
			}
			serve(w, r)
		}
	}
	c := connectClient(t, client.Config{ProbeTimeout: 500 * time.Millisecond}, serveFirst, serveSecond)
	node.WaitUntil("a put succeeds at the second endpoint", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, err := c.Put(ctx, "a", nil)
		return err == nil && secondPutCount.Load() > 0
	})
	isSecondHung.Store(true)
	node.WaitUntil("a put succeeds at the first endpoint", func() bool {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		cancelPut.Store(cancel)
		_, err := c.Put(ctx, "a", nil)
		return err == nil
	})
}

func TestReadWithADeadlineAcceptsAStaleAnswerBesideASilentEndpoint(t *testing.T) {
	node, serveStale := startNodeWithValues(t, time.Minute, "old")
	config, log := newLoggedConfig()
	config.ProbeTimeout = time.Hour
	c := connectClient(t, config, serveStale, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	node.WaitUntil("a read succeeds", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
		defer cancel()
		result, _ := c.Get(ctx, "a")
		return string(result.Item.Value) == "old"
	})
	if count := log.countWarnings(); count != 1 {
		t.Errorf("warning count = %d, expected 1", count)
	}
}

func TestProbeThatOutlastsAReadMovesLaterReadsToACurrentEndpoint(t *testing.T) {
	node, serveStale := startNodeWithValues(t, time.Minute, "old")
	_, serveCurrent := startNodeWithValues(t, 0, "old", "new")
	readEnded := make(chan struct{})
	config, _ := newLoggedConfig()
	config.ProbeTimeout = time.Hour
	c := connectClient(t, config, serveStale, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/status" || syncutil.Wait(t.Context(), readEnded) {
			serveCurrent(w, r)
		}
	})
	node.WaitUntil("a read returns the new value", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
		defer cancel()
		result, _ := c.Get(ctx, "a")
		select {
		case readEnded <- struct{}{}:
		default:
		}
		<-ctx.Done() // The next read does not join this probe.
		return string(result.Item.Value) == "new"
	})
}

func TestReadsStayAtAStaleEndpointIfTheCurrentOneExceedsTheirTimeout(t *testing.T) {
	const timeout = 20 * time.Millisecond
	node, serveStale := startNodeWithValues(t, time.Minute, "old")
	_, serveCurrent := startNodeWithValues(t, 0, "old", "new")
	var probeCount atomic.Int64
	config, _ := newLoggedConfig()
	config.ProbeTimeout = time.Hour
	c := connectClient(t, config, serveStale, func(w http.ResponseWriter, r *http.Request) {
		probeCount.Add(1)
		time.Sleep(3 * timeout)
		serveCurrent(w, r)
	})
	node.WaitUntil("three probes have ended", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		if position := c.HandleStaleAnswer(ctx); position != 0 {
			t.Fatalf("preferred position = %d, expected 0", position)
		}
		return probeCount.Load() > 3
	})
}

func TestReadsReturnFromAnEndpointThatExceedsTheirTimeout(t *testing.T) {
	const timeout = 100 * time.Millisecond
	for name, staleness := range map[string]time.Duration{"current site": 0, "stale site": time.Minute} {
		t.Run(name, func(t *testing.T) {
			node, serveSite := startNodeWithValues(t, time.Minute, "value")
			_, serveDistant := startNodeWithValues(t, 0, "value")
			config, _ := newLoggedConfig()
			config.ProbeTimeout = time.Hour
			c := connectClient(t, config, serveSite, func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(2 * timeout)
				serveDistant(w, r)
			})
			// A check in the background has no deadline.
			if position := c.HandleStaleAnswer(t.Context()); position != 1 {
				t.Fatalf("preferred position = %d, expected 1", position)
			}
			node.SetStaleness(staleness)
			node.WaitUntil("a read succeeds", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := c.Get(ctx, "a")
				return err == nil
			})
		})
	}
}
