package testcluster

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/model/peer"
)

// NewFollower returns a follower of upstreams that has not started. It follows with token, and is
// killed when the test ends.
func (c *Cluster) NewFollower(name, token string, upstreams ...string) *devcluster.Node {
	c.t.Helper()
	c.followerPort -= devcluster.PortsPerNode
	directory, port := c.t.TempDir(), c.followerPort
	tokenPath := filepath.Join(directory, "token")
	testutil.RequireNoError(c.t, os.WriteFile(tokenPath, []byte(token), 0o600))
	node := &devcluster.Node{
		Name: name, Role: peer.Follower, DataDirectory: filepath.Join(directory, "data"),
		LogPath: filepath.Join(directory, "log"),
		HTTP:    FormatAddress(port), RESP: FormatAddress(port + 1), Etcd: FormatAddress(port + 2),
	}
	node.Command = []string{
		executable, "follower", "--name", name, "--upstream", strings.Join(upstreams, ","), "--token-file", tokenPath,
		"--data-dir", node.DataDirectory, "--http", node.HTTP, "--resp", node.RESP, "--etcd", node.Etcd,
		"--etcd-mode", "local", "--anonymous-read", "*",
	}
	c.t.Cleanup(func() {
		node.Kill()
		if c.t.Failed() {
			c.t.Logf("log of %s:\n%s", name, node.ReadLogTail())
		}
	})
	return node
}

// StartFollower returns a follower of upstreams, with the administrator's token, once it serves reads.
func (c *Cluster) StartFollower(name string, upstreams ...*devcluster.Node) *devcluster.Node {
	c.t.Helper()
	node := c.NewFollower(name, c.AdminToken, (&devcluster.Description{Nodes: upstreams}).ListEndpoints()...)
	StartNodes(c.t, node)
	return node
}
