package follower

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"
)

// Session is a sequence of requests to one upstream. It lasts until one fails, or the Core selects another.
type Session struct {
	runner   *Runner
	endpoint *endpoint
	// token is what Config.GetToken returned at the start.
	token string
	// isFirstUpstream is set if endpoint is an address of the first of Config.Upstreams.
	isFirstUpstream bool
	// sources is the last Status.Sources of the upstream. Runner.mutex guards it.
	sources []string
	// lifetime ends with the session, and stopped is closed once its Receiver has returned.
	lifetime context.Context
	cancel   context.CancelFunc
	stopped  chan struct{}
	// waitingSince is the clock's time at which the session began to wait for the upstream, or unknownTime.
	waitingSince atomic.Int64
	// progress is nil outside a snapshot.
	progress atomic.Pointer[Progress]
	// isUnresumable is Observation.IsUnresumable.
	isUnresumable atomic.Bool
	// batch belongs to the last result of Open.
	batch batch
}

// Progress describes a snapshot.
type Progress struct {
	IsInstalling          bool
	DoneBytes, TotalBytes int64
	BytesPerSecond        float64
}

// SetProgress reports the progress of a snapshot, or its end if progress is nil.
func (s *Session) SetProgress(progress *Progress) { s.progress.Store(progress) }

func (s *Session) startWait() { s.waitingSince.Store(int64(s.runner.clock.ReadTime())) }

func (s *Session) stopWait() { s.waitingSince.Store(int64(unknownTime)) }

func (s *Session) measureSilence(now time.Duration) time.Duration {
	if since := time.Duration(s.waitingSince.Load()); since != unknownTime {
		return now - since
	}
	return 0
}

// Open sends the JSON encoding of request. The caller closes the result before it calls Open again.
func (s *Session) Open(ctx context.Context, method string, request any) (*Response, error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	s.startWait()
	defer s.stopWait()
	mode := s.runner.selectSubflowMode()
	body, err := s.sendHedgedRequest(context.WithValue(ctx, subflowModeKey{}, mode), method, encoded)
	if err != nil {
		return nil, err
	}
	timed := &timedReader{session: s, body: body, connection: findBodyConnection(body)}
	timed.endBatch, s.batch = s.endBatch, batch{canWait: timed.connection != nil}
	return &Response{
		Closer: body, ctx: ctx, session: s, subflowMode: mode, timed: timed, input: bufio.NewReader(timed),
	}, nil
}

// timedReader measures silence between bytes, not between frames, so that a narrow link is not taken for a dead one.
type timedReader struct {
	session *Session
	body    io.Reader
	// connection, if not nil, carries body, and calls endBatch during a read.
	connection *batchingConnection
	endBatch   func() error
	// isSegmented is set once body is only one of several connections. Another timedReader then measures them all.
	isSegmented bool
}

func (t *timedReader) Read(buffer []byte) (int, error) {
	if t.isSegmented {
		return t.body.Read(buffer)
	}
	t.session.startWait()
	if t.connection != nil {
		t.connection.setBeforeReceive(t.endBatch)
	}
	count, err := t.body.Read(buffer)
	if t.connection != nil {
		t.connection.setBeforeReceive(nil)
	}
	t.session.stopWait()
	if t.session.runner.isIsolated.Load() {
		return 0, errIsolated
	}
	t.session.runner.receivedBytes.Add(uint64(count))
	return count, err
}

// Response is the frames that answer one request of a Session.
type Response struct {
	io.Closer
	ctx     context.Context
	session *Session
	timed   *timedReader
	input   io.Reader
	// subflowMode was the SubflowsHeader of the request.
	subflowMode string
	// hello is set by a FrameHello.
	hello Hello
}

var errStreamEnded = errors.New("the upstream has ended the response")

// ReadFrame returns the next frame. It has already acted on a FrameHello or a FrameStatus.
func (r *Response) ReadFrame() (Frame, error) {
	if !r.session.batch.canWait {
		r.session.runner.runEarlyTick()
	}
	frame, err := ReadFrame(r.input)
	if err == nil && frame.Kind == FrameSegments && !r.timed.isSegmented {
		r.readSegments()
		frame, err = ReadFrame(r.input)
	}
	switch runner := r.session.runner; {
	case errors.Is(err, io.EOF):
		err = errStreamEnded
	case err != nil:
	case frame.Kind == FrameHello:
		if err = json.Unmarshal(frame.Payload, &r.hello); err == nil {
			r.hello.IsFromFirstUpstream = r.session.isFirstUpstream
			err = runner.config.AcceptHello(r.hello)
		}
	case frame.Kind == FrameStatus:
		var status Status
		if status, err = runner.decodeStatus(frame.Payload); err == nil {
			runner.noteStreamStatus(r.session, status)
		}
	}
	return frame, err
}

// decodeStatus refuses the status of another cluster, whose positions would pass for those of this one.
func (r *Runner) decodeStatus(payload []byte) (status Status, err error) {
	if err := json.Unmarshal(payload, &status); err != nil {
		return status, fmt.Errorf("decode a status: %w", err)
	}
	if staleness := status.getStaleness(); staleness < 0 || staleness > -unknownTime {
		return status, fmt.Errorf("the upstream's staleness of %v is out of range", staleness)
	}
	if slices.Contains(status.Sources, r.id) {
		return status, errUpstreamIsBelow
	}
	if own := r.config.GetClusterID(); own != "" && status.ClusterID != own {
		return status, fmt.Errorf("the upstream belongs to cluster %s, but this follower to cluster %s; to change "+
			"clusters, empty the data directory", status.ClusterID, own)
	}
	return status, nil
}
