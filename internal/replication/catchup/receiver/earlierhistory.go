package receiver

import (
	"github.com/hulvane/epilog/internal/model/block"
)

// lowerHistory returns state as if the newest history of which a peer has a state were the highest one.
//
// A Raft log or a spool can hold blocks of a history whose every state is lost. Catch-up would wait for a snapshot of
// it for good, although a vouch can continue from an earlier state. So once a search has asked every peer, it fetches
// that state. The histories do not mix: the store stays superseded and serves nothing, the spool takes none of those
// blocks, and a peer with a later state raises the history again.
func (c *Core) lowerHistory(state LocalState) LocalState {
	isLowered := c.local.History < state.History && c.attempt != nil
	if !state.AcceptsOutdatedSources || !isLowered && c.HasUnpolledPeers() {
		return state
	}
	_, newer := c.FindNewerPeer()
	if newer.Compare(state.Head) <= 0 || newer.History >= state.History {
		return state
	}
	state.History, state.Log, state.SkippedSequence, state.IsSpoolFull = newer.History, nil, 0, false
	state.KnownHead = newer
	if state.Head.History == newer.History && state.Head.Sequence > 0 {
		state.Log = block.Spans{{First: state.Head.Sequence, Last: state.Head.Sequence}}
	}
	return state
}
