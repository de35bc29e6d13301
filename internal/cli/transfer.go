package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/cli/ruleset"
	"github.com/hulvane/epilog/internal/cli/terminal"
)

type importCommand struct {
	Path      string `arg:"" optional:"" default:"-" help:"File or directory (default: standard input)."`
	NonAtomic bool   `help:"Stream the input in many transactions, without a size limit. Readers see it arrive in parts."`
	Prefix    string `placeholder:"PREFIX" help:"Prefix of every key; see --keys."`
	// The default keeps a feed of temporary blocks from lifting a permanent one.
	ExpirePermanent bool `help:"Let an entry with an expiry replace a permanent key, which otherwise stays as it is."`
	writeFlags
	confirmFlags
	inputFlags
	waitFlags
}

// importRecord is the result of import.
type importRecord struct {
	ruleset.Transfer
	waitRecord
}

func (*importCommand) Help() string {
	return `The import is one transaction of up to 1,000,000 keys and 256 MiB, and refuses a key that has two different values. Larger input needs --non-atomic, which keeps the last value of such a key except in a HAProxy map, names its line, and is safe to repeat after a failure.

Examples:

	epilog import rules.jsonl --wait
	consul kv export routes/ | epilog import --format consul
	zcat dump.jsonl.gz | epilog import --non-atomic`
}

func (c *importCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	source, progress, err := c.openSource(ctx, streams, connection, c.Path, c.Prefix, "importing", c.confirm)
	if err != nil {
		return err
	}
	importSource := ruleset.Import
	if c.NonAtomic {
		importSource = ruleset.ImportNonAtomic
	}
	result, err := importSource(ctx, connection, source, c.annotateTxn(client.Txn{KeepPermanent: !c.ExpirePermanent}))
	progress.Stop()
	if err != nil && result.Index != 0 && chooseExitCode(err) == exitUnavailable {
		return newExitError(exitOutcomeUnknown, "%w", err) // The other code says that nothing was applied.
	} else if err != nil {
		return err
	}
	if result.Index == 0 {
		return c.printResult(streams, result, "the input has no keys")
	}
	summary := plural.FormatCount(result.KeyCount, "key") + " imported"
	if result.KeptPermanentCount > 0 {
		summary += fmt.Sprintf(", %d kept as they are because they are permanent", result.KeptPermanentCount)
	}
	prefix := c.chooseRenderPrefix(ctx, connection, cmp.Or(result.CommonPrefix, c.Prefix))
	record := &importRecord{result, waitRecord{Overridden: result.Overridden}}
	return c.reportCommit(ctx, streams, connection, result.Index, prefix, summary, record)
}

type exportCommand struct {
	optionalPrefix
	Output string `short:"o" placeholder:"FILE" help:"Write this file, which appears only once complete, and print a summary."`
	readFlags
	clientFlags
}

func (*exportCommand) Help() string {
	return `Each line is {"key", "value"}, in key order, so equal states give equal bytes, and import restores exactly these keys. It has the base, without rollouts and overrides, unless you pass --as-site. To export one node's copy, pass only its address to --endpoints.

Examples:

	epilog export routes/ --output routes.jsonl
	epilog export --node replica-1 --min-index 42 | sha256sum`
}

func (c *exportCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	if c.Output == "" || c.Output == "-" {
		_, err := c.exportKeys(ctx, streams, connection, streams.stdout)
		return err
	}
	result, err := writeOutputFile(c.Output, renameio.WithExistingPermissions(),
		func(file *os.File) (ruleset.Transfer, error) {
			return c.exportKeys(ctx, streams, connection, file)
		})
	if err != nil {
		return err
	}
	return c.printResult(streams, result, "index %d: %s exported", result.Index,
		plural.FormatCount(result.KeyCount, "key"))
}

func (c *exportCommand) exportKeys(
	ctx context.Context, streams *console, connection *client.Client, output io.Writer,
) (ruleset.Transfer, error) {
	if terminal.IsTerminal(output) {
		output = terminal.JSONWriter{Output: output}
	} else {
		progress := terminal.StartByteProgress(streams.stderr, "exporting", 0)
		defer progress.Stop()
		output = io.MultiWriter(output, progress)
	}
	c.AsSite = cmp.Or(c.AsSite, client.BaseSite) // An import of the result must not spread one site's overrides.
	return ruleset.Export(ctx, connection, c.getPrefix(), output, c.buildScanOptions()...)
}

// writeOutputFile durably replaces the --output at path, if write succeeds.
func writeOutputFile[T any](
	path string, permissions renameio.Option, write func(*os.File) (T, error),
) (result T, err error) {
	if status, err := os.Lstat(path); path == "-" || err == nil && !status.Mode().IsRegular() {
		return result, newExitError(exitUsage, "--output %s is not a regular file", path)
	}
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), permissions)
	if err != nil {
		return result, newExitError(exitUsage, "cannot create --output %s: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }()
	if result, err = write(file.File); err != nil {
		return result, err
	}
	return result, errors.Join(file.CloseAtomicallyReplace(), fsutil.SyncDirectory(directory))
}
