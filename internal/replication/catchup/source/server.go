package source

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
)

// coresPerBuildSlot leaves most of a larger host to reads while responses are built.
const coresPerBuildSlot = 4

// Config configures a Server.
type Config struct {
	Role     peer.Role
	Endpoint *transport.Endpoint
	Verifier block.Verifier
	Store    *store.Store
	Applier  *applier.Applier
	// UplinkBytesPerSecond is zero if unknown.
	UplinkBytesPerSecond int64
	Capacity             *capacity.Meter
	// DescribeCatchUp sets the fields of usage that concern this node's own catch-up.
	DescribeCatchUp func(usage *Usage)
	// HasDiverged, which may be nil, reports whether the cluster's log contradicts the store. The node then
	// serves only voters, for which it may hold the last copy after a vouch.
	HasDiverged func() bool
	// NoteSearch, which may be nil, is called for each poll of a vouched voter. It returns Offer.FollowerIndex.
	NoteSearch func() uint64
}

// Stats holds a Server's counters since the start.
type Stats struct {
	// ServedBytes counts manifests, chunks and log, as transferred.
	ServedBytes uint64
	// SnapshotsServed sums each served chunk's share of its checkpoint.
	SnapshotsServed float64
	// RefusedTransfers counts the requests that were answered with Busy.
	RefusedTransfers uint64
}

// Server answers the calls of receivers. It is safe for concurrent use.
type Server struct {
	config      Config
	startedAt   time.Time
	checkpoints checkpointCache
	trust       trustCache
	damage      logDamage
	// target is the checkpoint that this node is downloading, or nil.
	target atomic.Pointer[protocol.CheckpointSummary]
	// buildSlots is a semaphore.
	buildSlots chan struct{}

	// mutex guards the fields below. It is never held while a response is built.
	mutex     sync.Mutex
	admission *Admission
	stats     Stats
	// sampleTimer is not nil while transfers are admitted.
	// Until liftedUntil, the endpoint is not limited to the rate of admission.
	liftedUntil time.Duration
	sampleTimer *time.Timer
}

// NewServer returns a Server. The caller registers ServeCall with the endpoint.
func NewServer(config Config) *Server {
	s := &Server{
		config: config, startedAt: time.Now(), checkpoints: checkpointCache{store: config.Store},
		buildSlots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerBuildSlot)),
	}
	s.admission = NewAdmission(config.Role, float64(config.UplinkBytesPerSecond))
	return s
}

// SetTarget names the checkpoint that this node is downloading, or none.
func (s *Server) SetTarget(target *store.Checkpoint) {
	if target == nil {
		s.target.Store(nil)
		return
	}
	s.target.Store(new(s.checkpoints.addCheckpoint(*target)))
}

// Stats returns the current counters.
func (s *Server) Stats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stats
}

// boundMinRate limits the rate that a peer may claim regardless of congestion. To close a gap, the peer needs more
// than the live log, which is at most the guaranteed rate while the values do not compress.
func (s *Server) boundMinRate(requested uint64) float64 {
	const maxGain = 1.6
	return min(float64(requested), maxGain*float64(store.ReadGuaranteedRate(s.config.Store).BytesPerSecond))
}

