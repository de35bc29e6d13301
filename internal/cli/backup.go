package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/google/renameio/v2"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/cli/terminal"
	"github.com/hulvane/epilog/internal/model/backup"
)

// maxBackupStaleness outlasts an election, and keeps a scheduled backup from
// saving the same old state of a cut-off node again and again.
const maxBackupStaleness = time.Minute

type backupCommand struct {
	Create backupCreateCommand `cmd:"" default:"withargs" help:"Save the cluster's whole state to a file (the default)."`
	Verify backupVerifyCommand `cmd:"" help:"Check that a backup file is complete and intact."`
}

type backupCreateCommand struct {
	Output     string `short:"o" required:"" placeholder:"FILE" help:"File to write. It appears only once it is complete and verified. With -, the backup goes to standard output."`
	MinIndex   uint64 `placeholder:"INDEX" help:"Never save a state older than this index."`
	AllowStale bool   `help:"Accept a node that is over a minute stale or has diverged, such as a replica that has outlived the voters."`
	clientFlags
}

func (*backupCreateCommand) Help() string {
	return `Any node serves a backup while it runs. The file holds every key, the roster, guards, freezes, kept versions and the hashes of the tokens, all at one index. It needs a token with --backup, or an administrator's.

With --output -, only the exit code tells whether the output is complete, and a download that fails is not repeated.

Examples:

	epilog backup --output monday.backup
	epilog backup --output - | gpg --encrypt --recipient ops --output monday.backup.gpg`
}

func (c *backupCreateCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	options := []client.Option{client.WithMinIndex(c.MinIndex)}
	if !c.AllowStale {
		options = append(options, client.WithMaxStaleness(maxBackupStaleness))
	}
	download := func(openOutput func() (io.Writer, error)) (backup.Summary, error) {
		progress := terminal.StartByteProgress(streams.stderr, "saving", 0)
		defer progress.Stop()
		return connection.Backup(ctx, func() (io.Writer, error) {
			output, err := openOutput()
			return io.MultiWriter(output, progress), err
		}, options...)
	}
	var summary backup.Summary
	var err error
	switch {
	case c.Output != "-":
		summary, err = writeOutputFile(c.Output, renameio.WithPermissions(0o600),
			func(file *os.File) (backup.Summary, error) {
				return download(func() (io.Writer, error) { return io.NewOffsetWriter(file, 0), file.Truncate(0) })
			})
	case terminal.IsTerminal(streams.stdout):
		return newExitError(exitUsage, "--output - writes binary data; redirect the standard output")
	default:
		summary, err = download((&singleUseOutput{output: streams.stdout}).open)
		streams = &console{stdout: streams.stderr, stderr: streams.stderr}
	}
	if client.CodeOf(err) == client.TooStale && !c.AllowStale {
		return fmt.Errorf("%w; use another node, or pass --allow-stale", err)
	} else if err != nil {
		return err
	}
	return c.printResult(streams, summary, "Saved %s.", describeBackup(summary))
}

// singleUseOutput is a stream, which cannot take back what a failed download has written.
type singleUseOutput struct {
	output     io.Writer
	hasWritten bool
}

func (o *singleUseOutput) open() (io.Writer, error) {
	if o.hasWritten {
		return nil, errors.New("the download was interrupted, so the output is incomplete; run the command again")
	}
	return o, nil
}

func (o *singleUseOutput) Write(data []byte) (int, error) {
	o.hasWritten = true
	return o.output.Write(data)
}

func describeBackup(summary backup.Summary) string {
	return fmt.Sprintf("%s at index %d, as of %s", plural.FormatCount(summary.KeyCount, "key"),
		summary.Index, formatTime(summary.Time))
}

// backupArgument is embedded by each command that reads a backup.
type backupArgument struct {
	Path string `arg:"" name:"backup" help:"File that 'epilog backup' wrote."`
}

// readBackup passes the file to read, with progress, until ctx ends.
func readBackup[T any](
	ctx context.Context, streams *console, path string, read func(io.Reader) (T, error),
) (result T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return result, newExitError(exitUsage, "%w", err)
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	status, err := file.Stat()
	if err != nil {
		return result, err
	}
	progress := terminal.StartByteProgress(streams.stderr, "reading the backup", status.Size())
	defer progress.Stop()
	if result, err = read(io.TeeReader(file, progress)); err != nil && ctx.Err() != nil {
		return result, ctx.Err()
	} else if errors.Is(err, backup.ErrInvalid) {
		return result, newExitError(exitUsage, "%s: %w", path, err)
	}
	return result, err
}

type backupVerifyCommand struct {
	backupArgument
	outputFlags
}

func (*backupVerifyCommand) Help() string { return "Example:\n\n\tepilog backup verify monday.backup" }

func (c *backupVerifyCommand) Run(ctx context.Context, streams *console) error {
	summary, err := readBackup(ctx, streams, c.Path, backup.Verify)
	if err != nil {
		return err
	}
	return c.printResult(streams, summary, "The backup is intact: %s.", describeBackup(summary))
}
