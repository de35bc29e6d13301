package codec

// trie finds the longest token at the start of a string. It is a double-array trie: the child of a
// node for byte b is the cell at the node's base plus b, if that cell's label is b.
type trie struct {
	// A cell is its node's base, shifted by labelBits, plus its label plus 1. No two nodes with
	// children have the same base, and a leaf has base 0.
	cells []uint32
	// matches holds, for each cell, the code of the longest token on its path times 256, plus its size.
	matches []uint32
}

const (
	labelBits = 9
	rootBase  = 1
)

type trieBuilder struct {
	trie
	tokens     [][]byte
	isBaseUsed []bool
	// searchStart is a cell before which few are free.
	searchStart int
}

func buildTrie(tokens [][]byte) *trie {
	b := trieBuilder{tokens: tokens, searchStart: rootBase + byteCodeCount}
	b.growCells(rootBase)
	b.isBaseUsed[rootBase] = true
	for label := range byteCodeCount {
		b.cells[rootBase+label] = uint32(label + 1)
	}
	for label, first := 0, 0; label < byteCodeCount; label++ {
		end := b.findGroupEnd(first, len(tokens), 0, byte(label))
		b.addNode(rootBase+label, first, end, 1, uint32(label<<8|1))
		first = end
	}
	return &b.trie
}

// growCells makes room for the children of a node with base.
func (b *trieBuilder) growCells(base int) {
	for len(b.cells) < base+byteCodeCount {
		b.cells, b.matches, b.isBaseUsed = append(b.cells, 0), append(b.matches, 0), append(b.isBaseUsed, false)
	}
}

// findGroupEnd returns the first of tokens[first:end] whose byte at depth is not label.
func (b *trieBuilder) findGroupEnd(first, end, depth int, label byte) int {
	for first < end && b.tokens[first][depth] == label {
		first++
	}
	return first
}

// addNode completes cell, which stands for the first depth bytes of tokens[first:end].
func (b *trieBuilder) addNode(cell, first, end, depth int, match uint32) {
	if first < end && len(b.tokens[first]) == depth {
		match = uint32((byteCodeCount+first)<<8 | depth)
		first++
	}
	b.matches[cell] = match
	if first == end {
		return
	}
	var labels []byte
	for i := first; i < end; i = b.findGroupEnd(i, end, depth, b.tokens[i][depth]) {
		labels = append(labels, b.tokens[i][depth])
	}
	base := b.allocateChildren(labels)
	b.cells[cell] |= uint32(base << labelBits)
	for _, label := range labels {
		groupEnd := b.findGroupEnd(first, end, depth, label)
		b.addNode(base+int(label), first, groupEnd, depth+1, match)
		first = groupEnd
	}
}

// allocateChildren returns an unused base at which it has labelled a free cell for each of labels.
func (b *trieBuilder) allocateChildren(labels []byte) int {
	b.searchStart = max(b.searchStart, len(b.cells)-2*byteCodeCount)
	for base := b.searchStart - int(labels[0]); ; base++ {
		b.growCells(base)
		isFree := !b.isBaseUsed[base]
		for i := 0; isFree && i < len(labels); i++ {
			isFree = b.cells[base+int(labels[i])] == 0
		}
		if isFree {
			b.isBaseUsed[base] = true
			for _, label := range labels {
				b.cells[base+int(label)] = uint32(label) + 1
			}
			return base
		}
	}
}

// findLongestToken returns the code and size of the longest token that starts data, which is not empty.
func (t *trie) findLongestToken(data []byte) (code uint32, size int) {
	cells, base, last := t.cells, uint32(rootBase), uint32(0)
	for _, label := range data {
		index := base + uint32(label)
		cell := cells[index]
		if cell&(1<<labelBits-1) != uint32(label)+1 {
			break
		}
		last, base = index, cell>>labelBits
	}
	match := t.matches[last]
	return match >> 8, int(byte(match))
}
