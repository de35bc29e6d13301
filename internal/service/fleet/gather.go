package fleet

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
)

// A large fleet is polled along a tree: the asked node, the voters, the replicas, and their followers. Each replica
// keeps a session with its relays anyway, so the asked node needs no handshake with it. It sends each voter one batch
// of requests, and the voter returns the responses in compressed deliveries as they arrive; see gatherer.go.
//
// Only voters are inner nodes. Responses are not signed, and a replica must be unable to confirm for another.
//
// The tree is only a shortcut. A request to which it brings no answer is repeated as a direct call, and only that
// call can make a site unreachable. So a voter that is dead, overloaded or of an older release costs only time.

const (
	// minGatherSiteCount is the smallest roster that uses the tree. Below it, all direct calls start at once.
	minGatherSiteCount = callBurst
	// batchDelay is how long a batch collects requests, and a delivery responses.
	batchDelay = 5 * time.Millisecond
	// maxBatchLength keeps a delivery's index small, and a batch far below the limit of a message.
	maxBatchLength = 4096
	// maxBatchSize bounds a batch or a delivery after decompression.
	maxBatchSize = 32 << 20
	// gatherBackoff is how long a voter that has lost a batch gets no other. Detecting the loss takes longer than a
	// wait has to confirm its result, so no wait would complete if each poll began at that voter.
	gatherBackoff = 10 * time.Second
)

// gatherRequest asks a voter to pass the encoded request to the site called name.
type gatherRequest struct {
	name    string
	encoded []byte
}

// batchKey separates the requests that need different timeouts.
type batchKey struct {
	voter *site
	// timeout is how long the voter waits for each site, or 0 for as long as the site stays reachable.
	timeout time.Duration
}

// batch is the requests of one methodGather call. Fleet.batchMutex guards it.
type batch struct {
	batchKey
	requests []gatherRequest
	// results parallels requests. An element is nil once its requester has a result or has left.
	results      []chan gatherResult
	pendingCount int
	// isAbandoned is set once a requester has left without a result. The voter may then still be working for it.
	isAbandoned bool
	// ctx ends when an abandoned batch has no requester left. silenceTimer, if set, ends it when deliveries cease.
	ctx          context.Context
	cancel       context.CancelFunc
	silenceTimer *time.Timer
}

// gatherResult is what became of the request at index of a batch.
type gatherResult struct {
	index    uint64
	response []byte
	// failure has no Code if response is valid.
	failure errcode.Error
	// isVoterLost is set by the asked node if the batch has ended without this result.
	isVoterLost bool
}

// getGatherTimeout returns how long a site has to answer r before another path is tried. It returns 0 if the site
// may be computing its answer, and must not do so twice.
func getGatherTimeout(r request) time.Duration {
	switch {
	case r.method != methodStatus && r.method != methodContact:
		return 0
	case r.index != 0:
		return relayDelay + maxHold
	default:
		return relayDelay
	}
}

// callThroughTree returns the response of target to r, or a result that is no answer.
func (f *Fleet) callThroughTree(ctx context.Context, target *site, r request) callResult {
	result := callResult{err: errNoSession}
	for _, voter := range f.listGatherers(target) {
		key, requested := batchKey{voter, getGatherTimeout(r)}, gatherRequest{target.name, encodeRequest(r)}
		gathered := f.gatherResponse(ctx, key, requested)
		if gathered.isVoterLost {
			f.recordLostBatch(voter)
			continue
		}
		if gathered.failure.Code != "" {
			result.err = &gathered.failure
		} else {
			result.response, result.err = openResponse(target, gathered.response)
		}
		break
	}
	return result
}

// recordLostBatch starts the gatherBackoff of voter. It also polls voter, which a check of only replicas does not:
// one that fails the poll stays out of listRelays until it answers again.
func (f *Fleet) recordLostBatch(voter *site) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(voter.batchLostAt) >= gatherBackoff {
		voter.batchLostAt = time.Now()
		f.startPollLocked(voter)
	}
}

// listGatherers returns the relays of a replica if the roster is large. The leader is last, to spare its CPU.
// A batch does not use the tunnel, so a node that needs one gets none.
func (f *Fleet) listGatherers(target *site) []*site {
	current := f.getRoster()
	if len(current.sites) < f.minGatherSiteCount || target.role == peer.Voter || f.needsTunnel.Load() {
		return nil
	}
	voters := f.listRelays(target)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	voters = slices.DeleteFunc(voters, func(voter *site) bool { return time.Since(voter.batchLostAt) < gatherBackoff })
	if len(voters) > 0 && voters[0].name == current.voterSet.Leader {
		slices.Reverse(voters)
	}
	return voters
}

