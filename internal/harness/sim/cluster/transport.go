package cluster

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/wire"
)

// The first byte of a datagram.
const (
	channelGossip byte = iota
	// channelInformedGossip is channelGossip from a sender with readinessState.isInformed.
	channelInformedGossip
	channelRaft
	channelMessage
)

const (
	// unreachableTimeout is when the transport stops retransmitting.
	unreachableTimeout   = 5 * time.Second
	retransmissionMargin = 20 * time.Millisecond
)

type transportState struct {
	// messages holds the messages that have neither arrived nor timed out.
	messages map[uint64]*message
	lastID   uint64
	buffer   []byte
}

// message models a reliable message. Its ID crosses the network as a datagram
// that is retransmitted until one copy arrives, so every network fault affects it.
type message struct {
	// recipient is the process whose session carries the message. It is nil while
	// no process has run on the destination since the message was sent.
	recipient *process
	deliver   func(recipient *process)
	// A message is settled once it has arrived or timed out, and finished once
	// every earlier one on its ordered channel is too.
	hasArrived, isSettled, isFinished bool
	previous, next                    *message
}

func (p *process) sendDatagram(to netip.AddrPort, channel byte, payload []byte) {
	address := to.Addr().As4()
	header := append(wire.AppendUvarints(p.transport.buffer[:0], uint64(p.Now()), uint64(p.host.Index)), address[:]...)
	p.transport.buffer = append(append(header, channel), payload...)
	_, _ = p.digest.Write(p.transport.buffer) // It never fails.
	p.host.Send(to, p.transport.buffer[len(header):])
}

func (p *process) receiveDatagram(from *simnet.Host, datagram []byte) {
	if p.Now() < p.faults.replayUntil && p.drawChance(20) {
		p.ScheduleAfter(p.drawDuration(maxReplayDelay), func() { from.Send(p.info.Address, datagram) })
	}
	switch channel, payload := datagram[0], datagram[1:]; channel {
	case channelRaft:
		p.voter.receivePayload(p.peers[from.Index].Name, payload)
	case channelMessage:
		p.settleMessage(binary.LittleEndian.Uint64(payload), p)
	default:
		p.readiness.isInformed = p.readiness.isInformed || channel == channelInformedGossip
		p.gossip.HandleDatagram(p.readClock(), p.peers[from.Index], payload)
		p.dispatchGossip()
	}
	p.checkReads()
}

// sendMessage calls deliver at most once, on the process of to.
func (p *process) sendMessage(to *node, deliver func(recipient *process)) *message {
	p.transport.lastID++
	id, sent, deadline := p.transport.lastID, &message{deliver: deliver}, p.Now()+unreachableTimeout
	p.transport.messages[id] = sent
	var transmitMessage func()
	transmitMessage = func() {
		if sent.isSettled || p.Now() >= deadline {
			p.settleMessage(id, nil)
			return
		}
		if sent.recipient == nil {
			sent.recipient = to.running
		}
		p.sendDatagram(to.info.Address, channelMessage, binary.LittleEndian.AppendUint64(nil, id))
		p.scheduleAfter(simnet.RoundTrip(p.host.Region, to.host.Region)+retransmissionMargin, transmitMessage)
	}
	transmitMessage()
	return sent
}

func (p *process) sendOrderedMessage(to *node, deliver func(recipient *process)) {
	sent := p.sendMessage(to, deliver)
	if previous := p.lastOrdered[to]; previous != nil && !previous.isFinished {
		sent.previous, previous.next = previous, sent
	}
	p.lastOrdered[to] = sent
}

// settleMessage records an arrival at receiver, or a timeout if receiver is nil.
func (s *simulation) settleMessage(id uint64, receiver *process) {
	settled := s.transport.messages[id]
	if settled == nil {
		return
	}
	delete(s.transport.messages, id)
	if settled.recipient == nil {
		settled.recipient = receiver
	}
	settled.isSettled, settled.hasArrived = true, receiver != nil && receiver == settled.recipient
	for m := settled; m != nil && m.isSettled && (m.previous == nil || m.previous.isFinished); m = m.next {
		m.isFinished, m.previous = true, nil
		if recipient, deliver := m.recipient, m.deliver; m.hasArrived {
			recipient.scheduleAfter(0, func() { deliver(recipient) })
		}
	}
}

// sendCall runs handle at most once on the process of to. It calls finish exactly
// once, unless the caller crashes: with the response, or with failure after
// timeout or a call of cancel.
func sendCall[T any](
	caller *process, to *node, timeout time.Duration, failure T, handle func(callee *process, respond func(T)),
	finish func(T),
) (cancel func()) {
	isFinished := false
	finishOnce := func(response T) {
		if !isFinished {
			isFinished = true
			finish(response)
		}
	}
	caller.sendMessage(to, func(callee *process) {
		handle(callee, func(response T) {
			callee.sendMessage(caller.node, func(*process) { finishOnce(response) }).recipient = caller
		})
	})
	failCall := func() { finishOnce(failure) }
	caller.scheduleAfter(timeout, failCall)
	return func() { caller.scheduleAfter(0, failCall) }
}
