package subflow

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// A segment can be sent again for retentionTime, unless maxRetainedCount newer ones exist.
	retentionTime, maxRetainedCount = 2 * time.Second, 256
	// maxTotalSubflowCount bounds the connections of a Registry.
	maxTotalSubflowCount = 2048
)

// ErrRefused reports a Request for a stream or a segment that the Registry does not have, or one beyond its limits.
var ErrRefused = errors.New("the stream has ended, is at another node, or takes no such subflow")

// Request is what a Receiver sends on a further connection.
type Request struct {
	StreamID string `json:"stream_id"`
	// Segment, if set, asks for only that segment again.
	Segment *uint64 `json:"segment,omitzero"`
}

// LossCheck reports whether the primary connection has a backlog and loses packets. It then also returns the round trip
// and the goodput of that connection, which is 0 if it is unknown.
type LossCheck = func() (roundTrip time.Duration, bytesPerSecond float64, isBound bool)

// Registry finds the Sender of a Request. Its zero value is ready for use, and it is safe for concurrent use.
type Registry struct {
	// mutex also guards the fields of each Sender that say so.
	mutex        sync.Mutex
	senders      map[string]*Sender
	subflowCount int
}

// Sender is the writing end of a stream. It is not safe for concurrent use.
type Sender struct {
	registry    *Registry
	owner       string
	primary     io.Writer
	isLossBound LossCheck
	// ctx ends with the first error of primary.
	ctx          context.Context
	cancel       context.CancelCauseFunc
	segmentCount uint64
	controller   controller
	// id and the channels are set by the first invitation. Each free connection receives from segments.
	id          string
	segments    chan []byte
	primaryDone chan struct{}

	// Registry.mutex guards these. Only Write changes targetSubflowCount. retained holds consecutive segments.
	subflowCount, targetSubflowCount int
	retained                         []retainedSegment
}

type retainedSegment struct {
	number  uint64
	encoded []byte
	sentAt  time.Time
}

// NewSender starts a stream that only owner may add subflows to. It calls isLossBound before each segment, while the
// stream has no subflows. The caller must call Close.
func (r *Registry) NewSender(ctx context.Context, owner string, primary io.Writer, isLossBound LossCheck) *Sender {
	s := &Sender{registry: r, owner: owner, primary: primary, isLossBound: isLossBound}
	s.controller.targetCount = 1
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	return s
}

// Write returns once connections have taken all of data.
func (s *Sender) Write(data []byte) (int, error) {
	for payload := range slices.Chunk(data, maxSegmentSize) {
		if err := s.sendSegment(record{kindSegment, s.segmentCount, payload}.encode()); err != nil {
			s.cancel(err)
			return 0, err
		}
		s.segmentCount++
	}
	return len(data), nil
}

func (s *Sender) sendSegment(encoded []byte) error {
	if s.controller.targetCount == 1 {
		if roundTrip, bytesPerSecond, isBound := s.isLossBound(); isBound {
			s.controller.startTrial(time.Now(), roundTrip, bytesPerSecond)
		}
	}
	if err := s.applyTargetCount(); err != nil {
		return err
	} else if s.segments == nil {
		_, err = s.primary.Write(encoded)
		return err
	}
	connectionCount, offeredAt := s.retainSegment(encoded), time.Now()
	err := s.offerRecord(encoded)
	if s.controller.targetCount > 1 {
		s.controller.addSegment(offeredAt, time.Now(), len(encoded), connectionCount)
	}
	return err
}

