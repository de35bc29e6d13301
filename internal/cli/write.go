package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hulvane/epilog/client"
	httpapi "github.com/hulvane/epilog/internal/api/http"
	"github.com/hulvane/epilog/internal/cli/ruleset/input"
	"github.com/hulvane/epilog/internal/cli/terminal"
	"github.com/hulvane/epilog/internal/model/kv"
)

// commitFlags is embedded by each command that commits one given transaction.
type commitFlags struct {
	writeFlags
	RequestID string `name:"request-id" placeholder:"ID" help:"Apply at most once, however often the command is repeated within 10 minutes."`
	keyFlags
	waitFlags
}

// writeRecord is the result of put, del and txn.
type writeRecord struct {
	Index uint64 `json:"index"`
	waitRecord
}

func (f *commitFlags) commitTxn(
	ctx context.Context, streams *console, connection *client.Client, txn client.Txn,
) error {
	txn.RequestID = cmp.Or(f.RequestID, txn.RequestID)
	rules, err := f.fetchRules(ctx, connection, client.WithLinearizable())
	if err != nil {
		return err
	}
	if err := resolveTxnKeys(streams, rules, &txn); err != nil {
		return err
	}
	result, err := connection.CommitTxn(ctx, f.annotateTxn(txn))
	if err != nil {
		return err
	}
	prefix := f.chooseRenderPrefix(ctx, connection, findChangedPrefix(&txn))
	if txn.Only != nil {
		return f.reportOverrideChange(ctx, streams, connection, prefix, txn.Only, scanPutKeys(txn.Ops), result)
	}
	record := &writeRecord{result.Index, waitRecord{Overridden: result.Overridden}}
	return f.reportCommit(ctx, streams, connection, result.Index, prefix, "", record)
}

func buildSingleOpTxn(op client.Op, modIndex *uint64) client.Txn {
	txn := client.Txn{Ops: []client.Op{op}}
	if modIndex != nil {
		txn.Conditions = []client.Condition{{Key: op.Key, ModIndex: *modIndex}}
	}
	return txn
}

// keyValueArguments is embedded by put and override put.
type keyValueArguments struct {
	Key   string  `arg:"" help:"Key to set."`
	Value *string `arg:"" optional:"" help:"Its value (default: standard input). Put -- before a value that starts with a dash."`
	File  string  `short:"f" placeholder:"FILE" help:"Read the value from this file."`
}

type putCommand struct {
	keyValueArguments
	TTL        timeToLive `name:"ttl" placeholder:"DURATION" help:"Delete the key after this time."`
	IfModIndex *uint64    `placeholder:"INDEX" help:"Fail unless the key was last set at this index; 0 means that it is absent."`
	commitFlags
}

func (*putCommand) Help() string {
	return `Prints the index of the commit.

Examples:

	epilog put routes/api 10.0.0.1:8080
	epilog put block/203.0.113.7 1 --ttl 1h -m 'credential stuffing' --wait
	epilog put pages/maintenance --file maintenance.html`
}

func (c *putCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	value, err := c.readValue(ctx, streams)
	if err != nil {
		return err
	}
	op := client.Op{Kind: client.OpPut, Key: c.Key, Value: value, TTL: time.Duration(c.TTL)}
	return c.commitTxn(ctx, streams, connection, buildSingleOpTxn(op, c.IfModIndex))
}

func (c *keyValueArguments) readValue(ctx context.Context, streams *console) (value []byte, err error) {
	switch {
	case c.Value != nil && c.File != "":
		return nil, newExitError(exitUsage, "pass either a value or --file, not both")
	case c.Value != nil:
		return []byte(*c.Value), nil
	case c.File != "":
		return streams.readInput(ctx, c.File, kv.MaxValueSize)
	case !terminal.IsTerminal(streams.stdin):
		value, err = streams.readInput(ctx, input.StandardInput, kv.MaxValueSize)
	}
	// An unset variable in a script must not silently empty a key.
	if err == nil && len(value) == 0 {
		err = newExitError(exitUsage,
			"the value of key %q is missing; pass it as an argument ('' if empty), with --file, or on standard input",
			c.Key)
	}
	return value, err
}

