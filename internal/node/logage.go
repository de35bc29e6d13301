package node

import (
	"context"
	"slices"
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
	return v.fetchSealTimeOf(last)
}

// proveBlockAge is store.BranchOptions.ProveAge for a block of the store or of pending.
// It is at most the age by the wall clock, so that block time does not get ahead of that.
func (v *voter) proveBlockAge(sequence uint64, blockTime int64, pending []*block.Block) time.Duration {
	stored, _ := v.store.ReadBlocks(sequence, 1) // An unreadable block proves nothing.
	for _, held := range slices.Concat(stored, pending) {
		if held.Sequence == sequence && held.Time == blockTime {
			return max(0, min(time.Since(v.fetchSealTimeOf(held.Header)), time.Since(time.Unix(0, blockTime))))
		}
	}
	return 0
}

func (v *voter) fetchSealTimeOf(last block.Header) time.Time {
	expectedAge := v.sequencer.EstimateTime().Sub(time.Unix(0, last.Time))
	return v.logAge.FetchSealTime(last, expectedAge, listPeerCalls[logtime.Peer](v, transport.ChannelLogAge))
}
