package wire

import (
	"hash/crc32"

	"golang.org/x/sys/cpu"
)

const (
	foldBlockSize = 64
	// maxFoldedSize bounds the time in foldBlocks, which Go cannot preempt.
	maxFoldedSize = 256 << 10
)

var (
	canFold      = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512VPCLMULQDQ
	paddedStates = computePaddedStates()
)

// computePaddedStates returns, for each count of zero bytes, the CRC state that those
// bytes turn into the standard initial state.
func computePaddedStates() (states [foldBlockSize]uint32) {
	state := ^uint32(0)
	for i := range states {
		states[i] = state
		for range 8 {
			carry := state >> 31
			state = (state^carry*crc32.Castagnoli)<<1 | carry
		}
	}
	return states
}

// computeChecksum uses carry-less multiplication; see journal/read-checksum.md.
func computeChecksum(data []byte) uint32 {
	if !canFold || len(data) == 0 || len(data) > maxFoldedSize {
		return crc32.Checksum(data, castagnoliTable)
	}
	paddingSize := -len(data) & (foldBlockSize - 1)
	return ^foldBlocks(data, paddingSize, paddedStates[paddingSize])
}

// foldBlocks returns the CRC-32C state after paddingSize zero bytes and data. Their
// total size must be a positive multiple of foldBlockSize.
//
//go:noescape
func foldBlocks(data []byte, paddingSize int, state uint32) uint32
