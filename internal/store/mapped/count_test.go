package mapped

import (
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// Linux allows a process 65,530 mappings by default.
func TestUnreachableMappingsAreCollectedWithoutHeapGrowth(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	file, err := os.Create(filepath.Join(t.TempDir(), "chunk"))
	testutil.RequireNoError(t, err)
	defer file.Close()
	for range 100_000 {
		_, err := MapFile(file, 1)
		testutil.RequireNoError(t, err)
	}
}
