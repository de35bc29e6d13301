package resp

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// maxWildcardSize bounds the cost of a match, which is the product of this size
// and that of the key.
const maxWildcardSize = 256

// glob is a pattern of SCAN or KEYS.
type glob struct {
	// prefix is the literal start of the pattern, without escapes.
	prefix, rest []byte
}

func parseGlob(pattern []byte) (glob, error) {
	parsed := glob{rest: pattern}
	for len(parsed.rest) > 0 && len(parsed.prefix) <= kv.MaxKeySize &&
		!strings.ContainsRune("*?[", rune(parsed.rest[0])) {
		character, size := parseLiteral(parsed.rest)
		parsed.prefix, parsed.rest = append(parsed.prefix, character), parsed.rest[size:]
	}
	var err error
	if len(parsed.rest) > maxWildcardSize {
		err = errcode.New(errcode.TooLarge, "pattern has %d bytes from its first wildcard on, over the limit of %d",
			len(parsed.rest), maxWildcardSize)
	}
	return parsed, cmp.Or(checkPrefixSize(parsed.prefix), err)
}

// matchesKey reports whether key, which starts with g.prefix, matches g.
func (g *glob) matchesKey(key []byte) bool {
	pattern, text := g.rest, key[len(g.prefix):]
	// A mismatch retries after the last star, which then covers one more byte.
	var retryPattern, retryText []byte
	for len(text) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			if len(pattern) == 0 {
				return true
			}
			retryPattern, retryText = pattern, text
		} else if size, matches := matchElement(pattern, text[0]); matches {
			pattern, text = pattern[size:], text[1:]
		} else if retryPattern != nil {
			retryText = retryText[1:]
			pattern, text = retryPattern, retryText
		} else {
			return false
		}
	}
	return len(bytes.TrimLeft(pattern, "*")) == 0
}

// matchElement compares character with the first element of pattern, which has size bytes.
func matchElement(pattern []byte, character byte) (size int, matches bool) {
	switch {
	case len(pattern) == 0:
		return 0, false
	case pattern[0] == '?':
		return 1, true
	case pattern[0] != '[':
		literal, size := parseLiteral(pattern)
		return size, literal == character
	}
	rest, isNegated := bytes.CutPrefix(pattern[1:], []byte("^"))
	for len(rest) > 0 && rest[0] != ']' {
		low, size := parseLiteral(rest)
		high := low
		if size == 1 && len(rest) >= 3 && rest[1] == '-' {
			high, size = rest[2], 3
		}
		matches = matches || min(low, high) <= character && character <= max(low, high)
		rest = rest[size:]
	}
	return min(len(pattern)-len(rest)+1, len(pattern)), matches != isNegated
}

func parseLiteral(pattern []byte) (character byte, size int) {
	if pattern[0] == '\\' && len(pattern) > 1 {
		return pattern[1], 2
	}
	return pattern[0], 1
}
