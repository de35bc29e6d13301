package resp

import (
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/model/errcode"
)

// maxWriteGapCount bounds session.writeGaps. The widest are kept, because the jump of the indexes at a
// restore exceeds the gaps within a history.
const maxWriteGapCount = 64

// writeGap holds the indexes of two consecutive commits of a connection. A restore between them may have
// lost lowerIndex, which only a state that has reached upperIndex can tell. A later restore that loses
// lowerIndex also loses upperIndex.
type writeGap struct{ lowerIndex, upperIndex uint64 }

// recordWrite makes later reads wait for index, and report the loss of the write that it follows.
func (s *session) recordWrite(index uint64) {
	if previous := s.lastWriteIndex; previous > 0 && previous != index {
		s.removeIntactGaps()
		s.writeGaps = append(s.writeGaps, writeGap{min(previous, index), max(previous, index)})
		slices.SortFunc(s.writeGaps, func(a, b writeGap) int {
			return cmp.Compare(b.upperIndex-b.lowerIndex, a.upperIndex-a.lowerIndex)
		})
		s.writeGaps = s.writeGaps[:min(len(s.writeGaps), maxWriteGapCount)]
	}
	s.lastWriteIndex, s.options.MinIndex = index, max(s.options.MinIndex, index)
}

// removeIntactGaps drops the gaps that the local state has passed without a loss.
func (s *session) removeIntactGaps() {
	s.writeGaps = slices.DeleteFunc(s.writeGaps, func(gap writeGap) bool {
		return gap.upperIndex <= s.server.service.GetFreshness().Index &&
			s.server.service.CheckIndex(gap.lowerIndex) == nil
	})
}

// checkLowerIndexes fails if a restore has lost an index of the connection below options.MinIndex. It must
// follow the wait for options.MinIndex, during which the node may install the restored state.
func (s *session) checkLowerIndexes() (err error) {
	if lowerIndex := min(s.requestedMinIndex, s.lastWriteIndex); lowerIndex > 0 {
		err = s.server.service.CheckIndex(lowerIndex)
	}
	s.removeIntactGaps()
	for _, gap := range s.writeGaps {
		err = cmp.Or(err, s.server.service.CheckIndex(gap.lowerIndex))
	}
	return err
}

// forgetLostWrites follows a HistoryMismatch reply, so that one error reports all the writes that are lost.
func (s *session) forgetLostWrites() {
	isLost := func(index uint64) bool {
		return errcode.Of(s.server.service.CheckIndex(index)) == errcode.HistoryMismatch
	}
	s.writeGaps = slices.DeleteFunc(s.writeGaps, func(gap writeGap) bool { return isLost(gap.lowerIndex) })
	if isLost(s.lastWriteIndex) {
		s.lastWriteIndex, s.options.MinIndex = 0, s.requestedMinIndex
	}
}
