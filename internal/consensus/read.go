package consensus

import (
	"cmp"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// confirmInterval is the longest time between two ReadIndex rounds. Each one
	// renews the staleness bound of the whole fleet.
	confirmInterval = 100 * time.Millisecond
	// minReadInterval batches the reads that arrive while a round is in flight.
	minReadInterval = 2 * time.Millisecond
)

type readState struct {
	isRequested bool
	startedAt   time.Duration
	// rounds are unconfirmed, oldest first. minReadInterval and the timeouts that
	// end a leadership bound their number.
	rounds []readRound
}

type readRound struct {
	number    uint64
	startedAt time.Duration
	// commitIndex is at least that of startedAt. It is 0 until a majority has responded.
	commitIndex uint64
	// proposed is the last block before startedAt. A follower may have reported it as
	// committed by then, although commitIndex does not cover it.
	proposed block.Position
	// known is the StoreState.KnownHead of startedAt.
	known block.Position
}

// RequestRead asks for a linearizable position. The first Confirmation whose
// Round is at least round holds it, unless the leadership ends before.
func (c *Core) RequestRead(now time.Duration) (round uint64, err error) {
	c.now = now
	if !c.isLeading() {
		return 0, ErrNotLeader
	}
	c.leader.reads.isRequested = true
	return c.readRound + 1, nil
}

func (c *Core) startReadRound() {
	if !c.isLeading() {
		return
	}
	reads := &c.leader.reads
	elapsed := c.now - reads.startedAt
	if elapsed >= confirmInterval || reads.isRequested && (len(reads.rounds) == 0 || elapsed >= minReadInterval) {
		c.readRound++
		reads.isRequested, reads.startedAt = false, c.now
		reads.rounds = append(
			reads.rounds,
			readRound{number: c.readRound, startedAt: c.now, proposed: c.leader.proposed, known: c.store.KnownHead},
		)
		c.log.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, c.readRound))
	}
}

// recordReadStates lets each answer count for all earlier rounds too. Raft never
// answers those that are in flight when the leader becomes the only member.
func (c *Core) recordReadStates(states []raft.ReadState) {
	if !c.isLeading() {
		return
	}
	rounds := c.leader.reads.rounds
	for _, state := range states {
		number := binary.LittleEndian.Uint64(state.RequestCtx)
		for i := 0; i < len(rounds) && rounds[i].number <= number; i++ {
			rounds[i].commitIndex = cmp.Or(rounds[i].commitIndex, state.Index)
		}
	}
}

func (c *Core) confirmReads() {
	reads := &c.leader.reads
	for len(reads.rounds) > 0 && reads.rounds[0].commitIndex != 0 &&
		reads.rounds[0].commitIndex <= c.log.applied.Index {
		round, position := reads.rounds[0], c.log.applied.Position
		if position.Compare(c.leader.initial) < 0 {
			position = c.leader.initial
		}
		if position.Compare(round.proposed) < 0 {
			return
		}
		reads.rounds = reads.rounds[1:]
		c.emitEvent(Event{Confirmation: &Confirmation{Round: round.number, Position: position, AsOf: round.startedAt}})
	}
}
