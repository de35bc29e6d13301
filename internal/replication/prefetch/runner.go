package prefetch

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport"
)

// version is the first byte of a request and of a voter's position.
const version = 1

// Each new position costs a report at every level of the region's tree. So it is passed on only after
// reportedAttachmentCount attachments, after maxReportDelay, or when no other attachment is announced.
const reportedAttachmentCount, maxReportDelay = 8, 100 * time.Millisecond

// Config configures a Runner.
type Config struct {
	Role     peer.Role
	Endpoint *transport.Endpoint
	// LinkBytesPerSecond is the configured rate of the node's link.
	LinkBytesPerSecond int64
	// GetEnvironment is called only while a prefetch is open. On a voter, Parents holds just the leader.
	GetEnvironment func() Environment
	// OnPosition receives the results of Core.GetPosition, within about maxReportDelay of a change.
	OnPosition func(position block.PrefetchPosition, isOpen bool)
	// LiftBulkRateLimit precedes each response. Catch-up sets the endpoint's limit otherwise.
	LiftBulkRateLimit func()
}

// Stats holds a Runner's counters.
type Stats struct {
	// ReceivedBytes and ServedBytes count attachments, and HeldBytes is their memory.
	ReceivedBytes, ServedBytes, HeldBytes uint64
	// SkippedBlocks lacked an attachment, and were left to catch-up.
	SkippedBlocks uint64
}

// Runner drives a Core. It is safe for concurrent use.
type Runner struct {
	config    Config
	startTime time.Time
	// advanceDue wakes Run.
	advanceDue chan struct{}

	mutex sync.Mutex
	core  *Core
	stats Stats
	// isStopped is set when Run returns.
	isStopped bool
	// waiters holds, by the hash of a missing attachment, a channel for each goroutine that waits for it.
	waiters map[block.Hash]map[chan struct{}]bool
	// voterPositions holds the last position of each other voter, by name.
	voterPositions map[string]block.PrefetchPosition
}

// NewRunner returns a Runner that already answers peers.
func NewRunner(config Config) *Runner {
	r := &Runner{
		config: config, startTime: time.Now(), advanceDue: make(chan struct{}, 1),
		core:    NewCore(config.LinkBytesPerSecond),
		waiters: map[block.Hash]map[chan struct{}]bool{}, voterPositions: map[string]block.PrefetchPosition{},
	}
	config.Endpoint.HandleCalls(transport.ChannelGossip, r.serveRequest)
	if config.Role == peer.Voter {
		config.Endpoint.HandleMessages(transport.ChannelGossip, r.receiveVoterPosition)
	}
	return r
}

func (r *Runner) useCore(use func(now time.Duration)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	use(time.Since(r.startTime))
}

// Run fetches the announced attachments until ctx ends.
func (r *Runner) Run(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	defer r.useCore(func(time.Duration) { r.isStopped = true })
	cancels, responses := map[uint64]context.CancelFunc{}, make(chan response)
	var sentPosition block.PrefetchPosition
	var reported coreState
	var reportedAt time.Time
	for timer := time.NewTimer(0); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case <-r.advanceDue:
		case received := <-responses:
			cancels[received.request.ID]()
			delete(cancels, received.request.ID)
			r.useCore(func(now time.Duration) {
				r.core.HandleResponse(now, received.request.ID, received.data)
				r.stats.ReceivedBytes += uint64(len(received.data))
				r.wakeWaiters(received.request.Info.Hash)
			})
		}
		state := r.advanceCore()
		for _, id := range state.cancelledIDs {
			if cancel := cancels[id]; cancel != nil {
				cancel()
			}
		}
		for _, request := range state.started {
			callContext, cancel := context.WithCancel(ctx)
			cancels[request.ID] = cancel
			calls.Go(func() {
				select {
				case responses <- response{request, r.fetchAttachment(callContext, request)}:
				case <-ctx.Done():
				}
			})
		}
		if state.isReportDue(reported, time.Since(reportedAt)) {
			r.config.OnPosition(state.position, state.isOpen)
			reported, reportedAt = state, time.Now()
		}
		if r.config.Role == peer.Voter && state.position != sentPosition && state.firstParent.IsValid() {
			// If this is lost, the leader sends complete blocks.
			_ = r.config.Endpoint.SendMessage(state.firstParent, transport.ChannelGossip,
				block.AppendPrefetchPosition([]byte{version}, state.position))
			sentPosition = state.position
		}
		if state.isOpen {
			timer.Reset(TickInterval)
		} else if !state.isIdle {
			timer.Reset(time.Second)
		}
	}
}

