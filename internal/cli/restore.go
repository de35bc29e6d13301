package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/cli/restore"
	"github.com/hulvane/epilog/internal/cli/terminal"
)

// The bounds on a secret that an operator supplies. The lower one is 128 bits in
// base64, because every site holds the secret's unsalted hash.
const minSecretLength, maxSecretLength = 22, 1024

type restoreCommand struct {
	Plan  restorePlanCommand  `cmd:"" help:"Step 1, once: verify a backup and plan the history that starts from it."`
	Apply restoreApplyCommand `cmd:"" default:"withargs" help:"Step 2, on each stopped voter: replace its data as planned (the default)."`
}

type restorePlanCommand struct {
	Path string `arg:"" optional:"" name:"backup" help:"File that 'epilog backup' wrote. With --archive, the file to create (default: --output, ending in .backup)."`
	restoreArchiveFlags
	Output         string `short:"o" required:"" placeholder:"FILE" help:"Plan file to create."`
	Voters         string `placeholder:"FILE" help:"CSV file of the new voters, as for 'epilog init' (default: the last known voters)."`
	AdminTokenFile string `placeholder:"FILE" help:"Add an administrator's token with the secret in this file."`
	AfterIndex     uint64 `placeholder:"INDEX" help:"Start beyond this index (default: derived from the clock)."`

	LaterState  []string `group:"Revocations:" sep:"none" xor:"later" placeholder:"PATH" help:"Data directory of a stopped node, or a newer backup, that shows what was revoked. Repeatable."`
	TrustBackup bool     `group:"Revocations:" xor:"later" help:"Make every token, site and certificate of the backup valid again."`
	KeepToken   []string `group:"Revocations:" placeholder:"NAME" help:"Keep these tokens of the backup in any case."`
	RevokeToken []string `group:"Revocations:" placeholder:"NAME" help:"Leave out these tokens of the backup in any case."`
	confirmFlags
	clientFlags
}

func (*restorePlanCommand) Help() string {
	return `Changes no node. Every voter needs the same plan, which is valid for 24 hours.

Tokens, sites and certificates that were revoked after the backup stay revoked. The plan learns them from the newest state at --endpoints or in --later-state. Any surviving site will do, and so does the end of --archive. If there is none, the plan revokes all of them, after a confirmation.

Examples:

	epilog restore plan monday.backup --output plan.json --endpoints 10.0.1.1:7100,10.0.1.2:7100
	epilog restore plan monday.backup --output plan.json --later-state /var/lib/epilog --voters voters.csv
	epilog restore plan --archive s3://epilog/production --at 2027-01-31T09:30:00Z --output plan.json`
}

func (c *restorePlanCommand) Run(ctx context.Context, streams *console) (err error) {
	if err := c.checkSource(); err != nil {
		return err
	}
	if _, err := os.Lstat(c.Output); err == nil {
		return newExitError(exitRefused,
			"%s already exists; copy it to the remaining voters, or delete it and apply the new plan to all of them",
			c.Output)
	}
	options, err := c.readOptions(ctx, streams)
	if err != nil {
		return newExitError(exitUsage, "%w", err)
	}
	if options.LaterStates, err = c.readLaterStates(ctx, streams); err != nil {
		return err
	}
	if c.Archive != "" {
		newest, extractErr := c.extractBackup(ctx, streams)
		if extractErr != nil {
			return extractErr
		}
		options.LaterStates = append(options.LaterStates, newest...)
		defer func() {
			if err != nil { // The next attempt must be able to create it again.
				os.Remove(c.Path)
			}
		}()
	}
	plan, err := readBackup(ctx, streams, c.Path, func(input io.Reader) (*restore.Plan, error) {
		return restore.CreatePlan(input, options, time.Now())
	})
	if err != nil && !errors.Is(err, restore.ErrNoAdministrator) {
		return err
	}
	if err := c.confirmAccess(ctx, streams, plan, err); err != nil {
		return err
	}
	if err := fsutil.WriteFileAtomic(c.Output, plan.Encode(), 0o644); err != nil {
		return err
	}
	var voters, tokens []string
	for _, voter := range plan.Voters {
		voters = append(voters, fmt.Sprintf("%s (%s)", voter.Name, voter.Address))
	}
	for _, token := range plan.Tokens {
		tokens = append(tokens, token.Name)
	}
	return c.printResult(streams, plan, `Plan %s restores %s. Later writes are lost.
  First index:    %d
  Voters:         %s
  Valid tokens:   %s
%s
Every node that trusts these voters' certificates will replace its data. For a drill, use bundles from a new "epilog init".
Stop every voter. Copy both files to each voter above, and run there:
  epilog restore %s --plan %s --config NAME/epilog.yaml --data-dir /var/lib/epilog`,
		plan.ID, describeBackup(plan.Backup), plan.FirstIndex, strings.Join(voters, ", "), strings.Join(tokens, ", "),
		terminal.Lines(describeRevocations(plan)), c.Path, c.Output)
}

