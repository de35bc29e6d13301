package render

import (
	"context"
	"time"

	"github.com/hulvane/epilog/internal/cli/shell"
)

// FileVariable is the environment variable that gives a check command the path
// of the candidate file, and a reload command the path of the installed file.
const FileVariable = "EPILOG_RENDER_FILE"

// runCommand runs script, if there is one, in a shell with path in FileVariable.
func runCommand(ctx context.Context, script, path string, timeout time.Duration) error {
	return shell.RunScript(ctx, script, timeout, FileVariable+"="+path)
}
