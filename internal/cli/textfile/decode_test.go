package textfile

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestDecodeKeepsInvalidUTF16Invalid(t *testing.T) {
	for input, expected := range map[string]string{
		"":                              "",
		"a":                             "a",
		"\ufeffa\xe9":                   "a\xe9",
		"\xff\xfe":                      "",
		"\xff\xfea\x00\xfd\xff":         "a\ufffd",
		"\xfe\xff\x00a\xd8\x3d\xde\x00": "a\U0001f600",
		"\xff\xfea\x00b":                "a\xff",
		"\xff\xfea\x00\x3d\xd8":         "a\xff",
		"\xff\xfe\x3d\xd8a\x00\x00\xde": "\xffa\xff",
		"\xff\xfe" + strings.Repeat("\xac\x20", 5000): strings.Repeat("€", 5000),
	} {
		for _, reader := range []io.Reader{strings.NewReader(input), iotest.OneByteReader(strings.NewReader(input))} {
			if actual, err := io.ReadAll(Decode(reader)); string(actual) != expected || err != nil {
				t.Errorf("input %.40q: text = %.40q, error = %v, expected %.40q", input, actual, err, expected)
			}
		}
	}
}
