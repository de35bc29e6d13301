// Package dataset generates the benchmark's keys and values from a seed.
//
// Every value is a pure function of the seed, its key, its version and its
// length, and it states its version. Any host can therefore validate a value
// without knowing the history. Generation uses only integer arithmetic, so all
// architectures produce the same bytes.
package dataset

import (
	"fmt"
	"iter"
	"math/bits"
	"math/rand/v2"
)

// Dataset describes the initial keys and the values of later writes.
type Dataset struct {
	Seed     uint64 `json:"seed"`
	KeyCount uint64 `json:"key_count"`
	// MeanItemSize is the mean length of a key plus its value, in bytes.
	MeanItemSize int `json:"mean_item_size"`
	// Incompressible replaces the JSON values with random bytes.
	Incompressible bool `json:"incompressible"`
	// EvenUpdates spreads the writes evenly over the rows, instead of by Zipf's law.
	EvenUpdates bool `json:"even_updates,omitempty"`
}

const (
	minKeyCount     = 100
	maxKeyCount     = 999_999_999 // A row number has nine digits in a key.
	minMeanItemSize = 128
	maxMeanItemSize = 16 << 10
)

// Validate reports a size that the generator does not support.
func (d Dataset) Validate() error {
	if d.KeyCount < minKeyCount || d.KeyCount > maxKeyCount {
		return fmt.Errorf("key count %d is outside [%d, %d]", d.KeyCount, minKeyCount, maxKeyCount)
	}
	if d.MeanItemSize < minMeanItemSize || d.MeanItemSize > maxMeanItemSize {
		return fmt.Errorf("mean item size %d is outside [%d, %d]", d.MeanItemSize, minMeanItemSize, maxMeanItemSize)
	}
	return nil
}

// Class says how the workload uses a key.
type Class uint8

const (
	// Initial keys exist before the first write, at version 0.
	Initial Class = iota
	// Inserted keys are absent until the workload writes them.
	Inserted
	// Missing keys never exist.
	Missing
	// RuleSetMember keys are written together with all others of their rule set.
	RuleSetMember

	classBits = 2
)

// KeyID is the compact form of a key: a row number and a Class.
type KeyID uint64

// NewKeyID returns the key of class at row, which is below KeyCount.
func NewKeyID(row uint64, class Class) KeyID { return KeyID(row<<classBits | uint64(class)) }

// Class returns the key's class.
func (id KeyID) Class() Class { return Class(id & (1<<classBits - 1)) }

func (id KeyID) row() uint64 { return uint64(id) >> classBits }

// IsPermanent reports whether the key exists at every index. The workload may
// delete one Initial key in eight.
func (id KeyID) IsPermanent() bool { return id.Class() == Initial && id.row()%8 != 7 }

// Rule sets are numbered from 0: first the small ones, then the large one.
const (
	SmallRuleSetCount    = 8
	SmallRuleSetKeyCount = 12
	LargeRuleSet         = SmallRuleSetCount
	LargeRuleSetKeyCount = 10_000
)

// NewRuleSetKeyID returns one member of a rule set.
func NewRuleSetKeyID(ruleSet, member int) KeyID {
	return NewKeyID(uint64(ruleSet*LargeRuleSetKeyCount+member), RuleSetMember)
}

// AppendRuleSetPrefix appends the prefix that only the keys of ruleSet have.
func AppendRuleSetPrefix(buffer []byte, ruleSet int) []byte {
	return append(appendDigits(append(buffer, "route/set-"...), uint64(ruleSet), 2), '/')
}

// AppendKey appends the key that id stands for. Initial keys ascend with their row.
func (d Dataset) AppendKey(buffer []byte, id KeyID) []byte {
	row := id.row()
	if id.Class() == RuleSetMember {
		return appendDigits(AppendRuleSetPrefix(buffer, int(row/LargeRuleSetKeyCount)), row%LargeRuleSetKeyCount, 5)
	}
	hash := mixBits(d.Seed ^ mixBits(row))
	buffer = appendDigits(append(buffer, d.findNamespace(id).prefix...), row, 9)
	buffer = append(buffer, 'a'+byte(id.Class()), '/')
	buffer = append(buffer, words[hash%uint64(len(words))]...)
	return append(appendHex(append(buffer, '-'), hash>>8, 6), ".example"...)
}

// DrawRow returns a row with a skewed probability: each doubling of the rank
// is equally likely, which approximates Zipf's law with exponent 1. Popular
// rows are scattered over the key space.
func (d Dataset) DrawRow(random *rand.Rand) uint64 {
	for {
		octave := uint64(1) << random.IntN(bits.Len64(d.KeyCount))
		if rank := octave + random.Uint64N(octave); rank <= d.KeyCount {
			return d.ScatterRank(rank)
		}
	}
}

// ScatterRank maps consecutive ranks to distinct rows that are far apart.
func (d Dataset) ScatterRank(rank uint64) uint64 {
	// A prime above maxKeyCount is coprime to KeyCount, so it permutes the rows.
	const stride = 2_654_435_761
	return rank % d.KeyCount * stride % d.KeyCount
}

// DrawUpdatedRow returns the row of a write.
func (d Dataset) DrawUpdatedRow(random *rand.Rand) uint64 {
	if d.EvenUpdates {
		return random.Uint64N(d.KeyCount)
	}
	return d.DrawRow(random)
}

// GenerateItems yields the Initial keys in ascending order with their values.
// Both slices are valid only until the next item.
func (d Dataset) GenerateItems() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var key, value []byte
		for row := range d.KeyCount {
			id := NewKeyID(row, Initial)
			key = d.AppendKey(key[:0], id)
			value = d.AppendValue(value[:0], id, 0, d.ChooseValueSize(id, 0))
			if !yield(key, value) {
				return
			}
		}
	}
}

// mixBits is one step of SplitMix64.
func mixBits(state uint64) uint64 {
	state += 0x9e3779b97f4a7c15
	state = (state ^ state>>30) * 0xbf58476d1ce4e5b9
	state = (state ^ state>>27) * 0x94d049bb133111eb
	return state ^ state>>31
}

func appendDigits(buffer []byte, number uint64, width int) []byte {
	buffer = append(buffer, "000000000"[:width]...)
	for i := len(buffer) - 1; number > 0; i-- {
		buffer[i] += byte(number % 10)
		number /= 10
	}
	return buffer
}

func appendHex(buffer []byte, number uint64, width int) []byte {
	for range width {
		buffer = append(buffer, "0123456789abcdef"[number&15])
		number >>= 4
	}
	return buffer
}
