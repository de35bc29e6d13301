// Package selfsigned creates the certificate for the client listeners of a disposable cluster.
package selfsigned

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"time"
)

// WriteCertificate writes a key and one self-signed certificate for 127.0.0.1 and hosts, which are names or
// IP addresses. It returns the certificate as PEM. Clients trust the certificate as its own authority.
func WriteCertificate(certificatePath, keyPath string, hosts []string) ([]byte, error) {
	const validity = 30 * 24 * time.Hour // In both directions, since some fault scenarios move clocks.
	template := &x509.Certificate{NotBefore: time.Now().Add(-validity), NotAfter: time.Now().Add(validity)}
	for _, host := range append([]string{"127.0.0.1"}, hosts...) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	return certificatePEM, errors.Join(certificateErr, keyErr, os.WriteFile(certificatePath, certificatePEM, 0o600),
		os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
}
