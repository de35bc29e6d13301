package auth

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"hash/crc32"
	"net/url"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// Lifetimes are long because an expired certificate disconnects a site.
	// Revocation and rotation end a certificate early.
	authorityLifetimeYears = 30
	nodeLifetimeYears      = 10
	// lifetimeSpreadDays is the most that a node's name adds to its lifetime. The certificates of a deployment are
	// issued together, and would otherwise disconnect every node in the same second.
	lifetimeSpreadDays = 365
)

// Authority issues the node certificates of one cluster.
type Authority struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
	// trusted contains certificate and, during a rotation, other authorities.
	trusted []*x509.Certificate
}

// NewAuthority creates the authority of a new cluster.
func NewAuthority() (*Authority, error) { return newAuthority(rand.Text()) }

// NewSuccessor creates the authority that replaces a in the same cluster.
func (a *Authority) NewSuccessor() (*Authority, error) {
	return newAuthority(getClusterID(a.certificate))
}

// GetClusterID identifies the cluster. A rotation of the authority does not change it.
func (a *Authority) GetClusterID() string { return getClusterID(a.certificate) }

// getClusterID reads a URI name, which unlike the subject is not copied into each
// node certificate and handshake.
func getClusterID(authority *x509.Certificate) string {
	if len(authority.URIs) == 0 {
		return ""
	}
	return authority.URIs[0].Opaque
}

func newAuthority(clusterID string) (*Authority, error) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Epilog cluster " + rand.Text()},
		URIs:    []*url.URL{{Scheme: attributeScheme, Opaque: clusterID}},
		// Backdated so that it is valid on hosts whose clocks are behind.
		NotBefore:             now.AddDate(-1, 0, 0),
		NotAfter:              now.AddDate(authorityLifetimeYears, 0, 0),
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true,
	}
	certificate, err := createCertificate(template, template, publicKey, key)
	if err != nil {
		return nil, err
	}
	return &Authority{certificate: certificate, key: key, trusted: []*x509.Certificate{certificate}}, nil
}

// LoadAuthority reads what Save wrote. If ca.pem holds several certificates,
// the one that matches ca-key.pem issues and all of them are trusted.
func LoadAuthority(directory string) (*Authority, error) {
	contents, err := readFiles(directory, AuthorityFile, AuthorityKeyFile)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	trusted, key, index, err := parseKeyPair(contents[0], contents[1])
	if err != nil {
		return nil, fmt.Errorf("load %s and %s from %s: %w", AuthorityFile, AuthorityKeyFile, directory, err)
	}
	return &Authority{certificate: trusted[index], key: key, trusted: trusted}, nil
}

// Save writes ca.pem and ca-key.pem, creating directory if necessary.
func (a *Authority) Save(directory string) error {
	if err := writeKey(directory, AuthorityKeyFile, a.key); err != nil {
		return err
	}
	return writeCertificates(directory, AuthorityFile, a.trusted...)
}

// Issue creates a key and a certificate for one node.
func (a *Authority) Issue(name string, role peer.Role) (*Credentials, error) {
	return a.Renew(Subject{Name: name, Role: role})
}

// Renew issues credentials that differ from subject in their key and issue time.
func (a *Authority) Renew(subject Subject) (*Credentials, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	if subject.Role == peer.Voter {
		subject.AdmittedAt = cmp.Or(subject.AdmittedAt, subject.IssuedAt)
	}
	subject.IssuedAt = time.Now()
	return a.certifyKey(subject, key)
}

// Recertify returns credentials with the same key, and a certificate that states subject.
func (a *Authority) Recertify(credentials *Credentials, subject Subject) (*Credentials, error) {
	return a.certifyKey(subject, credentials.current.Load().key)
}

func (a *Authority) certifyKey(subject Subject, key ed25519.PrivateKey) (*Credentials, error) {
	publicKey, _ := key.Public().(ed25519.PublicKey)
	var endorsement []byte
	if subject.Role == peer.Voter {
		endorsement = ed25519.Sign(a.key, buildEndorsementMessage(publicKey))
	}
	extraDays := int(crc32.ChecksumIEEE([]byte(subject.Name)) % lifetimeSpreadDays)
	certificate, err := createCertificate(&x509.Certificate{
		Subject:   pkix.Name{CommonName: subject.Name, OrganizationalUnit: []string{string(subject.Role)}},
		NotBefore: subject.IssuedAt, NotAfter: subject.IssuedAt.AddDate(nodeLifetimeYears, 0, extraDays),
		KeyUsage: x509.KeyUsageDigitalSignature,
		URIs:     []*url.URL{encodeAttributes(subject, endorsement)},
	}, a.certificate, publicKey, a.key)
	if err != nil {
		return nil, err
	}
	loaded, err := newKeyMaterial(certificate, key, slices.Clone(a.trusted))
	if err == nil {
		err = loaded.checkExpiry()
	}
	if err != nil {
		return nil, fmt.Errorf("issue certificate: %w", err)
	}
	credentials := &Credentials{}
	credentials.current.Store(loaded)
	return credentials, nil
}

func createCertificate(
	template, issuer *x509.Certificate, publicKey ed25519.PublicKey, issuerKey ed25519.PrivateKey,
) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, publicKey, issuerKey)
	if err != nil {
		return nil, fmt.Errorf("create certificate for %q: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(encoded)
}
