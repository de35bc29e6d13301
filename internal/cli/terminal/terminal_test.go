package terminal

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/hulvane/epilog/internal/model/errcode"
)

func TestEscape(t *testing.T) {
	const text = "é \"a\"\x1b[2J\n\u009b\u202e\xff"
	if actual, expected := Escape(text), `é "a"\x1b[2J\n\u009b\u202e\xff`; actual != expected {
		t.Errorf("Escape = %s, expected %s", actual, expected)
	}
	if actual, expected := EscapeLines("a\tb\r\n"), "a\tb\\r\n"; actual != expected {
		t.Errorf("EscapeLines = %q, expected %q", actual, expected)
	}
}

func TestSprintfKeepsOnlyTheCommandsOwnLines(t *testing.T) {
	type key string
	refusal := fmt.Errorf("%w\nretry", errcode.New(errcode.InvalidRequest, "member a\nb"))
	actual := Sprintf("%s %q %.*s\n%s %v", key("a\nb"), "c\n", 2, "d\ne", Lines("f\ng\a"), refusal)
	if expected := `a\nb "c\n" d\n` + "\nf\ng\\a invalid_request: member a\\nb\nretry"; actual != expected {
		t.Errorf("Sprintf = %q, expected %q", actual, expected)
	}
}

func FuzzEscapedTextIsPrintable(f *testing.F) {
	f.Add("a\x1b]0;title\a\x7f\u0085\U000e0041\xc3")
	f.Fuzz(func(t *testing.T, text string) {
		valid := strings.ToValidUTF8(text, "?")
		encoded, _ := json.Marshal(valid)
		encoded = EscapeJSON(encoded)
		for _, output := range []string{Escape(text), string(encoded)} {
			if !utf8.ValidString(output) ||
				strings.ContainsFunc(output, func(r rune) bool { return !unicode.IsPrint(r) }) {
				t.Errorf("output %q is not printable", output)
			}
		}
		var decoded string
		if err := json.Unmarshal(encoded, &decoded); err != nil || decoded != valid {
			t.Errorf("escaped JSON decodes to %q with error %v, expected %q", decoded, err, valid)
		}
	})
}
