package node

import (
	"cmp"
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

// recordLogAge records the last block that this voter holds, even if that has not committed.
//
// Whichever voter wins the first election after an outage commits its whole Raft log, and then needs the age of that
// log's last block. A proof covers only one term. So one for the applied blocks would miss the first block of a leader
// whose majority stopped before it could commit, and the outage would not count toward any ttl.
func (v *voter) recordLogAge(context.Context) error {
	last, found := v.readLastHeader()
	if last, found = chooseLaterHeader(last, found, v.consensus.FindLastLogBlock()); found {
		return v.logAge.RecordBlock(last)
	}
	return nil
}

// chooseLaterHeader returns the header of logged, which may be nil, if that follows the applied one.
func chooseLaterHeader(applied block.Header, hasApplied bool, logged *block.Block) (last block.Header, found bool) {
	if logged == nil {
		return applied, hasApplied
	}
	order := cmp.Or(cmp.Compare(logged.History, applied.History), cmp.Compare(logged.Sequence, applied.Sequence))
	if order > 0 && logged.Term >= applied.Term {
		return logged.Header, true
	}
	return applied, hasApplied
}

// followLogAge is the part that calls recordLogAge. Its last call follows the end of consensus.
func (n *Node) followLogAge(ctx context.Context) error {
	v := n.voter
	err := n.repeatTaskOnEvent("record the age of the log", logAgeInterval, v.appliedTerms.changed, v.recordLogAge)(ctx)
	if err := v.recordLogAge(ctx); err != nil {
		v.logger.Warn("cannot record the age of the log, so the time until the next start may not count", "error", err)
	}
	return err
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
