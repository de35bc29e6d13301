package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

type tokenCommand struct {
	Create tokenCreateCommand `cmd:"" help:"Create a token and print its secret."`
	List   tokenListCommand   `cmd:"" help:"List the tokens and their rights."`
	Rotate tokenRotateCommand `cmd:"" help:"Give a token a new secret, and end the previous one after a grace period."`
	Revoke tokenRevokeCommand `cmd:"" help:"Revoke a token."`
}

type tokenCreateCommand struct {
	Name      string        `arg:"" help:"Name of the token, recorded as the author of its writes."`
	Read      []string      `sep:"none" placeholder:"PREFIX" help:"Allow reads under this prefix. Repeatable; an empty one means every key."`
	Write     []string      `sep:"none" placeholder:"PREFIX" help:"Allow reads and writes under this prefix. Repeatable."`
	Own       []string      `sep:"none" placeholder:"PREFIX" help:"As --write, and allow changes of the guards, freezes and marks under this prefix. Repeatable."`
	Backup    bool          `help:"Allow backups, which hold every key."`
	Join      string        `placeholder:"SITE" help:"Make a join token, with which followers become servers of this site. --read then narrows what they store."`
	Site      string        `placeholder:"NAME" help:"Let its reads show this site's state at any node, as after a failover to another site."`
	Admin     bool          `help:"Allow everything, including administration and --override."`
	WriteRate int           `placeholder:"KEYS" help:"Limit of changed keys per second (default: a share of the cluster's rate)."`
	ExpiresIn *longDuration `placeholder:"DURATION" help:"Lifetime of the token, such as 90d or 12h (default: unlimited)."`
	messageFlags
	confirmFlags
	clientFlags
}

func (*tokenCreateCommand) Help() string {
	return `The cluster stores only a hash of the secret, so it cannot be shown again.

Examples:

	epilog token create deploy-bot --write routes/ --write-rate 1000 --expires-in 90d
	epilog token create edge-proxy --read routes/ --read block/ > proxy.token
	epilog token create search-team --own search/ > team.token
	epilog token create nightly-backup --backup > backup.token
	epilog token create fra-servers --join fra-1 > join.token`
}

func (c *tokenCreateCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	prefixes := slices.Concat(c.Read, c.Write, c.Own)
	if !c.Admin && !c.Backup && c.Join == "" && len(prefixes) == 0 {
		return newExitError(exitUsage,
			"token %q would have no rights; pass --read, --write, --own, --backup, --admin or --join", c.Name)
	}
	// An unset variable in a script must not silently grant every key.
	if !c.Admin && slices.Contains(prefixes, "") {
		err := c.confirm(ctx, streams,
			fmt.Sprintf("give token %q access to every key, because a prefix is empty", c.Name))
		if err != nil {
			return err
		}
	}
	created, err := connection.CreateToken(ctx, client.Token{
		Name: c.Name, Admin: c.Admin, ReadPrefixes: c.Read, WritePrefixes: c.Write, WriteRate: c.WriteRate,
		OwnedPrefixes: c.Own, Backup: c.Backup, Join: c.Join, Site: c.Site,
		ExpiresIn: formatOptionalDuration(c.ExpiresIn),
	}, c.withMessage())
	return (&secretPrinter{streams: streams, isJSON: c.JSON}).finishOutput(created, err)
}

// formatOptionalDuration returns "" for a flag that was not given.
func formatOptionalDuration(duration *longDuration) string {
	if duration == nil {
		return ""
	}
	return time.Duration(*duration).String()
}

type tokenRotateCommand struct {
	Name      string        `arg:"" help:"Name of the token."`
	Grace     *longDuration `placeholder:"DURATION" help:"How long the previous secret stays valid (default: 24h). 0 ends it at once."`
	ExpiresIn *longDuration `placeholder:"DURATION" help:"Lifetime of the new secret (default: that of the previous one)."`
	messageFlags
	clientFlags
}

func (*tokenRotateCommand) Help() string {
	return `It prints the new secret, which has the same name and rights. Both secrets work until the grace period ends.

Examples:

	epilog token rotate deploy-bot > new.token
	epilog token rotate deploy-bot --grace 0`
}

func (c *tokenRotateCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	rotation := client.Rotation{Grace: formatOptionalDuration(c.Grace), ExpiresIn: formatOptionalDuration(c.ExpiresIn)}
	secret, printer := client.GenerateSecret(), &secretPrinter{streams: streams, isJSON: c.JSON}
	// Nobody may be left to replace a lost secret of an administrator, so it is printed before the commit.
	if c.Grace != nil && time.Duration(*c.Grace) < apitypes.DefaultGracePeriod {
		tokens, err := connection.ListTokens(ctx, client.WithLinearizable())
		if slices.ContainsFunc(tokens, func(token client.Token) bool { return token.Name == c.Name && token.Admin }) {
			err = printer.printSecret(c.Name, secret)
		}
		if err != nil {
			return err
		}
	}
	created, err := connection.RotateToken(ctx, c.Name, rotation, c.withMessage(), client.WithSecret(secret))
	if err == nil && c.Grace == nil {
		streams.printNotice("The previous secret stays valid for up to 24 hours. "+
			"`epilog token revoke %s --previous` ends it now.", c.Name)
	}
	return printer.finishOutput(created, err)
}

