package store

import (
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
)

// chunkSizes is a set of chunks with their sizes in bytes.
type chunkSizes map[block.Hash]int

func listChunks(manifests ...*Manifest) chunkSizes {
	sizes := chunkSizes{}
	for _, manifest := range manifests {
		for i := range manifest.Chunks {
			sizes[manifest.Chunks[i].Hash] = manifest.Chunks[i].Size
		}
	}
	return sizes
}

func (c chunkSizes) sumSizes() int64 { return c.sumSizesExcept() }

func (c chunkSizes) sumSizesExcept(excluded ...chunkSizes) (total int64) {
	for hash, size := range c {
		if !slices.ContainsFunc(excluded, func(other chunkSizes) bool { return other[hash] > 0 }) {
			total += int64(size)
		}
	}
	return total
}
