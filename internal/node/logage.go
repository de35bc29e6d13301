package node

import (
	"context"
	"time"

	"github.com/hulvane/epilog/internal/leader/logtime"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	logAgeFileName = "log-age"
	// logAgeInterval is how long after the start of a term a voter must run to prove a later outage.
	logAgeInterval = 250 * time.Millisecond
)

func (v *voter) readLastHeader() (header block.Header, found bool) {
	blocks, _ := v.store.ReadBlocks(v.store.Head().Sequence, 1) // The log may be empty.
	if len(blocks) == 0 {
		return header, false
	}
	return blocks[0].Header, true
}

func (v *voter) recordLogAge(context.Context) error {
	if last, found := v.readLastHeader(); found {
		return v.logAge.RecordBlock(last)
	}
	return nil
}

// fetchSealTime implements sequencer.Config.FetchSealTime.
func (v *voter) fetchSealTime() time.Time {
	last, found := v.readLastHeader()
	if !found {
		return time.Now()
	}
	expectedAge := v.sequencer.EstimateTime().Sub(time.Unix(0, last.Time))
	return v.logAge.FetchSealTime(last, expectedAge, listPeerCalls[logtime.Peer](v, transport.ChannelLogAge))
}
