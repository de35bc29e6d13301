package follower

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/store"
)

// A follower on its upstream's LAN copies checkpoints; see store.CheckpointSource. The response of MethodCheckpoint is
// a FrameUnavailable if the follower should ask again. Otherwise it is a FrameResult with the manifest, and then the
// bytes of the new chunks without frames, since the manifest has their sizes.

const (
	// maxCopyRoundTrip is also the upstream's bound for a follower that is not behind its uplink.
	maxCopyRoundTrip = 2 * time.Millisecond
	// All followers want a checkpoint in the same second. These bounds leave the live streams their share of a LAN of
	// 1 Gbit/s, and take about a tenth of a core. The others ask again, so a copy that starts also ends soon.
	maxConcurrentCopies = 4
	copyBytesPerSecond  = 64 << 20
	copyPieceSize       = 128 << 10
	// copyBudgetSize bytes in each copyBudgetPeriod cost the upstream about 0.04 cores, however many followers it has.
	// Those that ask after that compute the checkpoint.
	copyBudgetSize, copyBudgetPeriod = 1 << 30, time.Minute
)

// CheckpointRequest is the request of MethodCheckpoint.
type CheckpointRequest struct {
	store.CopyRequest
	// UpstreamName is the node that is known to be near. A load balancer may lead to another.
	UpstreamName string `json:"upstream_name"`
}

// copyLimits belongs to a Source.
type copyLimits struct {
	activeCount atomic.Int32
	// limiter delays bytes, and reserveBudget refuses whole copies.
	limiter *rate.Limiter
	// mutex guards the rest. reservations has those of the last copyBudgetPeriod, oldest first.
	mutex         sync.Mutex
	reservations  []copyReservation
	remainingSize int64
}

type copyReservation struct {
	expiresAt time.Time
	size      int64
}

func newCopyLimits() *copyLimits {
	return &copyLimits{limiter: rate.NewLimiter(copyBytesPerSecond, copyPieceSize), remainingSize: copyBudgetSize}
}

// reserveBudget reports whether size more bytes fit the budget of the period that ends at now. A token bucket would
// allow twice as many in one period: its content, and its refill.
func (l *copyLimits) reserveBudget(now time.Time, size int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.reservations) > 0 && !now.Before(l.reservations[0].expiresAt) {
		l.remainingSize, l.reservations = l.remainingSize+l.reservations[0].size, l.reservations[1:]
	}
	if size > l.remainingSize {
		return false
	}
	l.remainingSize -= size
	l.reservations = append(l.reservations, copyReservation{expiresAt: now.Add(copyBudgetPeriod), size: size})
	return true
}

// ServeCheckpoint answers MethodCheckpoint.
func (s *Source) ServeCheckpoint(ctx context.Context, request CheckpointRequest, output io.Writer) error {
	finish, err := s.startResponse()
	defer finish()
	if err != nil {
		return err
	} else if request.UpstreamName != s.config.Name {
		return errcode.New(errcode.NotFound, "this node is %s, not %.80q", s.config.Name, request.UpstreamName)
	}
	defer s.copies.activeCount.Add(-1)
	if s.copies.activeCount.Add(1) > maxConcurrentCopies {
		return WriteFrame(output, FrameUnavailable, nil)
	}
	manifest, chunks, err := s.config.Store.PlanCopy(request.CopyRequest)
	if errors.Is(err, store.ErrCopyNotReady) {
		return WriteFrame(output, FrameUnavailable, nil)
	} else if err != nil {
		return errcode.New(errcode.NotFound, "%v", err)
	}
	if size := (&store.Manifest{Chunks: chunks}).Size(); !s.copies.reserveBudget(time.Now(), size) {
		return errcode.New(errcode.Overloaded, "%d more bytes of checkpoints exceed the budget of %d in %v", size,
			copyBudgetSize, copyBudgetPeriod)
	}
	ctx, cancel := context.WithTimeout(ctx, store.CopyTimeout)
	defer cancel()
	if err := WriteFrame(output, FrameResult, manifest.Encode()); err != nil {
		return err
	}
	// This has the usual priority. On a busy host, threads of a lower one would hold all of the runtime's processors.
	return s.sendChunkBytes(ctx, chunks, output)
}

