package rejoin

import (
	"github.com/hulvane/epilog/internal/harness/sim/installer"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/catchup"
)

// request is an action in progress.
type request struct {
	catchup.Action
	receiver   *node
	isAnswered bool
}

// deliverResult ends the request, unless it has ended.
func (r *request) deliverResult(result catchup.Result) {
	receiver := r.receiver
	if r.isAnswered || receiver.isDead {
		return
	}
	r.isAnswered, result.ID = true, r.ID
	delete(receiver.requests, r.ID)
	if result.Outcome == catchup.Succeeded {
		receiver.applyAction(r.Action, &result)
	}
	receiver.core.HandleResult(receiver.simulation.now, result)
	receiver.advanceCore()
}

func (r *request) reportUnreachable() { r.deliverResult(catchup.Result{Outcome: catchup.Unreachable}) }

func (n *node) startAction(action catchup.Action) {
	s := n.simulation
	if action.Kind == catchup.Cancel {
		s.schedule(0, n.requests[action.ID].reportUnreachable)
		return
	}
	started := &request{Action: action, receiver: n}
	n.requests[action.ID] = started
	source := s.nodesByName[action.Peer.Name]
	if source == nil {
		s.schedule(0, func() { started.deliverResult(catchup.Result{}) })
		return
	}
	delay := getRoundTrip(n, source) / 2
	if !n.contacted[source] {
		n.contacted[source] = true
		delay += getRoundTrip(n, source) // the handshake
	}
	s.schedule(delay, func() { source.serveRequest(started) })
	if action.Kind == catchup.Poll {
		s.schedule(catchup.PollTimeout, started.reportUnreachable)
	}
}

func (n *node) serveRequest(served *request) {
	s, roundTrip := n.simulation, getRoundTrip(n, served.receiver)
	if n.isDead {
		return
	}
	result := n.buildResult(served.Request)
	respond := func() { s.schedule(roundTrip/2, func() { served.deliverResult(result) }) }
	if result.Bytes == 0 {
		respond()
		return
	}
	response := &flow{from: n, to: served.receiver, remainingBytes: float64(result.Bytes), request: served}
	release := func() {}
	// Under loss, the end of a response needs one more round trip.
	response.finish = func() {
		s.schedule(roundTrip, release)
		if response.remainingBytes < 1 {
			s.schedule(roundTrip, respond)
		}
	}
	send := func() { s.flows = append(s.flows, response) }
	if s.WithoutAdmission {
		send()
	} else if redirects, admitted := n.core.AdmitTransfer(s.now, served.receiver.info.Name); admitted {
		release = n.core.ReleaseTransfer
		s.schedule(n.core.PaceTransfer(s.now, int(result.Bytes)), send)
	} else {
		result = catchup.Result{Outcome: catchup.Busy, Redirects: redirects}
		respond()
	}
}

func (n *node) buildResult(served catchup.Request) (result catchup.Result) {
	s := n.simulation
	sequence, index := installer.DecodeHash(served.Hash)
	switch served.Kind {
	case catchup.Poll:
		isHidden := n.isRejoining && s.WithoutPeerServing ||
			!n.isRejoining && n.info.Role == peer.Replica && s.WithoutReplicaSources
		if !isHidden {
			result.Offer = n.buildOffer(served)
		}
		return result
	case catchup.FetchCheckpoint:
		if sequence == n.getCheckpointSequence() || sequence == n.installer.Target {
			result.Bytes = uint64(manifestEntrySize * s.ChunkCount)
		}
	case catchup.FetchChunk:
		if n.hasChunk(sequence, index) {
			result.Bytes = chunkSize
		}
	case catchup.FetchLog:
		if span, found := n.listLog().FindSpan(served.Span.First); found {
			result.BlockCount = min(span.Last, served.Span.Last) + 1 - served.Span.First
			result.Bytes = result.BlockCount * blockSize
		}
	}
	if result.Bytes == 0 {
		result.Outcome = catchup.Unavailable
	} else if n.isCorrupt {
		result.Outcome = catchup.Invalid
	}
	return result
}