// ServeCall is the transport.CallHandler of the catch-up channel.
func (s *Server) ServeCall(ctx context.Context, from transport.Identity, encoded []byte) ([]byte, error) {
	request, err := protocol.DecodeRequest(encoded)
	if err != nil {
		return nil, err
	}
	if from.Role != peer.Voter && s.config.HasDiverged != nil && s.config.HasDiverged() {
		return []byte{byte(protocol.Unavailable)}, nil
	}
	s.config.Endpoint.SetPeerBulkRateLimit(from.Address, float64(request.MaxBytesPerSecond))
	var response []byte
	switch request.Kind {
	case protocol.Poll:
		s.config.Endpoint.SetPeerMinBulkRate(from.Address, s.boundMinRate(request.MinBytesPerSecond))
		// The head is read second, so that it includes the last block of a follower that is no longer awaited.
		var followerIndex uint64
		if request.IsSearch() && from.Role == peer.Voter && s.config.NoteSearch != nil {
			followerIndex = s.config.NoteSearch()
		}
		offer := s.buildOffer(request)
		offer.FollowerIndex = followerIndex
		return protocol.AppendOffer([]byte{byte(protocol.Succeeded)}, offer), nil
	case protocol.FetchCheckpoint:
		response = s.buildCheckpointResponse(request)
	default:
		if response, err = s.serveTransfer(ctx, from.Role, request); err != nil {
			return nil, err
		}
	}
	if response == nil {
		return []byte{byte(protocol.Unavailable)}, nil
	}
	if response[0] == byte(protocol.Succeeded) {
		s.updateStats(func(stats *Stats) { stats.ServedBytes += uint64(len(response)) })
	}
	return response, nil
}

// serveTransfer returns nil if the chunk or log is not here.
func (s *Server) serveTransfer(ctx context.Context, role peer.Role, request protocol.Request) ([]byte, error) {
	size := int64(protocol.LogResponseSize / 2)
	info, checkpointSize, isKnownChunk := s.checkpoints.findChunk(request.Hash)
	if isKnownChunk {
		size = int64(info.Size)
	}
	if !s.admitTransfer(role, size) {
		return []byte{byte(protocol.Busy)}, nil
	}
	var response []byte
	select {
	case s.buildSlots <- struct{}{}:
		response = s.buildTransfer(request, info)
		<-s.buildSlots
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.admission.ResizeTransfer(size, int64(len(response)))
	if isKnownChunk && response != nil {
		s.stats.SnapshotsServed += float64(info.Size) / float64(checkpointSize)
	}
	// ctx ends once the response has arrived or was abandoned.
	size = int64(len(response))
	context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.admission.ReleaseTransfer(size)
	})
	return response, ctx.Err()
}

func (s *Server) admitTransfer(role peer.Role, size int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateRate()
	if !s.admission.AdmitTransferFor(time.Since(s.startedAt), role, size) {
		s.stats.RefusedTransfers++
		return false
	}
	if s.sampleTimer == nil {
		s.sampleTimer = time.AfterFunc(capacity.SampleInterval, s.sampleWhileSending)
	}
	return true
}

// LiftBulkRateLimit leaves only the uplink's share as the endpoint's limit, for a second. Call it before each
// bulk response of a prefetch: the leader paces those by the spare CPU already, and the whole fleet waits for them.
func (s *Server) LiftBulkRateLimit() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.liftedUntil = time.Since(s.startedAt) + time.Second
	s.config.Endpoint.SetBulkRateLimit(s.admission.maxBytesPerSecond)
}

func (s *Server) sampleWhileSending() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateRate()
	if s.admission.transferCount > 0 {
		s.sampleTimer.Reset(capacity.SampleInterval)
	} else {
		s.sampleTimer = nil
	}
}

// updateRate is called with the mutex held. Nothing is sampled while no peer asks.
func (s *Server) updateRate() {
	if now := time.Since(s.startedAt); s.admission.IsSampleDue(now) {
		s.admission.UpdateRate(now, s.readUsage())
		if now >= s.liftedUntil {
			s.config.Endpoint.SetBulkRateLimit(s.admission.GetRateLimit())
		}
	}
}

func (s *Server) readUsage() Usage {
	usage := Usage{
		Spare: s.config.Capacity.GetSpare(), CoreCount: float64(runtime.NumCPU()),
		SentBytes: s.config.Endpoint.Stats().BulkBytesSent,
	}
	s.config.DescribeCatchUp(&usage)
	return usage
}

func (s *Server) getOfferedRate() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateRate()
	return s.admission.GetOfferedRate()
}

func (s *Server) updateStats(update func(*Stats)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.stats)
}
