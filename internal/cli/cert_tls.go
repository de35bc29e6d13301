package cli

import (
	"path/filepath"
	"strings"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/terminal"
)

// tlsFlags is embedded by each command that writes bundles.
type tlsFlags struct {
	TLS bool `name:"tls" help:"Also give each bundle a TLS certificate for its client listeners, and let HTTP listen on port 7100 of every interface."`
}

func (f *tlsFlags) enableTLS(streams *console, directory string, nodes []client.Site) error {
	if !f.TLS {
		return nil
	}
	deployment, err := bundle.Open(directory)
	if err != nil {
		return err
	}
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	if err = deployment.EnableTLS(names); err == nil {
		streams.printNotice("Clients and followers need --tls-ca %s.",
			filepath.Join(directory, bundle.TLSAuthorityFile))
	}
	return err
}

type certTLSCommand struct {
	Names []string `arg:"" optional:"" name:"name" help:"Nodes, or a name for the certificate of some followers."`
	All   bool     `help:"Renew every certificate that was issued before."`
	Host  []string `placeholder:"HOST" help:"A further name or IP address that the certificate covers. Repeatable."`
	directoryFlags
	outputFlags
}

func (*certTLSCommand) Help() string {
	return `Works offline. A certificate lasts for a year. It covers loopback, the host of the node's address, and whatever the previous one covered. Nodes load the new tls.crt and tls.key without a restart.

Examples:

	epilog cert tls fra-1 --host fra.example.net --dir deployment
	epilog cert tls shop-17 --host '*.shop-17.example.net' --dir deployment
	epilog cert tls --all --dir deployment`
}

func (c *certTLSCommand) Run(streams *console) error {
	if c.All == (len(c.Names) > 0) {
		return newExitError(exitUsage, "expected either names or --all")
	}
	deployment, err := c.openDeployment(streams)
	if err != nil {
		return err
	} else if c.All {
		c.Names = deployment.ListTLSNames()
	}
	directories, err := deployment.IssueTLS(c.Names, c.Host)
	if err != nil {
		return err
	}
	return c.printResult(streams, map[string]any{"directories": directories},
		"Issued %s. Copy tls.crt and tls.key to each host, and the first time a bundle's epilog.yaml too:\n  %s",
		plural.FormatCount(len(directories), "certificate"), terminal.Lines(strings.Join(directories, "\n  ")))
}
