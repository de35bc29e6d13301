package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"strings"

	"github.com/aymanbagabas/go-udiff"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/terminal"
)

// printUnifiedDiff prints changes in the format of `diff -u`, with each key as a file.
func printUnifiedDiff(destination io.Writer, changes []changeRecord) error {
	output := bufio.NewWriter(destination)
	for _, change := range changes {
		oldLabel, newLabel := formatDiffLabel("a/", change.Old), formatDiffLabel("b/", change.New)
		unified := udiff.Unified(oldLabel, newLabel, formatDiffText(change.Old, true), formatDiffText(change.New, true))
		if unified == "" { // The values differ only in the white space that indenting replaces.
			unified = udiff.Unified(oldLabel, newLabel,
				formatDiffText(change.Old, false), formatDiffText(change.New, false))
		}
		// Escaping follows the comparison, because a control character and its escape would compare as equal.
		_, _ = output.WriteString(terminal.EscapeLines(unified))
	}
	return output.Flush()
}

func formatDiffLabel(side string, item *client.Item) string {
	if item == nil {
		return "/dev/null"
	}
	return side + terminal.Escape(item.Key)
}

// formatDiffText returns the lines that stand for item, which may be nil. With indentsJSON, a JSON value gets a line
// for each member, so that a reviewer sees the one that changed and not two long lines.
func formatDiffText(item *client.Item, indentsJSON bool) string {
	if item == nil {
		return ""
	}
	// Indentation grows with the square of the depth, so a very deep value stays as it is.
	const maxBracketCount = 2000
	bracketCount := bytes.Count(item.Value, []byte("{")) + bytes.Count(item.Value, []byte("["))
	text := string(item.Value)
	var indented bytes.Buffer
	if indentsJSON && bracketCount <= maxBracketCount && json.Indent(&indented, item.Value, "", "  ") == nil {
		text = indented.String()
	}
	if expiry := describeExpiry(item.ExpiresAt); expiry != "" {
		text += "\n" + strings.TrimSpace(expiry)
	}
	return text + "\n"
}
