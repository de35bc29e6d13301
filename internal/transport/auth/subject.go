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
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
)

// attributeScheme is the scheme of the URI name that carries what X.509 has no
// field for: the issue time in nanoseconds, and a voter's endorsement. Its optional query
// holds Subject.ReadmittedAfter and Subject.ReadmissionIndex, and its optional fragment Subject.AdmittedAt.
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
	// ReadmittedAfter is zero, or the time in a revocation of Name after which Name was a voter again.
	// It lets a node whose state predates that return accept the voter. A renewal keeps it.
	ReadmittedAfter time.Time
	// ReadmissionIndex is the index of the cluster at that return. ReadmittedAfter does not apply to a later state.
	ReadmissionIndex uint64
	// AdmittedAt is when a voter was issued a certificate in order to become a member. Zero stands for IssuedAt.
	// A renewal keeps that time, because it says nothing about membership; see system.VoterCutoff.
	AdmittedAt time.Time
}

func encodeAttributes(subject Subject, endorsement []byte) *url.URL {
	attributes := &url.URL{Scheme: attributeScheme, Opaque: encodeAttribute(subject.IssuedAt, endorsement)}
	if !subject.ReadmittedAfter.IsZero() {
		encodedIndex := binary.AppendUvarint(nil, subject.ReadmissionIndex)
		attributes.RawQuery = encodeAttribute(subject.ReadmittedAfter, encodedIndex)
	}
	if !subject.AdmittedAt.IsZero() {
		attributes.Fragment = encodeAttribute(subject.AdmittedAt, nil)
	}
	return attributes
}

func encodeAttribute(timestamp time.Time, suffix []byte) string {
	encoded := binary.LittleEndian.AppendUint64(nil, uint64(timestamp.UnixNano()))
	return base64.RawURLEncoding.EncodeToString(append(encoded, suffix...))
}

func decodeAttribute(text string) (timestamp time.Time, suffix []byte, err error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	reader := wire.NewReader(encoded)
	timestamp, suffix = time.Unix(0, int64(reader.Uint64())), reader.Rest()
	return timestamp, suffix, errors.Join(err, reader.Err())
}

// ReadSubject returns what the node certificate in directory states, even if it is expired or untrusted.
func ReadSubject(directory string) (Subject, error) {
	path := filepath.Join(directory, NodeFile)
	content, err := os.ReadFile(path)
	if err != nil {
		return Subject{}, err
	}
	certificates, err := ParseCertificates(content)
	if err != nil {
		return Subject{}, fmt.Errorf("parse %s: %w", path, err)
	}
	subject, _, err := parseSubject(certificates[0])
	return subject, err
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
	attributes := certificate.URIs[0]
	subject.IssuedAt, endorsement, err = decodeAttribute(attributes.Opaque)
	if err == nil && attributes.RawQuery != "" {
		var encodedIndex []byte
		subject.ReadmittedAfter, encodedIndex, err = decodeAttribute(attributes.RawQuery)
		subject.ReadmissionIndex, _ = binary.Uvarint(encodedIndex) // A failure yields 0, which overrides no removal.
	}
	if err == nil && attributes.Fragment != "" {
		subject.AdmittedAt, _, err = decodeAttribute(attributes.Fragment)
	}
	if err != nil {
		return Subject{}, nil, fmt.Errorf("decode certificate attributes of %q: %w", subject.Name, err)
	}
	return subject, endorsement, nil
}
