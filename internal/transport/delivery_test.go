package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

var parityMessageCount = flag.Int("parity-messages", 2000, "messages for each loss rate in the parity test")

// boundarySizes surround the shard and fragment sizes.
var boundarySizes = []int{0, 1, 1179, 1180, 1184, 1401, 1402, 5000, 75735, 75736, 75737, 151472, 400_000, 3}

func checkMessagesAndCalls(t *testing.T, p *pair) {
	const roundCount = 2
	received := make(chan []byte, roundCount*len(boundarySizes)+1)
	p.server.HandleMessages(transport.ChannelRaft, func(_ transport.Identity, payload []byte) { received <- payload })
	var handledCount atomic.Int64
	p.server.HandleCalls(echoChannel, func(_ context.Context, _ transport.Identity, request []byte) ([]byte, error) {
		handledCount.Add(1)
		return request, nil
	})
	var callers sync.WaitGroup
	for range roundCount {
		for _, size := range boundarySizes {
			callers.Go(func() { p.checkEcho(t, size) })
			p.sendMessage(t, generatePayload(size))
		}
	}
	callers.Wait()
	for index := range roundCount * len(boundarySizes) {
		actual, size := <-received, boundarySizes[index%len(boundarySizes)]
		if !bytes.Equal(actual, generatePayload(size)) {
			t.Fatalf("message %d has %d bytes or other content, expected %d bytes", index, len(actual), size)
		}
	}
	time.Sleep(3 * roundTrip)
	if expected := int64(roundCount * len(boundarySizes)); handledCount.Load() != expected || len(received) > 0 {
		t.Errorf("%d handler runs and %d extra messages, expected %d and 0", handledCount.Load(), len(received),
			expected)
	}
}

func TestMessagesAndCallsArriveExactlyOnce(t *testing.T) {
	for name, conditions := range map[string]transporttest.Conditions{
		"no loss":                              {},
		"5% loss":                              {Loss: 0.05},
		"20% loss, duplication and reordering": {Loss: 0.2, Duplication: 0.1, Jitter: 40 * time.Millisecond},
		"40% loss":                             {Loss: 0.4},
	} {
		t.Run(name, func(t *testing.T) { runPair(t, conditions, checkMessagesAndCalls) })
	}
	t.Run("loopback", func(t *testing.T) { checkMessagesAndCalls(t, newLoopbackPair(t)) })
}

func TestParityHidesLossFromSmallMessages(t *testing.T) {
	for _, loss := range []float64{0.05, 0.2} {
		runPair(t, transporttest.Conditions{Loss: loss}, func(t *testing.T, p *pair) {
			p.checkEcho(t, 1)
			arrivals, lateCount := make(chan struct{}), 0
			p.server.HandleMessages(transport.ChannelRaft, func(transport.Identity, []byte) { arrivals <- struct{}{} })
			for i := range *parityMessageCount {
				start := time.Now()
				p.sendMessage(t, make([]byte, 100+i%2*2000))
				<-arrivals
				if time.Since(start) > roundTrip {
					lateCount++
				}
			}
			t.Logf("loss %v: %d of %d messages waited for a retransmission; %d packets", loss, lateCount,
				*parityMessageCount, p.client.Stats().PacketsSent)
			if lateCount > 3+*parityMessageCount/5000 {
				t.Error("expected about 1 in 10,000")
			}
		})
	}
}

func TestLargeMessageDoesNotBlockOthers(t *testing.T) {
	runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
		p.SetLink(p.client.LocalAddress(), transporttest.Link{BitsPerSecond: 100e6, Buffer: time.Second})
		p.checkEcho(t, 1)
		// The message occupies the link for 2.7 s.
		p.sendMessage(t, make([]byte, transport.MaxMessageSize))
		for _, size := range []int{10, 100_000, 10} {
			if duration := p.checkEcho(t, size); duration > 3*roundTrip {
				t.Errorf("call of %d bytes took %v beside a large message", size, duration)
			}
		}
	})
}

func TestBlockedHandlerFillsSendQueue(t *testing.T) {
	runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
		p.checkEcho(t, 1)
		largest := make([]byte, transport.MaxMessageSize)
		handled := make(chan struct{})
		p.server.HandleMessages(transport.ChannelRaft, func(transport.Identity, []byte) { handled <- struct{}{} })
		p.sendMessage(t, largest[:1<<20])
		time.Sleep(time.Second)
		p.sendMessage(t, largest)
		p.sendMessage(t, largest)
		err := p.client.SendMessage(p.server.LocalAddress(), transport.ChannelRaft, largest[1<<19:])
		if !errors.Is(err, transport.ErrQueueFull) {
			t.Errorf("error = %v, expected ErrQueueFull", err)
		}
		<-handled
		time.Sleep(roundTrip)
		p.sendMessage(t, largest[1<<19:])
	})
}

