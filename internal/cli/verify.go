package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/cli/terminal"
)

type verifyCommand struct {
	Full    bool          `help:"Read every value and every stored byte at every node."`
	Timeout time.Duration `help:"How long to wait for the sites' digests (default: 1m, and 10m with --full)."`
	selectorFlags
	clientFlags
}

func (*verifyCommand) Help() string {
	return `Each node computes a digest of its state at one index, which is compared with the voters'. The exit code is 9 if one differs or could not be compared. --min-percent excuses only the latter.

The digest covers the hashes of the stored files and every change since they were written, so it takes seconds at any size. Each node also checks its newest 1 GiB of files against those hashes, and repairs a damaged one first. Its scrubber checks the rest over time, and --full does so now.

Examples:

	epilog verify --full
	epilog verify --site fra-1`
}

func (c *verifyCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	timeout, options := time.Minute, []client.Option{client.WithSites(c.buildSelector())}
	if c.Full {
		timeout, options = 10*time.Minute, append(options, client.WithFullVerification())
	}
	progress := terminal.StartSpinner(streams.stderr, "comparing digests")
	result, err := connection.VerifyFleet(ctx, cmp.Or(c.Timeout, timeout), options...)
	progress.Stop()
	if err != nil {
		return err
	}
	unequal := slices.DeleteFunc(slices.Clone(result.Sites), func(site client.SiteDigest) bool {
		return site.Verdict == client.VerdictEqual
	})
	if result.Verdict == client.VerdictEqual {
		var unconfirmed []string
		var followerCount, unequalFollowerCount int
		for _, site := range result.Sites {
			followerCount += site.FollowerCount
			unequalFollowerCount += len(site.Followers)
		}
		for _, site := range unequal {
			unconfirmed = append(unconfirmed, site.Name)
		}
		return c.printResult(streams, result, "%s are equal at index %d: %s, digest %s%s",
			describeCoverage(len(result.Sites)-len(unequal), len(result.Sites))+
				describeFollowerCoverage(followerCount-unequalFollowerCount, followerCount), result.Index,
			plural.FormatCount(result.KeyCount, "key"), result.Digest,
			describeExceptions(unconfirmed, result.Maintenance))
	}
	if c.JSON {
		err = printJSON(streams.stdout, result)
	} else {
		var rows []client.SiteDigest
		for _, site := range unequal {
			rows = append(rows, site)
			for _, follower := range site.Followers {
				follower.Name = site.Name + "/" + follower.Name
				rows = append(rows, follower)
			}
		}
		err = printTable(streams, c.outputFlags, rows, "NAME VERDICT DIGEST REASON",
			func(site client.SiteDigest) []any {
				return []any{site.Name, site.Verdict, site.Digest, site.Reason}
			})
	}
	return errors.Join(err,
		newExitError(exitCheckFailed, "verdict is %s: %d of %d nodes differ or could not be compared at index %d",
			result.Verdict, len(unequal), len(result.Sites), result.Index))
}
