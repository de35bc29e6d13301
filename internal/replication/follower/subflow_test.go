package follower_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/replication/follower"
)

// subflowCounter counts the bytes of a response.
type subflowCounter struct {
	http.ResponseWriter
	size *atomic.Int64
}

func (w subflowCounter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w subflowCounter) Write(data []byte) (int, error) {
	w.size.Add(int64(len(data)))
	return w.ResponseWriter.Write(data)
}

func TestLossBoundConnectionTakesSubflows(t *testing.T) {
	for name, acceptsSubflows := range map[string]bool{"this release": true, "an earlier follower": false} {
		t.Run(name, func(t *testing.T) {
			var subflowSize atomic.Int64
			f := newFixture(t, time.Second, nil, func(handler http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if !acceptsSubflows {
						request.Header.Del(follower.SubflowsHeader)
					} else if strings.HasSuffix(request.URL.Path, follower.MethodSubflow) {
						writer = subflowCounter{writer, &subflowSize}
					}
					segmentCount := 0
					ctx := context.WithValue(request.Context(), lossBoundKey{}, func() (time.Duration, float64, bool) {
						segmentCount++
						return time.Millisecond, 0, segmentCount > 1
					})
					handler.ServeHTTP(writer, request.WithContext(ctx))
				})
			})
			f.fillUpstream(9)
			f.startRunner()
			f.waitUntilCurrent()
			f.upstream.WaitUntil("the log arrives over subflows", func() bool {
				previousSize := subflowSize.Load()
				f.waitUntilCurrent()
				return !acceptsSubflows || subflowSize.Load() > previousSize
			})
			if f.receiver.CountSnapshots() != 1 {
				t.Errorf("%d snapshots, expected 1", f.receiver.CountSnapshots())
			}
		})
	}
}

func TestFollowerKeepsItsStreamBehindAProxyThatRefusesSubflows(t *testing.T) {
	for name, proxy := range map[string]struct{ maxSubflowCount, status int64 }{
		"a limit of connections": {3, http.StatusServiceUnavailable},
		"a dead backend":         {0, http.StatusBadGateway},
	} {
		t.Run(name, func(t *testing.T) {
			var subflowCount, streamCount, refusalCount atomic.Int64
			f := newFixture(t, time.Minute, nil, func(handler http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if strings.HasSuffix(request.URL.Path, follower.MethodSubflow) {
						defer subflowCount.Add(-1)
						if subflowCount.Add(1) > proxy.maxSubflowCount {
							refusalCount.Add(1)
							http.Error(writer, "the proxy's own page", int(proxy.status))
							return
						}
					} else if request.Header.Get(follower.SubflowsHeader) != "" {
						streamCount.Add(1)
					}
					ctx := context.WithValue(request.Context(), lossBoundKey{}, func() (time.Duration, float64, bool) {
						return time.Millisecond, 0, true
					})
					handler.ServeHTTP(writer, request.WithContext(ctx))
				})
			})
			f.startRunner()
			f.upstream.WaitUntil("a stream lasts for a second", func() bool {
				f.waitUntilCurrent()
				previousCount := streamCount.Load()
				time.Sleep(1200 * time.Millisecond) // That exceeds the longest delay of a retry.
				return refusalCount.Load() > 0 && streamCount.Load() == previousCount
			})
			f.waitUntilCurrent()
		})
	}
}
