package store

const (
	// A scan calls its Pacer once for each pacedBatchSize bytes. A key costs pacedKeySize beside its value.
	pacedBatchSize, pacedKeySize = 16 << 10, 256
	// pacedShardSize is the cost of opening a shard, so that a series of short scans is paced too.
	pacedShardSize = 1 << 10
)

// Pacer can delay and end the scans of a view. It sees all their work: also deleted keys, and the records that a
// caller merges or filters without a result. Its methods must be safe for concurrent use.
type Pacer interface {
	// Step follows work that equals the reading of size bytes.
	Step(size int)
	// Err, once set, ends each scan of the view, and is the result of View.Err.
	Err() error
}

// WithPacer returns v with pacer, which may be nil.
func (v *View) WithPacer(pacer Pacer) *View {
	paced := *v
	paced.pacer = pacer
	return &paced
}

// countKey counts the visit of a key with a value of valueSize bytes, and reports whether the scan may continue.
func (s *scanner) countKey(valueSize int) (canContinue bool) {
	if s.view.pacer == nil {
		return true
	}
	s.unpacedSize += pacedKeySize + valueSize
	return s.unpacedSize < pacedBatchSize || s.reportWork(0)
}

// reportWork passes the counted work and size more to the pacer, and reports whether the scan may continue.
func (s *scanner) reportWork(size int) (canContinue bool) {
	if s.view.pacer == nil {
		return true
	}
	s.view.pacer.Step(s.unpacedSize + size)
	s.unpacedSize = 0
	return s.view.pacer.Err() == nil
}
