package node

import (
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestHandoverKeepsTheDefaultWitnessWhoseDirectoryHasVanished(t *testing.T) {
	t.Parallel()
	dataDirectory := filepath.Join(t.TempDir(), "data")
	expectedPath := filepath.Join(dataDirectory+witnessDirectorySuffix, WitnessFileName)
	config := Config{
		DataDirectory: dataDirectory, BundleDirectory: t.TempDir(),
		Inheritance: &Inheritance{WitnessPath: expectedPath},
	}
	testutil.RequireNoError(t, config.resolveWitnessPath())
	if config.WitnessPath != expectedPath {
		t.Errorf("the witness is %s, expected %s", config.WitnessPath, expectedPath)
	}
}
