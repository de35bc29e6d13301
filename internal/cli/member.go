package cli

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node"
)

type memberCommand struct {
	List     memberListCommand     `cmd:"" default:"withargs" help:"List the voters (the default)."`
	Found    memberFoundCommand    `cmd:"" help:"Let a stopped voter form a new, empty cluster, once."`
	Add      memberAddCommand      `cmd:"" help:"Add a voter and write its bundle."`
	Remove   memberRemoveCommand   `cmd:"" help:"Remove a voter."`
	Replace  memberReplaceCommand  `cmd:"" help:"Replace a voter by a new one, and write that one's bundle."`
	Transfer memberTransferCommand `cmd:"" help:"Make a voter the leader."`
	Vouch    memberVouchCommand    `cmd:"" help:"Let a stopped voter vote again with a disk that it cannot verify."`

	ConfirmMove memberConfirmMoveCommand `cmd:"" help:"Confirm a voter's new address, when most voters have moved."`
}

const memberHeader = "NAME ADDRESS REGION ROLE"

func buildMemberRow(member client.Member) []any {
	role := "voter"
	if member.IsLeader {
		role = "leader"
	} else if member.Learner {
		role = "learner"
	}
	return []any{member.Name, member.Address, member.Region, role}
}

type memberListCommand struct{ clientFlags }

func (*memberListCommand) Help() string {
	return `Without a leader, it lists the voters that the answering node last knew, and says which of them answer.

Example:

	epilog member list`
}

func (c *memberListCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	// leaderTimeout is enough for a leader that exists, and leaves time to poll the voters.
	const leaderTimeout = 400 * time.Millisecond
	shortContext, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	members, err := connection.ListMembers(shortContext)
	if err != nil || !slices.ContainsFunc(members, func(member client.Member) bool { return member.IsLeader }) {
		fleet, fleetErr := connection.GetFleetStatus(ctx,
			client.WithSites(client.SiteSelector{Role: string(peer.Voter)}))
		if fleetErr != nil {
			return fleetErr
		} else if !fleet.Writes.Available {
			return c.printLastKnown(streams, &fleet)
		}
		if members, err = connection.ListMembers(ctx); err != nil {
			return err
		}
	}
	return printTable(streams, c.outputFlags, members, memberHeader, buildMemberRow)
}

// polledMember is a voter as a node without a leader sees it.
type polledMember struct {
	client.Member
	Reachable bool `json:"reachable"`
}

func (c *memberListCommand) printLastKnown(streams *console, fleet *client.FleetStatus) error {
	members := make([]polledMember, len(fleet.Sites))
	for i, voter := range fleet.Sites {
		members[i] = polledMember{
			client.Member{Name: voter.Name, Address: voter.Address, Region: voter.Region, Learner: voter.Learner},
			voter.HasAnswered(),
		}
	}
	defer streams.printNotice("%s", fleet.Writes.Message)
	return printTable(streams, c.outputFlags, members, memberHeader+" REACHABLE", func(member polledMember) []any {
		return append(buildMemberRow(member.Member), member.Reachable)
	})
}

// newVoterFlags is embedded by member add and member replace.
type newVoterFlags struct {
	Name    string `arg:"" help:"Name of the new voter."`
	Address string `required:"" placeholder:"HOST:PORT" help:"Its peer address. It also uses the next port."`
	Region  string `placeholder:"REGION" help:"Its region."`
	tlsFlags
	messageFlags
	deploymentFlags
}

func (f *newVoterFlags) addVoter(
	ctx context.Context, streams *console, connection *client.Client, replacedName string,
) error {
	members, err := f.deployment.AddVoter(ctx, connection,
		client.Site{Name: f.Name, Address: f.Address, Region: f.Region}, replacedName, f.withMessage())
	if err == nil {
		err = f.enableTLS(streams, f.Dir, []client.Site{{Name: f.Name}})
	}
	if err != nil {
		return err
	}
	err = printTable(streams, f.outputFlags, members, memberHeader, buildMemberRow)
	streams.printNotice("Copy %s to its host, and start it there. It votes once it has caught up:\n  epilog voter "+
		"--config %s/epilog.yaml --data-dir /var/lib/epilog",
		bundle.BuildPath(f.Dir, f.Name), f.Name)
	return err
}

type memberAddCommand struct{ newVoterFlags }

func (*memberAddCommand) Help() string {
	return `The new voter joins as a learner, and is promoted once it runs and has caught up.

Example:

	epilog member add voter-6 --address 10.0.6.10:7400 --region east --dir deployment`
}

func (c *memberAddCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	return c.addVoter(ctx, streams, connection, "")
}

type memberReplaceCommand struct {
	Old string `arg:"" help:"Voter to remove."`
	confirmFlags
	newVoterFlags
}

func (*memberReplaceCommand) Help() string {
	return `Use it when a voter's host is lost. A voter that only lost its disk rejoins by itself.

Example:

	epilog member replace voter-3 voter-6 --address 10.0.6.10:7400 --dir deployment`
}

func (c *memberReplaceCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	if err := c.confirmOnTerminal(ctx, streams, "remove voter "+c.Old+" and revoke its certificates"); err != nil {
		return err
	}
	return c.addVoter(ctx, streams, connection, c.Old)
}

