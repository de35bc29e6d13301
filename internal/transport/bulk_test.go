package transport_test

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

var runsAllBulkScenarios = flag.Bool("all-bulk-scenarios", false,
	"also emulate the fast links of journal/transport-bulk.md")

// bulkScenario is a download beside a live datagram stream.
type bulkScenario struct {
	sourceMegabits, receiverMegabits float64
	roundTrip, buffer                time.Duration
	loss                             float64
	jitter                           time.Duration
	// The bottleneck is the receiver's link if there are several sources, and the
	// source's if there are several receivers.
	sourceCount, receiverCount int
	// callCount is the number of concurrent calls. They rotate through the peers
	// if there are more peers than calls.
	callCount, chunkSize int
}

func (s bulkScenario) String() string {
	return fmt.Sprintf("%vto%vMbit,rtt=%v,buffer=%v,loss=%v,jitter=%v,%dto%d,calls=%d",
		s.sourceMegabits, s.receiverMegabits, s.roundTrip, s.buffer, s.loss, s.jitter, s.sourceCount, s.receiverCount,
		s.callCount)
}

func listBulkScenarios() []bulkScenario {
	const ms = time.Millisecond
	scenarios := []bulkScenario{
		{10, 10, 20 * ms, 200 * ms, 0.05, 0, 1, 1, 8, 100 << 10},
		{10, 10, 300 * ms, 200 * ms, 0.05, 0, 1, 1, 16, 100 << 10},
		{10, 10, 80 * ms, 200 * ms, 0.05, 0, 2, 1, 8, 100 << 10},
		{10, 10, 80 * ms, 4 * ms, 0.05, 0, 1, 1, 8, 100 << 10},
		{10, 10, 80 * ms, 200 * ms, 0.05, 10 * ms, 1, 1, 8, 100 << 10},
		{20, 20, 150 * ms, 200 * ms, 0.05, 0, 1, 4, 16, 200 << 10},
		{100, 100, 150 * ms, 200 * ms, 0.05, 0, 12, 1, 6, 1 << 20},
		{100, 5, 80 * ms, 200 * ms, 0.05, 0, 1, 3, 12, 100 << 10},
	}
	if !*runsAllBulkScenarios {
		return scenarios
	}
	for _, roundTrip := range []time.Duration{20 * ms, 150 * ms, 300 * ms} {
		scenarios = append(scenarios, []bulkScenario{
			{200, 200, roundTrip, 200 * ms, 0.05, 0, 1, 1, 16, 2 << 20},
			{200, 200, roundTrip, 200 * ms, 0.05, 0, 4, 1, 16, 2 << 20},
			{200, 200, roundTrip, 200 * ms, 0.05, 0, 1, 4, 16, 2 << 20},
			{200, 200, roundTrip, 200 * ms, 0.05, 0, 8, 1, 8, 2 << 20},
			{200, 200, roundTrip, 200 * ms, 0.05, 0, 40, 1, 8, 2 << 20},
			{200, 200, roundTrip, 200 * ms, 0.05, 0, 48, 1, 16, 2 << 20},
			{200, 200, roundTrip, 200 * ms, 0.05, 0, 1, 40, 8, 2 << 20},
			{1000, 100, roundTrip, 200 * ms, 0.05, 0, 1, 4, 24, 2 << 20},
			{200, 200, roundTrip, 200 * ms, 0.05, 10 * ms, 1, 1, 16, 2 << 20},
			{200, 200, roundTrip, 200 * ms, 0.2, 0, 1, 1, 16, 2 << 20},
			{200, 200, roundTrip, 3 * ms, 0.05, 0, 1, 1, 16, 2 << 20},
		}...)
	}
	return append(scenarios, bulkScenario{1000, 1000, 20 * ms, 50 * ms, 0.05, 0, 1, 1, 16, 2 << 20})
}

// delayRecorder measures a stream of timestamped datagrams.
type delayRecorder struct {
	mutex  sync.Mutex
	delays []time.Duration
}

func sendTimestamps(ctx context.Context, from, to *transport.Endpoint) {
	// The call, which has no handler, keeps the handshake out of the measurement.
	_, _ = from.Call(ctx, to.LocalAddress(), transport.ChannelGossip, nil)
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		from.SendDatagrams(to.LocalAddress(), transport.ChannelGossip, encodeTimestamp())
	}
}

func encodeTimestamp() []byte { return binary.AppendVarint(nil, time.Now().UnixNano()) }

