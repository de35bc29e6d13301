// Package members measures what a large roster costs the nodes of a cluster. The voters and some replicas are real
// processes. The other members are stubs in this process, which all show the state of one real replica, the model.
package members

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/replication/membership/membershiptest"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/transport/auth"
)

const voterCount = 5

// Command is `epilog-bench members`.
type Command struct {
	Stubs       int           `default:"10000" help:"Number of stub members. With 0, only the start and the idle cost are measured."`
	Followers   int           `help:"Number of followers that report to each stub."`
	Replicas    int           `default:"6" help:"Number of real replicas."`
	WAN         bool          `name:"wan" help:"Give each stub its region's round trip from us-east, and 5% loss each way."`
	Idle        time.Duration `default:"60s" help:"How long to measure the idle nodes."`
	VoterCPUs   string        `name:"voter-cpus" placeholder:"LIST" help:"Cores of the voters, as for taskset. Without their own, they starve among hundreds of replicas."`
	ReplicaCPUs string        `name:"replica-cpus" placeholder:"LIST" help:"Cores of the real replicas."`
	BasePort    int           `default:"17100" help:"First port of the real nodes, which take three each."`
	BinDir      string        `type:"existingdir" default:"${binary_directory}" placeholder:"DIR" help:"Directory of the program epilog (default: that of this program)."`
}

type benchmark struct {
	*Command
	cluster *devcluster.Cluster
	voters  []system.Site
	// clients parallels cluster.Nodes.
	clients []*client.Client
	stubs   []*stub

	model        *node.Node
	modelAddress netip.AddrPort
	modelStatus  atomic.Pointer[apitypes.Status]
	// tasks end with the context of Run.
	tasks sync.WaitGroup
}

// Run prints one line for each figure.
func (c *Command) Run(ctx context.Context) error {
	if c.Replicas < 1 || c.Stubs != 0 && c.Stubs < lateStubCount {
		return fmt.Errorf("--replicas is %d and --stubs is %d, expected at least 1, and 0 or at least %d",
			c.Replicas, c.Stubs, lateStubCount)
	}
	directory, err := os.MkdirTemp("", "epilog-members-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	b, start := &benchmark{Command: c}, time.Now()
	b.cluster, err = devcluster.Start(ctx, devcluster.Options{
		Directory: directory, Executable: filepath.Join(c.BinDir, "epilog"), VoterCount: new(voterCount),
		ReplicaCount: &c.Replicas, BasePort: c.BasePort, AdjustCommand: c.adjustCommand,
	})
	if err != nil {
		return err
	}
	defer b.cluster.Stop()
	fmt.Printf("%d real nodes are ready after %.1f s\n", len(b.cluster.Nodes), time.Since(start).Seconds())
	for i, started := range b.cluster.Nodes {
		connection, err := client.New(client.Config{Endpoints: []string{started.HTTP}, Token: b.cluster.AdminToken})
		if err != nil {
			return err
		}
		if b.clients = append(b.clients, connection); i < voterCount {
			b.voters = append(b.voters, system.Site{Name: started.Name, Address: started.Peer})
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer b.tasks.Wait()
	defer cancel()
	if err := b.waitForMembers(ctx, len(b.cluster.Nodes), start); err != nil {
		return err
	} else if c.Stubs == 0 {
		return b.measureIdleCost(ctx)
	}
	for _, step := range []func(context.Context) error{
		b.startModel, b.startStubs, b.measureEnrolments, b.measureIdleCost, b.measureChecks,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// adjustCommand also removes the polling of an isolation file, which no deployed node does.
func (c *Command) adjustCommand(started *devcluster.Node) []string {
	flagIndex, cpus := slices.Index(started.Command, "--isolation-file"), c.ReplicaCPUs
	command := slices.Delete(started.Command, flagIndex, flagIndex+2)
	if started.Role == peer.Voter {
		cpus = c.VoterCPUs
	}
	if cpus == "" {
		return command
	}
	return append([]string{"taskset", "--cpu-list", cpus}, command...)
}

func (b *benchmark) startModel(ctx context.Context) error {
	const name = "model"
	directory := devcluster.BuildDeploymentPath(b.cluster.Directory)
	port := b.BasePort + len(b.cluster.Nodes)*devcluster.PortsPerNode
	b.modelAddress = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(port))
	deployment, err := bundle.Open(directory)
	if err != nil {
		return err
	}
	site := system.Site{Name: name, Address: b.modelAddress.String(), Region: simnet.USEast.String()}
	if _, err := deployment.AddSites(ctx, b.clients[0], []system.Site{site}); err != nil {
		return err
	}
	b.model, err = node.Open(node.Config{
		Role: peer.Replica, BundleDirectory: bundle.BuildPath(directory, name), Address: site.Address,
		Region: site.Region, DataDirectory: filepath.Join(b.cluster.Directory, name), LogRetention: time.Minute,
		Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	b.tasks.Go(func() {
		if err := b.model.Run(ctx); err != nil {
			slog.Error("the model has failed", "error", err)
		}
	})
	index, err := b.clients[0].Put(ctx, "members/start", nil)
	if err != nil {
		return err
	} else if err := b.model.GetStore().WaitIndex(ctx, index); err != nil {
		return err
	}
	updateStatus := func() {
		status := b.model.Service().GetStatus()
		for len(status.Parents) < 5 { // A report of a large fleet names that many.
			status.Parents = append(status.Parents, apitypes.Parent{
				Name: fmt.Sprint("stub-0000", len(status.Parents)), Region: "europe", RoundTripMs: 20.125, Loss: 0.05,
			})
		}
		b.modelStatus.Store(&status)
	}
	updateStatus()
	b.tasks.Go(func() { syncutil.Repeat(ctx, 100*time.Millisecond, nil, updateStatus) })
	return nil
}

// startStubs enrols all but lateStubCount of them.
func (b *benchmark) startStubs(ctx context.Context) error {
	authority, err := auth.LoadAuthority(devcluster.BuildDeploymentPath(b.cluster.Directory))
	if err != nil {
		return err
	}
	var sites []system.Site
	var members []peer.Info
	for i := range b.Stubs {
		s, err := b.startStub(fmt.Sprintf("stub-%05d", i), simnet.Region(i%simnet.RegionCount), authority)
		if err != nil {
			return err
		}
		b.stubs, sites = append(b.stubs, s), append(sites, s.site)
		members = append(members, peer.Info{
			Name: s.site.Name, Role: peer.Replica, Region: s.site.Region, FailureDomain: s.site.FailureDomain,
			Address: s.endpoint.LocalAddress(),
		})
		if b.Followers > 0 {
			b.tasks.Go(func() { b.reportFollowers(ctx, s) })
		}
		b.tasks.Go(func() {
			// Both sides of each first handshake share this machine, so the stubs start gradually.
			const startDuration = 30 * time.Second
			if syncutil.Sleep(ctx, startDuration*time.Duration(i)/time.Duration(b.Stubs)) {
				_ = s.fleet.Run(ctx) // It returns nil.
			}
			s.fleet.Close()
			_ = s.endpoint.Close() // The benchmark is over.
		})
	}
	if _, err := b.callModel(ctx, membershiptest.EncodeTableCall(members)); err != nil {
		return err
	}
	start := time.Now()
	if _, err := b.clients[0].AddSites(ctx, sites[:b.Stubs-lateStubCount]); err != nil {
		return err
	}
	return b.waitForMembers(ctx, len(b.cluster.Nodes)+1+b.Stubs, start)
}
