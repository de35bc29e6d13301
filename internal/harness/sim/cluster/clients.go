package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// keyCount is small, so that conditions and staged transactions conflict.
	keyCount      = 10
	maxTimeToLive = 2 * time.Second
	// minStagedSize is above what the sequencer logs inline.
	minStagedSize = 100 << 10
	maxRetryDelay = time.Second
)

type clientState struct {
	// writes is keyed by Request.Message, which is unique and equals any Request.ID.
	writes map[string]*write
	// timesToLive is keyed by the ElapsedDeadline that a leader has computed.
	timesToLive map[int64]timeToLive
	// lastAcknowledged is the highest sequence of an acknowledged write in the current history.
	lastAcknowledged uint64
	isStopped        bool
	// startCount ends the requests of an earlier startClients.
	startCount int
}

// write is one request with all of its attempts.
type write struct {
	request txn.Request
	// minIndex was committed before the first attempt.
	minIndex uint64
	// unrefusedCount counts the attempts that have no definite refusal.
	unrefusedCount int
	// sequence is the last block that committed it, or 0. It omits a block that only a branch has applied.
	sequence uint64
}

func (s *simulation) startClients() {
	s.clients.isStopped = false
	s.clients.startCount++
	startCount := s.clients.startCount
	maxInterval := drawElement(s, 40*time.Millisecond, 120*time.Millisecond, time.Second)
	var sendRequest func()
	sendRequest = func() {
		if s.clients.isStopped || s.clients.startCount != startCount {
			return
		}
		if entry := drawElement(s, s.nodes...).running; entry != nil {
			entry.scheduleAfter(0, entry.startWrites)
		}
		if entry := drawElement(s, s.voters...).running; entry != nil {
			entry.scheduleAfter(0, entry.voter.startRead)
		}
		s.ScheduleAfter(s.drawDuration(maxInterval), sendRequest)
	}
	sendRequest()
}

// startWrites builds one or more requests from what the node's store holds now.
func (p *process) startWrites() {
	name := fmt.Sprint("write-", len(p.clients.writes))
	w := &write{
		request:  txn.Request{Token: adminSecret, Message: name, Ops: p.drawOps(name)},
		minIndex: p.history.getHead().Index,
	}
	if p.drawChance(4) { // The expires_at may have passed. The other put makes the request modify the state even then.
		expiresAt := p.readTrueTime() + int64(p.drawDuration(maxTimeToLive)-maxTimeToLive/8)
		w.request.Ops = append(w.request.Ops, kv.Op{Key: p.drawKey(), Value: []byte(name)},
			kv.Op{Key: p.drawKey(), Value: []byte(name), ExpiresAt: expiresAt})
	}
	if p.drawChance(2) {
		key := p.drawKey()
		item, _ := p.getState().GetItem(kv.User, key)
		w.request.Conditions = []txn.Condition{txn.RequireModIndex(kv.User, key, item.ModIndex)}
		if p.drawChance(3) {
			w.request.ElseOps = p.drawOps(name + "-else")
		}
	}
	retryCount := 0
	if !p.drawChance(4) {
		w.request.ID, retryCount = name, p.random.IntN(5)
	}
	p.clients.writes[name] = w
	p.sendAttempt(w, retryCount)
	if p.drawChance(4) {
		p.startWrites()
	}
}

func (s *simulation) drawKey() []byte {
	return fmt.Append(nil, "key-", s.random.IntN(1+s.random.IntN(keyCount)))
}

func (s *simulation) drawOps(name string) []kv.Op {
	ops := make([]kv.Op, 1+s.random.IntN(3))
	for i := range ops {
		op := kv.Op{Kind: kv.Put, Key: s.drawKey(), Value: []byte(name)}
		switch percentile := s.random.IntN(100); {
		case percentile < 12:
			op = kv.Op{Kind: kv.Delete, Key: op.Key}
		case percentile < 15:
			op = kv.Op{Kind: kv.DeleteRange, Key: op.Key, End: kv.PrefixRange(kv.PrefixRange(op.Key).End).End}
		case percentile < 30:
			op.TTL = 1 + s.drawDuration(maxTimeToLive)
		case percentile < 32, percentile >= 90 && i > 0 && s.settings.ForcedAttachmentSize > 0:
			op.Value = bytes.Repeat(op.Value, (minStagedSize+s.random.IntN(2*minStagedSize))/len(name))
		case percentile < 35: // Incompressible, so that the block has several shards.
			for range s.random.IntN(8 << 10) {
				op.Value = append(op.Value, byte(s.random.Uint32()))
			}
		}
		ops[i] = op
	}
	return ops
}