func (c *restorePlanCommand) readOptions(ctx context.Context, streams *console) (options restore.Options, err error) {
	options = restore.Options{
		TrustBackup: c.TrustBackup, RevokedTokens: c.RevokeToken, KeptTokens: c.KeepToken, AfterIndex: c.AfterIndex,
	}
	if c.Voters != "" {
		layout, err := (&initCommand{Voters: c.Voters}).readLayout()
		if err != nil {
			return options, err
		}
		options.Voters = layout.Voters
	}
	if c.AdminTokenFile != "" {
		content, err := streams.readText(ctx, c.AdminTokenFile, maxSecretLength)
		if err != nil {
			return options, err
		}
		words := strings.Fields(string(content))
		if len(words) != 1 || len(words[0]) < minSecretLength {
			return options, fmt.Errorf("--admin-token-file must hold one random secret of at least %d characters",
				minSecretLength)
		}
		options.AdminSecret = words[0]
	}
	return options, nil
}

type restoreApplyCommand struct {
	backupArgument
	Plan string `placeholder:"FILE" help:"File that 'epilog restore plan' wrote. Required."`
	stoppedVoterFlags
	Overwrite bool `help:"Replace existing data. It is kept in a subdirectory of the data directory."`
	confirmFlags
	outputFlags
}

func (*restoreApplyCommand) Help() string {
	return `A restore starts a new history: every write after the backup is lost, and every replica switches to the restored state by itself. Run 'epilog restore plan' once, then this command on each voter, as the voter's user.

Example:

	epilog restore monday.backup --plan plan.json --config voter-1/epilog.yaml --data-dir /var/lib/epilog`
}

func (c *restoreApplyCommand) Run(ctx context.Context, streams *console) error {
	if c.Plan == "" {
		return newExitError(exitUsage,
			"--plan is missing; run `epilog restore plan %s --output plan.json` once, and pass that file "+
				"on every voter", c.Path)
	}
	plan, err := restore.LoadPlan(c.Plan, time.Now())
	if err != nil {
		return newExitError(exitUsage, "%w", err)
	}
	config, err := c.loadNodeConfig()
	if err != nil {
		return err
	}
	err = plan.CheckClusterStopped(ctx, config)
	if errors.Is(err, restore.ErrClusterRuns) {
		streams.printNotice("%v. Stop every voter first, or rehearse with bundles from a new `epilog init`.", err)
		err = c.confirm(ctx, streams, "replace the data of that running cluster at every site")
	} else if errors.Is(err, restore.ErrClusterMayRun) {
		streams.printNotice("%v. Make sure that they have stopped. For a drill, use bundles from a new `epilog init`.",
			err)
		err = c.confirm(ctx, streams, "replace the data of every node that trusts this voter's certificate, "+
			"whenever it becomes reachable")
	}
	if err != nil {
		return err
	}
	result, err := readBackup(ctx, streams, c.Path, func(input io.Reader) (restore.Result, error) {
		return plan.Apply(input, config, c.Overwrite)
	})
	if errors.Is(err, restore.ErrDataExists) {
		return newExitError(exitRefused, "%w; pass --overwrite to replace it", err)
	} else if err != nil {
		return err
	}
	if result.ReplacedDirectory != "" {
		defer streams.printNotice("The previous data is in %s. Delete it once the cluster runs.",
			result.ReplacedDirectory)
	}
	return c.printResult(streams, result,
		"Restored %s with plan %s. The cluster forms once %d of %d voters run with this plan.",
		result.Voter, plan.ID, len(plan.Voters)/2+1, len(plan.Voters))
}
