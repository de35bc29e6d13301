package render

import (
	"errors"
	"fmt"
	"strings"

	"github.com/hulvane/epilog/internal/base/plural"
)

const (
	// placeholderValue replaces a value that the file's syntax cannot represent. It is one plain word, which
	// every syntax accepts.
	placeholderValue = "epilog-unrenderable"
	// maxListedEntryCount bounds the entries that an error message names.
	maxListedEntryCount = 10
)

// ErrUnrenderable reports entries that the file lacks, or holds with placeholderValue.
var ErrUnrenderable = errors.New("cannot be rendered")

// unrenderableEntries collects the entries that a Formatter cannot write as they are stored.
//
// Refusing the file for one such entry would keep every later change from the proxy, so the other entries are
// installed, and the rendering is reported as failed. Two rules keep that file safe:
//
//   - A key is never removed because of its value. Suppose that 10.0.0.0/8 is "allow" and 10.1.0.0/16 is
//     "deny\n". Without the second entry, its addresses would get "allow", and in a blocklist an edited reason
//     would lift the block. With placeholderValue they still match their own entry, and get a value that equals
//     neither "allow" nor "deny", as in Epilog's own lookup.
//   - A key is omitted only if the installed file does not have it either, as when the syntax cannot represent
//     it. So an omission removes no rule from the proxy.
type unrenderableEntries struct {
	count        int
	descriptions []string
}

func (u *unrenderableEntries) addEntry(fullKey, outcome string, cause error) {
	if u.count++; u.count <= maxListedEntryCount {
		u.descriptions = append(u.descriptions, fmt.Sprintf("key %.200q %s: %v", fullKey, outcome, cause))
	}
}

// omitKey records that the Formatter does not write the entry of fullKey.
func (u *unrenderableEntries) omitKey(fullKey string, cause error) {
	u.addEntry(fullKey, "is omitted", cause)
}

// replaceValue returns the text that the Formatter writes instead of the value of fullKey.
func (u *unrenderableEntries) replaceValue(fullKey string, cause error) string {
	u.addEntry(fullKey, "gets the value "+placeholderValue, cause)
	return placeholderValue
}

// buildError returns nil if every entry was written as it is stored.
func (u *unrenderableEntries) buildError() error {
	if u.count == 0 {
		return nil
	}
	return fmt.Errorf("%s %w: %s", plural.FormatCount(u.count, "key"), ErrUnrenderable,
		strings.Join(u.descriptions, "; "))
}
