package roster

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
)

// ConfirmationFileName is the file in a voter's data directory that holds the host:port to which an operator has
// moved it. A copy of the disk that starts at any other address is thus not confirmed. The voter removes the file
// once the log has that address.
const ConfirmationFileName = "confirmed-address"

// ConfirmMove lets the voter with dataDirectory count toward a majority at address. The voter may be running.
// The file is not synced: a voter that loses it asks for the confirmation again.
func ConfirmMove(dataDirectory, address string) error {
	return os.WriteFile(filepath.Join(dataDirectory, ConfirmationFileName), []byte(address), 0o600)
}

// IsMoveUnconfirmed reports whether the local voter has left loggedAddress without an operator's confirmation.
func (r *Registry) IsMoveUnconfirmed(loggedAddress string) bool {
	return r.hasLeftAddress(loggedAddress) && !r.isMoveConfirmed.Load() && !r.isProcessConfirmed.Load()
}

// NeedsMoveConfirmation is IsMoveUnconfirmed for another process, which has dataDirectory and address.
func NeedsMoveConfirmation(ctx context.Context, dataDirectory, address, loggedAddress string) bool {
	r := &Registry{config: Config{
		Self: system.Site{Address: address}, Resolve: peer.ResolveAll, Logger: slog.New(slog.DiscardHandler),
	}}
	if address == loggedAddress || readConfirmation(dataDirectory) == address {
		return false
	}
	for _, name := range []string{address, loggedAddress} {
		_, _ = r.ResolveAddress(ctx, name, 0) // A name without a result differs from every other one.
	}
	return r.hasLeftAddress(loggedAddress)
}

// readConfirmation returns the confirmed host:port, or "".
func readConfirmation(dataDirectory string) string {
	content, _ := os.ReadFile(filepath.Join(dataDirectory, ConfirmationFileName)) // An error confirms nothing.
	return string(content)
}

// ConfirmProcess is ConfirmMove for as long as this process runs. It is for a voter that starts after a vouch, a
// restore or `member found`, with which an operator has already chosen this disk.
func (r *Registry) ConfirmProcess() { r.isProcessConfirmed.Store(true) }

// reloadConfirmation follows the ConfirmationFileName beside the file of LoadMoves.
func (r *Registry) reloadConfirmation(loggedAddress string) {
	if r.movesPath == "" {
		return
	}
	directory := filepath.Dir(r.movesPath)
	isConfirmed := readConfirmation(directory) == r.config.Self.Address
	r.isMoveConfirmed.Store(isConfirmed)
	if isConfirmed && loggedAddress == r.config.Self.Address {
		_ = os.Remove(filepath.Join(directory, ConfirmationFileName)) // The next round tries again.
	}
}
