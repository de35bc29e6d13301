package node

import (
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
)

// serverFileName holds the serverIdentity of a follower.
const serverFileName = "server.json"

// serverIdentity tells two followers of one name apart across their restarts; see registry.Follower.ServerID.
type serverIdentity struct {
	ID        uint64    `json:"id"`
	CreatedAt time.Time `json:"created_at"`
}

// loadServerIdentity replaces a missing or damaged file. The follower then counts as one with a new data directory.
func loadServerIdentity(dataDirectory string, startedAt time.Time) (identity serverIdentity) {
	path := filepath.Join(dataDirectory, serverFileName)
	if fsutil.ReadJSON(path, &identity) != nil || identity.ID == 0 {
		identity = serverIdentity{ID: rand.Uint64(), CreatedAt: startedAt}
		_ = fsutil.WriteJSON(path, identity, 0o600) // A full disk must not prevent the start.
	}
	return identity
}
