package txn

import (
	"bytes"
	"cmp"

	"github.com/hulvane/epilog/internal/model/kv"
)

// Target is the property that a Condition compares.
type Target uint8

// The targets. KeyCount is a property of the whole range, the rest of each key.
const (
	ModIndex Target = iota
	CreateIndex
	Version
	Value
	KeyCount
	// LeaseID is compared as a signed number.
	LeaseID
)

// Comparison relates the actual property to a Condition's operand.
type Comparison uint8

// The comparisons.
const (
	Equal Comparison = iota
	NotEqual
	Less
	Greater
)

// Condition is a predicate that must hold for every key in Keys. As in etcd, a
// range without keys compares as the number 0, and fails any Value comparison.
//
// "Unchanged since index N" is two conditions: ModIndex Less N+1, and KeyCount
// Equal to the count at N.
type Condition struct {
	Space      kv.Space
	Keys       kv.Range
	Target     Target
	Comparison Comparison
	Number     uint64 // The operand, unless Target is Value.
	Value      []byte
	// IsNumberDerived is set if a node, not the client, supplied Number. A retry may
	// reach a node that cannot, so Request.Digest leaves it out.
	IsNumberDerived bool
}

// RequireModIndex returns the condition that key was last put at modIndex, or
// is absent if modIndex is 0.
func RequireModIndex(space kv.Space, key []byte, modIndex uint64) Condition {
	return Condition{Space: space, Keys: kv.KeyRange(key), Target: ModIndex, Comparison: Equal, Number: modIndex}
}

// Holds evaluates c against state.
func (c *Condition) Holds(state kv.Reader) bool {
	holds, _ := c.Evaluate(state)
	return holds
}

// Evaluate is Holds. If a key of a range makes c false, it also returns a copy of that key.
func (c *Condition) Evaluate(state kv.Reader) (holds bool, failedKey []byte) {
	var keyCount uint64
	if c.Keys.IsSingleKey() && c.Target != KeyCount {
		if item, found := state.GetItem(c.Space, c.Keys.Start); found {
			return c.HoldsForItem(item), nil
		}
	} else {
		for item := range state.Scan(c.Space, c.Keys) {
			keyCount++
			if c.Target != KeyCount && !c.HoldsForItem(item) {
				return false, bytes.Clone(item.Key)
			}
		}
	}
	if keyCount > 0 && c.Target != KeyCount {
		return true, nil
	}
	if c.Target == LeaseID {
		return c.HoldsForItem(kv.Item{}), nil
	}
	return c.Target != Value && c.acceptsOrder(cmp.Compare(keyCount, c.Number)), nil
}

// HoldsForItem evaluates c, whose Target is not KeyCount, for one of its keys.
func (c *Condition) HoldsForItem(item kv.Item) bool {
	switch c.Target {
	case ModIndex:
		return c.acceptsOrder(cmp.Compare(item.ModIndex, c.Number))
	case CreateIndex:
		return c.acceptsOrder(cmp.Compare(item.CreateIndex, c.Number))
	case Version:
		return c.acceptsOrder(cmp.Compare(item.Version, c.Number))
	case LeaseID:
		return c.acceptsOrder(cmp.Compare(item.LeaseID, int64(c.Number)))
	default:
		return c.acceptsOrder(bytes.Compare(item.Value, c.Value))
	}
}

func (c *Condition) acceptsOrder(order int) bool {
	switch c.Comparison {
	case Equal:
		return order == 0
	case NotEqual:
		return order != 0
	case Less:
		return order < 0
	default:
		return order > 0
	}
}
