package auth

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
)

// attributeScheme is the scheme of the URI name that carries what X.509 has no
// field for: the issue time in nanoseconds, and a voter's endorsement.
const attributeScheme = "epilog"

// MaxNameSize admits any DNS name and keeps a handshake flight within one packet.
const MaxNameSize = 253

// PublicKey is a node's key. A voter signs blocks with it too.
type PublicKey [ed25519.PublicKeySize]byte

// String returns the key in hexadecimal, as in system.VoterKey.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// Subject is what a node certificate states about its holder.
type Subject struct {
	Name      string
	Role      peer.Role
	IssuedAt  time.Time
	PublicKey PublicKey
}

func encodeAttributes(issuedAt time.Time, endorsement []byte) *url.URL {
	attributes := append(binary.LittleEndian.AppendUint64(nil, uint64(issuedAt.UnixNano())), endorsement...)
	return &url.URL{Scheme: attributeScheme, Opaque: base64.RawURLEncoding.EncodeToString(attributes)}
}

func parseSubject(certificate *x509.Certificate) (subject Subject, endorsement []byte, err error) {
	subject.Name = certificate.Subject.CommonName
	subject.Role = peer.Role(strings.Join(certificate.Subject.OrganizationalUnit, ","))
	switch {
	case subject.Name == "" || len(subject.Name) > MaxNameSize:
		return Subject{}, nil, fmt.Errorf("node name has %d bytes, expected 1 to %d", len(subject.Name), MaxNameSize)
	case subject.Role != peer.Voter && subject.Role != peer.Replica:
		return Subject{}, nil, fmt.Errorf("node %q has role %q, expected %s or %s", subject.Name, subject.Role,
			peer.Voter, peer.Replica)
	case len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != attributeScheme:
		return Subject{}, nil, fmt.Errorf("certificate of %q has no %s URI", subject.Name, attributeScheme)
	}
	publicKey, _ := certificate.PublicKey.(ed25519.PublicKey) // No key of another type can sign a block.
	copy(subject.PublicKey[:], publicKey)
	attributes, err := base64.RawURLEncoding.DecodeString(certificate.URIs[0].Opaque)
	reader := wire.NewReader(attributes)
	subject.IssuedAt, endorsement = time.Unix(0, int64(reader.Uint64())), reader.Rest()
	if err := errors.Join(err, reader.Err()); err != nil {
		return Subject{}, nil, fmt.Errorf("decode certificate attributes of %q: %w", subject.Name, err)
	}
	return subject, endorsement, nil
}
