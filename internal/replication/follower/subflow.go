package follower

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/subflow"
	"github.com/hulvane/epilog/internal/model/errcode"
)

const (
	// SubflowsHeader is set by a follower that can read a FrameSegments.
	SubflowsHeader = "Epilog-Subflows"
	// SubflowsAtOnce and subflowsOnLoss are its values, which say when the upstream should invite subflows.
	SubflowsAtOnce = "at-once"
	subflowsOnLoss = "on-loss"
	// A follower sends SubflowsAtOnce for lossMemory after a stream has needed minRememberedSubflowCount.
	lossMemory, minRememberedSubflowCount = time.Minute, 8
	// MethodSubflow answers a subflow.Request with records of that package instead of frames.
	MethodSubflow = "subflow"
)

// subflowModeKey is the context key of the SubflowsHeader of a request. Only a Response can read its answer.
type subflowModeKey struct{}

// selectSubflowMode asks for subflows at once if a recent stream has needed them. A stream falls behind until loss is
// detected. That can make the follower move to another upstream, where it would fall further behind in the same way.
func (r *Runner) selectSubflowMode() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := int64(r.clock.ReadTime())
	if slices.ContainsFunc(r.endpoints, func(e *endpoint) bool { return now < e.lossBoundUntil.Load() }) {
		return SubflowsAtOnce
	}
	return subflowsOnLoss
}

// segmentWriter sends a FrameSegments before its first byte. An empty response thus stays empty.
type segmentWriter struct {
	output     io.Writer
	hasStarted bool
}

func (w *segmentWriter) Write(data []byte) (int, error) {
	if !w.hasStarted {
		w.hasStarted = true
		if err := WriteFrame(w.output, FrameSegments, nil); err != nil {
			return 0, err
		}
	}
	return w.output.Write(data)
}

// StartSegments returns the writer of a response that takes further connections of owner once isLossBound.
func (s *Source) StartSegments(
	ctx context.Context, owner string, output io.Writer, isLossBound subflow.LossCheck,
) *subflow.Sender {
	return s.subflows.NewSender(ctx, owner, &segmentWriter{output: output}, isLossBound)
}

// ServeSubflow answers MethodSubflow. It returns an error only if it has written nothing.
func (s *Source) ServeSubflow(ctx context.Context, owner string, request subflow.Request, output io.Writer) error {
	if err := s.subflows.ServeRequest(ctx, owner, request, output); err != nil {
		return errcode.New(errcode.NotFound, "%v", err)
	}
	return nil
}

// readSegments replaces the input of r, whose last frame was a FrameSegments.
func (r *Response) readSegments() {
	s := r.session
	primary := progressReader{r.input, r.Closer, s}
	r.timed.isSegmented, s.batch.canWait = true, false
	receiver := subflow.NewReceiver(r.ctx, primary, r.openSubflow)
	r.input, r.Closer = &timedReader{session: s, body: receiver}, receiver
}

func (r *Response) openSubflow(ctx context.Context, request subflow.Request) (io.ReadCloser, error) {
	s := r.session
	limiter, now, isRepair := &s.endpoint.subflows, s.runner.clock.ReadTime(), request.Segment != nil
	ctx, openCount := limiter.admitRequest(ctx, now, isRepair)
	if openCount == 0 {
		return nil, subflow.ErrRefused
	} else if r.subflowMode == subflowsOnLoss && openCount >= minRememberedSubflowCount && !isRepair {
		s.endpoint.lossBoundUntil.Store(int64(now + lossMemory))
	}
	encoded, _ := json.Marshal(request) // It holds plain fields only.
	body, err := s.runner.sendRequest(ctx, s.endpoint, MethodSubflow, encoded, 0)
	if err == nil {
		return progressReader{body, subflowCloser{ctx, body, limiter}, s}, nil
	}
	defer limiter.releaseRequest(ctx)
	if errors.Is(err, ErrNotAttempted) {
		return nil, fmt.Errorf("%w: %w", subflow.ErrRefused, err)
	} else if ctx.Err() == nil && !isRepair {
		limiter.reduceLimit(s.runner.clock.ReadTime()) // This error ends the stream, and would end the next one too.
	}
	return nil, err
}

// subflowCloser releases a request that limiter has admitted.
type subflowCloser struct {
	ctx     context.Context
	body    io.Closer
	limiter *subflowLimiter
}

func (c subflowCloser) Close() error {
	defer c.limiter.releaseRequest(c.ctx)
	return c.body.Close()
}

// progressReader restarts the session's silence with the bytes of any connection, even if they complete no segment.
type progressReader struct {
	input io.Reader
	io.Closer
	session *Session
}

func (p progressReader) Read(buffer []byte) (int, error) {
	count, err := p.input.Read(buffer)
	if since := p.session.waitingSince.Load(); count > 0 && since != int64(unknownTime) {
		p.session.waitingSince.CompareAndSwap(since, int64(p.session.runner.clock.ReadTime()))
	}
	return count, err
}
