package registry

import (
	"cmp"
	"slices"
	"time"
)

// maxTwinCount bounds Follower.Twins. It exceeds the number of servers of a site.
const maxTwinCount = 64

// FindPredecessors divides the other processes with the name of started into those that it replaces, and the twins.
//
// One process replaces one server. Times alone cannot enforce that: once Merge has dropped the real predecessor, a
// hung namesake looks exactly like it, and a wait would pass without that server. So each process has the division
// made once, while all entries still exist, and repeats its twins in every report. Of several silent servers it
// replaces the one with its data directory, or else the one that was heard last.
func FindPredecessors(
	started *Follower, namesakes []Follower, now time.Time,
) (predecessors []Follower, twins []uint64) {
	isStarted := func(f Follower) bool { return f.Instance == started.Instance }
	others := Merge(slices.DeleteFunc(slices.Clone(namesakes), isStarted), now)
	slices.SortStableFunc(others, func(a, b Follower) int {
		return cmp.Or(
			preferTrue(a.ServerID == started.ServerID, b.ServerID == started.ServerID),
			preferTrue(!a.IsLoaded, !b.IsLoaded), // The time of a loaded entry is only an upper bound.
			b.HeardAt.Compare(a.HeardAt), preferTrue(a.hasEnded(), b.hasEnded()))
	})
	for _, other := range others {
		isSilent := other.IsLoaded ||
			other.StartedAt.Before(started.StartedAt) && !other.wasHeardAfter(started.StartedAt)
		if isSilent && !slices.ContainsFunc(predecessors, other.hasRunBeside) {
			predecessors = append(predecessors, other)
		} else if !other.HasLeft {
			twins = append(twins, other.Instance)
		}
	}
	return predecessors, twins[max(len(twins)-maxTwinCount, 0):] // The longest silent ones are last.
}

func preferTrue(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// hasRunBeside reports whether f and other are known to be two servers.
func (f *Follower) hasRunBeside(other Follower) bool {
	if f.IsLoaded || other.IsLoaded {
		// LoadFollowers adds its predecessor to the Twins of a process, which does not make them two servers.
		listsTwin := func(a, b *Follower) bool {
			return slices.Contains(a.Twins, b.Instance) && (!a.IsLoaded || a.IsPredecessor || !b.IsPredecessor)
		}
		return listsTwin(f, &other) || listsTwin(&other, f)
	}
	return f.isTwinOf(&other) || f.wasHeardAfter(other.StartedAt) && other.wasHeardAfter(f.StartedAt)
}

// IsSuccessionUndecided reports whether one of namesakes, which are silent so far, may still prove to be running.
func IsSuccessionUndecided(namesakes []Follower, now time.Time) bool {
	return slices.ContainsFunc(namesakes, func(f Follower) bool {
		return !f.hasEnded() && now.Sub(f.HeardAt) < TwinSilence
	})
}
