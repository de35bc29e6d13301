package kv

import (
	"bytes"
	"slices"
	"testing"
)

func TestListBuilderKeepsOrderAndAddresses(t *testing.T) {
	var builder ListBuilder[int]
	var addresses []*int
	for i := range 3*copyStepOpCount + 1 {
		addresses = append(addresses, builder.Append(i))
	}
	joined := slices.Concat(builder.GetSegments()...)
	if !slices.Equal(slices.Collect(builder.All()), addresses) || len(joined) != builder.Len() {
		t.Fatalf("All and GetSegments differ from the %d appended elements", len(addresses))
	}
	for i := range joined {
		if joined[i] != i || *addresses[i] != i {
			t.Fatalf("element %d is %d, and %d at its address", i, joined[i], *addresses[i])
		}
	}
}

func TestByteArenaCopiesAreIndependent(t *testing.T) {
	var arena ByteArena
	var clones [][]byte
	for size := range 3000 {
		clones = append(clones, arena.Clone(bytes.Repeat([]byte{byte(size)}, size)))
	}
	for size, clone := range clones {
		if !bytes.Equal(clone, bytes.Repeat([]byte{byte(size)}, size)) || cap(clone) != size {
			t.Fatalf("the clone of %d bytes has changed, or has the capacity %d", size, cap(clone))
		}
	}
}

func TestPrependOpsWithAndWithoutSpareCapacity(t *testing.T) {
	const opCount = 2*copyStepOpCount + 5
	for _, spareCount := range []int{0, 2} {
		ops := make([]Op, opCount, opCount+spareCount)
		for i := range ops {
			ops[i].ExpiresAt = int64(i + 2)
		}
		joined := ExtendOps(PrependOps([]Op{{ExpiresAt: 0}, {ExpiresAt: 1}}, ops), []Op{{ExpiresAt: opCount + 2}})
		for i := range opCount + 3 {
			if joined[i].ExpiresAt != int64(i) {
				t.Fatalf("with %d spare, operation %d is number %d", spareCount, i, joined[i].ExpiresAt)
			}
		}
	}
}
