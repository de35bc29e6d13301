package command

import (
	"context"
	"fmt"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

// Profiles are the commands that run one of Epilog's larger profiles on this machine.
//
//nolint:staticcheck // kong takes one tag per variable.
type Profiles struct {
	Sites     sitesCommand     `cmd:"" set:"keys=400000" set:"scenario=sites" set:"read_every=36" set:"startup_time=20s" set:"warm_up_time=10s" help:"Run sites with many followers, and narrow scoped sites, on this machine."`
	Dense     denseCommand     `cmd:"" set:"keys=40000" set:"scenario=dense" set:"read_every=6" set:"log_retention=2m" set:"startup_time=20s" set:"warm_up_time=10s" help:"Rehearse the profile of 10,800 servers on this machine."`
	LargeData largeDataCommand `cmd:"" set:"keys=1000000" set:"scenario=large-data-short" set:"replicas=6" set:"even_updates=true" set:"hot_keys=25000" set:"memory_limit=256" set:"disk_limit=1024" set:"read_batch_size=16" set:"work_directory=/var/tmp" set:"startup_time=10s" set:"warm_up_time=10s" help:"Rehearse the profile of 30 GB on this machine."`
}

const profileHelp = "Needs Linux, and root or 'unshare -Urn'. Exits with status 1 unless the run passed.\n\n" +
	"Example:\n\n  unshare -Urn epilog-bench "

type sitesCommand struct {
	machineFlags
	scenarioFlags
	Sites       int `default:"6" help:"Number of sites with two replicas."`
	Servers     int `default:"40" help:"Servers in each: the replicas, two scoped followers, and full followers."`
	ScopedSites int `default:"12" help:"Number of sites with one scoped follower, on 20/5 Mbit/s behind NAT."`
}

func (*sitesCommand) Help() string {
	return profileHelp + "sites --sites 2 --servers 6 --scoped-sites 2 --keys 20000 --changes-per-second 300"
}

func (c *sitesCommand) Run(ctx context.Context, registry driver.Registry) error {
	site := plan.Host{ReplicaCount: 2, StandbyCount: 1, ScopedFollowerCount: 2}
	site.FollowerCount = c.Servers - site.ReplicaCount - site.ScopedFollowerCount
	if min(c.Voters, c.Sites, c.ScopedSites, site.FollowerCount) < 1 {
		return fmt.Errorf("--voters is %d, --sites %d, --scoped-sites %d and --servers %d, expected at least "+
			"1, 1, 1 and 5", c.Voters, c.Sites, c.ScopedSites, c.Servers)
	}
	hosts := plan.BuildSiteHosts(c.Voters, site, c.Sites, c.ScopedSites, formatEmulatedAddress)
	return c.runProfile(ctx, registry, c.scenarioFlags, "sites", hosts)
}

type denseCommand struct {
	machineFlags
	scenarioFlags
	Hosts        int `default:"3" help:"Number of hosts with sites."`
	SitesPerHost int `default:"2" help:"Sites on each, which have one replica."`
	Followers    int `default:"11" help:"Followers in each site. Half of them are scoped."`
}

func (*denseCommand) Help() string { return profileHelp + "dense --hosts 2 --followers 2" }

func (c *denseCommand) Run(ctx context.Context, registry driver.Registry) error {
	// A follower needs a second replica on its host, to which it can move when its own is killed.
	if min(c.Voters, c.Hosts) < 1 || c.SitesPerHost < 2 || c.Followers < 1 {
		return fmt.Errorf("--voters is %d, --hosts %d, --sites-per-host %d and --followers %d, expected at least "+
			"1, 1, 2 and 1", c.Voters, c.Hosts, c.SitesPerHost, c.Followers)
	}
	followerCount := c.SitesPerHost * c.Followers
	host := plan.Host{
		ReplicaCount: c.SitesPerHost, FollowerCount: followerCount - followerCount/2,
		ScopedFollowerCount: followerCount / 2,
	}
	hosts := plan.BuildSiteHosts(c.Voters, host, c.Hosts, 0, formatEmulatedAddress)
	return c.runProfile(ctx, registry, c.scenarioFlags, "dense", hosts)
}

type largeDataCommand struct {
	localFlags
	scenarioFlags
}

func (*largeDataCommand) Help() string {
	return "Needs Linux, and root for the memory limit. Exits with status 1 unless the run passed.\n\n" +
		"Example:\n\n  sudo epilog-bench large-data --replicas 3 --keys 400000"
}

func (c *largeDataCommand) Run(ctx context.Context, registry driver.Registry) error {
	hosts, err := c.buildHosts()
	if err != nil {
		return err
	}
	return c.runProfile(ctx, registry, c.scenarioFlags, "large-data", hosts)
}
