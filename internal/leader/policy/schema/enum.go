package schema

import (
	"reflect"
	"slices"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// enumSet replaces the library's enum, which compares a value with each operand in turn.
type enumSet struct {
	operands []any
	byHash   map[uint64][]any
	// types spares hashing a large array or object that cannot match.
	types map[reflect.Type]bool
}

func newEnumSet(operands []any, m *meter) *enumSet {
	set := &enumSet{operands: operands, byHash: map[uint64][]any{}, types: map[reflect.Type]bool{}}
	for _, operand := range operands {
		hash := hashValue(operand, m)
		set.byHash[hash], set.types[reflect.TypeOf(operand)] = append(set.byHash[hash], operand), true
	}
	return set
}

func (s *enumSet) containsValue(ctx *jsonschema.ValidatorContext, value any, m *meter) bool {
	return s.types[reflect.TypeOf(value)] && slices.ContainsFunc(s.byHash[hashValue(value, m)], func(operand any) bool {
		isEqual, _ := ctx.Equals(value, operand) // Only a type that JSON lacks is an error.
		return isEqual
	})
}