// offerRecord waits for a free connection.
func (s *Sender) offerRecord(encoded []byte) error {
	select {
	case s.segments <- encoded:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// applyTargetCount invites the subflows that the controller has added. Surplus ones end after their next segment.
func (s *Sender) applyTargetCount() error {
	previousCount, count := s.targetSubflowCount, s.controller.targetCount-1
	if count == previousCount {
		return nil
	} else if s.segments == nil {
		s.registerStream()
	}
	s.registry.mutex.Lock()
	s.targetSubflowCount = count
	missingCount := count - s.subflowCount
	s.registry.mutex.Unlock()
	if count < previousCount || missingCount <= 0 {
		return nil
	}
	payload := append([]byte{byte(missingCount)}, s.id...)
	return s.offerRecord(record{kindInvitation, uint64(s.controller.roundTrip), payload}.encode())
}

// registerStream lets subflows find the stream, and makes primary one of its connections.
func (s *Sender) registerStream() {
	s.id, s.segments, s.primaryDone = rand.Text(), make(chan []byte), make(chan struct{})
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	if s.registry.senders == nil {
		s.registry.senders = map[string]*Sender{}
	}
	s.registry.senders[s.id] = s
	go func() {
		defer close(s.primaryDone)
		if err := s.copySegments(s.ctx, s.primary, func() bool { return false }); err != nil {
			s.cancel(err)
		}
	}()
}

// retainSegment returns the current number of connections.
func (s *Sender) retainSegment(encoded []byte) (connectionCount int) {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	now := time.Now()
	s.retained = append(s.retained, retainedSegment{s.segmentCount, encoded, now})
	for len(s.retained) > maxRetainedCount || now.Sub(s.retained[0].sentAt) > retentionTime {
		s.retained[0] = retainedSegment{}
		s.retained = s.retained[1:]
	}
	return 1 + s.subflowCount
}

// copySegments makes output one of the connections, until the stream or ctx ends, or shouldStop.
func (s *Sender) copySegments(ctx context.Context, output io.Writer, shouldStop func() bool) error {
	for !shouldStop() {
		select {
		case encoded, isOpen := <-s.segments:
			if !isOpen {
				return nil
			} else if _, err := output.Write(encoded); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// Close ends the stream. It writes nothing if the stream is empty, and nothing uses primary afterwards.
func (s *Sender) Close() {
	defer s.cancel(nil)
	if s.segments != nil {
		close(s.segments)
		<-s.primaryDone
		s.registry.mutex.Lock()
		delete(s.registry.senders, s.id)
		s.registry.mutex.Unlock()
	}
	if s.segmentCount > 0 {
		_, _ = s.primary.Write(record{kind: kindEnd, number: s.segmentCount}.encode()) // The Receiver may have left.
	}
}

// ServeRequest answers a Request of owner. It returns ErrRefused, and has then written nothing, or nil.
func (r *Registry) ServeRequest(ctx context.Context, owner string, request Request, output io.Writer) error {
	r.mutex.Lock()
	s := r.senders[request.StreamID]
	if s == nil || s.owner != owner {
		r.mutex.Unlock()
		return ErrRefused
	}
	if request.Segment != nil {
		encoded := s.findSegment(*request.Segment)
		r.mutex.Unlock()
		if encoded == nil {
			return ErrRefused
		}
		_, _ = output.Write(encoded) // The Receiver asks again.
		return nil
	}
	if s.subflowCount >= s.targetSubflowCount || r.subflowCount == maxTotalSubflowCount {
		r.mutex.Unlock()
		return ErrRefused
	}
	s.subflowCount++
	r.subflowCount++
	r.mutex.Unlock()

	isRetired := false
	if err := s.copySegments(ctx, output, func() bool {
		isRetired = s.retireSubflow()
		return isRetired
	}); err != nil {
		s.cancel(err) // The segments in that connection are lost.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.subflowCount--
	if !isRetired {
		s.subflowCount--
	}
	return nil
}

// retireSubflow reports whether the stream has too many subflows, and then counts one less.
func (s *Sender) retireSubflow() bool {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	if s.subflowCount <= s.targetSubflowCount {
		return false
	}
	s.subflowCount--
	return true
}

// findSegment returns nil if the segment is not retained. The caller holds Registry.mutex.
func (s *Sender) findSegment(number uint64) []byte {
	if len(s.retained) == 0 || number-s.retained[0].number >= uint64(len(s.retained)) {
		return nil
	}
	return s.retained[number-s.retained[0].number].encoded
}
