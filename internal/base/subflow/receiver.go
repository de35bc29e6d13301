package subflow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

const (
	// windowSize bounds the segments that wait for an earlier one. A connection with a later segment waits. That cannot
	// deadlock: each connection carries rising numbers, so the one with the next segment never waits.
	windowSize = 512
	// A segment is overdue once a later one has waited for overdueDelay and two round trips.
	overdueDelay, overdueCheckInterval = 200 * time.Millisecond, 20 * time.Millisecond
	// maxRepairCount bounds the concurrent requests for overdue segments, and so the duplicates on a narrow link.
	maxRepairCount, repairTimeout = 4, time.Second
	// maxAttemptCount lets a subflow try several of the nodes behind a load balancer.
	maxAttemptCount = 4
)

// Dialer sends request on another connection, and returns the response. Its error wraps ErrRefused if the Sender has
// certainly put no segment into that connection.
type Dialer func(ctx context.Context, request Request) (io.ReadCloser, error)

// Receiver is the reading end of a stream. It is not safe for concurrent use.
type Receiver struct {
	primary io.ReadCloser
	dial    Dialer
	// ctx ends with the first error of a connection.
	ctx    context.Context
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup
	// subflowCount counts the tasks that open or read a subflow.
	subflowCount atomic.Int64
	// isInvited is set once tasks read the connections. Until then Read does, so nothing is read ahead.
	isInvited bool
	unread    []byte

	// mutex guards the fields below, and changed signals any change of them or of ctx.
	mutex   sync.Mutex
	changed sync.Cond
	// pending holds segments from nextNumber on. endNumber is the count of all segments, once that is known.
	pending               map[uint64]pendingSegment
	nextNumber, endNumber uint64
}

type pendingSegment struct {
	payload    []byte
	receivedAt time.Time
}

// NewReceiver returns a Receiver that closes primary in its Close.
func NewReceiver(ctx context.Context, primary io.ReadCloser, dial Dialer) *Receiver {
	r := &Receiver{primary: primary, dial: dial, pending: map[uint64]pendingSegment{}, endNumber: math.MaxUint64}
	r.changed.L = &r.mutex
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(r.ctx, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.changed.Broadcast()
	})
	return r
}

