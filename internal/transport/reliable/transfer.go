package reliable

import (
	"fmt"
	"slices"
	"time"
)

// A transfer starts without asking, which saves a round trip. A receiver whose
// Budget is exhausted discards it and answers kindPause, later kindResume.

const (
	// transferCheckInterval is how often paused transfers poll their reservation.
	transferCheckInterval = 20 * time.Millisecond
	// transferStallTimeout frees the memory of a peer that is reachable but sends
	// no fragment. At the minimum rate a fragment takes about a second.
	transferStallTimeout = 30 * time.Second
	// maxIncomingTransfers allows for both lanes, and as many again whose
	// kindAbort is delayed.
	maxIncomingTransfers = 4 * maxActiveTransfers
)

func canSendFragment(m *Outgoing) bool { return !m.isPaused && m.remainingSize() > 0 }

func (l *lane) getActiveTransfers() []*Outgoing {
	return l.queue[:min(len(l.queue), maxActiveTransfers)]
}

// packFragment opens a group with the next fragment of one transfer. It
// alternates between the oldest transfer, so that none starves, and the one
// nearest completion, so that a huge one blocks no other.
func (l *lane) packFragment() {
	c := l.sender.conn
	var m *Outgoing
	l.prefersShortest = !l.prefersShortest
	for _, candidate := range l.getActiveTransfers() {
		if canSendFragment(candidate) &&
			(m == nil || l.prefersShortest && candidate.remainingSize() < m.remainingSize()) {
			m = candidate
		}
	}
	if m.transferID == 0 {
		c.lastTransferID++
		m.transferID = c.lastTransferID
	}
	payload := m.Payload[m.offset:][:min(fragmentSize, m.remainingSize())]
	opened := l.openGroup(appendRecord(allocateGroup(len(payload), maxRecordHeaderSize)[:0], &record{
		Header: Header{Kind: kindFragment, ID: m.transferID}, payload: payload,
		message: m.Header, size: len(m.Payload), index: m.offset / fragmentSize, isResumed: m.isResumed,
	}), nil)
	if l == &c.bulk {
		m.groups = append(m.groups, opened)
	}
	m.offset += len(payload)
	m.isSent = m.isSent || m.remainingSize() == 0
}

func (c *Conn) findTransfer(matches func(*Outgoing) bool) *Outgoing {
	for _, l := range []*lane{&c.large, &c.bulk} {
		if index := slices.IndexFunc(l.queue, matches); index >= 0 {
			return l.queue[index]
		}
	}
	return nil
}

func (l *lane) removeTransfer(m *Outgoing) {
	removeElement(&l.queue, m)
	l.queuedSize -= m.queueSize()
}

func (c *Conn) abortTransfer(m *Outgoing) {
	m.lane.removeTransfer(m)
	m.notifyDone()
	if m.transferID != 0 {
		c.SendControl(Header{Kind: kindAbort, ID: m.transferID}, nil)
	}
}

// dropGroups stops the repair of the fragments of an aborted background message. Up to a round trip of data is
// open, and a link that has just narrowed would otherwise be kept full for many seconds by what nobody awaits.
func (c *Conn) dropGroups(m *Outgoing) {
	for _, g := range m.groups {
		if !g.isComplete() {
			g.lane.closeGroup(g)
			c.SendControl(Header{Kind: kindDropGroup, ID: g.number}, nil)
		}
	}
}

// receiveTransferControl handles kindPause, kindResume and kindDone, which may
// arrive in any order.
func (c *Conn) receiveTransferControl(header Header) {
	m := c.findTransfer(func(m *Outgoing) bool { return m.transferID == header.ID })
	switch {
	case m == nil || header.Kind == kindPause && m.isResumed:
	case header.Kind == kindDone:
		m.lane.removeTransfer(m)
		c.markDelivered(m)
	case m.isCancelled:
		c.abortTransfer(m)
	default:
		m.offset, m.isPaused, m.isResumed = 0, header.Kind == kindPause, header.Kind == kindResume
	}
}