func (r *delayRecorder) recordTimestamp(_ transport.Identity, payload []byte) {
	sentAt, _ := binary.Varint(payload)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.delays = append(r.delays, time.Since(time.Unix(0, sentAt)))
}

// getQueueingDelay returns a quantile of the delay above the smallest.
func (r *delayRecorder) getQueueingDelay(quantile float64) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slices.Sort(r.delays)
	return (r.delays[int(quantile*float64(len(r.delays)-1))] - r.delays[0]).Round(100 * time.Microsecond)
}

// discardSamples keeps only the smallest delay.
func (r *delayRecorder) discardSamples() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.delays = []time.Duration{slices.Min(r.delays)}
}

func (s bulkScenario) checkDownload(t *testing.T) {
	warmUp, duration := 4*time.Second, 8*time.Second
	if *runsAllBulkScenarios {
		duration = 30 * time.Second
	}
	network := transporttest.NewNetwork(t)
	network.SetConditions(transporttest.Conditions{Loss: s.loss, Delay: s.roundTrip / 2, Jitter: s.jitter})
	chunk, recorder := generatePayload(s.chunkSize), &delayRecorder{}
	endpoints := make([]*transport.Endpoint, s.sourceCount+s.receiverCount)
	for i := range endpoints {
		endpoints[i] = network.Listen(fmt.Sprint("site-", i), peer.Replica)
		megabits := s.receiverMegabits
		if i < s.sourceCount {
			megabits = s.sourceMegabits
		}
		network.SetLink(endpoints[i].LocalAddress(), transporttest.Link{
			BitsPerSecond: megabits * 1e6, Buffer: s.buffer,
		})
		endpoints[i].HandleCalls(transport.ChannelCatchup, respondWith(chunk))
		endpoints[i].HandleDatagrams(transport.ChannelGossip, recorder.recordTimestamp)
	}
	ctx, cancel := context.WithTimeout(t.Context(), warmUp+duration)
	defer cancel()
	var receivedSize atomic.Int64
	var workers sync.WaitGroup
	sources, receivers := endpoints[:s.sourceCount], endpoints[s.sourceCount:]
	workers.Go(func() { sendTimestamps(ctx, sources[0], receivers[0]) })
	for worker := range s.callCount {
		workers.Go(func() {
			for index := worker; ctx.Err() == nil; index += s.callCount {
				source := sources[index%len(sources)].LocalAddress()
				response, err := receivers[index%len(receivers)].CallBulk(ctx, source, transport.ChannelCatchup, nil)
				if err != nil && ctx.Err() == nil {
					t.Error(err)
				}
				receivedSize.Add(int64(len(response)))
			}
		})
	}
	time.Sleep(warmUp)
	warmUpSize, warmUpDelay := receivedSize.Swap(0), recorder.getQueueingDelay(1)
	recorder.discardSamples()
	workers.Wait()

	// The maximum excludes packet headers and lost packets.
	megabits := min(s.sourceMegabits*float64(s.sourceCount), s.receiverMegabits*float64(s.receiverCount))
	goodput, maxGoodput := float64(receivedSize.Load())/duration.Seconds(), megabits*1e6/8*0.945*(1-s.loss)
	median := recorder.getQueueingDelay(0.5)
	t.Logf("%s: warm-up %.1f MB, max delay %v; then %.2f MB/s (%.0f%%); live delay p50 %v, p99 %v, max %v", s,
		float64(warmUpSize)/1e6, warmUpDelay,
		goodput/1e6, 100*goodput/maxGoodput, median, recorder.getQueueingDelay(0.99), recorder.getQueueingDelay(1))
	isPipelined := s.callCount > s.sourceCount*s.receiverCount
	if isPipelined && goodput < 0.75*maxGoodput || median > 10*time.Millisecond+s.jitter {
		t.Error("expected at least 75% of the link, and a median live delay of at most 10ms")
	}
	// On fast links, many sources can still overshoot together.
	limit := 50 * time.Millisecond
	if s.sourceCount > 1 && s.receiverMegabits > 100 {
		limit = max(limit, s.roundTrip/2)
	}
	if recorder.getQueueingDelay(0.99) > limit {
		t.Errorf("expected a p99 live delay of at most %v", limit)
	}
}

func TestBulkFillsLinkWithoutQueueing(t *testing.T) {
	for _, scenario := range listBulkScenarios() {
		t.Run(scenario.String(), func(t *testing.T) {
			t.Parallel()
			virtualtime.RunTest(t, scenario.checkDownload)
		})
	}
}