func TestStaleMessagesAreDropped(t *testing.T) {
	runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
		p.checkEcho(t, 1)
		recorder := &delayRecorder{}
		p.server.HandleMessages(transport.ChannelRaft, recorder.recordTimestamp)
		for i := range 150 {
			p.server.SetIsolated(i < 138)
			p.sendMessage(t, encodeTimestamp())
			time.Sleep(100 * time.Millisecond)
		}
		if delay := recorder.getQueueingDelay(1); delay > 1500*time.Millisecond || len(recorder.delays) < 12 {
			t.Errorf("%d messages arrived, up to %v late; expected the 12 fresh ones and no stale one",
				len(recorder.delays), delay)
		}
	})
}

// TestGuaranteesHoldAcrossFaults mixes crashes and one-way partitions that are
// shorter and longer than the timeouts.
func TestGuaranteesHoldAcrossFaults(t *testing.T) {
	var blockedPort atomic.Uint32
	conditions := transporttest.Conditions{Loss: 0.1, Duplication: 0.1, Jitter: 200 * time.Millisecond}
	conditions.Drop = func(from, _ netip.AddrPort, _ []byte) bool { return uint32(from.Port()) == blockedPort.Load() }
	runPair(t, conditions, func(t *testing.T, p *pair) {
		const stepCount = 1500
		var runCounts [stepCount]atomic.Int32
		var callErrors [stepCount]error
		var nextMessage atomic.Uint32
		setHandlers := func() {
			p.server.HandleCalls(transport.ChannelFleet,
				func(_ context.Context, _ transport.Identity, request []byte) ([]byte, error) {
					runCounts[binary.LittleEndian.Uint32(request)].Add(1)
					return request, nil
				})
			p.server.HandleMessages(transport.ChannelRaft, func(_ transport.Identity, payload []byte) {
				if step := binary.LittleEndian.Uint32(payload); nextMessage.Swap(step+1) > step {
					t.Errorf("message %d is duplicated or out of order", step)
				}
			})
		}
		setHandlers()
		random, server := rand.New(rand.NewPCG(3, 4)), p.server.LocalAddress()
		var callers sync.WaitGroup
		for step := range uint32(stepCount) {
			switch draw := random.IntN(200); {
			case step > stepCount-150 || draw < 4:
				blockedPort.Store(0)
			case draw < 6:
				blockedPort.Store(uint32([]netip.AddrPort{server, p.client.LocalAddress()}[draw%2].Port()))
			case draw < 8:
				p.restartServer()
				setHandlers()
			case draw < 50:
				p.server.SendDatagrams(p.client.LocalAddress(), transport.ChannelGossip, nil)
			}
			payload := binary.LittleEndian.AppendUint32(nil, step)
			p.sendMessage(t, payload)
			callers.Go(func() {
				var response []byte
				response, callErrors[step] = p.client.Call(t.Context(), server, transport.ChannelFleet, payload)
				if callErrors[step] == nil && !bytes.Equal(response, payload) {
					t.Errorf("call %d received the response %x", step, response)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		callers.Wait()
		time.Sleep(time.Second)
		for step, err := range callErrors {
			runCount := runCounts[step].Load()
			if runCount > 1 || err == nil && runCount == 0 || errors.Is(err, transport.ErrNotSent) && runCount > 0 ||
				err != nil && step > stepCount-100 {
				t.Errorf("call %d ran %d times and returned error %v", step, runCount, err)
			}
		}
		if nextMessage.Load() != stepCount {
			t.Errorf("messages ended before %d, expected %d", nextMessage.Load(), stepCount)
		}
	})
}

func TestEachBatchOfDatagramsIsFinished(t *testing.T) {
	runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
		const datagramCount = 5
		var openCount atomic.Int64
		batchSizes := make(chan int64, datagramCount)
		p.server.HandleDatagramBatches(transport.ChannelGossip, func(transport.Identity, []byte) { openCount.Add(1) },
			func() { batchSizes <- openCount.Swap(0) })
		p.checkEcho(t, 100)
		p.client.SendDatagrams(p.server.LocalAddress(), transport.ChannelGossip,
			slices.Repeat([][]byte{{1}}, datagramCount)...)
		time.Sleep(roundTrip)
		var finishedCount int64
		for len(batchSizes) > 0 {
			size := <-batchSizes
			if finishedCount += size; size == 0 {
				t.Error("a batch without a datagram of the channel was finished")
			}
		}
		if finishedCount != datagramCount {
			t.Errorf("%d datagrams were in finished batches, expected %d", finishedCount, datagramCount)
		}
	})
}
