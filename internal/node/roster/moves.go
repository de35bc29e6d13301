package roster

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/peer"
)

// MovesFileName is the file in a voter's data directory that holds the moves that the log does not have yet.
const MovesFileName = "voter-moves.json"

// LoggedVoter is a voter as the log describes it. ID is its Raft ID, which is 0 on a site.
type LoggedVoter struct {
	ID            uint64
	Name, Address string
}

// move says that a voter has left its logged address.
type move struct {
	From LoggedVoter
	// To is the host:port in the voter's own configuration.
	To string
	// IsAgreed is set once every other voter has recorded To. Until then this node
	// exchanges Raft messages with neither address.
	IsAgreed bool
}

// moveSet holds moves by the voter's name. It is immutable once the Registry has it.
type moveSet map[string]move

// locateVoter returns the host:port of the voter whose logged address is loggedAddress.
func (r *Registry) locateVoter(loggedAddress string) string {
	for _, recorded := range *r.moves.Load() {
		if recorded.From.Address == loggedAddress && recorded.IsAgreed {
			return recorded.To
		}
	}
	return loggedAddress
}

// hasLeftAddress reports whether the local node is configured with a specific address other than loggedAddress.
func (r *Registry) hasLeftAddress(loggedAddress string) bool {
	own := r.getResolution(r.config.Self.Address).address
	return own.IsValid() && !own.Addr().IsUnspecified() && own != r.getResolution(loggedAddress).address
}

// FindMovedVoter reports whether the voter called name has left its logged address. If so, Raft
// may exchange messages with the returned address only, which is invalid until the move is agreed.
func (r *Registry) FindMovedVoter(name string) (address netip.AddrPort, hasMoved bool) {
	recorded, hasMoved := (*r.moves.Load())[name]
	if recorded.IsAgreed {
		address = peer.ConsensusAddress(r.getResolution(recorded.To).address)
	}
	return address, hasMoved
}

// LoadMoves reads the file at path, and keeps later moves there. A voter calls it before it starts Raft:
// if it forgot a move, it could count the vote of a process that the other voters have excluded.
func (r *Registry) LoadMoves(path string) error {
	r.movesPath = path
	var moves moveSet
	if err := fsutil.ReadJSON(path, &moves); err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("load the addresses of moved voters: %w", err)
	}
	r.moves.Store(&moves)
	return nil
}

// storeMoves makes moves durable before any peer can learn of them.
func (r *Registry) storeMoves(moves moveSet) error {
	if maps.Equal(moves, *r.moves.Load()) {
		return nil
	}
	if r.movesPath != "" && len(moves) == 0 {
		_ = os.Remove(r.movesPath) // If the file stays, the next start discards its moves again.
	} else if r.movesPath != "" {
		content, err := json.Marshal(moves)
		if err == nil {
			err = fsutil.WriteFileAtomic(r.movesPath, content, 0o600)
		}
		if err != nil {
			return fmt.Errorf("save the addresses of moved voters: %w", err)
		}
	}
	r.moves.Store(new(maps.Clone(moves)))
	syncutil.Notify(r.changed)
	return nil
}