// sendAttempt forwards w to the leader that this node knows. A retry enters at
// another node, and may overlap the attempt that timed out.
func (p *process) sendAttempt(w *write, retryCount int) {
	finish := func(reply sequencer.Reply) {
		p.checkReply(w, reply)
		if retryCount > 0 && (reply.Err != nil || p.drawChance(10)) {
			p.ScheduleAfter(p.drawDuration(maxRetryDelay)>>p.random.IntN(8), func() {
				if entry := drawElement(p.simulation, p.nodes...).running; entry != nil {
					entry.scheduleAfter(0, func() { entry.sendAttempt(w, retryCount-1) })
				}
			})
		}
	}
	w.unrefusedCount++
	leaderName := p.getHeadCommit().leaderName
	if p.voter != nil {
		leaderName = p.voter.core.Status().Leader.Name
	}
	if leaderName == "" {
		finish(sequencer.Reply{Err: sequencer.ErrNotLeader})
		return
	}
	timeout := drawElement(p.simulation, 50*time.Millisecond, time.Second, unreachableTimeout, unreachableTimeout)
	sendCall(p, p.nodesByName[leaderName], timeout, sequencer.Reply{Err: errNoResponse},
		func(leader *process, respond func(sequencer.Reply)) { leader.voter.submitWrite(&w.request, respond) }, finish)
}

var errNoResponse = errcode.New(errcode.OutcomeUnknown, "the leader did not respond")

// checkReply compares what a client is told with the history.
func (s *simulation) checkReply(w *write, reply sequencer.Reply) {
	name, code := w.request.Message, errcode.Of(reply.Err)
	switch {
	case reply.Err == nil:
		s.countEvent("writes acknowledged")
		s.checkResult(w, reply.Result)
	case code == errcode.OutcomeUnknown:
		s.countEvent("writes with an unknown outcome")
	case code == errcode.Overloaded || errors.Is(reply.Err, sequencer.ErrNotLeader) ||
		code == errcode.HistoryMismatch && len(w.request.Conditions) > 0 &&
			s.keptLostIndexes[w.request.Conditions[0].Number]:
		s.countEvent("writes refused")
		w.unrefusedCount--
		if w.unrefusedCount == 0 && w.sequence != 0 {
			s.failCheck(checkRefusedWrites, "%s is in block %d, but every attempt was refused", name, w.sequence)
		}
	default:
		s.failCheck(checkResults, "%s is valid, but failed: %v", name, reply.Err)
	}
}

func (s *simulation) checkResult(w *write, result txn.Result) {
	name := w.request.Message
	answering := s.findAnsweringHistory(w, result)
	logged := answering.loggedWrites[w]
	switch expected := (txn.Result{
		Index: logged.record.Index, Modified: logged.record.Modifies, ConditionFailed: logged.record.ConditionFailed,
	}); {
	case logged.sequence != 0 && result != expected:
		s.failCheck(checkResults, "%s returned %+v, but block %d records %+v", name, result, logged.sequence, expected)
	case logged.sequence != 0:
		if answering == s.history {
			s.clients.lastAcknowledged = max(s.clients.lastAcknowledged, logged.sequence)
		}
	case result.Modified || w.request.ID != "" || result.Index > answering.getHead().Index:
		s.failCheck(checkDurability, "%s returned %+v, but is not committed", name, result)
	default: // A request that has no ID and changes nothing is not logged.
		ops, conditionFailed := evaluateRequest(&w.request, answering.modelsByIndex[result.Index])
		if result.Index < w.minIndex || len(ops) > 0 || conditionFailed != result.ConditionFailed {
			s.failCheck(checkResults,
				"%s started at index %d and returned %+v, which the state at that index contradicts", name, w.minIndex,
				result)
		}
	}
}

// findAnsweringHistory returns the history that has the index of result, or a later one that has
// inherited that result from a block which the former did not commit. A reply may outlast its history.
func (s *simulation) findAnsweringHistory(w *write, result txn.Result) *history {
	for _, h := range slices.Backward(s.histories) {
		logged := h.loggedWrites[w]
		if result.Index >= h.commits[h.genesisSequence].state.Position().Index ||
			logged.sequence != 0 && logged.record.Index == result.Index &&
				logged.record.ConditionFailed == result.ConditionFailed {
			return h
		}
	}
	return s.histories[0]
}
