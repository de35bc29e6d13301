package schema

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/santhosh-tekuri/jsonschema/v6"
)

// The limits of a JSON document. Its elements are its scalars, arrays and objects.
const (
	maxElementCount = 1_000_000
	maxDepth        = 256
	// maxNumberSize bounds the characters of a number, and the magnitude of its exponent.
	maxNumberSize = 1000
)

// decodeDocument returns data as the library takes it. An error completes a sentence about data.
func decodeDocument(data []byte, elementLimit int, m *meter) (any, error) {
	m.charge(1 + len(data)/bytesPerStep)
	if err := checkLimits(data, elementLimit, m); err != nil {
		return nil, err
	}
	document, err := jsonschema.UnmarshalJSON(bytes.NewReader(data))
	if err != nil {
		return nil, fmt.Errorf("is not JSON: %w", err)
	}
	return document, nil
}

// checkLimits reads the first JSON value of data without building it.
func checkLimits(data []byte, elementLimit int, m *meter) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data),
		jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	for elementCount := 0; elementCount == 0 || decoder.StackDepth() > 0; {
		parentKind, tokenCount := decoder.StackIndex(decoder.StackDepth())
		token, err := decoder.ReadToken()
		if err != nil {
			return fmt.Errorf("is not JSON: %.200s", err.Error())
		}
		if isName := parentKind == '{' && tokenCount%2 == 0; isName || token.Kind() == ']' {
			continue
		}
		m.charge(1)
		switch elementCount++; {
		case elementCount > elementLimit:
			return fmt.Errorf("has more JSON elements than the limit of %d", elementLimit)
		case decoder.StackDepth() > maxDepth:
			return fmt.Errorf("is nested deeper than the limit of %d levels", maxDepth)
		case token.Kind() == '0':
			if number := token.String(); len(number) > maxNumberSize || parseExponent(number) > maxNumberSize {
				return fmt.Errorf("has the number %.40s, whose length or exponent is over the limit of %d",
					number, maxNumberSize)
			}
		}
	}
	return nil
}

// parseExponent returns the magnitude of the exponent of a JSON number, at most math.MaxInt32.
func parseExponent(number string) int {
	index := strings.IndexAny(number, "eE")
	if index < 0 {
		return 0
	}
	magnitude, _ := strconv.ParseInt(strings.TrimLeft(number[index+1:], "+-"), 10, 32) // It saturates.
	return int(magnitude)
}