// gatherResponse adds requested to the open batch of key, and waits for its result or the end of ctx.
func (f *Fleet) gatherResponse(ctx context.Context, key batchKey, requested gatherRequest) gatherResult {
	done := make(chan gatherResult, 1)
	f.batchMutex.Lock()
	b := f.openBatches[key]
	if b == nil || len(b.requests) == maxBatchLength || b.ctx.Err() != nil {
		b = &batch{batchKey: key}
		b.ctx, b.cancel = context.WithCancel(f.lifetime)
		f.openBatches[key] = b
		time.AfterFunc(batchDelay, func() { f.sendBatch(b) })
	}
	index := uint64(len(b.requests))
	b.requests, b.results, b.pendingCount = append(b.requests, requested), append(b.results, done), b.pendingCount+1
	f.batchMutex.Unlock()
	select {
	case result := <-done:
		return result
	case <-ctx.Done():
		f.batchMutex.Lock()
		defer f.batchMutex.Unlock()
		b.isAbandoned = true
		b.finishRequestLocked(gatherResult{index: index, failure: *errNoSession})
		return <-done
	}
}

// finishRequestLocked ignores a result for a request that has one, or that does not exist.
func (b *batch) finishRequestLocked(result gatherResult) {
	if result.index >= uint64(len(b.results)) || b.results[result.index] == nil {
		return
	}
	b.results[result.index] <- result
	b.results[result.index] = nil
	if b.pendingCount--; b.pendingCount == 0 && b.isAbandoned {
		b.cancel()
	}
}

// sendBatch closes b, and returns once each of its requests has a result.
func (f *Fleet) sendBatch(b *batch) {
	defer b.cancel()
	id := rand.Uint64()
	f.batchMutex.Lock()
	if f.openBatches[b.batchKey] == b {
		delete(f.openBatches, b.batchKey)
	}
	f.sentBatches[id] = b
	if b.timeout != 0 { // A working voter then delivers something within that timeout and a round trip.
		b.silenceTimer = time.AfterFunc(b.timeout+answerTimeout, b.cancel)
		defer b.silenceTimer.Stop()
	}
	f.batchMutex.Unlock()
	content := wire.Compress(wire.AppendList(nil, b.requests, func(buffer []byte, r *gatherRequest) []byte {
		return wire.AppendBytes(wire.AppendBytes(buffer, r.name), r.encoded)
	}))
	// The voter responds only after its last delivery, so the outcome of the call adds nothing.
	_, _ = f.callDirectly(b.ctx, b.voter,
		request{method: methodGather, index: id, limit: uint64(b.timeout), content: content})

	f.batchMutex.Lock()
	defer f.batchMutex.Unlock()
	delete(f.sentBatches, id)
	for index := range b.results {
		b.finishRequestLocked(gatherResult{index: uint64(index), isVoterLost: true})
	}
}

// receiveDelivery answers methodDeliver from the node called sender.
func (f *Fleet) receiveDelivery(sender string, r request) error {
	results, err := decodeBatch(r.content, readGatherResult)
	if err != nil {
		return err
	}
	f.batchMutex.Lock()
	defer f.batchMutex.Unlock()
	b := f.sentBatches[r.index]
	if b == nil || b.voter.name != sender {
		return errcode.New(errcode.NotFound, "%s awaits no batch %d from %s", f.config.Name, r.index, sender)
	}
	if b.silenceTimer != nil {
		b.silenceTimer.Reset(b.timeout + answerTimeout)
	}
	for _, result := range results {
		b.finishRequestLocked(result)
	}
	return nil
}

func appendGatherResult(buffer []byte, result *gatherResult) []byte {
	buffer = wire.AppendBytes(wire.AppendUvarints(buffer, result.index), result.response)
	return wire.AppendBytes(wire.AppendBytes(buffer, string(result.failure.Code)), result.failure.Message)
}

func readGatherResult(reader *wire.Reader) gatherResult {
	return gatherResult{
		index: reader.Uvarint(), response: reader.Bytes(),
		failure: errcode.Error{Code: errcode.Code(reader.Text()), Message: reader.Text()},
	}
}

// decodeBatch decodes the content of methodGather or methodDeliver.
func decodeBatch[T any](content []byte, readElement func(*wire.Reader) T) ([]T, error) {
	plain, err := wire.Decompress(nil, content, maxBatchSize)
	if err != nil {
		return nil, errcode.New(errcode.InvalidRequest, "decompress a batch: %v", err)
	}
	if length := wire.NewReader(plain).Uvarint(); length > maxBatchLength {
		return nil, errcode.New(errcode.InvalidRequest, "a batch has %d elements, over the limit of %d", length,
			maxBatchLength)
	}
	reader := wire.NewReader(plain)
	elements := wire.ReadList(reader, 1, readElement)
	if err := reader.Finish(); err != nil {
		return nil, errcode.New(errcode.InvalidRequest, "decode a batch: %v", err)
	}
	return elements, nil
}