// sendChunkBytes may fail within a chunk. The follower then takes the error frame for its bytes, which fail the hash.
func (s *Source) sendChunkBytes(ctx context.Context, chunks []store.ChunkInfo, output io.Writer) error {
	buffer := make([]byte, copyPieceSize)
	for _, info := range chunks {
		file, err := s.config.Store.OpenChunk(info.Hash)
		if err != nil {
			return err
		}
		for remainingSize := info.Size; remainingSize > 0 && err == nil; remainingSize -= len(buffer) {
			piece := buffer[:min(remainingSize, len(buffer))]
			if _, err = io.ReadFull(file, piece); err == nil {
				err = s.copies.limiter.WaitN(ctx, len(piece))
			}
			if err == nil {
				_, err = output.Write(piece)
				s.sentBytes.Add(uint64(len(piece)))
			}
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// CanCopy implements store.CheckpointSource.
func (r *Runner) CanCopy() bool {
	to, _ := r.findLocalUpstream()
	return to != nil
}

// findLocalUpstream returns the current upstream and its name if it is on the follower's LAN, and otherwise nil.
//
// That needs two facts. Its address is in a subnet of this host, since a link to another zone may be fast and still
// narrow or metered. And the node has answered a poll in maxCopyRoundTrip, since a tunnel or a proxy may have a local
// address. A busy host makes most polls slower, so any one of them counts.
func (r *Runner) findLocalUpstream() (to *endpoint, name string) {
	r.mutex.Lock()
	if r.session != nil {
		current := r.core.findUpstream(r.session.endpoint.ID)
		if current != nil && current.nearName != "" &&
			(current.status == nil || current.status.Name == current.nearName) {
			to, name = r.session.endpoint, current.nearName
		}
	}
	r.mutex.Unlock()
	if to == nil {
		return nil, ""
	}
	if proxy, err := r.config.Proxy(&http.Request{URL: to.base}); proxy != nil || err != nil {
		return nil, ""
	}
	address := net.IP(to.address.AsSlice())
	if !to.address.IsValid() {
		address = net.ParseIP(to.base.Hostname())
	}
	if subnets, _ := net.InterfaceAddrs(); !containsAddress(subnets, address) { // After an error there are none.
		return nil, ""
	}
	return to, name
}

func containsAddress(subnets []net.Addr, address net.IP) bool {
	return slices.ContainsFunc(subnets, func(subnet net.Addr) bool {
		network, isIP := subnet.(*net.IPNet)
		return isIP && network.Contains(address)
	})
}

// OpenCopy implements store.CheckpointSource.
func (r *Runner) OpenCopy(ctx context.Context, request store.CopyRequest) ([]byte, io.ReadCloser, error) {
	to, name := r.findLocalUpstream()
	if to == nil {
		return nil, nil, errNoUpstream
	}
	encoded, _ := json.Marshal(CheckpointRequest{CopyRequest: request, UpstreamName: name}) // It has plain fields only.
	body, err := r.sendRequest(ctx, to, MethodCheckpoint, encoded, 0)
	if err != nil {
		return nil, nil, err
	}
	response := copyResponse{ReadCloser: body, runner: r}
	frame, err := ReadFrame(response)
	if err == nil && frame.Kind == FrameResult {
		return frame.Payload, response, nil
	}
	if err == nil && frame.Kind == FrameUnavailable {
		err = store.ErrCopyNotReady
		_, _ = io.CopyN(io.Discard, body, maxErrorSize) // Only a connection that was read to its end is used again.
	}
	_ = body.Close() // Nothing was written.
	return nil, nil, cmp.Or(err, fmt.Errorf("the response is a frame of kind %d, expected %d", frame.Kind, FrameResult))
}

// copyResponse counts its bytes apart from those of the stream, whose count tells the Core that the stream is alive.
type copyResponse struct {
	io.ReadCloser
	runner *Runner
}

func (c copyResponse) Read(buffer []byte) (int, error) {
	if c.runner.isIsolated.Load() {
		return 0, errIsolated
	}
	count, err := c.ReadCloser.Read(buffer)
	c.runner.copiedBytes.Add(uint64(count))
	return count, err
}
