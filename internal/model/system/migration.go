package system

import "github.com/hulvane/epilog/internal/model/kv"

// Migrations has one record, called "". A state of format 1 or 2 lacks it.
const Migrations Table[Migration] = "migration"

// MigrationPhase is what the leader is converting to format 3.
type MigrationPhase string

// The phases, in order.
const (
	MigratingRemovedKeys MigrationPhase = "removed_keys"
	MigratingVersions    MigrationPhase = "versions"
	MigratingKeys        MigrationPhase = "keys"
	MigratingKeptValues  MigrationPhase = "kept_values"
	MigrationFinished    MigrationPhase = "finished"
)

// Migration is the progress of the conversion of a state to format 3; see package leader/migration.
type Migration struct {
	Phase MigrationPhase `json:"phase"`
	// NextKey is where the phase continues.
	NextKey []byte `json:"next_key,omitempty"`
	// StartIndex is the last index that a leader of format 2 wrote.
	StartIndex uint64 `json:"start_index"`
}

// IsMigrated reports whether state has been converted to format 3, or was created in it.
func IsMigrated(state kv.Reader) bool {
	progress, _, _ := Migrations.Get(state, "")
	return progress.Phase == MigrationFinished
}
