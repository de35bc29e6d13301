// Package recovery_test checks, on real processes, that nodes catch up after log
// damage and after changes of certificates.
package recovery_test

import (
	"context"
	"os"
	"testing"

	"github.com/hulvane/epilog/internal/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startNodes returns once all nodes serve reads.
func startNodes(t *testing.T, nodes ...*devcluster.Node) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	for _, node := range nodes {
		requireNoError(t, node.Start())
	}
	for _, node := range nodes {
		requireNoError(t, node.WaitReady(ctx))
	}
}

// killNodes kills every node, so that none holds recent blocks for gossip.
func killNodes(cluster *testcluster.Cluster) {
	for _, node := range cluster.Nodes {
		node.Kill()
	}
}