// secretPrinter prints a new secret once, alone or in the JSON of a client.CreatedToken.
type secretPrinter struct {
	streams            *console
	isJSON, hasPrinted bool
}

// printSecret prints everything but the index, so it can precede the commit.
func (p *secretPrinter) printSecret(name, secret string) error {
	text := secret + "\n"
	if p.isJSON {
		text = fmt.Sprintf(`{"name":%s,"secret":%s`, apitypes.Marshal(name), apitypes.Marshal(secret))
	}
	_, err := io.WriteString(p.streams.stdout, text)
	p.hasPrinted = true
	return err
}

// finishOutput prints the rest of created, whose commit has returned commitErr.
func (p *secretPrinter) finishOutput(created client.CreatedToken, commitErr error) error {
	var err error
	if !p.hasPrinted && created.Secret != "" {
		err = p.printSecret(created.Name, created.Secret)
	}
	if p.hasPrinted && p.isJSON && err == nil {
		_, err = fmt.Fprintf(p.streams.stdout, `,"index":%d}`+"\n", created.Index)
	}
	switch {
	case err != nil:
		return cmp.Or(commitErr, fmt.Errorf("token %s was changed, but its secret could not be printed: %w; "+
			"`epilog token rotate` gives it another", created.Name, err))
	case client.CodeOf(commitErr) == client.OutcomeUnknown:
		return fmt.Errorf("%w\nKeep the printed secret: it is valid if the write commits", commitErr)
	case commitErr != nil && p.hasPrinted:
		return fmt.Errorf("%w\nThe printed secret is not valid", commitErr)
	}
	return commitErr
}

type tokenListCommand struct{ clientFlags }

func (*tokenListCommand) Help() string { return "Example:\n\n\tepilog token list" }

func (c *tokenListCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	tokens, err := connection.ListTokens(ctx)
	if err != nil {
		return err
	}
	const header = "NAME WRITE-RATE CREATED EXPIRES RIGHTS"
	return printTable(streams, c.outputFlags, tokens, header, func(token client.Token) []any {
		var rights []string
		if token.Admin {
			rights = append(rights, "admin")
		}
		if token.Backup {
			rights = append(rights, "backup")
		}
		if token.Join != "" {
			rights = append(rights, "join "+token.Join)
		}
		if token.Site != "" {
			rights = append(rights, "as site "+token.Site)
		}
		for _, prefix := range token.ReadPrefixes {
			rights = append(rights, fmt.Sprintf("read %q", prefix))
		}
		for _, prefix := range token.WritePrefixes {
			rights = append(rights, fmt.Sprintf("write %q", prefix))
		}
		for _, prefix := range token.OwnedPrefixes {
			rights = append(rights, fmt.Sprintf("own %q", prefix))
		}
		writeRate := "default"
		if token.WriteRate != 0 {
			writeRate = fmt.Sprintf("%d/s", token.WriteRate)
		}
		return []any{
			token.Name, writeRate, formatTime(token.CreatedAt), formatExpiry(&token), strings.Join(rights, ", "),
		}
	})
}

func formatExpiry(token *client.Token) string {
	text := formatTime(token.ExpiresAt)
	if token.ExpiresAt.IsZero() {
		text = "never"
	} else if token.ExpiresAt.Before(time.Now()) {
		text += " (expired)"
	}
	if !token.PreviousExpiresAt.IsZero() {
		text += " (previous secret: " + formatTime(token.PreviousExpiresAt) + ")"
	}
	return text
}

type tokenRevokeCommand struct {
	Name     string `arg:"" help:"Name of the token."`
	Previous bool   `help:"Revoke only the secrets that a rotation has replaced."`
	messageFlags
	confirmFlags
	clientFlags
}

func (*tokenRevokeCommand) Help() string { return "Example:\n\n\tepilog token revoke deploy-bot" }

func (c *tokenRevokeCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	subject, revoke := "token "+c.Name, (*client.Client).RevokeToken
	if c.Previous {
		subject, revoke = "the previous secrets of "+subject, (*client.Client).RevokePreviousSecrets
	}
	if err := c.confirmOnTerminal(ctx, streams, "revoke "+subject+" permanently"); err != nil {
		return err
	}
	index, err := revoke(connection, ctx, c.Name, c.withMessage())
	return c.reportWrite(streams, index, err)
}
