package cli

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/terminal"
)

type initCommand struct {
	Dir          string `required:"" env:"EPILOG_DIR" placeholder:"DIR" help:"Directory to create."`
	Voters       string `required:"" placeholder:"FILE" help:"CSV file of the voters, usually five."`
	Sites        string `placeholder:"FILE" help:"CSV file of the first sites. 'epilog site add' adds more."`
	LeaderRegion string `placeholder:"REGION" help:"Region in which the leader should run (default: that of the first voter)."`
	tlsFlags
	outputFlags
}

func (*initCommand) Help() string {
	return `Works offline. It writes a certificate authority, an administrator's token, and one bundle per node to copy to that node's host. Keep the directory private.

Each CSV file has the header name,address,region,failure_domain; the last two columns are optional, and further columns of --sites are labels. The address is the host and UDP port at which other nodes reach the node. A voter also uses the next port.

Example:

	cat > voters.csv <<'END'
	name,address,region
	voter-1,10.0.1.10:7400,east
	voter-2,10.0.2.10:7400,central
	voter-3,10.0.3.10:7400,west
	END
	epilog init --dir deployment --voters voters.csv --tls`
}

func (c *initCommand) Run(streams *console) error {
	layout, err := c.readLayout()
	if err != nil {
		return newExitError(exitUsage, "%w", err)
	}
	progress := terminal.StartSpinner(streams.stderr, "writing bundles")
	err = bundle.Init(c.Dir, layout)
	progress.Stop()
	if err == nil {
		err = c.enableTLS(streams, c.Dir, slices.Concat(layout.Voters, layout.Sites))
	}
	if err != nil {
		return err
	}
	result := map[string]any{"directory": c.Dir, "voters": len(layout.Voters), "sites": len(layout.Sites)}
	return c.printResult(streams, result,
		`Created bundles for %s and %s. The administrator's token is in %s.
Copy %s to the host of each node. On each voter's host, run this once to found the cluster:
  epilog member found --config NAME/epilog.yaml --data-dir /var/lib/epilog
Then start the nodes:
  epilog voter --config NAME/epilog.yaml --data-dir /var/lib/epilog
  epilog replica --config NAME/epilog.yaml --data-dir /var/lib/epilog`,
		plural.FormatCount(len(layout.Voters), "voter"), plural.FormatCount(len(layout.Sites), "site"),
		filepath.Join(c.Dir, bundle.AdminTokenFile), bundle.BuildPath(c.Dir, "NAME"))
}

func (c *initCommand) readLayout() (layout bundle.Layout, err error) {
	layout.LeaderRegion = c.LeaderRegion
	if layout.Voters, err = bundle.ReadVoters(c.Voters); err == nil && c.Sites != "" {
		layout.Sites, err = bundle.ReadSites(c.Sites)
	}
	if err != nil {
		return layout, err
	}
	return layout, layout.Validate()
}

type siteCommand struct {
	Add         siteAddCommand         `cmd:"" help:"Put sites on the roster and write their bundles."`
	Label       siteLabelCommand       `cmd:"" help:"Set or remove labels of a site."`
	List        siteListCommand        `cmd:"" help:"List the roster."`
	Maintenance siteMaintenanceCommand `cmd:"" help:"Mark a site as expected to be down, or end that."`
	Retire      siteRetireCommand      `cmd:"" help:"Take a site off the roster and revoke its certificates."`

	ForgetRender forgetRenderCommand `cmd:"" help:"Make a node stop waiting for a file that is no longer rendered."`
}

type siteAddCommand struct {
	Name          string   `arg:"" optional:"" help:"Name of one site."`
	Address       string   `placeholder:"HOST:PORT" help:"Its peer address."`
	Region        string   `placeholder:"REGION" help:"Its region."`
	FailureDomain string   `placeholder:"LABEL" help:"Its failure domain (default: its host)."`
	From          string   `placeholder:"FILE" help:"CSV file of sites, with the header name,address,region,failure_domain. Further columns are labels."`
	Follower      bool     `help:"Add a site of only followers. It needs no address and no --dir."`
	Prefix        []string `sep:"none" placeholder:"PREFIX" help:"With --follower, a prefix that the site stores (default: every key). Repeatable; the list replaces the previous one."`
	tlsFlags
	messageFlags
	confirmFlags
	deploymentFlags
}

// connect needs no deployment directory for a site of followers, which has no bundle.
func (c *siteAddCommand) connect(ctx context.Context, streams *console) (*client.Client, error) {
	if !c.Follower {
		return c.deploymentFlags.connect(ctx, streams)
	}
	if c.Token == "" && c.Dir != "" {
		c.Token, _ = bundle.ReadAdminToken(c.Dir) // An operator may keep the token elsewhere.
	}
	return c.clientFlags.connect(ctx, streams)
}

