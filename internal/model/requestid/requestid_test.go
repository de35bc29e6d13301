package requestid

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/wire"
)

func TestIDsAreUniqueAndCompressWell(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const blockCount, idsPerBlock = 200, 40
		var generators [2]Generator
		isUsed, compressedSize := map[string]bool{}, 0
		for i := range blockCount {
			var encoded []byte
			for range idsPerBlock {
				id := generators[i%2].GenerateID()
				if isUsed[id] {
					t.Fatalf("ID %q was generated twice", id)
				}
				isUsed[id], encoded = true, wire.AppendBytes(encoded, id)
			}
			compressedSize += len(wire.Compress(encoded))
			time.Sleep(20 * time.Millisecond)
		}
		if size := float64(compressedSize) / blockCount / idsPerBlock; size > 4 {
			t.Errorf("an ID takes %.1f bytes in a block, expected at most 4", size)
		}
	})
}
