package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// relayedCallsPerSecond bounds the calls that a voter makes for others. They need no handshake, and take about
	// one core at this rate. Four voters then reach 10,000 sites in 250 ms.
	relayedCallsPerSecond = 10_000
	// maxRelayedCalls bounds the goroutines of those calls.
	maxRelayedCalls = 16_384
	// deliverySize is the size of the responses at which a delivery leaves before batchDelay.
	deliverySize = 1 << 20
)

// serveBatch answers methodGather. It returns once it has delivered a result for each request, or ctx ends.
//
// The results travel in calls of their own, because a single response would have to wait for the slowest site.
func (f *Fleet) serveBatch(ctx context.Context, caller transport.Identity, r request) error {
	requests, err := decodeBatch(r.content, func(reader *wire.Reader) gatherRequest {
		return gatherRequest{name: reader.Text(), encoded: reader.Bytes()}
	})
	if err != nil {
		return err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	results := make(chan gatherResult, len(requests))
	tasks.Go(func() {
		for i, requested := range requests {
			finishCall, err := f.waitForRelayTurn(ctx)
			if err != nil {
				results <- gatherResult{index: uint64(i), failure: *errcode.From(err)}
				continue
			}
			tasks.Go(func() {
				defer finishCall()
				result := f.passRequest(ctx, requested, time.Duration(r.limit))
				result.index = uint64(i)
				results <- result
			})
		}
	})
	for remainingCount := len(requests); remainingCount > 0; {
		delivered := collectResults(results, remainingCount)
		remainingCount -= len(delivered)
		tasks.Go(func() { f.deliverResults(ctx, caller, r.index, delivered) })
	}
	return nil
}

// waitForRelayTurn returns when another call for a different node may start. Call finish after that call.
func (f *Fleet) waitForRelayTurn(ctx context.Context) (finish func(), err error) {
	if f.relayLimiter.Wait(ctx) != nil {
		return nil, errNoSession
	}
	select {
	case f.relayedCalls <- struct{}{}:
		return func() { <-f.relayedCalls }, nil
	default:
		return nil, errNoSession
	}
}

func (f *Fleet) passRequest(ctx context.Context, requested gatherRequest, timeout time.Duration) gatherResult {
	if timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	// A session outlasts its site by an hour. The asked node need not wait for one that has missed its contacts.
	silence, hasSession := f.config.Endpoint.MeasureSilence(requested.name)
	decoded, err := decodeRequest(requested.encoded)
	if err != nil || !decoded.method.isRelayable() || !hasSession || silence > 3*contactInterval {
		return gatherResult{failure: *errNoSession}
	}
	response, err := f.callOverSession(ctx, requested.name, decoded)
	if err != nil {
		return gatherResult{failure: *errcode.From(err)}
	}
	return gatherResult{response: response}
}

// collectResults waits for one result, and adds up to maxCount - 1 that follow within batchDelay.
func collectResults(results <-chan gatherResult, maxCount int) []gatherResult {
	collected := []gatherResult{<-results}
	deadline := time.After(batchDelay)
	for size := len(collected[0].response); len(collected) < maxCount && size < deliverySize; {
		select {
		case result := <-results:
			collected, size = append(collected, result), size+len(result.response)
		case <-deadline:
			return collected
		}
	}
	return collected
}

// deliverResults ignores a failure, after which the asked node calls those sites itself.
func (f *Fleet) deliverResults(ctx context.Context, caller transport.Identity, id uint64, results []gatherResult) {
	r := request{
		method: methodDeliver, index: id, content: wire.Compress(wire.AppendList(nil, results, appendGatherResult)),
	}
	if caller.Address.IsValid() {
		_, _ = f.callAddress(ctx, caller.Name, caller.Address, r)
	} else { // The voter is the asked node.
		_ = f.receiveDelivery(f.config.Name, r)
	}
}
