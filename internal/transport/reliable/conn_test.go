package reliable

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
)

const testBudgetSize = 500_000

// testPeer is a Conn and its Handler.
type testPeer struct {
	*Conn
	received []Incoming
}

func newTestPeer(budget *Budget) *testPeer {
	p := &testPeer{}
	p.Conn = NewConn(&Path{}, budget, &Uplink{}, &Downlink{}, p)
	return p
}

func (p *testPeer) MaxSize(Header) int { return testBudgetSize }

func (p *testPeer) Deliver(message Incoming) error {
	p.received = append(p.received, message)
	return nil
}

func (p *testPeer) pollFrames(now time.Duration) ([][]byte, error) {
	if err := p.Advance(now); err != nil {
		return nil, err
	}
	var frames [][]byte
	for frame, _ := p.Poll(nil, now); frame != nil; frame, _ = p.Poll(nil, now) {
		frames = append(frames, frame)
	}
	return frames, nil
}

// forwardFrames shuffles the due frames of from and loses a tenth of them.
func forwardFrames(t *testing.T, from, to *testPeer, random *rand.Rand, now time.Duration) {
	t.Helper()
	if now < from.Deadline() {
		return
	}
	frames, err := from.pollFrames(now)
	if from.Deadline() <= now {
		t.Fatalf("deadline %v is still due at %v, so the caller would spin", from.Deadline(), now)
	}
	for _, index := range random.Perm(len(frames)) {
		if random.IntN(10) > 0 {
			err = errors.Join(err, to.Receive(frames[index], now))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}

func checkBudgetIsUnused(t *testing.T, budget *Budget) {
	t.Helper()
	for i := range budget.classes {
		class, expected := &budget.classes[i], NewBudget(testBudgetSize).classes[i].available
		if class.available != expected || len(class.waiting) > 0 || budget.decodingSize.Load() != 0 {
			t.Errorf("class %d has %d bytes available, %d waiters and %d decoding bytes, expected %d, 0 and 0",
				i, class.available, len(class.waiting), budget.decodingSize.Load(), expected)
		}
	}
}

func TestTransfersOfManyPeersShareBudget(t *testing.T) {
	const peerCount, size = 6, testBudgetSize * 2 / 5
	random, budget := rand.New(rand.NewPCG(1, 2)), NewBudget(testBudgetSize)
	var senders, receivers [peerCount]*testPeer
	var cancelled [peerCount]*Outgoing
	for i := range peerCount {
		senders[i], receivers[i] = newTestPeer(NewBudget(0)), newTestPeer(budget)
		payload := bytes.Repeat([]byte{byte(i)}, size)
		cancelled[i] = &Outgoing{Header: Header{Kind: KindRequest}, Payload: payload}
		err := errors.Join(senders[i].Send(cancelled[i]),
			senders[i].Send(&Outgoing{Payload: payload, IsBackground: i%2 == 0}))
		if err != nil {
			t.Fatal(err)
		}
	}
	deliveredCount := 0
	for now := time.Millisecond; now <= 10*time.Second; now += time.Millisecond {
		heldSize := 0
		for i, receiver := range receivers {
			if now == time.Duration(i+1)*time.Millisecond {
				senders[i].Cancel(cancelled[i])
			}
			forwardFrames(t, senders[i], receiver, random, now)
			forwardFrames(t, receiver, senders[i], random, now)
			// Messages are consumed once a second.
			for now%time.Second == 0 && len(receiver.received) > 0 {
				message := popFront(&receiver.received)
				if message.Kind != KindMessage || bytes.Count(message.TakePayload(), []byte{byte(i)}) != size {
					t.Errorf("peer %d delivered a cancelled or corrupt message", i)
				}
				message.Reservation.Release()
				heldSize += message.Size
				deliveredCount++
			}
		}
		if heldSize > testBudgetSize {
			t.Errorf("receivers held %d bytes, expected at most %d", heldSize, testBudgetSize)
		}
	}
	for i := range peerCount {
		if deliveredCount != peerCount || senders[i].Deadline() != Never || receivers[i].Deadline() != Never ||
			senders[i].large.queuedSize+senders[i].bulk.queuedSize != 0 {
			t.Errorf("peer %d is not idle after %d of %d deliveries", i, deliveredCount, peerCount)
		}
	}
	checkBudgetIsUnused(t, budget)
}

func TestCancelledBulkResponseLeavesNoOpenGroup(t *testing.T) {
	for _, payload := range [][]byte{{allowsDrop}, nil} { // An earlier release sends no payload.
		random, budget := rand.New(rand.NewPCG(1, 2)), NewBudget(testBudgetSize)
		source, receiver := newTestPeer(NewBudget(0)), newTestPeer(budget)
		header := Header{Kind: KindResponse, ID: 7}
		response := &Outgoing{Header: header, Payload: make([]byte, 400_000), IsBackground: true}
		if err := source.Send(response); err != nil {
			t.Fatal(err)
		}
		var sizeAtCancel uint64
		for now := time.Millisecond; now <= 5*time.Second; now += time.Millisecond {
			if now == 10*time.Millisecond {
				receiver.SendControl(Header{Kind: KindCancel, ID: header.ID}, payload)
				sizeAtCancel = source.uplink.GetBackgroundSize()
			}
			forwardFrames(t, receiver, source, random, now)
			forwardFrames(t, source, receiver, random, now)
		}
		laterSize := source.uplink.GetBackgroundSize() - sizeAtCancel
		if isDropped := laterSize < fragmentSize/2; isDropped != (payload != nil) {
			t.Errorf("%d bytes have followed a cancel with the payload %v", laterSize, payload)
		}
		if source.Deadline() != Never || source.bulk.openCount > 0 || len(receiver.seenGroups.missing) > 0 {
			t.Errorf("the peers are not idle after a cancel with the payload %v", payload)
		}
		checkBudgetIsUnused(t, budget)
	}
}

func buildShardFrame(number uint64, records ...record) []byte {
	var data []byte
	for _, r := range records {
		data = appendRecord(data, &r)
	}
	return append(appendShardHeader(nil, classForeground, shardHeader{number, number, len(data), 1, 0}), data...)
}

// lastFragment is the one-byte end of a transfer.
var lastFragment = record{
	Header: Header{Kind: kindFragment, ID: 1}, payload: []byte{1}, size: fragmentSize + 1, index: 1,
}

func TestStalledTransferFailsConn(t *testing.T) {
	p := newTestPeer(NewBudget(testBudgetSize))
	if err := errors.Join(p.Receive(buildShardFrame(0, lastFragment), 0), p.Advance(transferStallTimeout)); err != nil {
		t.Fatal(err)
	}
	if err := p.Advance(transferStallTimeout + time.Second); !errors.Is(err, ErrUnreachable) {
		t.Errorf("error = %v, expected ErrUnreachable", err)
	}
}

// FuzzReceive checks that no sequence of frames causes a panic or leaks budget.
func FuzzReceive(f *testing.F) {
	ack := acknowledgement{}
	ack.received.Add(3)
	for kind := range kindKeepalive + 1 {
		frames := wire.AppendBytes(nil, buildShardFrame(1, lastFragment))
		frames = wire.AppendBytes(frames, appendAck(nil, classForeground, &ack))
		f.Add(wire.AppendBytes(frames, buildShardFrame(0, record{Header: Header{Kind: kind, ID: 1}})))
	}
	payload := make([]byte, 3*baseShardSize)
	f.Fuzz(func(t *testing.T, frames []byte) {
		budget := NewBudget(testBudgetSize)
		p, header := newTestPeer(budget), Header{Kind: KindResponse, ID: 1}
		err := errors.Join(p.Send(&Outgoing{Header: header, Payload: payload, IsBackground: true}),
			p.Send(&Outgoing{Payload: payload}))
		for reader, now := wire.NewReader(frames),
			time.Duration(0); reader.Len() > 0 && err == nil; now += 20 * time.Millisecond {
			if _, err = p.pollFrames(now); err == nil {
				err = p.Receive(reader.Bytes(), now)
			}
		}
		p.Close()
		for _, message := range p.received {
			message.Reservation.Release()
		}
		checkBudgetIsUnused(t, budget)
	})
}