type memberRemoveCommand struct {
	Name string `arg:"" help:"Voter to remove."`
	messageFlags
	confirmFlags
	clientFlags
}

func (*memberRemoveCommand) Help() string { return "Example:\n\n\tepilog member remove voter-6" }

func (c *memberRemoveCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	if err := c.confirmOnTerminal(ctx, streams, "remove voter "+c.Name+" and revoke its certificates"); err != nil {
		return err
	}
	members, err := connection.RemoveMember(ctx, c.Name, c.withMessage())
	if err != nil {
		return err
	}
	return printTable(streams, c.outputFlags, members, memberHeader, buildMemberRow)
}

type memberTransferCommand struct {
	Name string `arg:"" help:"The next leader."`
	messageFlags
	clientFlags
}

func (*memberTransferCommand) Help() string { return "Example:\n\n\tepilog member transfer voter-2" }

func (c *memberTransferCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	members, err := connection.TransferLeadership(ctx, c.Name, c.withMessage())
	if err != nil {
		return err
	}
	return printTable(streams, c.outputFlags, members, memberHeader, buildMemberRow)
}

// stoppedVoterFlags is embedded by each command that changes a stopped voter's files.
type stoppedVoterFlags struct {
	Config  string `required:"" env:"EPILOG_CONFIG" placeholder:"FILE" help:"The voter's configuration file."`
	DataDir string `env:"EPILOG_DATA_DIR" placeholder:"DIR" help:"Its data directory, unless that file names it."`
	Witness string `env:"EPILOG_WITNESS" placeholder:"FILE" help:"Its witness, if the voter runs with --witness."`
}

func (f *stoppedVoterFlags) loadNodeConfig() (config node.Config, err error) {
	settings, err := bundle.LoadConfig(f.Config)
	if err == nil {
		settings.DataDir, settings.Witness = cmp.Or(f.DataDir, settings.DataDir), cmp.Or(f.Witness, settings.Witness)
		config, err = settings.BuildNodeConfig(peer.Voter)
	}
	if err != nil {
		return config, newExitError(exitUsage, "%w", err)
	}
	if config.WitnessPath, err = config.GetWitnessPath(); err != nil {
		return config, err
	}
	return config, checkOwner(config.DataDirectory, filepath.Dir(config.WitnessPath))
}

// checkOwner keeps root from creating files in the directories of another user's node.
func checkOwner(paths ...string) error {
	for _, path := range paths {
		if status, err := os.Stat(path); err == nil && os.Geteuid() == 0 && status.Sys().(*syscall.Stat_t).Uid != 0 {
			return newExitError(exitUsage,
				"run this command as the owner of %s: the node could not read files that root creates", path)
		}
	}
	return nil
}

type memberFoundCommand struct{ stoppedVoterFlags }

func (*memberFoundCommand) Help() string {
	return `Run it on each voter's host before the first start of a new cluster. The cluster forms once a majority of such voters runs.

Keep it out of scripts that rebuild a host: a rebuilt voter rejoins by itself, and a majority that founds again starts an empty cluster.

Example:

	epilog member found --config voter-1/epilog.yaml --data-dir /var/lib/epilog`
}

func (c *memberFoundCommand) Run(streams *console) error {
	config, err := c.loadNodeConfig()
	if err != nil {
		return err
	}
	if err := node.Found(config); err != nil {
		return err
	}
	return streams.printLine("The voter in %s can form a new cluster at its next start.", config.DataDirectory)
}

type memberConfirmMoveCommand struct {
	stoppedVoterFlags
	Address string `env:"EPILOG_ADDRESS" placeholder:"HOST:PORT" help:"Its new address, if the voter runs with --address."`
}

func (*memberConfirmMoveCommand) Help() string {
	return `Run it on each moved voter's host when most voters, or the only one, get new addresses at once. The voter may be running.

Never run it on a copy of a voter's disk while the original may run: the copies would form a second cluster. Keep it out of scripts that start a voter.

Example:

	epilog member confirm-move --config voter-1/epilog.yaml --data-dir /var/lib/epilog`
}

func (c *memberConfirmMoveCommand) Run(streams *console) error {
	config, err := c.loadNodeConfig()
	if err != nil {
		return err
	}
	config.Address = cmp.Or(c.Address, config.Address)
	if err := node.ConfirmMove(config); err != nil {
		return err
	}
	return streams.printLine("The voter in %s counts toward a majority at %s.", config.DataDirectory, config.Address)
}

type memberVouchCommand struct {
	stoppedVoterFlags
	confirmFlags
}

func (*memberVouchCommand) Help() string {
	return `A last resort, for when no majority is left to repair a voter whose disk is empty, damaged or older than its witness. Run it on that voter's host while the voter is stopped. Acknowledged writes that only the missing voters held are lost.

Example:

	epilog member vouch --config voter-3/epilog.yaml --data-dir /var/lib/epilog`
}

func (c *memberVouchCommand) Run(ctx context.Context, streams *console) error {
	config, err := c.loadNodeConfig()
	if err != nil {
		return err
	}
	if err := c.confirm(ctx, streams,
		"let the voter in "+config.DataDirectory+
			" vote with an unverified disk, which can lose acknowledged writes"); err != nil {
		return err
	}
	if err := node.Vouch(config); err != nil {
		return err
	}
	return streams.printLine("The voter trusts %s at its next start.", config.DataDirectory)
}
