package node

import (
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/service/registry"
)

const (
	// serverFileName holds the serverIdentity of a follower.
	serverFileName = "server.json"
	// A process reports up to maxEarlierStartCount starts before its own, for earlierStartRetention. That covers the
	// restarts during a pause of an upstream, and keeps them out of the polls of a follower that runs for long.
	maxEarlierStartCount, earlierStartRetention = 8, time.Hour
)

// serverIdentity tells two followers of one name apart across their restarts; see registry.Follower.ServerID.
type serverIdentity struct {
	ID        uint64    `json:"id"`
	CreatedAt time.Time `json:"created_at"`
	// Starts has the last processes on the directory, in order. It ends with the current one.
	Starts []processStart `json:"starts,omitempty"`
}

type processStart struct {
	Instance  uint64    `json:"instance"`
	StartedAt time.Time `json:"started_at"`
}

// loadServerIdentity records the start of instance. It replaces a missing or damaged file, and the follower then
// counts as one with a new data directory.
func loadServerIdentity(dataDirectory string, instance uint64, startedAt time.Time) (identity serverIdentity) {
	path := filepath.Join(dataDirectory, serverFileName)
	if fsutil.ReadJSON(path, &identity) != nil || identity.ID == 0 {
		identity = serverIdentity{ID: rand.Uint64(), CreatedAt: startedAt}
	}
	if count := len(identity.Starts); count == 0 || identity.Starts[count-1].Instance != instance {
		identity.Starts = identity.Starts[max(count-maxEarlierStartCount, 0):]
		identity.Starts = append(identity.Starts, processStart{instance, startedAt})
		_ = fsutil.WriteJSON(path, identity, 0o600) // A full disk must not prevent the start.
	}
	return identity
}

// listEarlierStarts returns registry.Follower.EarlierStarts.
func (s *serverIdentity) listEarlierStarts(now time.Time) (starts []registry.EarlierStart) {
	own := s.Starts[len(s.Starts)-1]
	if now.Sub(own.StartedAt) > earlierStartRetention {
		return nil
	}
	for _, start := range s.Starts[:len(s.Starts)-1] {
		lead := own.StartedAt.Sub(start.StartedAt)
		starts = append(starts, registry.EarlierStart{Instance: start.Instance, Lead: lead})
	}
	return starts
}
