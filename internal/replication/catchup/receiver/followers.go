package receiver

import (
	"cmp"
	"time"
)

// followerReportLifetime covers a reload or a restart of the upstream, and the follower's next announcement.
const followerReportLifetime = 30 * time.Second

// followerReport is a protocol.Offer.FollowerIndex that a search has received.
type followerReport struct {
	index     uint64
	expiresAt time.Duration
}

// updateFollowerReport reports whether the search must still wait for a follower of polled.
//
// An upstream knows of its follower's writes only in memory. So a failed poll, or an answer without an index, does not
// show that those writes have arrived: the upstream may have been reloaded. Only a head that has reached the reported
// index shows it, here or at that upstream.
func (c *Core) updateFollowerReport(now time.Duration, polled *source) (awaitsFollower bool) {
	name := polled.info.Name
	report := c.followerReports[name]
	// A lower index must not replace one that the reloaded upstream has yet to hear again.
	if index := polled.offer.FollowerIndex; index >= report.index || now >= report.expiresAt {
		report = followerReport{index: index, expiresAt: now + followerReportLifetime}
	}
	if report.index <= max(c.local.Head.Index, polled.offer.Head.Index) {
		delete(c.followerReports, name)
		return false
	}
	c.followerReports[name] = report
	return true
}

// FindNewerFollower returns the highest index for which the search waits at a follower, and the name of that
// follower's upstream. The index is 0 if there is none.
func (c *Core) FindNewerFollower() (upstream string, index uint64) {
	for _, candidates := range c.sources.candidates {
		for _, candidate := range candidates {
			reported := c.followerReports[candidate.Name].index
			isHighest := cmp.Or(cmp.Compare(reported, index), cmp.Compare(upstream, candidate.Name)) > 0
			if reported > c.local.Head.Index && isHighest {
				upstream, index = candidate.Name, reported
			}
		}
	}
	return upstream, index
}
