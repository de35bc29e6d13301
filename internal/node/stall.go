package node

import (
	"errors"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

var errSequencerStalled = errors.New(apitypes.AlarmSequencerStalled)

// CheckCheckpoints also fails while the sequencer is stalled. Raft then treats the voter alike: it
// still votes, but passes the leadership on and does not receive it again.
func (m raftStateMachine) CheckCheckpoints() error {
	if m.voter.sequencer.IsStalled() {
		return errSequencerStalled
	}
	return m.Store.CheckCheckpoints()
}
