// Package recovery_test checks, on real processes, that nodes catch up after log
// damage and after changes of certificates.
package recovery_test

import (
	"os"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// killNodes kills every node, so that none holds recent blocks for gossip.
func killNodes(cluster *testcluster.Cluster) {
	for _, node := range cluster.Nodes {
		node.Kill()
	}
}
