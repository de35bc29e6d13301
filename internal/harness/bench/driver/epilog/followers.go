package epilog

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/selfsigned"
)

func (s system) getCertificatePath() string { return filepath.Join(s.PlanDirectory, "listener.pem") }

func (s system) getKeyPath() string { return filepath.Join(s.PlanDirectory, "listener.key") }

// createListenerCertificate writes the certificate that all upstreams share.
func (s system) createListenerCertificate() error {
	var addresses []string
	for _, node := range s.Plan.FilterNodes(func(node plan.Node) bool { return node.IsUpstream }) {
		addresses = append(addresses, node.Address)
	}
	if len(addresses) == 0 {
		return nil
	}
	_, err := selfsigned.WriteCertificate(s.getCertificatePath(), s.getKeyPath(), slices.Compact(addresses))
	return err
}

// buildTLSConfig trusts the upstreams' certificate. If that is unreadable, every handshake fails.
func (s system) buildTLSConfig() *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	certificate, _ := os.ReadFile(s.getCertificatePath())
	config.RootCAs.AppendCertsFromPEM(certificate)
	return config
}

// getUpstreamURL returns the URL of the follower's upstream at an index of Plan.Nodes.
func (s system) getUpstreamURL(follower plan.Node, nodeIndex int) string {
	upstream := s.Plan.Nodes[nodeIndex]
	if upstream.HostIndex == follower.HostIndex {
		return "https://" + upstream.GetLocalPeerAddress(HTTPPortOffset)
	}
	return "https://" + upstream.GetPeerAddress(HTTPPortOffset)
}

// getJoinTokenPath returns one path for all followers with the same site and role.
func (s system) getJoinTokenPath(follower plan.Node) string {
	return filepath.Join(s.WorkDirectory, s.Plan.GetSite(follower).Name+"-"+string(follower.Role)+".token")
}

func (s system) buildFollowerArguments(node plan.Node) []string {
	arguments := []string{
		"follower", "--name", node.Name, "--token-file", s.getJoinTokenPath(node), "--tls-ca", s.getCertificatePath(),
	}
	for _, nodeIndex := range slices.Compact(node.Upstreams[:]) {
		arguments = append(arguments, "--upstream", s.getUpstreamURL(node, nodeIndex))
	}
	return arguments
}

// EnrollFollower creates the follower's join token through its upstream, as an operator would.
func (s system) EnrollFollower(ctx context.Context, node plan.Node) error {
	if _, err := os.Stat(s.getJoinTokenPath(node)); err == nil {
		return nil
	}
	runAtUpstream := func(scopeFlag string, arguments ...string) ([]byte, error) {
		for _, prefix := range s.Plan.Dataset.ListScopePrefixes() {
			if node.Role.IsScoped() {
				arguments = append(arguments, scopeFlag, prefix)
			}
		}
		command := BuildClientCommand(ctx, s.Deployment, node, append(arguments, "--yes")...)
		command.Env = append(command.Env, "EPILOG_ENDPOINTS="+s.getUpstreamURL(node, node.Upstreams[0]),
			"EPILOG_TLS_CA="+s.getCertificatePath())
		return captureOutput(command)
	}
	site := s.Plan.GetSite(node).Name
	if node.Role == plan.RemoteFollower {
		if _, err := runAtUpstream("--prefix", "site", "add", site, "--follower", "--region", node.Region); err != nil {
			return err
		}
	}
	// An attempt whose answer was lost may have taken its name, so each attempt has a new one.
	secret, err := runAtUpstream("--read", "token", "create", site+"-"+rand.Text()[:8], "--join", site)
	if err != nil {
		return err
	}
	return os.WriteFile(s.getJoinTokenPath(node), secret, 0o600)
}
