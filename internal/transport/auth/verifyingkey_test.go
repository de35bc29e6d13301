package auth

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// compareVerifiers returns the verdict on which key and ed25519.Verify agree.
func compareVerifiers(t *testing.T, key *verifyingKey, message, signature []byte) bool {
	t.Helper()
	expected := ed25519.Verify(key.encoded[:], message, signature)
	if actual := key.verifySignature(message, signature); actual != expected {
		t.Fatalf("verifySignature(%x, %x) with key %x = %v, expected %v", message, signature, key.encoded, actual,
			expected)
	}
	return expected
}

func readRandomBytes(random *rand.ChaCha8, size int) []byte {
	data := make([]byte, size)
	_, _ = random.Read(data)
	return data
}

func TestVerifyingKeyAgreesWithStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	groupOrder, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	for range 4 {
		private := ed25519.NewKeyFromSeed(readRandomBytes(random, ed25519.SeedSize))
		key := newVerifyingKey([ed25519.PublicKeySize]byte(private[ed25519.SeedSize:]))
		for bit := 0; bit < 8*ed25519.SignatureSize; bit += 1 + int(random.Uint64()%15) {
			message := readRandomBytes(random, bit)
			signature := ed25519.Sign(private, message)
			flipped := slices.Clone(signature)
			flipped[bit/8] ^= 1 << (bit % 8)
			// Adding the group order to S keeps the equation true.
			unreduced := slices.Clone(signature)
			response := unreduced[scalarSize:]
			slices.Reverse(response)
			new(big.Int).Add(new(big.Int).SetBytes(response), groupOrder).FillBytes(response)
			slices.Reverse(response)

			if !compareVerifiers(t, key, message, signature) || compareVerifiers(t, key, message, flipped) ||
				compareVerifiers(t, key, message, unreduced) || compareVerifiers(t, key, message, signature[1:]) ||
				compareVerifiers(t, key, append(message, 0), signature) {
				t.Fatalf("wrong verdict on message %x, expected only the original signature to verify", message)
			}
		}
	}
}

// Implementations of Ed25519 differ on keys outside the prime-order subgroup.
func TestVerifyingKeyAgreesOnKeysWithTorsion(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	newScalar := func(uniform []byte) *edwards25519.Scalar {
		scalar, _ := edwards25519.NewScalar().SetUniformBytes(uniform)
		return scalar
	}
	encodedTorsion, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	torsion, err := new(edwards25519.Point).SetBytes(encodedTorsion) // It has order 8.
	if err != nil {
		t.Fatal(err)
	}
	for _, secret := range []*edwards25519.Scalar{edwards25519.NewScalar(), newScalar(readRandomBytes(random, 64))} {
		public := new(edwards25519.Point).ScalarBaseMult(secret)
		key := newVerifyingKey([ed25519.PublicKeySize]byte(public.Add(public, torsion).Bytes()))
		verdictCounts := map[bool]int{}
		for range 64 {
			message, nonce := readRandomBytes(random, 32), newScalar(readRandomBytes(random, 64))
			commitment := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
			digest := sha512.Sum512(slices.Concat(commitment, key.encoded[:], message))
			response := edwards25519.NewScalar().MultiplyAdd(newScalar(digest[:]), secret, nonce)
			verdictCounts[compareVerifiers(t, key, message, slices.Concat(commitment, response.Bytes()))]++
		}
		if len(verdictCounts) != 2 {
			t.Errorf("verdict counts = %v, expected about an eighth to be true", verdictCounts)
		}
	}
}

func FuzzVerifyingKey(f *testing.F) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	identity := edwards25519.NewIdentityPoint().Bytes()
	trivialSignature := slices.Concat(identity, make([]byte, scalarSize))
	nonCanonicalIdentity := slices.Concat([]byte{0xee}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f})
	f.Add([]byte(private[ed25519.SeedSize:]), []byte("block"), ed25519.Sign(private, []byte("block")))
	f.Add(identity, []byte{}, trivialSignature)
	f.Add(nonCanonicalIdentity, []byte{}, trivialSignature)
	f.Add(identity, []byte{}, slices.Concat(nonCanonicalIdentity, make([]byte, scalarSize)))
	f.Add([]byte{2}, []byte{}, trivialSignature) // No point has this y.
	f.Fuzz(func(t *testing.T, public, message, signature []byte) {
		var encoded [ed25519.PublicKeySize]byte
		copy(encoded[:], public)
		compareVerifiers(t, newVerifyingKey(encoded), message, signature)
	})
}
