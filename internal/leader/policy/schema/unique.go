package schema

import (
	"encoding/json"
	"hash/maphash"
	"math/big"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"
)

var hashSeed = maphash.MakeSeed()

// checkUniqueItems replaces the library's uniqueItems. Its hash ignores signs and nesting,
// so it compares all pairs of elements that differ only in those.
func checkUniqueItems(ctx *jsonschema.ValidatorContext, elements []any, m *meter) {
	indexesByHash := map[uint64][]int{}
	for index, element := range elements {
		hash := hashValue(element, m)
		for _, earlierIndex := range indexesByHash[hash] {
			if isEqual, _ := ctx.Equals(element, elements[earlierIndex]); isEqual { // Only a non-JSON type is an error.
				m.addOwnFailure(ctx, &kind.UniqueItems{Duplicates: [2]int{earlierIndex, index}})
				return
			}
		}
		indexesByHash[hash] = append(indexesByHash[hash], index)
	}
}

// hashValue returns the same hash for values that JSON Schema calls equal.
func hashValue(value any, m *meter) uint64 {
	var hashed struct {
		kind     byte
		text     string
		children uint64
	}
	switch value := value.(type) {
	case []any:
		m.charge(1)
		hashed.kind = '['
		for _, element := range value {
			hashed.children = maphash.Comparable(hashSeed, [2]uint64{hashed.children, hashValue(element, m)})
		}
	case map[string]any:
		m.charge(1)
		hashed.kind = '{'
		for name, member := range value {
			hashed.children += maphash.Comparable(hashSeed, [2]uint64{hashValue(name, m), hashValue(member, m)})
		}
	case json.Number:
		m.charge(countSteps(value))
		exact, _ := new(big.Rat).SetString(string(value)) // It succeeds within maxNumberSize.
		hashed.kind, hashed.text = '0', exact.RatString()
	case string:
		m.charge(countSteps(value))
		hashed.kind, hashed.text = '"', value
	case bool:
		m.charge(1)
		if hashed.kind = 'f'; value {
			hashed.kind = 't'
		}
	default:
		m.charge(1)
	}
	return maphash.Comparable(hashSeed, hashed)
}
