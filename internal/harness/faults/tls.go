package faults

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"path/filepath"

	"github.com/hulvane/epilog/internal/harness/faults/load"
	"github.com/hulvane/epilog/internal/harness/netem"
	"github.com/hulvane/epilog/internal/harness/selfsigned"
)

func (r *run) getCertificatePath() string { return filepath.Join(r.Directory, "listener.pem") }

func (r *run) getKeyPath() string { return filepath.Join(r.Directory, "listener.key") }

// createListenerCertificate writes one self-signed certificate for the listeners of hostCount hosts.
func (r *run) createListenerCertificate(hostCount int) {
	var hosts []string
	for hostIndex := range hostCount {
		hosts = append(hosts, netem.GetAddress(hostIndex).String())
	}
	certificatePEM, err := selfsigned.WriteCertificate(r.getCertificatePath(), r.getKeyPath(), hosts)
	r.requireNoError(err)
	// The Redis client makes a handshake for each call, so it uses the cheapest key exchange.
	r.tlsConfig = &tls.Config{
		RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1", CurvePreferences: []tls.CurveID{tls.X25519},
	}
	r.tlsConfig.RootCAs.AppendCertsFromPEM(certificatePEM)
}

// addTLS returns a DialFunc whose connections make their handshake at the first write.
func addTLS(dial load.DialFunc, config *tls.Config) load.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return tls.Client(connection, config), nil
	}
}
