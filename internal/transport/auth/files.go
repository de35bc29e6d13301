package auth

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/hulvane/epilog/internal/base/fsutil"
)

// File names. An authority's directory holds the first two; a node's holds
// AuthorityFile and the last two.
const (
	AuthorityFile    = "ca.pem"
	AuthorityKeyFile = "ca-key.pem"
	NodeFile         = "node.pem"
	NodeKeyFile      = "node-key.pem"
)

func readFiles(directory string, names ...string) ([][]byte, error) {
	contents := make([][]byte, len(names))
	for i, name := range names {
		var err error
		if contents[i], err = os.ReadFile(filepath.Join(directory, name)); err != nil {
			return nil, err
		}
	}
	return contents, nil
}

func writeKey(directory, name string, key ed25519.PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := fsutil.CreateDirectory(directory); err != nil {
		return err
	}
	content := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded})
	return fsutil.WriteFileAtomic(filepath.Join(directory, name), content, 0o600)
}

func writeCertificates(directory, name string, certificates ...*x509.Certificate) error {
	return fsutil.WriteFileAtomic(filepath.Join(directory, name), encodeCertificates(certificates), 0o644)
}

func encodeCertificates(certificates []*x509.Certificate) (content []byte) {
	for _, certificate := range certificates {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	return content
}

// ParseCertificates returns at least one certificate. It rejects a partial last
// block, which indicates a file that is still being written.
func ParseCertificates(content []byte) ([]*x509.Certificate, error) {
	var certificates []*x509.Certificate
	for len(certificates) == 0 || len(bytes.TrimSpace(content)) > 0 {
		var pemBlock *pem.Block
		pemBlock, content = pem.Decode(content)
		if pemBlock == nil {
			return nil, fmt.Errorf("certificate %d is not a complete PEM block", len(certificates)+1)
		}
		certificate, err := x509.ParseCertificate(pemBlock.Bytes)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	return certificates, nil
}

// parseKeyPair also returns the index of the certificate that matches the key.
func parseKeyPair(certificateContent, keyContent []byte) ([]*x509.Certificate, ed25519.PrivateKey, int, error) {
	certificates, err := ParseCertificates(certificateContent)
	if err != nil {
		return nil, nil, 0, err
	}
	pemBlock, _ := pem.Decode(keyContent)
	if pemBlock == nil {
		return nil, nil, 0, errors.New("private key is not a complete PEM block")
	}
	parsed, err := x509.ParsePKCS8PrivateKey(pemBlock.Bytes)
	if err != nil {
		return nil, nil, 0, err
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, nil, 0, fmt.Errorf("private key has type %T, expected Ed25519", parsed)
	}
	index := slices.IndexFunc(certificates, func(certificate *x509.Certificate) bool {
		return key.Public().(ed25519.PublicKey).Equal(certificate.PublicKey)
	})
	if index < 0 {
		return nil, nil, 0, errors.New("private key matches no certificate")
	}
	return certificates, key, index, nil
}
