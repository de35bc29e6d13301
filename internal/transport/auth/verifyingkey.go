package auth

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
)

const (
	// A scalar has scalarSize bytes, and so digitCount digits of digitBits bits.
	scalarSize, digitBits = 32, 4
	digitCount            = scalarSize * 8 / digitBits
	maxDigit              = 1<<digitBits - 1
)

// pointTable holds digit * 16^position times one point at [position][digit-1]. It takes 150 KiB.
type pointTable [digitCount][maxDigit]edwards25519.Point

var getGeneratorTable = sync.OnceValue(func() *pointTable { return newPointTable(edwards25519.NewGeneratorPoint()) })

func newPointTable(point *edwards25519.Point) *pointTable {
	table, unit := new(pointTable), new(edwards25519.Point).Set(point)
	for position := range table {
		row := &table[position]
		row[0].Set(unit)
		for i := 1; i < maxDigit; i++ {
			row[i].Add(&row[i-1], unit)
		}
		unit.Add(&row[maxDigit-1], unit)
	}
	return table
}

// addMultiple adds scalar times the table's point to sum. Its duration depends on scalar, which must be public.
func (t *pointTable) addMultiple(sum *edwards25519.Point, scalar *edwards25519.Scalar) {
	encoded := scalar.Bytes()
	// The table is rarely in the CPU's cache. Copying the terms first lets their cache misses overlap.
	terms := make([]edwards25519.Point, 0, digitCount)
	for position := range t {
		if digit := encoded[position/2] >> (position % 2 * digitBits) & maxDigit; digit != 0 {
			terms = append(terms, t[position][digit-1])
		}
	}
	for i := range terms {
		sum.Add(sum, &terms[i])
	}
}

// verifyingKey is an Ed25519 public key that verifies many signatures. It accepts exactly those that
// ed25519.Verify accepts, by the same equation, but its table replaces all doublings of points. Nodes must agree
// on every signature, so the equation must stay without the cofactor. It is immutable.
type verifyingKey struct {
	encoded [ed25519.PublicKeySize]byte
	// negated is the table of the key's negation, or nil if encoded is not a point.
	negated *pointTable
}

func newVerifyingKey(encoded [ed25519.PublicKeySize]byte) *verifyingKey {
	key := &verifyingKey{encoded: encoded}
	if point, err := new(edwards25519.Point).SetBytes(encoded[:]); err == nil {
		key.negated = newPointTable(point.Negate(point))
	}
	return key
}

// verifySignature reports whether signature, which is R and S, has R = [S]B - [k]A; see RFC 8032, section 5.1.7.
func (k *verifyingKey) verifySignature(message, signature []byte) bool {
	if k.negated == nil || len(signature) != ed25519.SignatureSize {
		return false
	}
	commitment := signature[:len(signature)-scalarSize]
	response, err := edwards25519.NewScalar().SetCanonicalBytes(signature[len(commitment):])
	if err != nil {
		return false
	}
	digest := sha512.Sum512(bytes.Join([][]byte{commitment, k.encoded[:], message}, nil))
	challenge, _ := edwards25519.NewScalar().SetUniformBytes(digest[:]) // It fails only for another length.
	expected := edwards25519.NewIdentityPoint()
	getGeneratorTable().addMultiple(expected, response)
	k.negated.addMultiple(expected, challenge)
	return bytes.Equal(commitment, expected.Bytes())
}
