package cli

import (
	"context"
	"fmt"
	"iter"
	"math"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/cli/ruleset"
	"github.com/hulvane/epilog/internal/model/txn"
)

type overrideCommand struct {
	List  overrideListCommand  `cmd:"" help:"List the overridden keys, with their values and sites."`
	Put   overridePutCommand   `cmd:"" help:"Give a key its own value at some sites."`
	Apply overrideApplyCommand `cmd:"" help:"Make the overrides of some sites under a prefix equal to a file or directory."`
	Del   overrideDelCommand   `cmd:"" help:"Remove overrides, so that their sites follow the ordinary value again."`
}

// overrideFlags is embedded by each command that changes overrides.
type overrideFlags struct {
	Only selectorList `required:"" placeholder:"SELECTOR" help:"Sites of the override: site=NAME, LABEL=VALUE or percent=N. Repeatable."`
}

// overrideRecord is the result of a change of overrides.
type overrideRecord struct {
	Index   uint64 `json:"index"`
	Added   int    `json:"added"`
	Updated int    `json:"updated"`
	Deleted int    `json:"deleted"`
	waitRecord
}

// reportOverrideChange is reportCommit for a change of the overrides of selectors, which puts putKeys.
func (f *waitFlags) reportOverrideChange(
	ctx context.Context, streams *console, connection *client.Client, prefix string, selectors []string,
	putKeys iter.Seq[string], result client.PublishResult,
) error {
	record, summary := &overrideRecord{Index: result.Index}, "done by an earlier attempt"
	record.only, record.overrideKeys, record.Overridden = selectors, putKeys, result.Overridden
	if counts := result.Summary; counts != nil {
		record.Added, record.Updated, record.Deleted = counts.Added, counts.Updated, counts.Deleted
		summary = fmt.Sprintf("overrides of %s: %s", plural.JoinNames(selectors), counts)
		if *counts == (txn.Summary{}) {
			streams.printNotice("There was no such override of exactly these selectors; see `epilog override list`.")
		}
	}
	return f.reportCommit(ctx, streams, connection, result.Index, prefix, summary, record)
}

type overridePutCommand struct {
	keyValueArguments
	overrideFlags
	commitFlags
}

func (*overridePutCommand) Help() string {
	return `An override lasts until it is deleted, and wins over rollouts and later writes. Of two overrides of a key, that of site=NAME wins; any other tie is refused.

Example:

	epilog override put routes/origin pool-b --only site=fra-1 -m 'pool a is far away' --wait`
}

func (c *overridePutCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	value, err := c.readValue(ctx, streams)
	if err != nil {
		return err
	}
	op := client.Op{Kind: client.OpPut, Key: c.Key, Value: value}
	return c.commitTxn(ctx, streams, connection, client.Txn{Only: c.Only, Ops: []client.Op{op}})
}

type overrideDelCommand struct {
	deletionArguments
	overrideFlags
	commitFlags
}

func (*overrideDelCommand) Help() string {
	return `Name the selectors as 'epilog override list' shows them. The ordinary key stays as it is.

Examples:

	epilog override del routes/origin --only site=fra-1
	epilog override del --prefix limits/ --only region=europe --yes`
}

func (c *overrideDelCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	op, err := c.buildDeletion(ctx, streams, "every override of "+plural.JoinNames(c.Only))
	if err != nil {
		return err
	}
	return c.commitTxn(ctx, streams, connection, client.Txn{Only: c.Only, Ops: []client.Op{op}})
}

type overrideApplyCommand struct {
	Path string `arg:"" help:"File or directory, or - for standard input."`
	requiredPrefix
	overrideFlags
	inputFlags
	writeFlags
	confirmFlags
	waitFlags
}

func (*overrideApplyCommand) Help() string {
	return `The input holds only the keys that differ at those sites, in any format of 'epilog apply'. Their other overrides under the prefix are removed, in the same transaction. Every other key keeps its ordinary value.

Example:

	epilog override apply --prefix limits/ limits-eu.yaml --only region=europe`
}

func (c *overrideApplyCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	prefix := string(c.Prefix)
	source, progress, err := c.openSource(ctx, streams, connection, c.Path, prefix, "reading", c.confirm)
	if err != nil {
		return err
	}
	entries, err := source.Load()
	progress.Stop()
	if err == nil && len(entries) == 0 {
		err = c.confirm(ctx, streams, fmt.Sprintf("delete every override of %s under prefix %q, because the input has "+
			"no keys", plural.JoinNames(c.Only), prefix))
	}
	if err != nil {
		return err
	}
	result, err := ruleset.CommitOverrides(ctx, connection, prefix, entries, c.annotateTxn(client.Txn{Only: c.Only}))
	if err != nil {
		return err
	}
	putKeys := func(yield func(string) bool) {
		for i := range entries {
			if !yield(entries[i].Key) {
				return
			}
		}
	}
	return c.reportOverrideChange(ctx, streams, connection, prefix, c.Only, putKeys, result)
}

type overrideListCommand struct {
	optionalPrefix
	Limit uint `short:"n" default:"100" help:"Most keys to list of each override."`
	clientFlags
}

func (*overrideListCommand) Help() string {
	return "Examples:\n\n\tepilog override list\n\tepilog override list --prefix limits/ --json"
}

func (c *overrideListCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	overrides, err := connection.ListOverrides(ctx, c.getPrefix(), client.WithLimit(int(min(c.Limit, math.MaxInt32))))
	if err != nil {
		return err
	} else if c.JSON {
		return printJSON(streams.stdout, overrides)
	}
	var rows [][]any
	for _, override := range overrides {
		selectors := plural.JoinNames(override.Only)
		for _, item := range override.Items {
			rows = append(rows, []any{
				item.Key, fmt.Sprintf("%.60s", item.Value), selectors, plural.JoinNames(override.Sites),
				override.Author, override.Message,
			})
		}
		if override.HasMore {
			streams.printNotice("The override of %s under prefix %q has %d keys; --limit shows more.", selectors,
				override.Prefix, override.KeyCount)
		}
	}
	return printTable(streams, c.outputFlags, rows, "KEY VALUE ONLY SITES AUTHOR MESSAGE",
		func(row []any) []any { return row })
}
