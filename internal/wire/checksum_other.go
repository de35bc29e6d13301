//go:build !amd64

package wire

import "hash/crc32"

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }
