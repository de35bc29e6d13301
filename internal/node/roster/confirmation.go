package roster

import (
	"context"
	"os"
	"path/filepath"
)

// ConfirmationFileName is the file in a voter's data directory that holds the host:port to which an operator has
// moved it. A copy of the disk that starts at any other address is thus not confirmed. The voter removes the file
// once the log has that address.
const ConfirmationFileName = "confirmed-address"

// ConfirmMove lets the voter with dataDirectory count toward a majority at address. The voter may be running.
// The file is not synced: a voter that loses it asks for the confirmation again.
func ConfirmMove(dataDirectory, address string) error {
	if err := os.RemoveAll(filepath.Join(dataDirectory, heldAddressFileName)); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dataDirectory, ConfirmationFileName), []byte(address), 0o600)
}

// IsMoveUnconfirmed reports whether the local voter has left loggedAddress, or the host that has it, without an
// operator's confirmation.
func (r *Registry) IsMoveUnconfirmed(loggedAddress string) bool {
	isConfirmed := r.isMoveConfirmed.Load() || r.isProcessConfirmed.Load()
	return r.hasLeftAddress(loggedAddress) && !isConfirmed || r.HasLeftHost()
}

// NeedsMoveConfirmation is IsMoveUnconfirmed for another process, which has dataDirectory and address.
func NeedsMoveConfirmation(ctx context.Context, dataDirectory, address, loggedAddress string) bool {
	return address != loggedAddress && readConfirmation(dataDirectory) != address &&
		newResolvedRegistry(ctx, address, loggedAddress).hasLeftAddress(loggedAddress)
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
