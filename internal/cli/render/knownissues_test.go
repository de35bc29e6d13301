package render

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestFileThatWasMovedAwayAndBackIsReloaded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "routes.map")
	runRender := func() {
		file := &File{Path: path, ReloadCommand: "cp " + path + " " + path + ".proxy", CommandTimeout: time.Minute}
		testutil.RequireNoError(t, installContent(t, file, 1, "live"))
	}
	runRender()
	testutil.RequireNoError(t, os.Rename(path, path+".saved"))
	testutil.RequireNoError(t, os.WriteFile(path+".proxy", []byte("maintenance"), 0o600))
	testutil.RequireNoError(t, os.Rename(path+".saved", path))
	runRender()
	testutil.ExpectFailure(t, "A rendered file that was moved away and back is not reloaded", func() error {
		if readFile(path+".proxy") != "live" {
			return errors.New("the proxy keeps the content that the operator loaded")
		}
		return nil
	})
}
