package auth

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

// ErrUntrusted reports a certificate or block signature that does not derive
// from an authority of this cluster.
var ErrUntrusted = errors.New("not trusted by this cluster")

// Credentials are one node's key, certificate and trusted authorities. They are
// safe for concurrent use.
type Credentials struct {
	// Invariant: the subject's name and role, and the cluster ID, never change.
	current atomic.Pointer[keyMaterial]
	// directory is empty unless the credentials came from LoadCredentials.
	directory string

	reloadMutex sync.Mutex
	// fileContents is what current was parsed from.
	fileContents [][]byte
}

// keyMaterial is one consistent version of a node's files.
type keyMaterial struct {
	subject     Subject
	certificate *x509.Certificate
	key         ed25519.PrivateKey
	endorsement []byte
	expiresAt   time.Time
	authorities []*x509.Certificate
	roots       *x509.CertPool
	// endorsers holds authorities too.
	endorsers *Authorities
}

func newKeyMaterial(
	certificate *x509.Certificate, key ed25519.PrivateKey, authorities []*x509.Certificate,
) (*keyMaterial, error) {
	m := &keyMaterial{certificate: certificate, key: key, authorities: authorities, roots: x509.NewCertPool()}
	m.endorsers = &Authorities{certificates: authorities}
	for _, authority := range authorities {
		m.roots.AddCert(authority)
	}
	var err error
	if m.subject, m.endorsement, err = parseSubject(certificate); err != nil {
		return nil, err
	}
	// Only the issuer is checked here. The callers decide whether an expired certificate is of use.
	verified, err := m.verifyCertificate(certificate, certificate.NotBefore)
	if err != nil {
		return nil, err
	}
	m.expiresAt = slices.MinFunc([]time.Time{certificate.NotAfter, verified.issuer.NotAfter}, time.Time.Compare)
	return m, nil
}

func (m *keyMaterial) checkExpiry() error {
	if time.Now().After(m.expiresAt) {
		return fmt.Errorf("the certificate of %q, or its authority, expired at %s; run `epilog cert renew`", m.subject.Name,
			m.expiresAt.Format(time.RFC3339))
	}
	return nil
}

func parseKeyMaterial(authorityContent, certificateContent, keyContent []byte) (*keyMaterial, error) {
	authorities, err := ParseCertificates(authorityContent)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", AuthorityFile, err)
	}
	certificates, key, index, err := parseKeyPair(certificateContent, keyContent)
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", NodeFile, NodeKeyFile, err)
	}
	return newKeyMaterial(certificates[index], key, authorities)
}

// LoadCredentials reads what Credentials.Save wrote, and refuses an expired certificate.
func LoadCredentials(directory string) (*Credentials, error) {
	credentials, err := LoadCredentialsIgnoringExpiry(directory)
	if err != nil {
		return nil, err
	}
	if err := credentials.CheckExpiry(); err != nil {
		return nil, fmt.Errorf("load credentials from %s: %w", directory, err)
	}
	return credentials, nil
}

// LoadCredentialsIgnoringExpiry is for the start of a node. Its peers refuse an expired certificate, which
// leaves it cut off like any other node: it can serve its own copy, and joins once Reload finds a new one.
func LoadCredentialsIgnoringExpiry(directory string) (*Credentials, error) {
	if directory == "" {
		directory = "."
	}
	credentials := &Credentials{directory: directory}
	if err := credentials.Reload(); err != nil {
		return nil, err
	}
	return credentials, nil
}

// GetFileContents returns the files that are in use, which include the private key, for RestoreCredentials.
func (c *Credentials) GetFileContents() [][]byte {
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	return c.fileContents
}

// RestoreCredentials is LoadCredentialsIgnoringExpiry for a result of GetFileContents. Only Reload reads directory.
func RestoreCredentials(directory string, contents [][]byte) (*Credentials, error) {
	const fileCount = 3
	if len(contents) != fileCount {
		return nil, fmt.Errorf("restore credentials: got %d files, expected %d", len(contents), fileCount)
	}
	loaded, err := parseKeyMaterial(contents[0], contents[1], contents[2])
	if err != nil {
		return nil, fmt.Errorf("restore credentials: %w", err)
	}
	credentials := &Credentials{directory: cmp.Or(directory, "."), fileContents: contents}
	credentials.current.Store(loaded)
	return credentials, nil
}

