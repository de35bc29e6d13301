package reads

import (
	"math/rand/v2"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
)

// distribution says which keys a case reads.
type distribution string

const (
	// skewed keys exist, and have the same popularity as in the writes.
	skewed  distribution = "skewed"
	uniform distribution = "uniform"
	// absent keys are uniform, and sort between existing ones.
	absent distribution = "absent"
	// mixed is skewed and absent in equal shares.
	mixed distribution = "mixed"
)

// keySource draws the keys of one client and verifies their values.
type keySource struct {
	dataset.Validator
	distribution distribution
	// state is inline and padded: those of two clients must not share a cache line.
	_      [64]byte
	state  rand.PCG
	_      [64]byte
	random *rand.Rand
	key    []byte
}

// newKeySource returns a source that repeats no earlier one of t.
func (t *target) newKeySource(keys distribution) *keySource {
	const keyCapacity = 128
	source := &keySource{
		Validator: dataset.Validator{Dataset: t.Plan.Dataset}, distribution: keys, key: make([]byte, 0, keyCapacity),
	}
	source.state.Seed(t.Plan.Dataset.Seed, ^t.keySourceCount.Add(1))
	source.random = rand.New(&source.state)
	return source
}

// drawKey returns a key that is valid until the next call.
func (s *keySource) drawKey() (id dataset.KeyID, key []byte) {
	switch {
	case s.distribution == skewed || s.distribution == mixed && s.random.IntN(2) == 0:
		id = dataset.NewKeyID(s.Dataset.DrawRow(s.random), dataset.Initial)
	case s.distribution == uniform:
		id = dataset.NewKeyID(s.random.Uint64N(s.Dataset.KeyCount), dataset.Initial)
	default:
		id = dataset.NewKeyID(s.random.Uint64N(s.Dataset.KeyCount), dataset.Missing)
	}
	s.key = s.Dataset.AppendKey(s.key[:0], id)
	return id, s.key
}

// verifyValue takes nil for an absent key.
func (s *keySource) verifyValue(id dataset.KeyID, value []byte) error {
	_, err := s.ValidateAnswer(id, value, value != nil)
	return err
}
