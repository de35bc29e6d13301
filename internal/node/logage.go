package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/leader/logtime"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	logAgeFileName = "log-age"
	// logAgeInterval paces the records within a term. The first block of each term is recorded at once.
	logAgeInterval = 250 * time.Millisecond
)

// termSignal notifies changed when the term of the applied blocks changes.
type termSignal struct {
	term    atomic.Uint64
	changed chan struct{}
}

func newTermSignal() *termSignal { return &termSignal{changed: make(chan struct{}, 1)} }

func (s *termSignal) noteTerm(term uint64) {
	if s.term.Swap(term) != term {
		syncutil.Notify(s.changed)
	}
}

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
