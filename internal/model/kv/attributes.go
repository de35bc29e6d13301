package kv

import "github.com/hulvane/epilog/internal/model/wire"

// Attributes is what a put stores beside the value. Item describes the fields.
//
// Every encoding of an item has a field for ExpiresAt, and spare bits in some other field. Those
// bits hold the AttributeFlags, which say how the rest differs from an item of format 2. So such an
// item has the same bytes in both formats. Checkpoints and the hashes of stagings depend on that:
// an upgraded node encodes them again, and must get what a node that reads only format 2 gets.
type Attributes struct {
	ExpiresAt, ElapsedDeadline, LeaseID int64
	IsPublished                         bool
}

// AttributeFlags is zero for an item of format 2. An encoding reserves four bits for it.
type AttributeFlags byte

const (
	// HasElapsedDeadline means that ElapsedDeadline differs from ExpiresAt, and follows it.
	HasElapsedDeadline AttributeFlags = 1 << iota
	flagPublished
	// HasLeaseID means that LeaseID is not 0, and follows the deadlines.
	HasLeaseID

	knownAttributeFlags = HasElapsedDeadline | flagPublished | HasLeaseID
	attributeFlagShift  = 4
)

// NewFormat2Attributes returns the Attributes of an item that format 1 or 2 stored with expiresAt.
func NewFormat2Attributes(expiresAt int64) Attributes {
	return Attributes{ExpiresAt: expiresAt, ElapsedDeadline: expiresAt}
}

// GetFlags returns the flags that a reader of AppendDeadlines needs.
func (a Attributes) GetFlags() (flags AttributeFlags) {
	if a.ElapsedDeadline != a.ExpiresAt {
		flags |= HasElapsedDeadline
	}
	if a.IsPublished {
		flags |= flagPublished
	}
	if a.LeaseID != 0 {
		flags |= HasLeaseID
	}
	return flags
}

// AppendDeadlines appends ExpiresAt, ElapsedDeadline if that differs, and LeaseID unless that is 0.
func (a Attributes) AppendDeadlines(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(a.ExpiresAt))
	if a.ElapsedDeadline != a.ExpiresAt {
		buffer = wire.AppendUvarints(buffer, uint64(a.ElapsedDeadline))
	}
	if a.LeaseID != 0 {
		buffer = wire.AppendUvarints(buffer, uint64(a.LeaseID))
	}
	return buffer
}

// ReadAttributes reads what AppendDeadlines wrote for Attributes with flags.
func ReadAttributes(reader *wire.Reader, flags AttributeFlags) Attributes {
	if flags&^knownAttributeFlags != 0 {
		reader.Failf("attribute flags %#x, expected only those of %#x", byte(flags), byte(knownAttributeFlags))
	}
	attributes := flags.BuildAttributes(int64(reader.Uvarint()))
	if flags&HasElapsedDeadline != 0 {
		attributes.ElapsedDeadline = int64(reader.Uvarint())
	}
	if flags&HasLeaseID != 0 {
		attributes.LeaseID = int64(reader.Uvarint())
	}
	return attributes
}

// BuildAttributes returns the Attributes with expiresAt. The caller sets the fields that f says follow it.
func (f AttributeFlags) BuildAttributes(expiresAt int64) Attributes {
	return Attributes{ExpiresAt: expiresAt, ElapsedDeadline: expiresAt, IsPublished: f&flagPublished != 0}
}

// PackWith returns a byte with f in its high four bits, and low in the others.
func (f AttributeFlags) PackWith(low byte) byte { return byte(f)<<attributeFlagShift | low }

// UnpackFlags reverses AttributeFlags.PackWith.
func UnpackFlags(packed byte) (flags AttributeFlags, low byte) {
	return AttributeFlags(packed >> attributeFlagShift), packed & (1<<attributeFlagShift - 1)
}

// ReadFlagsAndEnum reads a result of AttributeFlags.PackWith whose low bits are at most maxValue.
func ReadFlagsAndEnum(reader *wire.Reader, maxValue byte) (flags AttributeFlags, value byte) {
	if flags, value = UnpackFlags(reader.Byte()); value > maxValue {
		reader.Failf("value %d, expected at most %d", value, maxValue)
		return 0, 0
	}
	return flags, value
}

// GetAttributes returns the Attributes of item.
func (item *Item) GetAttributes() Attributes {
	return Attributes{item.ExpiresAt, item.ElapsedDeadline, item.LeaseID, item.IsPublished}
}

// IsPermanent reports whether only a write ends item: it has neither a deadline nor a lease.
func (item *Item) IsPermanent() bool { return item.ExpiresAt == 0 && item.LeaseID == 0 }

// SetAttributes replaces the Attributes of item.
func (item *Item) SetAttributes(a Attributes) {
	item.ExpiresAt, item.ElapsedDeadline = a.ExpiresAt, a.ElapsedDeadline
	item.LeaseID, item.IsPublished = a.LeaseID, a.IsPublished
}

// GetAttributes returns the Attributes of a Put or a Restate.
func (op *Op) GetAttributes() Attributes {
	return Attributes{op.ExpiresAt, op.ElapsedDeadline, op.LeaseID, op.IsPublished}
}

// SetAttributes replaces the Attributes of a Put or a Restate.
func (op *Op) SetAttributes(a Attributes) {
	op.ExpiresAt, op.ElapsedDeadline = a.ExpiresAt, a.ElapsedDeadline
	op.LeaseID, op.IsPublished = a.LeaseID, a.IsPublished
}
