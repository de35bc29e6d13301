package auth

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/model/block"
)

// Authorities is the content of an AuthorityFile: all that it takes to verify the voters' signatures. It
// holds no secret, and is safe for concurrent use.
type Authorities struct {
	certificates []*x509.Certificate
	// endorsedKeys is the set of verified endorsedKey values. Only an authority
	// can create an element, so its size is bounded by the voters ever issued.
	endorsedKeys sync.Map
}

// ParseAuthorities is the inverse of Encode.
func ParseAuthorities(content []byte) (*Authorities, error) {
	certificates, err := ParseCertificates(content)
	if err != nil {
		return nil, err
	}
	return &Authorities{certificates: certificates}, nil
}

// GetAuthorities returns those that the node trusts now.
func (c *Credentials) GetAuthorities() *Authorities { return c.current.Load().endorsers }

// Encode returns the certificates in PEM.
func (a *Authorities) Encode() []byte { return encodeCertificates(a.certificates) }

// GetFingerprint identifies the certificates, in any order.
func (a *Authorities) GetFingerprint() string {
	encodings := make([][]byte, len(a.certificates))
	for i, certificate := range a.certificates {
		encodings[i] = certificate.Raw
	}
	slices.SortFunc(encodings, bytes.Compare)
	return fmt.Sprintf("%.8x", sha256.Sum256(bytes.Join(encodings, nil)))
}

// GetClusterID identifies the cluster. A rotation of the authority does not change it.
func (a *Authorities) GetClusterID() string { return getClusterID(a.certificates[0]) }

// VerifyBlock implements block.Verifier. It accepts the key of any voter, revoked or not.
func (a *Authorities) VerifyBlock(signed *block.Block) error {
	return a.verifyMessage(buildBlockMessage(signed.Hash()), signed.Signature())
}

func (a *Authorities) verifyMessage(message, signature []byte) error {
	if len(signature) != SignatureSize {
		return fmt.Errorf("signature has %d bytes, expected %d: %w", len(signature), SignatureSize, ErrUntrusted)
	}
	voterKey := signature[:ed25519.PublicKeySize]
	if !a.isEndorsed(endorsedKey(signature)) {
		return fmt.Errorf("%w: its key %x is %w", block.ErrUntrustedSigner, voterKey, ErrUntrusted)
	}
	if !ed25519.Verify(voterKey, message, signature[endorsedKeySize:]) {
		return fmt.Errorf("signature of key %x does not match the signed data: %w", voterKey, ErrUntrusted)
	}
	return nil
}

func (a *Authorities) isEndorsed(candidate endorsedKey) bool {
	if _, cached := a.endorsedKeys.Load(candidate); cached {
		return true
	}
	message := buildEndorsementMessage(candidate[:ed25519.PublicKeySize])
	for _, authority := range a.certificates {
		authorityKey, ok := authority.PublicKey.(ed25519.PublicKey)
		if ok && ed25519.Verify(authorityKey, message, candidate[ed25519.PublicKeySize:]) {
			a.endorsedKeys.Store(candidate, struct{}{})
			return true
		}
	}
	return false
}
