package node_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/test/testcluster"
)

// The server repeats Open only after EIO or a full disk. This test must not be parallel; see powerloss.InjectErrors.
func TestOpenReturnsTheErrorOfAFailedStat(t *testing.T) {
	for _, failed := range []powerloss.Call{
		{Name: "stat", Path: "data-witness"}, {Name: "statx", Path: "data/raft/identity"},
		{Name: "stat", Path: "data/catchup/spool"},
	} {
		t.Run(failed.Path, func(t *testing.T) {
			directory, dataParent := t.TempDir(), t.TempDir()
			voter := system.Site{Name: "voter-1", Address: testcluster.FormatAddress(testcluster.ReservePorts(t))}
			config := node.Config{
				Role: peer.Voter, Address: voter.Address, BundleDirectory: bundle.BuildPath(directory, voter.Name),
				DataDirectory: filepath.Join(dataParent, "data"), Logger: slog.New(slog.DiscardHandler),
			}
			testutil.RequireNoError(t, errors.Join(bundle.Init(directory, bundle.Layout{Voters: []system.Site{voter}}),
				os.MkdirAll(filepath.Join(config.DataDirectory, "catchup", "spool"), 0o700),
				os.Mkdir(config.DataDirectory+"-witness", 0o700), node.Found(config)))
			var opened *node.Node
			var err error
			powerloss.InjectErrors(t, func() { opened, err = node.Open(config) },
				func(call powerloss.Call, _ func() []string) syscall.Errno {
					if call.Name == failed.Name && strings.HasSuffix(call.Path, failed.Path) {
						return syscall.EIO
					}
					return 0
				})
			if err == nil {
				ctx, cancel := context.WithCancel(t.Context())
				cancel()
				testutil.RequireNoError(t, opened.Run(ctx))
			}
			if !errors.Is(err, syscall.EIO) {
				t.Errorf("Open returned %v, expected EIO", err)
			}
		})
	}
}
