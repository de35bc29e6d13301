package roster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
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
	// IsLearner is false on a site.
	IsLearner bool `json:",omitempty"`
}

func (v LoggedVoter) withAddress(address string) LoggedVoter {
	v.Address = address
	return v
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

// hasOwnAddress reports whether the local node is configured with an address at which peers could reach it.
func (r *Registry) hasOwnAddress() bool {
	host, _, _ := net.SplitHostPort(r.config.Self.Address)
	return host != "" && !r.getResolution(r.config.Self.Address).address.Addr().IsUnspecified()
}

// hasLeftAddress reports whether the local node is configured with a specific address that is not known to be
// loggedAddress.
func (r *Registry) hasLeftAddress(loggedAddress string) bool {
	own := r.getResolution(r.config.Self.Address).address
	isSame := r.config.Self.Address == loggedAddress || own.IsValid() && own == r.getResolution(loggedAddress).address
	return !isSame && r.hasOwnAddress()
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
// if it forgot a move, it could count the vote of a process that the other voters have excluded. So a damaged
// file is removed only after revokeID, which must durably end the voter's use of its Raft ID.
func (r *Registry) LoadMoves(path string, revokeID func() error) error {
	r.movesPath = path
	var moves moveSet
	err := fsutil.ReadJSON(path, &moves)
	switch {
	case err == nil:
		r.moves.Store(&moves)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case !errors.Is(err, fs.ErrPermission) && !fsutil.IsUnavailable(err):
		r.config.Logger.Warn("the addresses of moved voters are damaged, so this voter rejoins", "error", err)
		if err = revokeID(); err == nil {
			err = os.Remove(path)
		}
	}
	if err != nil {
		return fmt.Errorf("load the addresses of moved voters: %w", err)
	}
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