type response struct {
	request Request
	data    []byte
}

// coreState is the result of one Core.Advance.
type coreState struct {
	started                           []Request
	cancelledIDs                      []uint64
	position                          block.PrefetchPosition
	isOpen, isIdle, holdsAllAnnounced bool
	firstParent                       netip.AddrPort
}

// isReportDue takes the state that Config.OnPosition has last received, and the time since.
func (s coreState) isReportDue(reported coreState, elapsed time.Duration) bool {
	if s.isOpen != reported.isOpen || s.position.ID != reported.position.ID {
		return true
	}
	return s.position != reported.position && (s.holdsAllAnnounced || elapsed >= maxReportDelay ||
		s.position.Count >= reported.position.Count+reportedAttachmentCount)
}

func (r *Runner) advanceCore() (state coreState) {
	var environment Environment
	if r.useCore(func(time.Duration) { _, state.isOpen = r.core.GetPosition() }); state.isOpen {
		environment = r.config.GetEnvironment()
	}
	state.firstParent = environment.getParent(0)
	r.useCore(func(now time.Duration) {
		if _, isOpen := r.core.GetPosition(); isOpen == state.isOpen { // Otherwise advanceDue is set.
			state.started, state.cancelledIDs = r.core.Advance(now, environment)
		}
		state.position, _ = r.core.GetPosition()
		state.isIdle, state.holdsAllAnnounced = r.core.IsIdle(), r.core.holdsAllAnnounced()
	})
	return state
}

// fetchAttachment returns nil after any failure.
//
// A voter does not fetch at bulk priority. All sites wait for it, and bulk data has no parity, so it would
// add a round trip. Its link carries no more than it would if the attachments were in the Raft log.
func (r *Runner) fetchAttachment(ctx context.Context, request Request) []byte {
	encoded := append([]byte{version}, request.Info.Hash[:]...)
	encoded = wire.AppendUvarints(encoded, request.Rates.Initial, request.Rates.Minimum, request.Rates.Maximum)
	isBulk := r.config.Role != peer.Voter
	data, err := r.config.Endpoint.CallNode(ctx, "", request.Source, transport.ChannelGossip, encoded, isBulk)
	if err != nil || block.DescribeAttachment(data) != request.Info {
		return nil
	}
	return data
}

var errUnavailable = errors.New("the attachment is not available")

// serveRequest waits for the attachment even if the node has not heard of it: a child may apply a block first.
func (r *Runner) serveRequest(ctx context.Context, from transport.Identity, request []byte) ([]byte, error) {
	reader := wire.NewReader(request)
	readVersion(reader)
	hash, maxRate := block.ReadHash(reader), uint64(r.config.LinkBytesPerSecond)
	rates := Rates{
		Initial: min(reader.Uvarint(), maxRate), Minimum: min(reader.Uvarint(), maxRate), Maximum: reader.Uvarint(),
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode request for an attachment: %w", err)
	}
	data := r.awaitAttachment(ctx, hash, retentionDuration)
	if data == nil {
		return nil, errUnavailable
	}
	r.useCore(func(time.Duration) { r.stats.ServedBytes += uint64(len(data)) })
	r.config.LiftBulkRateLimit()
	r.config.Endpoint.SetPeerBulkRateLimit(from.Address, float64(rates.Maximum))
	r.config.Endpoint.SetPeerMinBulkRate(from.Address, float64(rates.Minimum))
	r.config.Endpoint.ProposePeerBulkRate(from.Address, float64(rates.Initial))
	return data, nil
}

