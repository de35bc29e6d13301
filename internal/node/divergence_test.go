package node_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/test/testcluster"
)

func buildIsolatedSiteConfig(t *testing.T) node.Config {
	directory, basePort := t.TempDir(), testcluster.ReservePorts(t)
	site := system.Site{Name: "site", Address: testcluster.FormatAddress(basePort + 2)}
	testutil.RequireNoError(t, bundle.Init(directory, bundle.Layout{
		Voters: []system.Site{{Name: "voter", Address: testcluster.FormatAddress(basePort)}},
		Sites:  []system.Site{site},
	}))
	return node.Config{
		Role: peer.Replica, Address: site.Address, BundleDirectory: bundle.BuildPath(directory, site.Name),
		DataDirectory: t.TempDir(), DivergenceTimeout: 20 * time.Millisecond, Logger: slog.New(slog.DiscardHandler),
	}
}

func TestContradictionOutlastsARestart(t *testing.T) {
	t.Parallel()
	config := buildIsolatedSiteConfig(t)
	config.ServeStaleOnStart = true
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	for start := range 3 {
		opened, err := node.Open(config)
		testutil.RequireNoError(t, err)
		if start == 0 {
			opened.NoteContradiction()
		} else if err := opened.CheckReady(); !errors.Is(err, service.ErrContradicted) {
			t.Errorf("readiness after restart %d = %v, expected %v", start, err, service.ErrContradicted)
		}
		testutil.RequireNoError(t, opened.Run(stopped))
	}
}

func TestOnlyANewDivergenceStopsTheNode(t *testing.T) {
	t.Parallel()
	config := buildIsolatedSiteConfig(t)
	runNode := func(prepareNode func(*node.Node), timeout time.Duration) error {
		opened, err := node.Open(config)
		testutil.RequireNoError(t, err)
		prepareNode(opened)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return opened.Run(ctx)
	}
	err := runNode((*node.Node).RecordDivergence, testcluster.Timeout)
	if err == nil || !strings.Contains(err.Error(), "holds writes") {
		t.Fatalf("error = %v, expected the divergence", err)
	}
	testutil.RequireNoError(t, runNode(func(reopened *node.Node) {
		if err := reopened.CheckReady(); !errors.Is(err, service.ErrDiverged) {
			t.Errorf("readiness after a restart = %v, expected %v", err, service.ErrDiverged)
		}
	}, 20*config.DivergenceTimeout))
}
