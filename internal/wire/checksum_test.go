package wire

import (
	"hash/crc32"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// The input lies between inaccessible pages, so a read outside it faults.
func TestChecksumEqualsTheStandardLibrary(t *testing.T) {
	const maxSize = 1 << 20
	pageSize := os.Getpagesize()
	mapping, err := unix.Mmap(-1, 0, maxSize+2*pageSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(mapping) })
	data := mapping[pageSize:][:maxSize]
	if err := unix.Mprotect(data, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for size := 0; size <= maxSize; size += 1 + size/256 {
		for _, offset := range []int{0, (maxSize - size) / 3, maxSize - size} {
			input := data[offset:][:size]
			if actual, expected := Checksum(input), crc32.Checksum(input, castagnoliTable); actual != expected {
				t.Fatalf("checksum of %d bytes at offset %d = %08x, expected %08x", size, offset, actual, expected)
			}
		}
	}
}
