package registry

import (
	"cmp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// DefaultTimeout outlasts a reboot.
	DefaultTimeout = 5 * time.Minute
	// MinTimeout spans several polls of the current upstream.
	MinTimeout = time.Second
	// MaxTimeout bounds how long one lost server can fail every wait.
	MaxTimeout = 7 * 24 * time.Hour
	// endRetention is how long an entry stays after its timeout. One that has left hides older entries of its
	// process at other nodes, and one that has expired is reported by status.
	endRetention = time.Hour
	// successionMargin exceeds the error of an age that has crossed a network.
	successionMargin = time.Second
	// TwinSilence is how long after the start of a process a namesake that still runs has proven that:
	// successionMargin, and the second for which a follower in between may hold its report back.
	TwinSilence = 2 * time.Second
)

// Follower is one process of `epilog follower`, as a node last heard of it. What it refers to is immutable.
type Follower struct {
	// Site is empty for a follower with an administrator's token, which belongs to the node that has the entry.
	Site, Name string
	// Instance is random, and identifies the process.
	Instance uint64
	// Timeout is the silence after which the entry expires.
	Timeout            time.Duration
	StartedAt, HeardAt time.Time
	// ServerID identifies the data directory, which was first used at ServerCreatedAt. It is 0 if that is unknown.
	// A Table counts only the use under this name; see findFirstUse.
	ServerID        uint64
	ServerCreatedAt time.Time
	// CopiedAt is zero in a Table. In a copy from another node it is when that was made. Such an entry does not
	// expire by itself, because that node may have heard from the process since.
	CopiedAt time.Time
	// HasLeft is set by the last report of a process that was told to stop.
	// HasStopped replaces it if that process has rendered files, which keep it registered.
	HasLeft, HasStopped bool
	// IsLoaded marks an entry that was read from a file. Its Report has only renderers, and its times are only
	// upper bounds. HasTwin then says that the file had another process of the same name, other than its successor.
	// IsPredecessor is Stored.IsPredecessor.
	IsLoaded, HasTwin, IsPredecessor bool
	// Twins has the Instance of namesakes that are other servers; see FindPredecessors.
	Twins []uint64
	// EarlierStarts has the last processes that ran on the data directory before this one.
	EarlierStarts []EarlierStart
	// Revision is that of the process's own registry file, or 0 if that is unknown.
	Revision uint64
	// Report is never nil.
	Report *apitypes.Status
	// EncodedFiles is from EncodeFiles. It names every renderer if Report has only one for each group, and is
	// otherwise empty. Only a succession decodes it.
	EncodedFiles []byte
	// Digests answers the recent requests of verify.
	Digests []Digest
}

// EarlierStart says that the process Instance had started Lead before the one that reports this.
//
// A node dates a report by its arrival. If it was paused for the whole life of a process, it takes that one to have
// started after its successor, and waits would cover both. Lead and the uptime in a report both come from the
// follower's host, so no delay changes them. A directory that was copied from a running process lists that one too,
// but its uptime then passes Lead.
type EarlierStart struct {
	Instance uint64
	Lead     time.Duration
}

// Digest describes a follower's state at the index of the DigestRequest with RequestID.
type Digest struct {
	RequestID uint64 `json:"request_id"`
	// Prefixes is nil unless the follower is scoped. Hash then covers only the user keys under them.
	Prefixes []string `json:"prefixes,omitempty"`
	KeyCount uint64   `json:"key_count"`
	Hash     string   `json:"hash,omitempty"`
	// Failure is set if Hash is not.
	Failure string `json:"failure,omitempty"`
}

// IsRegistered reports whether checks must cover f at now.
func (f *Follower) IsRegistered(now time.Time) bool {
	return !f.HasLeft && cmp.Or(f.CopiedAt, now).Sub(f.HeardAt) < f.Timeout
}

func (f *Follower) hasEnded() bool { return f.HasLeft || f.HasStopped }

func (f *Follower) isTwinOf(other *Follower) bool {
	return slices.Contains(f.Twins, other.Instance) || slices.Contains(other.Twins, f.Instance)
}

// wasHeardAfter reports whether f certainly ran after start.
func (f *Follower) wasHeardAfter(start time.Time) bool {
	return !f.HeardAt.Before(start.Add(successionMargin))
}

