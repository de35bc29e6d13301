package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/hulvane/epilog/client"
)

const maxSchemaSize = 1 << 20

type guardCommand struct {
	Set    guardSetCommand    `cmd:"" help:"Create or replace the guard of a prefix."`
	List   guardListCommand   `cmd:"" help:"List the guards."`
	Remove guardRemoveCommand `cmd:"" help:"Remove the guard of a prefix."`
}

// policyFlags is embedded by each command that changes a setting of a prefix.
type policyFlags struct {
	Prefix string `required:"" placeholder:"PREFIX" help:"Key prefix; an empty one means every key."`
	clientFlags
}

type guardSetCommand struct {
	policyFlags
	Schema           string   `placeholder:"FILE" help:"JSON Schema that every value must match."`
	MaxValueSize     int      `placeholder:"BYTES" help:"Largest allowed value."`
	NoEmptyValues    bool     `help:"Refuse empty values."`
	MaxDeletePercent *int     `placeholder:"PERCENT" help:"Largest share of the keys that one transaction may delete."`
	MaxAddPercent    *int     `placeholder:"PERCENT" help:"Most keys that one transaction may add, relative to those present."`
	MaxChangePercent *int     `placeholder:"PERCENT" help:"Largest share of the keys that one transaction may give another value."`
	NetworkKeys      bool     `help:"Refuse a key that is not the prefix plus an IP address or network that CIDR lookups can match."`
	HostKeys         bool     `help:"Refuse a key that is not the prefix plus a host name as lookups spell it. With --network-keys, either is allowed."`
	MinPrefixLength  []int    `placeholder:"IPV4,IPV6" help:"Refuse a network with a shorter prefix length, such as 8,16."`
	Protect          []string `placeholder:"CIDR" help:"Refuse a key that overlaps this address or network. Repeatable."`
	messageFlags
	confirmFlags
}

func (*guardSetCommand) Help() string {
	return `The leader enforces a guard for every protocol. An administrator can bypass it with --override, which history records. The flags replace all rules of the prefix, and omitting an existing one needs confirmation.

Examples:

	epilog guard set --prefix block/ --max-delete-percent 20 --network-keys \
		--min-prefix-length 8,16 --protect 10.0.0.0/8
	epilog guard set --prefix routes/ --schema route.schema.json --no-empty-values`
}

func (c *guardSetCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	guard := client.Guard{
		Prefix: c.Prefix, MaxValueSize: c.MaxValueSize, NoEmptyValues: c.NoEmptyValues,
		MaxDeletePercent: c.MaxDeletePercent, MaxAddPercent: c.MaxAddPercent, MaxChangePercent: c.MaxChangePercent,
		NetworkKeys: c.NetworkKeys, HostKeys: c.HostKeys, Protect: c.Protect,
	}
	if c.MinPrefixLength != nil && len(c.MinPrefixLength) != len(guard.MinPrefixLength) {
		return newExitError(exitUsage, "--min-prefix-length needs one length for IPv4 and one for IPv6, such as 8,16")
	}
	copy(guard.MinPrefixLength[:], c.MinPrefixLength)
	if c.Schema != "" {
		schema, err := streams.readText(ctx, c.Schema, maxSchemaSize)
		if err != nil {
			return err
		}
		guard.Schema = string(schema)
	}
	if describeGuard(&guard) == "" {
		return newExitError(exitUsage, "the guard would have no rule; see `epilog guard set --help`")
	}
	if err := c.confirmRemovedRules(ctx, streams, connection, guard); err != nil {
		return err
	}
	index, err := connection.SetGuard(ctx, guard, c.withMessage())
	return c.reportWrite(streams, index, err)
}

// confirmRemovedRules asks before next replaces a guard with a rule that next lacks.
func (c *guardSetCommand) confirmRemovedRules(
	ctx context.Context, streams *console, connection *client.Client, next client.Guard,
) error {
	current, _, err := findGuard(ctx, connection, next.Prefix)
	removesRule := current.Schema != "" && next.Schema == "" ||
		current.MaxValueSize != 0 && next.MaxValueSize == 0 ||
		current.NoEmptyValues && !next.NoEmptyValues ||
		current.MaxDeletePercent != nil && next.MaxDeletePercent == nil ||
		current.MaxAddPercent != nil && next.MaxAddPercent == nil ||
		current.MaxChangePercent != nil && next.MaxChangePercent == nil ||
		current.NetworkKeys && !next.NetworkKeys ||
		current.HostKeys && !next.HostKeys ||
		current.MinPrefixLength != [2]int{} && next.MinPrefixLength == [2]int{} ||
		slices.ContainsFunc(current.Protect, func(name string) bool { return !slices.Contains(next.Protect, name) })
	if !removesRule {
		return err
	}
	return c.confirm(ctx, streams, fmt.Sprintf("replace the rules of prefix %q (%s) with only: %s",
		next.Prefix, describeGuard(&current), describeGuard(&next)))
}

