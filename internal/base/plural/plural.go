// Package plural formats the counts in messages.
package plural

import (
	"fmt"

	"github.com/dustin/go-humanize/english"
)

// FormatCount returns "1 key" or "12001 keys" for the noun "key". Unlike english.Plural it writes
// no thousands separator, because scripts parse these counts.
func FormatCount[T int | uint64](count T, noun string) string {
	return fmt.Sprintf("%d %s", count, english.PluralWord(int(count), noun, ""))
}
