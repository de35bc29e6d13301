package terminal

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/term"
)

// IsTerminal reports whether stream, a reader or a writer, is a terminal.
func IsTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// Escape returns text on one line, with Go escapes in place of control
// characters, invisible characters and invalid UTF-8.
func Escape(text string) string { return escapeExcept(text, "") }

// EscapeLines is Escape, except that it keeps newlines and tabs.
func EscapeLines(text string) string { return escapeExcept(text, "\n\t") }

func escapeExcept(text, kept string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' }) {
		return text
	}
	var escaped strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		character := text[:size]
		if utf8.ValidString(character) && strconv.IsPrint(r) || strings.Contains(kept, character) {
			escaped.WriteString(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.Quote(character), `"`))
		}
		text = text[size:]
	}
	return escaped.String()
}

// EscapeJSON returns an equivalent JSON text without the control and invisible
// characters that JSON allows in strings.
func EscapeJSON(text []byte) []byte {
	escaped := make([]byte, 0, len(text)+1)
	for _, r := range string(text) {
		if r < 0x7f || strconv.IsPrint(r) {
			escaped = utf8.AppendRune(escaped, r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	return escaped
}

// Table prints rows in aligned columns.
type Table struct{ writer *tabwriter.Writer }

// NewTable returns a Table whose first row is header, unless that is empty.
func NewTable(output io.Writer, header ...string) *Table {
	table := &Table{writer: tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	if len(header) > 0 {
		fmt.Fprintln(table.writer, strings.Join(header, "\t"))
	}
	return table
}

// AddRow formats and escapes cells. An empty cell is printed as a dash.
func (t *Table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = Escape(fmt.Sprint(cell))
		if texts[i] == "" {
			texts[i] = "-"
		}
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// Flush writes the table.
func (t *Table) Flush() error { return t.writer.Flush() }
