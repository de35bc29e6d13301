package transport_test

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// boundarySizes surround the shard and fragment sizes.
var boundarySizes = []int{0, 1, 1179, 1180, 1184, 5000, 75735, 75736, 75737, 151472, 400_000, 3}

func checkMessagesAndCalls(t *testing.T, p *pair) {
	const roundCount = 4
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
			if err := p.client.SendMessage(p.server.LocalAddress(), transport.ChannelRaft, generatePayload(size)); err != nil {
				t.Error(err)
			}
		}
	}
	callers.Wait()
	for index := range roundCount * len(boundarySizes) {
		if actual, size := <-received, boundarySizes[index%len(boundarySizes)]; !bytes.Equal(actual, generatePayload(size)) {
			t.Fatalf("message %d has %d bytes or other content, expected %d bytes", index, len(actual), size)
		}
	}
	time.Sleep(3 * roundTrip)
	if expected := int64(roundCount * len(boundarySizes)); handledCount.Load() != expected || len(received) > 0 {
		t.Errorf("%d handler runs and %d extra messages, expected %d and 0", handledCount.Load(), len(received), expected)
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
