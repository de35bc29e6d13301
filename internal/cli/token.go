package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/hulvane/epilog/client"
)

type tokenCommand struct {
	Create tokenCreateCommand `cmd:"" help:"Create a token and print its secret."`
	List   tokenListCommand   `cmd:"" help:"List the tokens and their rights."`
	Revoke tokenRevokeCommand `cmd:"" help:"Revoke a token."`
}

type tokenCreateCommand struct {
	Name      string   `arg:"" help:"Name of the token, recorded as the author of its writes."`
	Read      []string `sep:"none" placeholder:"PREFIX" help:"Allow reads under this prefix. Repeatable; an empty one means every key."`
	Write     []string `sep:"none" placeholder:"PREFIX" help:"Allow reads and writes under this prefix. Repeatable."`
	Admin     bool     `help:"Allow everything, including administration and --override."`
	WriteRate int      `placeholder:"KEYS" help:"Limit of changed keys per second (default: a share of the cluster's rate)."`
	confirmFlags
	clientFlags
}

func (*tokenCreateCommand) Help() string {
	return `The cluster stores only a hash of the secret, so it cannot be shown again.

Examples:

	epilog token create deploy-bot --write routes/ --write-rate 1000
	epilog token create edge-proxy --read routes/ --read block/ > proxy.token`
}

func (c *tokenCreateCommand) Run(ctx context.Context, streams *console) error {
	if !c.Admin && len(c.Read)+len(c.Write) == 0 {
		return newExitError(exitUsage, "token %q would have no rights; pass --read, --write or --admin", c.Name)
	}
	// An unset variable in a script must not silently grant every key.
	if !c.Admin && (slices.Contains(c.Read, "") || slices.Contains(c.Write, "")) {
		err := c.confirm(ctx, streams,
			fmt.Sprintf("give token %q access to every key, because a prefix is empty", c.Name))
		if err != nil {
			return err
		}
	}
	connection, err := c.connect(streams)
	if err != nil {
		return err
	}
	created, err := connection.CreateToken(ctx, client.Token{
		Name: c.Name, Admin: c.Admin, ReadPrefixes: c.Read, WritePrefixes: c.Write, WriteRate: c.WriteRate,
	})
	if err != nil {
		return err
	}
	return c.printResult(streams, created, "%s", created.Secret)
}

type tokenListCommand struct{ clientFlags }

func (*tokenListCommand) Help() string { return "Example:\n\n\tepilog token list" }

func (c *tokenListCommand) Run(ctx context.Context, streams *console) error {
	fetch := func(connection *client.Client) ([]client.Token, error) { return connection.ListTokens(ctx) }
	return runListing(streams, &c.clientFlags, fetch, "NAME WRITE-RATE CREATED RIGHTS", func(token client.Token) []any {
		var rights []string
		if token.Admin {
			rights = append(rights, "admin")
		}
		for _, prefix := range token.ReadPrefixes {
			rights = append(rights, fmt.Sprintf("read %q", prefix))
		}
		for _, prefix := range token.WritePrefixes {
			rights = append(rights, fmt.Sprintf("write %q", prefix))
		}
		writeRate := "default"
		if token.WriteRate != 0 {
			writeRate = fmt.Sprintf("%d/s", token.WriteRate)
		}
		return []any{token.Name, writeRate, formatTime(token.CreatedAt), strings.Join(rights, ", ")}
	})
}

type tokenRevokeCommand struct {
	Name string `arg:"" help:"Name of the token."`
	confirmFlags
	clientFlags
}

func (*tokenRevokeCommand) Help() string { return "Example:\n\n\tepilog token revoke deploy-bot" }

func (c *tokenRevokeCommand) Run(ctx context.Context, streams *console) error {
	if err := c.confirmOnTerminal(ctx, streams, "revoke token "+c.Name+" permanently"); err != nil {
		return err
	}
	return c.runWrite(streams, func(connection *client.Client) (uint64, error) {
		return connection.RevokeToken(ctx, c.Name)
	})
}