// Reload adopts changed files. If they are inconsistent, as they are midway
// through a replacement, name another node or cluster, or have expired, it returns
// an error and the previous credentials stay in use.
func (c *Credentials) Reload() error {
	if c.directory == "" {
		return nil
	}
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	contents, err := readFiles(c.directory, AuthorityFile, NodeFile, NodeKeyFile)
	if err != nil {
		return fmt.Errorf("load credentials: %w", err)
	}
	if slices.EqualFunc(contents, c.fileContents, bytes.Equal) {
		return nil
	}
	loaded, err := parseKeyMaterial(contents[0], contents[1], contents[2])
	if err == nil && c.fileContents != nil {
		err = loaded.checkExpiry()
	}
	if err != nil {
		return fmt.Errorf("load credentials from %s: %w", c.directory, err)
	}
	if c.fileContents != nil && (loaded.subject.Name != c.Name() || loaded.subject.Role != c.Role()) {
		return fmt.Errorf("reload credentials from %s: certificate is for %s %q, expected %s %q",
			c.directory, loaded.subject.Role, loaded.subject.Name, c.Role(), c.Name())
	}
	if clusterID := loaded.endorsers.GetClusterID(); c.fileContents != nil && clusterID != c.ClusterID() {
		return fmt.Errorf("reload credentials from %s: %s is of cluster %s, expected %s",
			c.directory, AuthorityFile, clusterID, c.ClusterID())
	}
	c.fileContents = contents
	c.current.Store(loaded)
	return nil
}

// ClusterID identifies the cluster. A rotation of the authority does not change it.
func (c *Credentials) ClusterID() string { return c.GetAuthorities().GetClusterID() }

// Save writes ca.pem, node.pem and node-key.pem, creating directory if necessary.
func (c *Credentials) Save(directory string) error {
	m := c.current.Load()
	if err := writeKey(directory, NodeKeyFile, m.key); err != nil {
		return err
	}
	if err := writeCertificates(directory, AuthorityFile, m.authorities...); err != nil {
		return err
	}
	return writeCertificates(directory, NodeFile, m.certificate)
}

// GetSubject returns what the current certificate states.
func (c *Credentials) GetSubject() Subject { return c.current.Load().subject }

// GetCertificate returns the Subject and the encoding of the current certificate.
func (c *Credentials) GetCertificate() VerifiedPeer {
	m := c.current.Load()
	return VerifiedPeer{Subject: m.subject, Encoded: m.certificate.Raw}
}

// Name returns the node's name.
func (c *Credentials) Name() string { return c.current.Load().subject.Name }

// Role returns the node's role.
func (c *Credentials) Role() peer.Role { return c.current.Load().subject.Role }

// IssuedAt returns when the certificate was issued.
func (c *Credentials) IssuedAt() time.Time { return c.current.Load().subject.IssuedAt }

// ExpiresAt returns when the certificate or its issuer expires.
func (c *Credentials) ExpiresAt() time.Time { return c.current.Load().expiresAt }

// CheckExpiry returns an error once ExpiresAt has passed.
func (c *Credentials) CheckExpiry() error { return c.current.Load().checkExpiry() }

// Fingerprint identifies the current certificate and set of trusted authorities.
func (c *Credentials) Fingerprint() string {
	m, digest := c.current.Load(), sha256.New()
	digest.Write(m.certificate.Raw)
	for _, authority := range m.authorities {
		digest.Write(authority.Raw)
	}
	return fmt.Sprintf("%.8x", digest.Sum(nil))
}

// TLSCertificate returns the current certificate and key for a peer handshake.
func (c *Credentials) TLSCertificate() *tls.Certificate {
	m := c.current.Load()
	return &tls.Certificate{Certificate: [][]byte{m.certificate.Raw}, PrivateKey: m.key, Leaf: m.certificate}
}

// VerifiedPeer is the result of VerifyPeer: small enough to keep per session.
type VerifiedPeer struct {
	Subject
	// Encoded is the certificate in DER. It is nil for a replica.
	Encoded   []byte
	issuer    *x509.Certificate
	expiresAt time.Time
}

// VerifyPeer checks that a trusted authority issued certificate to a node. The
// caller must check that the peer holds its private key.
func (c *Credentials) VerifyPeer(certificate *x509.Certificate) (VerifiedPeer, error) {
	return c.current.Load().verifyCertificate(certificate, time.Now())
}

// IsTrusted reports whether verified's certificate is unexpired at now and its
// issuer is still in ca.pem. It does no cryptography.
func (c *Credentials) IsTrusted(verified VerifiedPeer, now time.Time) bool {
	return !now.After(verified.expiresAt) && slices.ContainsFunc(c.current.Load().authorities, verified.issuer.Equal)
}

func (m *keyMaterial) verifyCertificate(certificate *x509.Certificate, now time.Time) (VerifiedPeer, error) {
	// NotBefore is not enforced: a slow clock must not disconnect a site.
	if now.Before(certificate.NotBefore) {
		now = certificate.NotBefore
	}
	chains, err := certificate.Verify(x509.VerifyOptions{
		Roots: m.roots, CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny},
	})
	if err != nil {
		return VerifiedPeer{}, fmt.Errorf("certificate of %q is %w: %w", certificate.Subject.CommonName, ErrUntrusted,
			err)
	}
	subject, _, err := parseSubject(certificate)
	verified := VerifiedPeer{Subject: subject, issuer: chains[0][len(chains[0])-1], expiresAt: certificate.NotAfter}
	if subject.Role == peer.Voter {
		verified.Encoded = certificate.Raw
	}
	return verified, err
}
