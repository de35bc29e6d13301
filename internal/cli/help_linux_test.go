package cli

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestHelpFailsIfItsOutputIsFull(t *testing.T) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	testutil.RequireNoError(t, err)
	defer full.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for _, command := range []string{"put", "voter"} {
		if code := Run(ctx, []string{command, "--help"}, nil, full, io.Discard); code != exitUsage || ctx.Err() != nil {
			t.Errorf("%s: exit code %d with context error %v, expected %d at once", command, code, ctx.Err(), exitUsage)
		}
	}
}