// deletionArguments is embedded by del and override del.
type deletionArguments struct {
	Key    string  `arg:"" optional:"" help:"Key to delete."`
	Prefix *string `placeholder:"PREFIX" help:"Delete every key under this prefix instead, after confirmation."`
	confirmFlags
}

func (a *deletionArguments) Validate() error {
	if (a.Key == "") == (a.Prefix == nil) {
		return errors.New("expected either a key or --prefix")
	}
	return nil
}

// buildDeletion asks for confirmation before it returns the deletion of a prefix, whose keys subject describes.
func (a *deletionArguments) buildDeletion(ctx context.Context, streams *console, subject string) (client.Op, error) {
	if a.Prefix == nil {
		return client.Op{Kind: client.OpDelete, Key: a.Key}, nil
	}
	err := a.confirm(ctx, streams, fmt.Sprintf("delete %s under prefix %q", subject, *a.Prefix))
	return client.Op{Kind: client.OpDeletePrefix, Key: *a.Prefix}, err
}

type delCommand struct {
	deletionArguments
	IfModIndex *uint64 `placeholder:"INDEX" help:"Fail unless the key was last set at this index."`
	commitFlags
}

func (*delCommand) Help() string {
	return `Deleting a key that does not exist succeeds.

Examples:

	epilog del routes/api
	epilog del --prefix staging/ --yes`
}

func (c *delCommand) Validate() error {
	if c.Prefix != nil && c.IfModIndex != nil {
		return errors.New("--if-mod-index cannot be combined with --prefix")
	}
	return c.deletionArguments.Validate()
}

func (c *delCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	op, err := c.buildDeletion(ctx, streams, "every key")
	if err != nil {
		return err
	}
	return c.commitTxn(ctx, streams, connection, buildSingleOpTxn(op, c.IfModIndex))
}

// findChangedPrefix returns a prefix of every key that txn can change, also of those that no operation names.
func findChangedPrefix(txn *client.Txn) string {
	var prefixes []string
	if txn.RuleSet != nil {
		prefixes = append(prefixes, cmp.Or(txn.RuleSet.Prefix, string(txn.RuleSet.PrefixBase64)))
	}
	for i := range txn.Ops {
		op := &txn.Ops[i]
		prefixes = append(prefixes, op.Key)
		if op.Kind == client.OpDeleteRange && op.End != string(kv.PrefixRange([]byte(op.Key)).End) {
			prefixes = append(prefixes, op.End)
		}
	}
	if len(prefixes) == 0 {
		return ""
	}
	return kv.FindCommonPrefix(slices.Min(prefixes), slices.Max(prefixes))
}

type txnCommand struct {
	File string `arg:"" optional:"" default:"-" help:"File that holds the transaction as JSON (default: standard input)."`
	commitFlags
}

func (*txnCommand) Help() string {
	return `The input is the body of POST /v1/txn. An op is put, delete, delete_prefix or replace_prefix, which is like delete_prefix but leaves a key untouched if a later op puts the same value. A condition with mod_index 0 requires that the key is absent.

Example:

	epilog txn <<'END'
	{"conditions": [{"key": "routes/new", "mod_index": 0}],
	 "ops": [{"op": "put", "key": "routes/new", "value": "10.0.0.2:8080"},
	         {"op": "delete", "key": "routes/old"}]}
	END`
}

func (c *txnCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	// JSON syntax and base64 make a transaction's text larger than its data.
	content, err := streams.readText(ctx, c.File, 2*kv.MaxTransactionSize)
	if err != nil {
		return err
	}
	var txn client.Txn
	if err := cmp.Or(json.Unmarshal(content, &txn, json.RejectUnknownMembers(true)),
		httpapi.CheckTxnBody(content)); err != nil {
		return newExitError(exitUsage, "parse transaction: %w", err)
	}
	return c.commitTxn(ctx, streams, connection, txn)
}
