package rejoin

import (
	"github.com/hulvane/epilog/internal/harness/sim/installer"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/replication/catchup/receiver"
)

// request is an action in progress.
type request struct {
	receiver.Action
	sender     *node
	isAnswered bool
}

// deliverResult ends the request, unless it has ended.
func (r *request) deliverResult(result receiver.Result) {
	sender := r.sender
	if r.isAnswered || sender.isDead {
		return
	}
	r.isAnswered, result.ID = true, r.ID
	delete(sender.requests, r.ID)
	if result.Outcome == receiver.Succeeded {
		sender.applyAction(r.Action, &result)
	}
	sender.core.HandleResult(sender.simulation.now, result)
	sender.advanceCore()
}

func (r *request) reportUnreachable() {
	r.deliverResult(receiver.Result{Outcome: receiver.Unreachable})
}

func (n *node) startAction(action receiver.Action) {
	s := n.simulation
	if action.Kind == receiver.Cancel {
		s.schedule(0, n.requests[action.ID].reportUnreachable)
		return
	}
	started := &request{Action: action, sender: n}
	n.requests[action.ID] = started
	if action.Kind != receiver.SendRequest {
		s.schedule(0, func() { started.deliverResult(receiver.Result{}) })
		return
	}
	asked := s.nodesByName[action.Peer.Name]
	delay := getRoundTrip(n, asked) / 2
	if !n.contacted[asked] {
		n.contacted[asked] = true
		delay += getRoundTrip(n, asked) // the handshake
	}
	s.schedule(delay, func() { asked.serveRequest(started) })
	if action.Request.Kind == protocol.Poll {
		s.schedule(receiver.PollTimeout, started.reportUnreachable)
	}
}

func (n *node) serveRequest(served *request) {
	s, roundTrip := n.simulation, getRoundTrip(n, served.sender)
	if !n.isRunning() {
		return
	}
	result := n.buildResult(served.Request)
	respond := func() { s.schedule(roundTrip/2, func() { served.deliverResult(result) }) }
	admission, size, needsAdmission := n.admission, int64(result.Bytes), served.Request.Kind != protocol.FetchCheckpoint
	if size > 0 && needsAdmission && !admission.AdmitTransfer(size) {
		result = receiver.Result{Outcome: receiver.Busy}
	}
	if result.Bytes == 0 {
		respond()
		return
	}
	response := &flow{from: n, to: served.sender, remainingBytes: float64(size), request: served}
	// Under loss, the end of a response needs one more round trip.
	response.finish = func() {
		if needsAdmission {
			s.schedule(roundTrip, func() { admission.ReleaseTransfer(size) })
		}
		if response.remainingBytes < 1 {
			s.schedule(roundTrip, respond)
		}
	}
	s.startFlow(response)
}

func (n *node) buildResult(served protocol.Request) (result receiver.Result) {
	sequence, index := installer.DecodeHash(served.Hash)
	switch served.Kind {
	case protocol.Poll:
		return receiver.Result{Offer: n.buildOffer(served)}
	case protocol.FetchCheckpoint:
		if n.hasCheckpoint(sequence) || sequence == n.installer.Target {
			result.Bytes = uint64(manifestSizePerChunk * n.simulation.ChunkCount)
		}
	case protocol.FetchChunk:
		if n.hasChunk(sequence, index) {
			result.Bytes = uint64(n.simulation.getChunkResponseSize())
		}
	case protocol.FetchLog:
		if span, found := n.listLog().FindSpan(served.Span.First); found {
			result.BlockCount = min(span.Last, served.Span.Last) + 1 - served.Span.First
			result.Bytes = result.BlockCount * blockSize
		}
	}
	if result.Bytes == 0 {
		result.Outcome = receiver.Unavailable
	} else if n.isCorrupt {
		result.Outcome = receiver.Invalid
	}
	return result
}