// findGuard reads linearizably, because a stale node would skip a confirmation.
func findGuard(ctx context.Context, connection *client.Client, prefix string) (client.Guard, bool, error) {
	guards, err := connection.ListGuards(ctx, client.WithLinearizable())
	index := slices.IndexFunc(guards, func(guard client.Guard) bool { return guard.Prefix == prefix })
	if index < 0 {
		return client.Guard{}, false, err
	}
	return guards[index], true, nil
}

type guardListCommand struct{ clientFlags }

func (*guardListCommand) Help() string { return "Example:\n\n\tepilog guard list" }

func (c *guardListCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	guards, err := connection.ListGuards(ctx)
	if err != nil {
		return err
	}
	return printTable(streams, c.outputFlags, guards, "PREFIX RULES", func(guard client.Guard) []any {
		return []any{strconv.Quote(guard.Prefix), describeGuard(&guard)}
	})
}

func describeGuard(guard *client.Guard) string {
	var rules []string
	if guard.Schema != "" {
		rules = append(rules, "JSON Schema")
	}
	if guard.MaxValueSize != 0 {
		rules = append(rules, fmt.Sprintf("values up to %d bytes", guard.MaxValueSize))
	}
	if guard.NoEmptyValues {
		rules = append(rules, "no empty values")
	}
	if guard.MaxDeletePercent != nil {
		rules = append(rules, fmt.Sprintf("delete up to %d%%", *guard.MaxDeletePercent))
	}
	if guard.MaxAddPercent != nil {
		rules = append(rules, fmt.Sprintf("add up to %d%%", *guard.MaxAddPercent))
	}
	if guard.MaxChangePercent != nil {
		rules = append(rules, fmt.Sprintf("change up to %d%%", *guard.MaxChangePercent))
	}
	if guard.NetworkKeys {
		rules = append(rules, "network keys")
	}
	if guard.HostKeys {
		rules = append(rules, "host keys")
	}
	if lengths := guard.MinPrefixLength; lengths != [2]int{} {
		rules = append(rules, fmt.Sprintf("networks no wider than /%d (IPv4) and /%d (IPv6)", lengths[0], lengths[1]))
	}
	for _, network := range guard.Protect {
		rules = append(rules, "protect "+network)
	}
	return strings.Join(rules, ", ")
}

type guardRemoveCommand struct {
	policyFlags
	messageFlags
	confirmFlags
}

func (*guardRemoveCommand) Help() string { return "Example:\n\n\tepilog guard remove --prefix block/" }

func (c *guardRemoveCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	guard, found, err := findGuard(ctx, connection, c.Prefix)
	if found {
		consequence := fmt.Sprintf("remove the guard of prefix %q (%s)", c.Prefix, describeGuard(&guard))
		err = c.confirm(ctx, streams, consequence)
	}
	if err != nil {
		return err
	}
	index, err := connection.DeleteGuard(ctx, c.Prefix, c.withMessage())
	return c.reportWrite(streams, index, err)
}

type freezeCommand struct {
	Set    freezeSetCommand    `cmd:"" default:"withargs" help:"Freeze a prefix (the default)."`
	List   freezeListCommand   `cmd:"" help:"List the frozen prefixes."`
	Remove freezeRemoveCommand `cmd:"" help:"Allow changes to a prefix again."`
}

type freezeSetCommand struct {
	policyFlags
	Reason string `short:"m" aliases:"message" placeholder:"TEXT" help:"Shown to each writer that is refused, and by 'epilog audit'. --message is the same."`
}

func (*freezeSetCommand) Help() string {
	return `An administrator can still write with --override.

Example:

	epilog freeze --prefix routes/ --reason 'incident 4711'`
}

func (c *freezeSetCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	freeze := client.Freeze{Prefix: c.Prefix, Reason: c.Reason}
	index, err := connection.SetFreeze(ctx, freeze)
	return c.reportWrite(streams, index, err)
}

type freezeListCommand struct{ clientFlags }

func (*freezeListCommand) Help() string { return "Example:\n\n\tepilog freeze list" }

func (c *freezeListCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	freezes, err := connection.ListFreezes(ctx)
	if err != nil {
		return err
	}
	return printTable(streams, c.outputFlags, freezes, "PREFIX TIME AUTHOR REASON", func(freeze client.Freeze) []any {
		return []any{strconv.Quote(freeze.Prefix), formatTime(freeze.Time), freeze.Author, freeze.Reason}
	})
}

type freezeRemoveCommand struct {
	policyFlags
	messageFlags
	confirmFlags
}

func (*freezeRemoveCommand) Help() string {
	return "Example:\n\n\tepilog freeze remove --prefix routes/"
}

func (c *freezeRemoveCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	if err := c.confirmOnTerminal(ctx, streams, fmt.Sprintf("unfreeze prefix %q", c.Prefix)); err != nil {
		return err
	}
	index, err := connection.DeleteFreeze(ctx, c.Prefix, c.withMessage())
	return c.reportWrite(streams, index, err)
}