// incomingTransfer is a message in reassembly.
type incomingTransfer struct {
	// Incoming.fragments is nil while the transfer is paused.
	Incoming
	missingCount int
	isResumed    bool
}

func (t *incomingTransfer) allocateFragments() {
	t.missingCount = (t.Size + fragmentSize - 1) / fragmentSize
	t.fragments = make([][]byte, t.missingCount)
}

func (c *Conn) receiveFragment(fragment *record, now time.Duration) error {
	if !c.seenTransfers.contains(fragment.ID) {
		if err := c.startTransfer(fragment); err != nil {
			return err
		}
	}
	c.progressedAt = now
	t := c.transfers[fragment.ID]
	if t == nil || t.fragments == nil || t.isResumed != fragment.isResumed {
		return nil
	}
	if fragment.size != t.Size || t.fragments[fragment.index] != nil {
		return fmt.Errorf("fragment %d of transfer %d conflicts with an earlier one", fragment.index, fragment.ID)
	}
	t.fragments[fragment.index], t.groups = fragment.payload, append(t.groups, fragment.group)
	t.missingCount--
	if t.missingCount > 0 {
		return nil
	}
	deleteKey(&c.transfers, fragment.ID)
	// After a response, kindDone only frees the sender's memory.
	if err := c.Send(&Outgoing{
		Header: Header{Kind: kindDone, ID: fragment.ID}, IsDelayTolerant: t.Kind == KindResponse,
	}); err != nil {
		return err
	}
	return c.handler.Deliver(t.Incoming)
}

func (c *Conn) startTransfer(fragment *record) error {
	if limit := c.handler.MaxSize(fragment.message); fragment.size > limit {
		return fmt.Errorf("transfer has %d bytes, expected at most %d", fragment.size, limit)
	}
	if len(c.transfers) >= maxIncomingTransfers {
		return fmt.Errorf("more than %d concurrent transfers", maxIncomingTransfers)
	}
	if err := c.seenTransfers.add(fragment.ID); err != nil {
		return err
	}
	if fragment.message.Kind == KindRequest && fragment.size > c.budget.maxRequestSize {
		c.SendControl(Header{Kind: kindDone, ID: fragment.ID}, nil) // The sender then stops, and awaits the answer.
		return c.handler.Deliver(Incoming{Header: fragment.message, Size: fragment.size, IsDiscarded: true})
	}
	t := &incomingTransfer{Incoming: Incoming{
		Header: fragment.message, Size: fragment.size, Reservation: c.budget.reserveMemory(fragment.size),
	}}
	setKey(&c.transfers, fragment.ID, t)
	if t.Reservation.isGranted.Load() {
		t.allocateFragments()
	} else {
		c.SendControl(Header{Kind: kindPause, ID: fragment.ID}, nil)
	}
	return nil
}

func (c *Conn) receiveAbort(id uint64) error {
	if t := c.transfers[id]; t != nil {
		t.Reservation.Release()
		deleteKey(&c.transfers, id)
	}
	// Fragments may still arrive, and must not start the transfer again.
	return c.seenTransfers.add(id)
}

// advanceTransfers resumes the paused transfers that have obtained memory.
func (c *Conn) advanceTransfers(now time.Duration) error {
	if now-c.transfersCheckedAt < transferCheckInterval {
		return nil
	}
	c.transfersCheckedAt = now
	holdsMemory := false
	for id, t := range c.transfers {
		if t.fragments == nil && t.Reservation.isGranted.Load() {
			t.allocateFragments()
			t.isResumed, c.progressedAt = true, now
			c.SendControl(Header{Kind: kindResume, ID: id}, nil)
		}
		holdsMemory = holdsMemory || t.fragments != nil
	}
	if holdsMemory && now-c.progressedAt > transferStallTimeout {
		return fmt.Errorf("%w: no fragment for %v", ErrUnreachable, transferStallTimeout)
	}
	return nil
}
