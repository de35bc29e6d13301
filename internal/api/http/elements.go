package http

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/hulvane/epilog/internal/model/errcode"
)

const (
	// maxElementCount bounds the elements of all arrays in a body other than a transaction.
	maxElementCount = 100_000
	// maxMemberCount is the same for the members of objects. It holds 10,000 sites.
	maxMemberCount = 200_000
	// elementMemory is what an element or a member takes once decoded, beside its text.
	elementMemory = 96
)

// countElements returns the number of array elements and object members in data, without decoding
// it. subject names the former in an error. It refuses a null element, which would be decoded as an
// empty string, and an empty prefix selects every key.
func countElements(data []byte, subject string) (int, error) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true))
	elementCount, memberCount := 0, 0
	for {
		parentKind, tokenCount := decoder.StackIndex(decoder.StackDepth())
		token, err := decoder.ReadToken()
		if err != nil || decoder.StackDepth() == 0 {
			return elementCount + memberCount, nil // Decoding stops here too, and reports any error.
		}
		if parentKind == '{' && tokenCount%2 == 1 {
			memberCount++
		} else if parentKind == '[' && token.Kind() != ']' {
			elementCount++
		}
		switch {
		case parentKind == '[' && token.Kind() == 'n':
			return 0, errcode.New(errcode.InvalidRequest, "at %.200q: unexpected JSON null", decoder.StackPointer())
		case elementCount > maxElementCount:
			return 0, newLimitError(subject, int64(elementCount), maxElementCount)
		case memberCount > maxMemberCount:
			return 0, newLimitError("JSON member count", int64(memberCount), maxMemberCount)
		}
	}
}
