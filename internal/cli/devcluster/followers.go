package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/model/peer"
)

func buildJoinTokenPath(directory, site string) string {
	return filepath.Join(BuildDeploymentPath(directory), "join-tokens", site)
}

// describeFollowers returns the followers of each replica among nodes, on the ports after those of nodes.
// Each has only its replica as an upstream, so that isolating a replica cuts its whole site off.
func (o *Options) describeFollowers(l layout, nodes []*Node) (followers []*Node) {
	for _, replica := range nodes[l.VoterCount:] {
		for i := range l.FollowerCount {
			name := fmt.Sprintf("%s-%s-%d", replica.Name, peer.Follower, i+1)
			node := o.describeNode(name, cmp.Or(o.BasePort, l.BasePort)+(len(nodes)+len(followers))*PortsPerNode)
			node.Role, node.Site = peer.Follower, replica.Name
			node.Command = o.buildCommand(node, "--name", name, "--upstream", replica.HTTP,
				"--token-file", buildJoinTokenPath(o.Directory, replica.Name), "--etcd-mode", "cache")
			followers = append(followers, node)
		}
	}
	return followers
}

// createJoinTokens creates the token of each site of followers that has no file yet. The other nodes must be ready.
func (c *Cluster) createJoinTokens(ctx context.Context, followers []*Node) error {
	connection, err := client.New(client.Config{Endpoints: []string{c.Nodes[0].HTTP}, Token: c.AdminToken})
	if err != nil {
		return err
	}
	defer connection.Close()
	for _, follower := range followers {
		path := buildJoinTokenPath(c.Directory, follower.Site)
		if _, err := bundle.ReadTokenFile(path); !errors.Is(err, fs.ErrNotExist) {
			continue // The follower reports any other failure.
		}
		secret, err := issueJoinToken(ctx, connection, follower.Site)
		if err != nil {
			return fmt.Errorf("create the join token of %s: %w", follower.Site, err)
		}
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		} else if err := fsutil.WriteFileAtomic(path, []byte(secret+"\n"), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// issueJoinToken rotates the token if an interrupted start has created it and lost its secret.
func issueJoinToken(ctx context.Context, connection *client.Client, site string) (secret string, err error) {
	name := site + "-servers"
	tokens, err := connection.ListTokens(ctx, client.WithLinearizable())
	if err != nil {
		return "", err
	}
	var created client.CreatedToken
	if slices.ContainsFunc(tokens, func(token client.Token) bool { return token.Name == name }) {
		created, err = connection.RotateToken(ctx, name, client.Rotation{})
	} else {
		created, err = connection.CreateToken(ctx, client.Token{Name: name, Join: site})
	}
	return created.Secret, err
}
