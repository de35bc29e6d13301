package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/terminal"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

type getCommand struct {
	Key     string `arg:"" help:"Key to read."`
	Explain bool   `help:"Say which rollout or override decides the key, instead of printing its value."`
	keyFlags
	readFlags
	clientFlags
}

func (*getCommand) Help() string {
	return `A pipe or file receives exactly the value's bytes. A terminal receives them with control characters escaped. The exit code is 3 if the key does not exist.

Examples:

	epilog get routes/api
	epilog get routes/api --min-index 42 --max-staleness 5s --json
	epilog get routes/origin --as-site fra-1 --explain`
}

func (c *getCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	current := c.readFlags
	current.Index, current.AsSite = 0, ""
	// A scoped follower has the guards of every key that it can answer for.
	rules, err := c.fetchRules(ctx, connection, append(current.buildOptions(), client.WithStoredGuards())...)
	if err != nil {
		return err
	}
	keys, err := resolveKey(streams, rules.ResolveKey, c.Key)
	if err != nil {
		return err
	}
	if len(keys) > 1 {
		return newExitError(exitUsage, "key %q stands for the keys %q; get one of them", c.Key, keys)
	}
	if c.Explain {
		return c.explainKey(ctx, streams, connection, keys[0])
	}
	result, err := connection.Get(ctx, keys[0], c.buildOptions()...)
	switch {
	case err != nil:
		return err
	case c.JSON:
		return printGetResult(streams.stdout, &result)
	case terminal.IsTerminal(streams.stdout):
		return streams.printLine("%s", terminal.Lines(strings.TrimSuffix(string(result.Item.Value), "\n")))
	}
	_, err = streams.stdout.Write(result.Item.Value)
	return err
}

// printGetResult prints the item's JSON object with two more members.
func printGetResult(output io.Writer, result *client.GetResult) error {
	item := bytes.TrimSuffix(apitypes.Marshal(result.Item), []byte("}"))
	_, err := fmt.Fprintf(output, "%s,\"index\":%d,\"staleness_ms\":%s}\n", terminal.EscapeJSON(item), result.Index,
		apitypes.Marshal(result.StalenessMs))
	return err
}

// buildScanOptions lets --index also name a kept version.
func (f *readFlags) buildScanOptions() []client.Option {
	if f.Index == 0 {
		return f.buildOptions()
	}
	return append(f.buildOptions(), client.WithVersions())
}

type listCommand struct {
	optionalPrefix
	KeysOnly bool `help:"Omit the values from text output."`
	Limit    uint `short:"n" placeholder:"COUNT" help:"Stop after this many keys."`
	readFlags
	clientFlags
}

func (*listCommand) Help() string {
	return `Prints one key and its value per line, separated by a tab, in key order and all at one index. Control characters are escaped; --json prints JSON Lines with the exact bytes.

Examples:

	epilog list routes/
	epilog list --keys-only --limit 20`
}

func (c *listCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	const maxPageSize = 10_000
	options := c.buildScanOptions()
	if c.Limit != 0 {
		options = append(options, client.WithLimit(int(min(c.Limit, maxPageSize))))
	}
	output := bufio.NewWriter(streams.stdout)
	var keyCount uint
	for item, err := range connection.Scan(ctx, c.getPrefix(), options...) {
		if err == nil {
			err = c.printItem(output, &item)
		}
		keyCount++
		if err != nil || keyCount == c.Limit {
			return errors.Join(err, output.Flush())
		}
	}
	return output.Flush()
}

func (c *listCommand) printItem(output io.Writer, item *client.Item) error {
	if c.JSON {
		return printJSON(output, item)
	}
	line := terminal.Escape(item.Key)
	if !c.KeysOnly {
		line += "\t" + terminal.Escape(string(item.Value))
	}
	_, err := fmt.Fprintln(output, line)
	return err
}

type watchCommand struct {
	optionalPrefix
	FromIndex uint64 `placeholder:"INDEX" help:"First index to print (default: the next commit)."`
	Count     uint   `short:"n" placeholder:"COUNT" help:"Stop after this many transactions."`
	siteFlags
	clientFlags
}

func (*watchCommand) Help() string {
	return `Prints each transaction whole, once and in order, also across the failure of a node. With --json, each is one line.

Examples:

	epilog watch routes/
	epilog watch routes/ --from-index 42 --json`
}

func (c *watchCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	var eventCount uint
	for event, err := range connection.Watch(ctx, c.getPrefix(), c.FromIndex, client.WithSite(c.AsSite)) {
		switch {
		case ctx.Err() != nil: // An interrupt is the ordinary end of a watch.
			return nil
		case err != nil:
			return err
		case event.Progress:
			continue
		case c.JSON:
			err = printJSON(streams.stdout, event)
		default:
			err = printEvent(streams.stdout, &event)
		}
		eventCount++
		if err != nil || eventCount == c.Count {
			return err
		}
	}
	return nil
}

func printEvent(destination io.Writer, event *client.Event) error {
	output := bufio.NewWriter(destination)
	heading := fmt.Sprintf("index %d  %s  %s  %s", event.Index, formatTime(event.Time), describeAuthor(&event.Commit),
		event.Message)
	fmt.Fprintln(output, terminal.Escape(strings.TrimSpace(heading)))
	for _, op := range event.Ops {
		line := fmt.Sprintf("  %s %s", op.Kind, op.Key)
		switch op.Kind {
		case client.OpPut:
			line += " = " + string(op.Value) + describeExpiry(op.ExpiresAt)
		case client.OpDeleteRange:
			line += " up to " + op.End
		}
		fmt.Fprintln(output, terminal.Escape(line))
	}
	return output.Flush()
}