// succeeds reports whether f is a later process of the server that earlier was.
//
// Two servers may share a name by mistake, as two containers of one host do by default. Taking the fresher report
// for both would let a wait pass while one is cut off. So f replaces only a process that has been silent since f
// started. One that is heard again registers again. f must also first have learned its twins, and have
// taken over the renderers of earlier, or a wait would forget one that has stopped.
func (f *Follower) succeeds(earlier *Follower) bool {
	isOtherProcess := f.Site == earlier.Site && f.Name == earlier.Name && f.Instance != earlier.Instance
	if !isOtherProcess || f.IsLoaded || f.Report.RenderersIncomplete || f.isTwinOf(earlier) {
		return false
	} else if earlier.IsLoaded && (!earlier.HasTwin || len(f.Twins) > 0) {
		// The file does not say which started first, and a node may still list a dead predecessor of earlier.
		return f.HeardAt.After(earlier.StartedAt)
	}
	hasStayedSilent := f.hasEnded() || earlier.HasStopped || f.HeardAt.Sub(earlier.HeardAt) > successionMargin
	return earlier.wasSilentAtStartOf(f) && hasStayedSilent
}

// listsEarlierStart reports whether other ran on the data directory of f before it.
func (f *Follower) listsEarlierStart(other *Follower) bool {
	return slices.ContainsFunc(f.EarlierStarts, func(s EarlierStart) bool { return s.Instance == other.Instance })
}

func (f *Follower) wasSilentAtStartOf(later *Follower) bool {
	for _, earlier := range later.EarlierStarts {
		if earlier.Instance == f.Instance && !f.IsLoaded && !f.wasHeardAfter(f.StartedAt.Add(earlier.Lead)) {
			return true
		}
	}
	start := later.StartedAt
	if isOtherServer := f.ServerID != 0 && later.ServerID != 0 && f.ServerID != later.ServerID; isOtherServer {
		// later replaces the data directory of f only if that fell silent before its own existed. Otherwise the two
		// have run side by side, and a restart of one says nothing about the other.
		start = later.ServerCreatedAt
	}
	return f.StartedAt.Before(later.StartedAt) && !f.wasHeardAfter(start) && !f.listsEarlierStart(later)
}

// awaitsSuccession reports whether namesake will succeed f, unless f is heard again.
func (f *Follower) awaitsSuccession(namesake *Follower) bool {
	if f.Instance == namesake.Instance {
		return false
	}
	return f.IsPredecessor || !namesake.IsLoaded && !f.isTwinOf(namesake) &&
		(f.IsLoaded && !f.HasTwin || f.wasSilentAtStartOf(namesake))
}

// overrides reports whether f says more than other, which is an entry of the same process.
func (f *Follower) overrides(other *Follower, now time.Time) bool {
	switch {
	case f.HasLeft != other.HasLeft:
		return f.HasLeft // A poll that was in flight must not register the process again.
	case f.HasStopped != other.HasStopped:
		return f.HasStopped
	case f.IsRegistered(now) != other.IsRegistered(now):
		return f.IsRegistered(now) // Only one node may have been silent.
	case f.IsLoaded != other.IsLoaded:
		return other.IsLoaded
	}
	return f.HeardAt.After(other.HeardAt)
}

// Merge returns one entry for each process of entries that no other has succeeded, ordered by site and name.
// It reorders entries, and reuses their array.
func Merge(entries []Follower, now time.Time) []Follower {
	slices.SortFunc(entries, func(a, b Follower) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Instance, b.Instance))
	})
	merged := entries[:0]
	var namesakes []Follower
	for i, entry := range entries {
		if last := len(namesakes) - 1; last < 0 || namesakes[last].Instance != entry.Instance {
			namesakes = append(namesakes, entry)
		} else if entry.overrides(&namesakes[last], now) {
			namesakes[last] = entry
		}
		if i+1 < len(entries) && entries[i+1].Site == entry.Site && entries[i+1].Name == entry.Name {
			continue
		}
		for _, earlier := range namesakes {
			if !slices.ContainsFunc(namesakes, func(later Follower) bool { return later.succeeds(&earlier) }) {
				merged = append(merged, earlier)
			}
		}
		namesakes = namesakes[:0]
	}
	return merged
}
