package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

type certCommand struct {
	List     certListCommand   `cmd:"" aliases:"inspect" help:"List the certificates and when they expire."`
	Renew    certRenewCommand  `cmd:"" help:"Give nodes new keys and certificates."`
	Check    certCheckCommand  `cmd:"" help:"Check that every running node has loaded the certificates in its bundle."`
	Revoke   certRevokeCommand `cmd:"" help:"Revoke a node's certificates from before its last renewal."`
	TLS      certTLSCommand    `cmd:"" name:"tls" help:"Issue or renew the TLS certificates of client listeners."`
	RotateCA certRotateCommand `cmd:"" name:"rotate-ca" help:"Replace the cluster's certificate authority, in three stages."`
}

// distributionAdvice takes the path of a bundle.
const distributionAdvice = "Copy %s/*.pem into the bundle on each node's host. Nodes load them without a " +
	"restart;\n`epilog cert check` confirms that all have."

type certListCommand struct {
	directoryFlags
	ExpiresWithin time.Duration `help:"Exit with code 9 if a certificate expires within this time."`
	outputFlags
}

func (*certListCommand) Help() string {
	return `--dir may also be one node's bundle, on that node's host.

Example:

	epilog cert list --dir deployment --expires-within 720h`
}

func (c *certListCommand) Run(streams *console) error {
	if err := c.resolveDirectory(streams); err != nil {
		return err
	}
	certificates, err := bundle.ListCertificates(c.Dir)
	if err != nil {
		return err
	}
	err = printTable(streams, c.outputFlags, certificates, "NAME ROLE EXPIRES DAYS-LEFT ISSUER",
		func(certificate bundle.Certificate) []any {
			return []any{
				certificate.Name, certificate.Role, formatTime(certificate.ExpiresAt),
				int(time.Until(certificate.ExpiresAt).Hours() / 24), certificate.Issuer,
			}
		})
	for _, certificate := range certificates {
		if time.Until(certificate.ExpiresAt) < c.ExpiresWithin {
			return newExitError(exitCheckFailed, "certificate %s expires at %s", certificate.Path,
				formatTime(certificate.ExpiresAt))
		}
	}
	return err
}

type certRenewCommand struct {
	Names []string `arg:"" optional:"" name:"name" help:"Nodes to renew."`
	All   bool     `help:"Renew every node."`
	Admit bool     `help:"Let the sites accept the named voters although they are no members, for a restore onto them."`
	directoryFlags
}

func (*certRenewCommand) Help() string {
	return `Works offline. The old certificates stay valid until 'epilog cert revoke'.

Examples:

	epilog cert renew fra-1 --dir deployment
	epilog cert renew --all --dir deployment`
}

func (c *certRenewCommand) Run(streams *console) error {
	if c.All == (len(c.Names) > 0) {
		return newExitError(exitUsage, "expected either names of nodes or --all")
	}
	if c.All && c.Admit {
		return newExitError(exitUsage, "--admit needs the names of voters, not --all")
	}
	deployment, err := c.openDeployment(streams)
	if err != nil {
		return err
	}
	renewedCount, err := deployment.RenewCertificates(c.Names, c.Admit)
	if err != nil {
		return err
	}
	return streams.printLine("Renewed %s.\n"+distributionAdvice, english.Plural(renewedCount, "certificate", ""),
		bundle.BuildPath(c.Dir, "NAME"))
}

type certCheckCommand struct {
	selectorFlags
	deploymentFlags
}

func (*certCheckCommand) Help() string {
	return `Run it after distributing renewed files, and between the stages of a rotation. It lists the nodes that are unreachable or have other certificates, also at a follower with --cluster-ca, and then exits with code 9, unless they are in maintenance.

Example:

	epilog cert check --dir deployment`
}

func (c *certCheckCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	fleet, err := connection.GetFleetStatus(ctx, client.WithSites(c.buildSelector()))
	if err != nil {
		return err
	}
	if err := addCurrentFollowers(ctx, connection, fleet.Sites); err != nil {
		return err
	}
	nodes := slices.DeleteFunc(fleet.Sites, func(site client.SiteStatus) bool {
		return isFollowerSite(&site) && site.FollowerCount == 0
	})
	check := c.checkSites(nodes, func(site *client.SiteStatus) bool {
		var ownReason string
		if !isFollowerSite(site) { // That has no certificate.
			ownReason = bundle.ExplainOutdatedCredentials(site, c.Dir)
		}
		site.Reason = cmp.Or(ownReason, bundle.ExplainOutdatedAuthorities(site, c.Dir))
		return site.Reason == ""
	})
	outdated, checkErr := check.listUnpassed(), check.buildError("not confirmed by")
	if c.JSON || len(outdated) == 0 {
		return errors.Join(checkErr,
			c.printResult(streams, outdated, "every node has loaded the certificates in its bundle"))
	}
	if checkErr == nil {
		defer streams.printNotice(
			"The check passes without these nodes. Copy their bundles to them before they return.")
	}
	return errors.Join(checkErr, printSites(streams, outdated))
}

type certRevokeCommand struct {
	Name string `arg:"" help:"Node whose earlier certificates to revoke."`
	messageFlags
	confirmFlags
	deploymentFlags
}

func (*certRevokeCommand) Help() string {
	return `Use it after renewing a node whose key was exposed. Peers then accept only the certificate that is now in its bundle, and later ones.

Example:

	epilog cert revoke fra-1 --dir deployment`
}

func (c *certRevokeCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	if err := c.confirmOnTerminal(ctx, streams, "revoke the earlier certificates of "+c.Name); err != nil {
		return err
	}
	issuedAt, err := c.deployment.ReadIssueTime(c.Name)
	if err != nil {
		return err
	}
	index, err := connection.RevokeCertificates(ctx, c.Name, issuedAt, c.withMessage())
	if err != nil {
		return err
	}
	return c.printResult(streams, apitypes.WriteResult{Index: index},
		"index %d: revoked the certificates of %s issued before %s", index, c.Name, formatTime(issuedAt))
}

type certRotateCommand struct {
	Stage string `arg:"" enum:"prepare,activate,finish" help:"One of ${enum}, in that order."`
	directoryFlags
}

func (*certRotateCommand) Help() string {
	return `prepare makes every bundle trust a new authority beside the old one. activate reissues every certificate from the new one. finish removes the old one. Each stage works offline, and its files must reach every node before those of the next stage reach any.

Example:

	epilog cert rotate-ca prepare --dir deployment`
}

func (c *certRotateCommand) Run(streams *console) error {
	deployment, err := c.openDeployment(streams)
	if err != nil {
		return err
	}
	stage := map[string]struct {
		run              func() error
		result, nextStep string
	}{
		"prepare": {
			deployment.PrepareRotation, "Every bundle trusts both authorities.",
			"Then run `epilog cert rotate-ca activate`.",
		},
		"activate": {
			deployment.ActivateRotation, "The new authority has reissued every certificate.",
			"Then run `epilog cert rotate-ca finish`.",
		},
		"finish": {
			deployment.FinishRotation, "Every bundle trusts only the new authority.", "That completes the rotation.",
		},
	}[c.Stage]
	if err := stage.run(); err != nil {
		return err
	}
	return streams.printLine("%s\n"+distributionAdvice+"\n%s", stage.result, bundle.BuildPath(c.Dir, "NAME"),
		stage.nextStep)
}
