package cli

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/ruleset/input"
	"github.com/hulvane/epilog/internal/cli/terminal"
	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// console is a command's standard streams. Results go to stdout; progress,
// questions and notices go to stderr.
type console struct {
	stdin          io.Reader
	stdout, stderr io.Writer
}

func (c *console) printNotice(format string, arguments ...any) {
	fmt.Fprintln(c.stderr, terminal.Sprintf(format, arguments...))
}

func (c *console) printLine(format string, arguments ...any) error {
	_, err := fmt.Fprintln(c.stdout, terminal.Sprintf(format, arguments...))
	return err
}

func printJSON(output io.Writer, value any) error {
	_, err := output.Write(append(terminal.EscapeJSON(apitypes.Marshal(value)), '\n'))
	return err
}

// openStdin returns stdin as a reader that fails once ctx ends, so that SIGINT
// interrupts a command that waits for input.
func (c *console) openStdin(ctx context.Context) io.Reader {
	return copyUntilCanceled(ctx, func(writer io.Writer) error {
		_, err := io.Copy(writer, c.stdin)
		return err
	})
}

// openFile is os.Open, except that it treats a named pipe or a device as openStdin does.
func openFile(ctx context.Context, path string) (io.ReadCloser, error) {
	if status, err := os.Stat(path); err != nil || status.Mode()&(fs.ModeNamedPipe|fs.ModeDevice) == 0 {
		return os.Open(path)
	}
	return copyUntilCanceled(ctx, func(writer io.Writer) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = io.Copy(writer, file)
		return err
	}), nil
}

// copyUntilCanceled returns a reader of what copyInput writes. It fails once ctx ends, even if copyInput is blocked.
func copyUntilCanceled(ctx context.Context, copyInput func(io.Writer) error) io.ReadCloser {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() { writer.CloseWithError(copyInput(writer)) }()
	return reader
}

// readInput returns the content of a file, or of stdin if path is "-".
func (c *console) readInput(ctx context.Context, path string, maxSize int) ([]byte, error) {
	var reader io.Reader
	if path == input.StandardInput {
		reader = c.openStdin(ctx)
	} else {
		file, err := openFile(ctx, path)
		if err != nil {
			return nil, newExitError(exitUsage, "%w", err)
		}
		defer file.Close()
		reader = file
	}
	content, err := io.ReadAll(io.LimitReader(reader, int64(maxSize)+1))
	if len(content) > maxSize {
		return nil, newExitError(exitUsage, "input exceeds the limit of %d bytes", maxSize)
	}
	return content, err
}

// readText is readInput for text that must not be empty. It returns UTF-8.
func (c *console) readText(ctx context.Context, path string, maxSize int) ([]byte, error) {
	content, err := c.readInput(ctx, path, maxSize)
	if err != nil {
		return nil, err
	}
	if len(content) == 0 {
		return nil, newExitError(exitUsage, "input %q is empty", path)
	}
	return io.ReadAll(textfile.Decode(bytes.NewReader(content)))
}

// outputFlags is embedded by each command that prints data.
type outputFlags struct {
	JSON bool `name:"json" help:"Print JSON."`
}

// printResult prints value with --json, and otherwise the formatted line.
func (f outputFlags) printResult(streams *console, value any, format string, arguments ...any) error {
	if f.JSON {
		return printJSON(streams.stdout, value)
	}
	return streams.printLine(format, arguments...)
}

// printTable prints records as a JSON array, or as rows below the space-separated header.
func printTable[T any](streams *console, flags outputFlags, records []T, header string, buildRow func(T) []any) error {
	if flags.JSON {
		return printJSON(streams.stdout, records)
	}
	table := terminal.NewTable(streams.stdout, strings.Fields(header)...)
	for _, record := range records {
		table.AddRow(buildRow(record)...)
	}
	return table.Flush()
}

// confirmFlags is embedded by each command that can destroy much at once.
type confirmFlags struct {
	Yes bool `short:"y" help:"Do not ask for confirmation."`
}

// confirm returns nil if the user accepts consequence. Without a terminal, only
// --yes accepts it.
func (f confirmFlags) confirm(ctx context.Context, streams *console, consequence string) error {
	if f.Yes {
		return nil
	}
	if !streams.isInteractive() {
		return newExitError(exitRefused, "this would %s; pass --yes to confirm", consequence)
	}
	fmt.Fprintf(streams.stderr, "This will %s. Continue? [y/N] ", terminal.Escape(consequence))
	answer, _ := bufio.NewReader(streams.openStdin(ctx)).ReadString('\n') // Any failure declines.
	answer = strings.ToLower(strings.TrimSpace(answer))
	if answer != "y" && answer != "yes" {
		return newExitError(exitRefused, "not confirmed; nothing was changed")
	}
	return nil
}

// confirmOnTerminal is confirm for a command that affects only the one object that
// it names. A script proceeds, because it must be able to revoke access at once.
func (f confirmFlags) confirmOnTerminal(ctx context.Context, streams *console, consequence string) error {
	if !streams.isInteractive() {
		return nil
	}
	return f.confirm(ctx, streams, consequence)
}

func (c *console) isInteractive() bool {
	return terminal.IsTerminal(c.stdin) && terminal.IsTerminal(c.stderr)
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.UTC().Format(time.RFC3339)
}

func formatMilliseconds(milliseconds *int64) string {
	if milliseconds == nil {
		return "unknown"
	}
	duration := time.Duration(*milliseconds) * time.Millisecond
	if duration >= 10*time.Second {
		duration = duration.Round(time.Second)
	}
	return duration.String()
}

// describeAuthor marks a commit that bypassed guards.
func describeAuthor(commit *client.Commit) string {
	if commit.Override {
		return commit.Author + " (override)"
	}
	return commit.Author
}
