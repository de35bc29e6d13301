package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/model/peer"
)

// DescriptionFile is the name of a cluster's Description in its directory.
const DescriptionFile = "cluster.json"

// Options configure Start.
type Options struct {
	// Directory holds the cluster. If it already does, Start resumes that cluster.
	Directory string
	// Executable is the absolute path of the epilog binary.
	Executable string
	// VoterCount, ReplicaCount and BasePort default to those of the existing
	// cluster, or to 5, 6 and 7100.
	VoterCount, ReplicaCount *int
	BasePort                 int
	// FollowerCount, that of each replica, defaults to that of the last start, or to 0.
	FollowerCount *int
	LogRetention  time.Duration
	// AdjustCommand, if set, returns what to run in place of the Command of a node.
	AdjustCommand func(*Node) []string
}

// Description is the content of DescriptionFile.
type Description struct {
	Directory  string `json:"-"`
	AdminToken string `json:"admin_token"`
	// Nodes holds the voters, then the replicas, then the followers.
	Nodes []*Node `json:"nodes"`
}

// ReadDescription describes the cluster that last started in directory.
func ReadDescription(directory string) (*Description, error) {
	description := &Description{Directory: directory}
	return description, fsutil.ReadJSON(filepath.Join(directory, DescriptionFile), description)
}

// ListEndpoints returns the HTTP address of each node.
func (d *Description) ListEndpoints() []string {
	endpoints := make([]string, len(d.Nodes))
	for i, node := range d.Nodes {
		endpoints[i] = node.HTTP
	}
	return endpoints
}

// FindNode returns the node called name.
func (d *Description) FindNode(name string) (*Node, error) {
	var names []string
	for _, node := range d.Nodes {
		if node.Name == name {
			return node, nil
		}
		names = append(names, node.Name)
	}
	return nil, fmt.Errorf("the local cluster has no node %q; its nodes are %s", name, strings.Join(names, ", "))
}

// SetIsolated cuts a node off from its peers, or reconnects it. Its client
// listeners stay reachable. The node notices at its next poll of a file.
func (d *Description) SetIsolated(name string, isolated bool) error {
	node, err := d.FindNode(name)
	if err != nil {
		return err
	}
	if isolated {
		return os.WriteFile(buildIsolationPath(d.Directory, node), nil, 0o600)
	}
	return os.RemoveAll(buildIsolationPath(d.Directory, node))
}

// Cluster is a local cluster that this process started.
type Cluster struct {
	Description
	lock *flock.Flock
}

// Start creates or resumes a cluster. It returns once every node is ready and
// DescriptionFile is written. ctx bounds only the start.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	cluster := &Cluster{
		Description: Description{Directory: options.Directory},
		lock:        flock.New(filepath.Join(options.Directory, "dev.lock")),
	}
	if locked, err := cluster.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("another `epilog dev` is running in %s", options.Directory)
	}
	if err = cluster.prepareNodes(&options); err == nil {
		err = cluster.startNodes(ctx)
	}
	if err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) prepareNodes(options *Options) error {
	chosen, exists, err := options.chooseLayout()
	if err != nil {
		return err
	}
	// Scripts take the appearance of DescriptionFile to mean that nodes are ready.
	if err := errors.Join(os.RemoveAll(filepath.Join(c.Directory, DescriptionFile)),
		options.preserveExecutable()); err != nil {
		return err
	}
	c.Nodes = options.describeNodes(chosen)
	for _, node := range c.Nodes {
		if options.AdjustCommand != nil {
			node.Command = options.AdjustCommand(node)
		}
	}
	if err := checkPortsFree(c.Nodes); err != nil {
		return err
	}
	if !exists {
		err = chosen.createDeployment(c.Directory)
	} else if options.FollowerCount != nil {
		err = fsutil.WriteJSON(filepath.Join(BuildDeploymentPath(c.Directory), layoutFile), chosen, 0o600)
	}
	if err != nil {
		return err
	}
	c.AdminToken, err = bundle.ReadAdminToken(BuildDeploymentPath(c.Directory))
	return err
}

// splitFollowers returns the other nodes, and the followers.
func (c *Cluster) splitFollowers() (others, followers []*Node) {
	if index := slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.Role == peer.Follower }); index >= 0 {
		return c.Nodes[:index], c.Nodes[index:]
	}
	return c.Nodes, nil
}

func (c *Cluster) startNodes(ctx context.Context) error {
	others, followers := c.splitFollowers()
	if err := c.startUntilReady(ctx, others); err != nil {
		return err
	} else if err := c.createJoinTokens(ctx, followers); err != nil {
		return err
	} else if err := c.startUntilReady(ctx, followers); err != nil {
		return err
	}
	return fsutil.WriteJSON(filepath.Join(c.Directory, DescriptionFile), &c.Description, 0o600)
}

func (c *Cluster) startUntilReady(ctx context.Context, nodes []*Node) error {
	for _, node := range nodes {
		if err := errors.Join(c.SetIsolated(node.Name, false), node.Start()); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		group.Go(func() error { return node.WaitReady(ctx) })
	}
	return group.Wait()
}

// Stop stops every node that this process started. The directory stays.
func (c *Cluster) Stop() {
	// A follower can leave its site only while its upstream runs.
	others, followers := c.splitFollowers()
	for _, nodes := range [][]*Node{followers, others} {
		var group sync.WaitGroup
		for _, node := range nodes {
			group.Go(node.Stop)
		}
		group.Wait()
	}
	c.lock.Close()
}
