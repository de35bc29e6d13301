// Package keyshape summarizes which key lengths and network prefix lengths occur in a set of keys,
// so that a longest-match lookup skips the candidates that cannot exist.
//
// A Set may hold shapes that no key has any more, but it never lacks the shape of a key that was
// added. Its bits are part of the chunk format.
package keyshape

// Set is a bitmap of shapes. The zero value is empty.
type Set [WordCount]uint64

// WordCount is the length of a Set.
const WordCount = 7

// The first bits are key lengths, modulo lengthCount. Those from ipv4Start and ipv6Start on are the
// prefix lengths of keys that end like "10.0.0.0/8" and "2001:db8::/32".
const (
	lengthCount = 256
	ipv4Start   = lengthCount
	ipv6Start   = ipv4Start + 32 + 1
)

// Add adds the shapes of key.
func (s *Set) Add(key []byte) {
	s.setBit(len(key) % lengthCount)
	const maxDigitCount = 3
	end, prefixLength := len(key), 0
	for scale := 1; end > max(0, len(key)-maxDigitCount) && isDigit(key[end-1]); scale *= 10 {
		end--
		prefixLength += scale * int(key[end]-'0')
	}
	if end == len(key) || end == 0 || key[end-1] != '/' {
		return
	}
	// The separator before the address's last field tells its family.
	end--
	for end > 0 && (isDigit(key[end-1]) || 'a' <= key[end-1] && key[end-1] <= 'f') {
		end--
	}
	switch {
	case end > 0 && key[end-1] == '.' && prefixLength <= 32:
		s.setBit(ipv4Start + prefixLength)
	case end > 0 && key[end-1] == ':' && prefixLength <= 128:
		s.setBit(ipv6Start + prefixLength)
	}
}

// Merge adds the shapes of other.
func (s *Set) Merge(other *Set) {
	for i := range s {
		s[i] |= other[i]
	}
}

// MergeSuffixes adds the shapes that the keys of other have without their first prefixSize bytes.
func (s *Set) MergeSuffixes(other *Set, prefixSize int) {
	for length := range lengthCount {
		if other.HasLength(prefixSize + length) {
			s.setBit(length)
		}
	}
	for i := lengthCount / 64; i < WordCount; i++ { // A network is at the end of its key, so it stays.
		s[i] |= other[i]
	}
}

// Fill adds every shape.
func (s *Set) Fill() {
	for i := range s {
		s[i] = ^uint64(0)
	}
}

// HasLength reports false only if no key has length bytes.
func (s *Set) HasLength(length int) bool { return s.hasBit(length % lengthCount) }

// HasNetwork reports false only if no key ends with a network of the family and prefixLength.
func (s *Set) HasNetwork(isIPv4 bool, prefixLength int) bool {
	if isIPv4 {
		return s.hasBit(ipv4Start + prefixLength)
	}
	return s.hasBit(ipv6Start + prefixLength)
}

func (s *Set) setBit(index int)      { s[index>>6] |= 1 << (index & 63) }
func (s *Set) hasBit(index int) bool { return s[index>>6]>>(index&63)&1 != 0 }

func isDigit(character byte) bool { return '0' <= character && character <= '9' }