func readVersion(reader *wire.Reader) {
	if actual := reader.Byte(); actual != version {
		reader.Failf("prefetch protocol version %d, expected %d", actual, version)
	}
}

// awaitAttachment returns nil if the attachment does not arrive within timeout, or is not expected to.
func (r *Runner) awaitAttachment(ctx context.Context, hash block.Hash, timeout time.Duration) (data []byte) {
	arrived, mayArrive := make(chan struct{}, 1), false
	r.useCore(func(time.Duration) {
		if data, mayArrive = r.core.FindAttachment(hash); data == nil && mayArrive {
			if r.waiters[hash] == nil {
				r.waiters[hash] = map[chan struct{}]bool{}
			}
			r.waiters[hash][arrived] = true
		}
	})
	if data != nil || !mayArrive {
		return data
	}
	select {
	case <-arrived:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	r.useCore(func(time.Duration) {
		if delete(r.waiters[hash], arrived); len(r.waiters[hash]) == 0 {
			delete(r.waiters, hash)
		}
		data, _ = r.core.FindAttachment(hash)
	})
	return data
}

func (r *Runner) wakeWaiters(hash block.Hash) {
	if data, _ := r.core.FindAttachment(hash); data != nil {
		for arrived := range r.waiters[hash] {
			syncutil.Notify(arrived)
		}
	}
}

// AddOwnAttachments takes the attachments that the leader announces, before it proposes that block.
func (r *Runner) AddOwnAttachments(attachments []*block.Attachment) {
	r.useCore(func(now time.Duration) {
		for _, own := range attachments {
			r.core.AddOwnAttachment(now, own)
			r.wakeWaiters(own.Info.Hash)
		}
	})
	syncutil.Notify(r.advanceDue)
}

// AddBlock takes each block that the node has applied, in order. It does not block.
func (r *Runner) AddBlock(applied *block.Block) {
	r.useCore(func(now time.Duration) {
		if r.core.AddBlock(now, applied) {
			syncutil.Notify(r.advanceDue)
		}
	})
}

// Attach returns the complete form of detached, or false if the node lacks an attachment.
func (r *Runner) Attach(detached *block.Block) (complete *block.Block, isHeld bool) {
	var attachments [][]byte
	r.useCore(func(time.Duration) { attachments, isHeld = r.core.FindIncluded(detached.GetPrefetchStep()) })
	if !isHeld {
		return nil, false
	}
	return detached.Attach(attachments), true
}

// AwaitAttachments is Attach, but if detached isNext in the node's log, it waits while its attachments keep arriving.
func (r *Runner) AwaitAttachments(detached *block.Block, isNext bool) (complete *block.Block, isHeld bool) {
	for waitStart := time.Since(r.startTime); ; time.Sleep(TickInterval / 4) {
		if complete, isHeld = r.Attach(detached); isHeld {
			return complete, true
		}
		var shouldWait bool
		r.useCore(func(now time.Duration) {
			shouldWait = isNext && !r.isStopped && r.core.AwaitIncluded(now, waitStart, detached.GetPrefetchStep())
			if !shouldWait {
				r.stats.SkippedBlocks++
			}
		})
		if !shouldWait {
			return nil, false
		}
	}
}

// Stats returns the current counters.
func (r *Runner) Stats() (stats Stats) {
	r.useCore(func(time.Duration) {
		stats = r.stats
		for _, item := range r.core.cache.items {
			stats.HeldBytes += uint64(len(item.data))
		}
	})
	return stats
}

func (r *Runner) receiveVoterPosition(from transport.Identity, payload []byte) {
	reader := wire.NewReader(payload)
	readVersion(reader)
	if position := block.ReadPrefetchPosition(reader); reader.Err() == nil && from.Role == peer.Voter {
		r.useCore(func(time.Duration) { r.voterPositions[from.Name] = position })
	}
}

// IsHeldBy reports whether the voter called name has said that it holds the attachments that step includes.
func (r *Runner) IsHeldBy(name string, step *block.PrefetchStep) (isHeld bool) {
	r.useCore(func(time.Duration) { isHeld = r.voterPositions[name].Covers(step) })
	return isHeld
}
