package system

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/model/kv"
)

func TestGrantEqualsItsPrefixes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	buildKey := func(minSize int) []byte {
		key := make([]byte, minSize+random.IntN(4))
		for i := range key {
			key[i] = "\x00ab\xff"[random.IntN(4)]
		}
		return key
	}
	for range 5000 {
		var token Token
		var ranges []kv.Range
		for range random.IntN(8) {
			prefix := buildKey(min(random.IntN(50), 1))
			token.WritePrefixes = append(token.WritePrefixes, string(prefix))
			ranges = append(ranges, kv.PrefixRange(prefix))
		}
		grant, keys := token.WriteGrant(), kv.Range{Start: buildKey(0), End: buildKey(0)}
		allowsKey := slices.ContainsFunc(ranges, func(granted kv.Range) bool { return granted.Contains(keys.Start) })
		allowsRange := slices.ContainsFunc(ranges, func(granted kv.Range) bool { return granted.Covers(keys) })
		if grant.AllowsKey(keys.Start) != allowsKey ||
			keys.EndsAfter(keys.Start) && grant.AllowsRange(keys) != allowsRange {
			t.Fatalf("prefixes %q, range %q: expected %t for its start and %t for all", token.WritePrefixes, keys,
				allowsKey, allowsRange)
		}
	}
}
