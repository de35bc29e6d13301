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

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/test/testcluster"
)

// The tests in this file must not be parallel; see powerloss.InjectErrors.

// createStoppedVoter returns the only voter of a cluster that has run.
func createStoppedVoter(t *testing.T) node.Config {
	directory := t.TempDir()
	voter := system.Site{Name: "voter-1", Address: testcluster.FormatAddress(testcluster.ReservePorts(t))}
	config := node.Config{
		Role: peer.Voter, Address: voter.Address, BundleDirectory: bundle.BuildPath(directory, voter.Name),
		DataDirectory: filepath.Join(t.TempDir(), "data"), Logger: slog.New(slog.DiscardHandler),
	}
	testutil.RequireNoError(t, errors.Join(bundle.Init(directory, bundle.Layout{Voters: []system.Site{voter}}),
		os.Mkdir(config.DataDirectory+"-witness", 0o700), node.Found(config)))
	c := &voterCluster{t: t, configs: []node.Config{config}}
	c.startNodes(func(*node.Node) {})
	testutil.WaitUntil(t, "the first block", func() bool { return c.nodes[0].GetStore().Head().Sequence > 0 })
	c.stopNodes()
	return config
}

// checkOpenFails requires EIO, after which the server repeats Open, while each call of failed.Name on a path
// that ends with failed.Path fails. The next Open must succeed.
func checkOpenFails(t *testing.T, config node.Config, failed powerloss.Call) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var opened *node.Node
	var err error
	powerloss.InjectErrors(t, func() { opened, err = node.Open(config) },
		func(call powerloss.Call, _ func() []string) syscall.Errno {
			if call.Name == failed.Name && strings.HasSuffix(call.Path, failed.Path) {
				return syscall.EIO
			}
			return 0
		})
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("Open returned %v, expected EIO", err)
	}
	if err != nil {
		opened, err = node.Open(config)
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, opened.Run(ctx))
}

func TestOpenReturnsTheErrorOfAFailedStat(t *testing.T) {
	for _, failed := range []powerloss.Call{
		{Name: "stat", Path: "data-witness"}, {Name: "statx", Path: "data/raft/identity"},
		{Name: "stat", Path: "data/catchup/spool"},
	} {
		t.Run(failed.Path, func(t *testing.T) { checkOpenFails(t, createStoppedVoter(t), failed) })
	}
}

func TestVouchedVoterDoesNotStartWithUnreadableFiles(t *testing.T) {
	for _, suffix := range []string{"marker", ".wal", ".log"} {
		t.Run(suffix, func(t *testing.T) {
			config := createStoppedVoter(t)
			testutil.RequireNoError(t, node.Vouch(config))
			checkOpenFails(t, config, powerloss.Call{Name: "read", Path: suffix})
		})
	}
}

func TestFileSystemErrorsDoNotEndAStart(t *testing.T) {
	config := createStoppedVoter(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, errno := range []syscall.Errno{syscall.EUCLEAN, syscall.EBADMSG} {
		for _, path := range []string{"generation-1/log/", "generation-1/manifests/", "cluster-id"} {
			var opened *node.Node
			var err error
			powerloss.InjectErrors(t, func() { opened, err = node.Open(config) },
				func(call powerloss.Call, _ func() []string) syscall.Errno {
					if call.Name == "read" && strings.Contains(call.Path, path) {
						return errno
					}
					return 0
				})
			if err == nil {
				testutil.RequireNoError(t, opened.Run(ctx))
			} else if path != "cluster-id" || !fsutil.IsTransient(err) {
				t.Errorf("%s: Open returned %v, expected the same result as for EIO", path, err)
			}
		}
	}
}