// Read returns the stream in order, and io.EOF only after all of it.
func (r *Receiver) Read(buffer []byte) (count int, err error) {
	for len(r.unread) == 0 {
		if !r.isInvited && r.endNumber == math.MaxUint64 {
			r.unread, err = r.readPrimary()
		} else {
			r.unread, err = r.waitForSegment()
		}
		if err != nil {
			return 0, err
		}
	}
	count = copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// Close closes all connections.
func (r *Receiver) Close() error {
	r.cancel(nil)
	err := r.primary.Close()
	r.tasks.Wait()
	return err
}

// readPrimary takes one record before the invitation.
func (r *Receiver) readPrimary() (payload []byte, _ error) {
	read, err := readRecord(r.primary)
	switch {
	case errors.Is(err, io.EOF):
		return nil, io.ErrUnexpectedEOF
	case err != nil:
		return nil, err
	case read.kind == kindInvitation:
		r.acceptFirstInvitation(read)
	case read.number != r.nextNumber:
		return nil, fmt.Errorf("a record has the number %d, expected %d", read.number, r.nextNumber)
	case read.kind == kindEnd:
		r.endNumber = read.number
	default:
		r.nextNumber++
		return read.payload, nil
	}
	return nil, nil
}

func (r *Receiver) waitForSegment() (payload []byte, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for ; r.nextNumber < r.endNumber; r.changed.Wait() {
		if segment, found := r.pending[r.nextNumber]; found {
			delete(r.pending, r.nextNumber)
			r.nextNumber++
			r.changed.Broadcast()
			return segment.payload, nil
		} else if r.ctx.Err() != nil {
			return nil, context.Cause(r.ctx)
		}
	}
	return nil, io.EOF
}

func (r *Receiver) acceptFirstInvitation(invitation record) {
	r.isInvited = true
	r.tasks.Go(func() {
		if hasEnded, err := r.copyRecords(r.primary); err != nil {
			r.cancel(err)
		} else if !hasEnded {
			r.cancel(io.ErrUnexpectedEOF)
		}
	})
	r.openSubflows(invitation)
	roundTrip := time.Duration(min(invitation.number, uint64(time.Minute)))
	r.tasks.Go(func() { r.repairGaps(string(invitation.payload[1:]), overdueDelay+2*roundTrip) })
}

func (r *Receiver) openSubflows(invitation record) {
	streamID := string(invitation.payload[1:])
	for range invitation.payload[0] {
		if r.subflowCount.Add(1) > 2*maxSubflowCount { // Retired subflows may still be read.
			r.subflowCount.Add(-1)
			return
		}
		r.tasks.Go(func() {
			defer r.subflowCount.Add(-1)
			err := ErrRefused
			for attempt := 0; attempt < maxAttemptCount && errors.Is(err, ErrRefused); attempt++ {
				err = r.copyResponse(r.ctx, Request{StreamID: streamID})
			}
			if err != nil && !errors.Is(err, ErrRefused) {
				r.cancel(fmt.Errorf("read a subflow: %w", err)) // The segments in that connection are lost.
			}
		})
	}
}

func (r *Receiver) copyResponse(ctx context.Context, request Request) error {
	response, err := r.dial(ctx, request)
	if err != nil {
		return err
	}
	defer response.Close()
	_, err = r.copyRecords(response)
	return err
}

// copyRecords reads input to its end, and reports whether it had the end of the stream.
func (r *Receiver) copyRecords(input io.Reader) (hasEnded bool, _ error) {
	for r.ctx.Err() == nil {
		read, err := readRecord(input)
		if errors.Is(err, io.EOF) || err != nil && hasEnded {
			break
		} else if err != nil {
			return false, err
		}
		hasEnded = read.kind == kindEnd
		if read.kind == kindInvitation {
			r.openSubflows(read)
		} else {
			r.addRecord(read)
		}
	}
	return hasEnded, nil
}

func (r *Receiver) addRecord(read record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.changed.Broadcast()
	if read.kind == kindEnd {
		r.endNumber = read.number
		return
	}
	for read.number >= r.nextNumber+windowSize && r.ctx.Err() == nil {
		r.changed.Wait()
	}
	_, isDuplicate := r.pending[read.number]
	if !isDuplicate && read.number >= r.nextNumber && read.kind == kindSegment {
		r.pending[read.number] = pendingSegment{read.payload, time.Now()}
	}
}

// repairGaps asks for each overdue segment once in each delay, until the Receiver ends.
func (r *Receiver) repairGaps(streamID string, delay time.Duration) {
	requestTimes, slots := map[uint64]time.Time{}, make(chan struct{}, maxRepairCount)
	for syncutil.Sleep(r.ctx, overdueCheckInterval) {
		now := time.Now()
		for number, requestedAt := range requestTimes {
			if now.Sub(requestedAt) >= delay {
				delete(requestTimes, number)
			}
		}
		for _, number := range r.listGaps(now.Add(-delay)) {
			if _, isRequested := requestTimes[number]; isRequested || len(slots) == cap(slots) {
				continue
			}
			requestTimes[number] = now
			slots <- struct{}{}
			r.tasks.Go(func() {
				defer func() { <-slots }()
				ctx, cancel := context.WithTimeout(r.ctx, repairTimeout+delay)
				defer cancel()
				_ = r.copyResponse(ctx, Request{StreamID: streamID, Segment: &number}) // The original is on its way.
			})
		}
	}
}

// listGaps returns the first of the missing segments that a later one had overtaken by overtakenAt.
func (r *Receiver) listGaps(overtakenAt time.Time) (numbers []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var endNumber uint64
	for number, segment := range r.pending {
		if segment.receivedAt.Before(overtakenAt) {
			endNumber = max(endNumber, number)
		}
	}
	for number := r.nextNumber; number < endNumber && len(numbers) < 2*maxRepairCount; number++ {
		if _, found := r.pending[number]; !found {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