func (*siteAddCommand) Help() string {
	return `The cluster must be running. The command is safe to repeat: an existing site keeps its credentials and takes the new address and the labels that are given, and a retired one is skipped.

Examples:

	epilog site add fra-1 --address 10.1.0.5:7400 --region europe --dir deployment
	epilog site add --from sites.csv --dir deployment
	epilog site add shop-17 --region europe --follower --prefix routes/ --prefix block/`
}

func (c *siteAddCommand) readSites() ([]client.Site, error) {
	site := client.Site{Name: c.Name, Address: c.Address, Region: c.Region, FailureDomain: c.FailureDomain}
	switch {
	case len(c.Prefix) > 0:
		return nil, errors.New("--prefix needs --follower, because a replica holds every key")
	case c.From != "" && c.Name+c.Address+c.Region+c.FailureDomain == "":
		return bundle.ReadSites(c.From)
	case c.From == "" && c.Name != "" && c.Address != "":
		return []client.Site{site}, nil
	}
	return nil, errors.New("expected either a name with --address or --follower, or --from")
}

func (c *siteAddCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	if c.Follower {
		return c.addFollowerSite(ctx, streams, connection)
	}
	sites, err := c.readSites()
	if err != nil {
		return newExitError(exitUsage, "%w", err)
	}
	progress := terminal.StartSpinner(streams.stderr, "adding sites")
	result, err := c.deployment.AddSites(ctx, connection, sites, c.withMessage())
	progress.Stop()
	if err == nil {
		err = c.enableTLS(streams, c.Dir, sites)
	}
	if err != nil {
		return err
	}
	if len(result.Retired) > 0 && c.From == "" {
		return newExitError(exitUsage, "site %q is retired and its certificates are revoked; choose another name",
			c.Name)
	} else if len(result.Retired) > 0 {
		streams.printNotice("Skipped retired sites: %s", strings.Join(result.Retired, ", "))
	}
	return c.printResult(streams, result, "%d added, %d updated, %d unchanged. Copy %s to its host, and start it "+
		"there:\n  epilog replica --config %s/epilog.yaml --data-dir /var/lib/epilog",
		result.Added, result.Updated, result.Unchanged, bundle.BuildPath(c.Dir, cmp.Or(c.Name, "NAME")),
		cmp.Or(c.Name, "NAME"))
}

type siteListCommand struct{ clientFlags }

func (*siteListCommand) Help() string { return "Example:\n\n\tepilog site list" }

func (c *siteListCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	sites, err := connection.ListSites(ctx)
	if err != nil {
		return err
	}
	return printTable(streams, c.outputFlags, sites, "NAME ADDRESS REGION FAILURE-DOMAIN STATE LABELS",
		func(site client.Site) []any {
			state := "active"
			if site.Retired {
				state = "retired"
			} else if site.Maintenance {
				state = "maintenance" + describeNote(site.MaintenanceNote)
			}
			return []any{
				site.Name, describeAddress(&site), site.Region, site.FailureDomain, state, formatLabels(&site),
			}
		})
}

type siteMaintenanceCommand struct {
	Name  string `arg:"" help:"Name of the site."`
	State string `arg:"" enum:"on,off" help:"One of ${enum}."`
	messageFlags
	clientFlags
}

func (*siteMaintenanceCommand) Help() string {
	return `A site in maintenance still replicates and is still listed. It fails no wait, verify, status --stale or cert check, unless --site names it. Listings show --message as the reason.

Examples:

	epilog site maintenance fra-1 on --message 'disk swap'
	epilog site maintenance fra-1 off`
}

func (c *siteMaintenanceCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	index, err := connection.SetMaintenance(ctx, c.Name, c.State == "on", c.withMessage())
	return c.reportWrite(streams, index, err)
}

type siteRetireCommand struct {
	Name string `arg:"" help:"Site to retire."`
	messageFlags
	confirmFlags
	clientFlags
}

func (*siteRetireCommand) Help() string {
	return `Its peers disconnect it, and wait, status and verify no longer count it. The name cannot be used again. Retiring the last replica of a site also revokes its join tokens.

Example:

	epilog site retire fra-1`
}

func (c *siteRetireCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	if err := c.confirmOnTerminal(ctx, streams, "retire site "+c.Name+" permanently"); err != nil {
		return err
	}
	index, err := connection.RetireSite(ctx, c.Name, c.withMessage())
	return c.reportWrite(streams, index, err)
}
