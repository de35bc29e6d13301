package bundle

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// The listeners have an authority of their own. Browsers do not accept the Ed25519 keys of the peers' authority, and
// a listener's key, which a follower may hold too, must never pass for a peer's.
const (
	// TLSAuthorityFile is what clients and followers pass as --tls-ca.
	TLSAuthorityFile    = "tls-ca.crt"
	tlsAuthorityKeyFile = "tls-ca.key"
	tlsCertificateFile  = "tls.crt"
	tlsKeyFile          = "tls.key"
	// serversDirectory holds the certificates of followers, which have no bundle.
	serversDirectory = "servers"
	// publicHTTPAddress is where a bundle with a certificate listens, unless it has chosen an address.
	publicHTTPAddress = "0.0.0.0:7100"
)

const (
	tlsAuthorityLifetime, tlsLifetime = 10 * 365 * 24 * time.Hour, 365 * 24 * time.Hour
	// tlsBackdating lets a client with a slow clock accept a new certificate.
	tlsBackdating = time.Hour
)

// EnableTLS is IssueTLS for those of names that have a bundle without a certificate, so it is safe to repeat.
// It also reissues one that does not cover the bundle's address.
func (d *Deployment) EnableTLS(names []string) error {
	_, err := d.IssueTLS(slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		directory := BuildPath(d.directory, name)
		config := d.readConfig(name)
		host, _, _ := parseAddress(config.Address)
		path := filepath.Join(directory, tlsCertificateFile)
		hasForeignCertificate := config.TLSCert != "" && filepath.Base(config.TLSCert) != tlsCertificateFile
		isCovered := config.TLSCert != "" && slices.Contains(readHosts(path), host)
		return !pathExists(directory) || hasForeignCertificate || isCovered
	}), nil)
	return err
}

// IssueTLS writes a key and a listener's certificate for each of names, and returns their directories. The
// certificate covers hosts, loopback, the host of a bundle's address, and whatever the previous one covered.
// A name without a bundle is a follower's, which needs hosts the first time.
func (d *Deployment) IssueTLS(names, hosts []string) (directories []string, err error) {
	for _, host := range hosts {
		if net.ParseIP(host) == nil && !hostPattern.MatchString(strings.TrimPrefix(host, "*.")) {
			return nil, errcode.New(errcode.InvalidRequest, "host is %q, expected a name or an IP address", host)
		}
	}
	for _, name := range names {
		directory := BuildPath(d.directory, name)
		if !pathExists(directory) {
			directory = filepath.Join(d.directory, serversDirectory, name)
		}
		if !namePattern.MatchString(name) || !pathExists(directory) && len(hosts) == 0 {
			return nil, errcode.New(errcode.InvalidRequest,
				"%s has no bundle called %q; for a follower, pass a valid name and --host", d.directory, name)
		}
		directories = append(directories, directory)
	}
	authority, err := d.openTLSAuthority()
	if err != nil {
		return nil, err
	}
	return directories, runConcurrently(slices.Compact(slices.Sorted(slices.Values(directories))),
		func(directory string) error { return d.writeListenerFiles(directory, &authority, hosts) })
}

// ListTLSNames returns the bundles and the followers that have a listener's certificate.
func (d *Deployment) ListTLSNames() (names []string) {
	for _, parent := range []string{NodesDirectory, serversDirectory} {
		children, _ := os.ReadDir(filepath.Join(d.directory, parent)) // A missing directory has none.
		for _, child := range children {
			if pathExists(filepath.Join(d.directory, parent, child.Name(), tlsCertificateFile)) {
				names = append(names, child.Name())
			}
		}
	}
	return names
}

// openTLSAuthority creates the authority unless its certificate exists, which it writes last.
func (d *Deployment) openTLSAuthority() (tls.Certificate, error) {
	path, keyPath := filepath.Join(d.directory, TLSAuthorityFile), filepath.Join(d.directory, tlsAuthorityKeyFile)
	if !pathExists(path) {
		template := newTemplate("epilog-listeners", tlsAuthorityLifetime)
		template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
		if err := writeKeyPair(path, keyPath, template, nil); err != nil {
			return tls.Certificate{}, err
		}
	}
	authority, err := tls.LoadX509KeyPair(path, keyPath)
	if err != nil {
		return authority, fmt.Errorf("load the listeners' authority %s: %w", path, err)
	}
	return authority, nil
}

func (d *Deployment) writeListenerFiles(directory string, authority *tls.Certificate, hosts []string) error {
	path, configPath := filepath.Join(directory, tlsCertificateFile), filepath.Join(directory, ConfigFile)
	hosts = slices.Concat(hosts, readHosts(path), []string{"localhost", "127.0.0.1", "::1"})
	if host, _, ok := parseAddress(d.readConfig(filepath.Base(directory)).Address); ok {
		hosts = append(hosts, host)
	}
	template := newTemplate(filepath.Base(directory), tlsLifetime)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if err := fsutil.CreateDirectory(directory); err != nil {
		return err
	} else if err := writeKeyPair(path, filepath.Join(directory, tlsKeyFile), template, authority); err != nil {
		return err
	} else if !pathExists(configPath) {
		return nil
	}
	return configureTLS(configPath)
}

// configureTLS adds the settings that the file at path lacks.
func configureTLS(path string) error {
	document, existing, err := readConfigDocument(path)
	if err != nil || existing.TLSCert != "" {
		return err
	}
	if existing.HTTP == "" {
		setMember(document.Content[0], "http", publicHTTPAddress)
	}
	setMember(document.Content[0], "tls-cert", tlsCertificateFile)
	setMember(document.Content[0], "tls-key", tlsKeyFile)
	content, err := yaml.Marshal(document)
	if err != nil {
		return err
	}
	return writeIfChanged(path, content)
}

// readHosts returns what the certificate at path covers, or nothing if it cannot be read.
func readHosts(path string) (hosts []string) {
	content, _ := os.ReadFile(path)
	certificates, _ := auth.ParseCertificates(content)
	if len(certificates) == 0 {
		return nil
	}
	for _, ip := range certificates[0].IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return append(hosts, certificates[0].DNSNames...)
}

func newTemplate(name string, lifetime time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, BasicConstraintsValid: true,
		NotBefore: time.Now().Add(-tlsBackdating), NotAfter: time.Now().Add(lifetime),
	}
}

// writeKeyPair creates a key and its certificate, which is self-signed if issuer is nil.
func writeKeyPair(path, keyPath string, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	err = fsutil.WriteFileAtomic(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600)
	if err != nil {
		return err
	}
	return fsutil.WriteFileAtomic(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}
