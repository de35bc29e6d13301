package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/node"
)

func TestCheckRefusesTheDataDirectoryOfAnotherCluster(t *testing.T) {
	t.Parallel()
	config := buildIsolatedSiteConfig(t)
	runChecks := func() []error {
		return []error{node.CheckIdentity(config), node.CheckFollower(config.DataDirectory, node.FollowerConfig{
			Name: "follower", Upstreams: []string{"127.0.0.1:1"},
			AuthorityFile: filepath.Join(config.BundleDirectory, "ca.pem"),
		})}
	}
	for _, err := range runChecks() {
		testutil.RequireNoError(t, err)
	}
	path := filepath.Join(config.DataDirectory, node.ClusterFileName)
	if _, err := os.Stat(path); err == nil {
		t.Fatalf("a check has written %s", path)
	}
	testutil.RequireNoError(t, os.WriteFile(path, []byte("other\nother\n"), 0o600))
	for _, err := range runChecks() {
		if err == nil || !strings.Contains(err.Error(), "belongs to cluster other") {
			t.Errorf("error = %v, expected one that names the other cluster", err)
		}
	}
}
