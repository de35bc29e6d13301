package system

// EncodeForReaders returns the record of o with only the members that decide a site's state. The others are the
// leader's. They may quote keys, authors and messages, and may change without an index.
func (o *Overlay) EncodeForReaders() []byte {
	reduced := Overlay{
		ID: o.ID, Kind: o.Kind, State: o.State, Prefix: o.Prefix, Selectors: o.Selectors, Priority: o.Priority,
	}
	return reduced.BuildPutOp().Value
}
