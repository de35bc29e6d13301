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
func (v *voter) fetchSealTime(bounds logtime.Bounds) time.Duration {
	if !bounds.AgreesWith(time.Now().UnixNano(), logtime.ReadHostTime()) {
		v.logger.Warn("this leader's wall clock differs from a majority of the voters', so it uses theirs",
			"offset", time.Since(time.Unix(0, bounds.Lower).Add(logtime.ReadHostTime())))
	}
	last, found := v.readLastHeader()
	if !found {
		return logtime.ReadHostTime()
	}
	return v.logAge.FetchSealTime(last, bounds, listPeerCalls[logtime.Peer](v, transport.ChannelLogAge))
}

// proveBlockAge is store.BranchOptions.ProveAge for a block of the store or of pending.
func (v *voter) proveBlockAge(sequence uint64, elapsed int64, pending []*block.Block) time.Duration {
	stored, _ := v.store.ReadBlocks(sequence, 1) // An unreadable block proves nothing.
	for _, held := range slices.Concat(stored, pending) {
		if held.Sequence == sequence && held.Elapsed == elapsed {
			// The operator has vouched for this voter, so its wall clock stands for a majority's.
			bounds, _ := logtime.FetchBounds(context.Background(), nil)
			peers := listPeerCalls[logtime.Peer](v, transport.ChannelLogAge)
			sealedBy := v.logAge.FetchSealTime(held.Header, bounds, peers)
			return logtime.ReadHostTime() - sealedBy
		}
	}
	return 0
}
