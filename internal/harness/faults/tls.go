package faults

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/hulvane/epilog/internal/harness/faults/load"
	"github.com/hulvane/epilog/internal/harness/netem"
)

func (r *run) getCertificatePath() string { return filepath.Join(r.Directory, "listener.pem") }

func (r *run) getKeyPath() string { return filepath.Join(r.Directory, "listener.key") }

// createListenerCertificate writes one self-signed certificate for the listeners of hostCount hosts.
func (r *run) createListenerCertificate(hostCount int) {
	const validity = 24 * time.Hour // In both directions, since some scenarios move clocks.
	template := &x509.Certificate{
		NotBefore: time.Now().Add(-validity), NotAfter: time.Now().Add(validity),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	for hostIndex := range hostCount {
		template.IPAddresses = append(template.IPAddresses, netem.GetAddress(hostIndex).AsSlice())
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	r.requireNoError(err)
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	r.requireNoError(errors.Join(certificateErr, keyErr, os.WriteFile(r.getCertificatePath(), certificatePEM, 0o600),
		os.WriteFile(r.getKeyPath(), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600)))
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
