package block

import "github.com/hulvane/epilog/internal/model/wire"

// Versions of the format. A block's version also selects that of the checkpoint after it.
const (
	// Format2 is the last version with a single clock. It only adds values to the bytes of version 1.
	Format2 = 2
	// FormatVersion is the version of every new block, and the newest that Parse accepts.
	FormatVersion = 3
)

// Stamp is the format and the times of a block, and so of the state that it leads to.
type Stamp struct {
	Format byte
	// Time is wall time in Unix nanoseconds. It may step in either direction.
	Time int64
	// Elapsed is in nanoseconds. It never decreases, and advances only as monotonic clocks prove.
	// Formats 1 and 2 have Elapsed = Time, so the scale continues from the last of their blocks.
	Elapsed int64
}

// NewStamp returns a Stamp of FormatVersion.
func NewStamp(time, elapsed int64) Stamp {
	return Stamp{Format: FormatVersion, Time: time, Elapsed: elapsed}
}

// NewFormat2Stamp returns the Stamp of a block of Format2.
func NewFormat2Stamp(time int64) Stamp { return Stamp{Format: Format2, Time: time, Elapsed: time} }

// IsAfterSwitch reports whether the log has left formats 1 and 2. It is false for an empty store.
func (s Stamp) IsAfterSwitch() bool { return s.Format > Format2 }

// AppendTimes appends the times that s.Format has. The caller encodes that itself.
func (s Stamp) AppendTimes(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(s.Time))
	if s.IsAfterSwitch() {
		buffer = wire.AppendUvarints(buffer, uint64(s.Elapsed))
	}
	return buffer
}

// ReadStamp reads what AppendTimes wrote for format.
func ReadStamp(reader *wire.Reader, format byte) Stamp {
	stamp := Stamp{Format: format, Time: int64(reader.Uvarint())}
	if stamp.Elapsed = stamp.Time; stamp.IsAfterSwitch() {
		stamp.Elapsed = int64(reader.Uvarint())
	}
	return stamp
}
