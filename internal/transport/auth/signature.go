package auth

import (
	"crypto/ed25519"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// The prefixes separate these signatures from each other and from the X.509
	// and TLS signatures that the same keys make.
	endorsementPrefix = "epilog voter key v1\x00"
	blockPrefix       = "epilog block v1\x00"
	proofPrefix       = "epilog staleness proof v1\x00"

	endorsedKeySize = ed25519.PublicKeySize + ed25519.SignatureSize
	// SignatureSize is the length of a block signature: the voter's public key,
	// the authority's endorsement of it, and the voter's signature of the hash.
	SignatureSize = endorsedKeySize + ed25519.SignatureSize
)

// endorsedKey is a voter's public key followed by its endorsement.
type endorsedKey [endorsedKeySize]byte

func buildEndorsementMessage(voterKey []byte) []byte {
	return append([]byte(endorsementPrefix), voterKey...)
}

func buildBlockMessage(hash block.Hash) []byte { return append([]byte(blockPrefix), hash[:]...) }

func buildProofMessage(message []byte) []byte { return append([]byte(proofPrefix), message...) }

// Sign implements block.Signer. A replica has no endorsement, so Verify rejects
// its signatures.
func (c *Credentials) Sign(hash block.Hash) []byte { return c.signMessage(buildBlockMessage(hash)) }

// SignProof signs a statement about staleness. The signature has the form of a block's.
func (c *Credentials) SignProof(message []byte) []byte {
	return c.signMessage(buildProofMessage(message))
}

// VerifyProof checks that a voter's key, revoked or not, has signed message with SignProof.
func (c *Credentials) VerifyProof(message, signature []byte) error {
	return c.GetAuthorities().verifyMessage(buildProofMessage(message), signature)
}

func (c *Credentials) signMessage(message []byte) []byte {
	m := c.current.Load()
	return slices.Concat([]byte(m.key.Public().(ed25519.PublicKey)), m.endorsement, ed25519.Sign(m.key, message))
}

// VerifyBlock implements block.Verifier. It accepts the key of any voter, revoked or not.
func (c *Credentials) VerifyBlock(signed *block.Block) error {
	return c.Verify(signed.Hash(), signed.Signature())
}

// GetSigningKey returns the key in the signature of a block that VerifyBlock has accepted.
func GetSigningKey(verified *block.Block) PublicKey { return PublicKey(verified.Signature()) }

// Verify checks that a voter's key has signed hash. Its errors wrap ErrUntrusted.
func (c *Credentials) Verify(hash block.Hash, signature []byte) error {
	return c.GetAuthorities().verifyMessage(buildBlockMessage(hash), signature)
}
