package cli

import (
	"cmp"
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
	Schema           string    `placeholder:"FILE" help:"JSON Schema that every value must match."`
	MaxValueSize     int       `placeholder:"BYTES" help:"Largest allowed value."`
	NoEmptyValues    bool      `help:"Refuse empty values."`
	MaxDeletePercent *int      `placeholder:"PERCENT" help:"Largest share of the keys that one transaction may delete."`
	MaxAddPercent    *int      `placeholder:"PERCENT" help:"Most keys that one transaction may add, relative to those present."`
	MaxChangePercent *int      `placeholder:"PERCENT" help:"Largest share of the keys that one transaction may give another value."`
	NetworkKeys      bool      `help:"Refuse a key that is not the prefix plus an IP address or network that CIDR lookups can match."`
	HostKeys         bool      `help:"Refuse a key that is not the prefix plus a host name as lookups spell it. With --network-keys, either is allowed."`
	ExactKeys        bool      `help:"Allow a key that ends in an address or network which no CIDR lookup matches, such as 10.1.2.3/24."`
	MinPrefixLength  []int     `placeholder:"IPV4,IPV6" help:"Refuse a network with a shorter prefix length, such as 8,16."`
	Protect          []string  `placeholder:"CIDR" help:"Refuse a key that overlaps this address or network. Repeatable."`
	RequireStages    stageList `placeholder:"SELECTOR:DURATION,..." help:"Refuse a new version that has not gone through these stages, such as ring=canary:5m."`
	messageFlags
	confirmFlags
}

func (*guardSetCommand) Help() string {
	return `The leader enforces a guard for every protocol. An administrator can bypass it with --override, which history records. The flags replace all rules of the prefix, and omitting an existing one needs confirmation.

Examples:

	epilog guard set --prefix block/ --max-delete-percent 20 --network-keys \
		--min-prefix-length 8,16 --protect 10.0.0.0/8
	epilog guard set --prefix routes/ --schema route.schema.json --no-empty-values
	epilog guard set --prefix routes/ --require-stages ring=canary:5m`
}

func (c *guardSetCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	guard := client.Guard{
		Prefix: c.Prefix, MaxValueSize: c.MaxValueSize, NoEmptyValues: c.NoEmptyValues,
		MaxDeletePercent: c.MaxDeletePercent, MaxAddPercent: c.MaxAddPercent, MaxChangePercent: c.MaxChangePercent,
		NetworkKeys: c.NetworkKeys, HostKeys: c.HostKeys, ExactKeys: c.ExactKeys, Protect: c.Protect,
		RequireStages: string(c.RequireStages),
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
	rules := listGuardRules(&guard)
	if len(rules) == 0 {
		return newExitError(exitUsage, "the guard would have no rule; see `epilog guard set --help`")
	}
	current, _, err := findGuard(ctx, connection, guard.Prefix)
	isRemoved := func(rule guardRule) bool {
		return !slices.ContainsFunc(rules, func(next guardRule) bool { return next.name == rule.name })
	}
	if slices.ContainsFunc(listGuardRules(&current), isRemoved) {
		err = c.confirm(ctx, streams, fmt.Sprintf("replace the rules of prefix %q (%s) with only: %s",
			guard.Prefix, describeGuard(&current), describeGuard(&guard)))
	}
	if err != nil {
		return err
	}
	index, err := connection.SetGuard(ctx, guard, c.withMessage(), c.withConfirmedGuard(connection))
	return c.reportWrite(streams, index, err)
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

// withConfirmedGuard limits a change to the guard that findGuard has read, unless --yes confirms any.
func (f confirmFlags) withConfirmedGuard(connection *client.Client) client.Option {
	if f.Yes {
		return client.WithUnchangedSince(0)
	}
	return client.WithUnchangedSince(connection.HighestIndex())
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

// guardRule is one rule of a guard. Its text is its name, followed by its limit.
type guardRule struct{ name, limit string }

func listGuardRules(guard *client.Guard) (rules []guardRule) {
	addRule := func(isSet bool, name, limitFormat string, limits ...any) {
		if isSet {
			rules = append(rules, guardRule{name, fmt.Sprintf(limitFormat, limits...)})
		}
	}
	addShare := func(name string, percent *int) {
		addRule(percent != nil, name, " up to %d%%", *cmp.Or(percent, new(0)))
	}
	lengths := guard.MinPrefixLength
	addRule(guard.Schema != "", "JSON Schema", "")
	addRule(guard.MaxValueSize != 0, "values", " up to %d bytes", guard.MaxValueSize)
	addRule(guard.NoEmptyValues, "no empty values", "")
	addShare("delete", guard.MaxDeletePercent)
	addShare("add", guard.MaxAddPercent)
	addShare("change", guard.MaxChangePercent)
	addRule(guard.NetworkKeys, "network keys", "")
	addRule(guard.HostKeys, "host keys", "")
	addRule(guard.ExactKeys, "exact keys", "")
	addRule(lengths != [2]int{}, "networks", " no wider than /%d (IPv4) and /%d (IPv6)", lengths[0], lengths[1])
	addRule(guard.RequireStages != "", "stages", " %s", guard.RequireStages)
	for _, network := range guard.Protect {
		addRule(true, "protect "+network, "")
	}
	return rules
}

func describeGuard(guard *client.Guard) string {
	var texts []string
	for _, rule := range listGuardRules(guard) {
		texts = append(texts, rule.name+rule.limit)
	}
	return strings.Join(texts, ", ")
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
	index, err := connection.DeleteGuard(ctx, c.Prefix, c.withMessage(), c.withConfirmedGuard(connection))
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
