package terminal

import (
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/term"

	"github.com/hulvane/epilog/internal/model/errcode"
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

// Lines is text whose line breaks Sprintf keeps.
type Lines string

// Sprintf is fmt.Sprintf with escaped output. A string among arguments stays on one line, so that stored text cannot
// forge another. An error keeps its own lines, but not those in the message of a node.
func Sprintf(format string, arguments ...any) string {
	arguments = slices.Clone(arguments)
	for i, argument := range arguments {
		if err, isError := argument.(error); isError {
			if coded, found := errors.AsType[*errcode.Error](err); found {
				arguments[i] = strings.Replace(err.Error(), coded.Message, Escape(coded.Message), 1)
			}
		} else if _, isLines := argument.(Lines); !isLines && reflect.ValueOf(argument).Kind() == reflect.String {
			arguments[i] = escapedArgument{argument}
		}
	}
	return EscapeLines(fmt.Sprintf(format, arguments...))
}

// escapedArgument escapes value after its verb has been applied, so that %q quotes the original.
type escapedArgument struct{ value any }

func (a escapedArgument) Format(state fmt.State, verb rune) {
	fmt.Fprint(state, Escape(fmt.Sprintf(fmt.FormatString(state, verb), a.value)))
}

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

// JSONWriter applies EscapeJSON to each write, which must not end inside a character.
type JSONWriter struct{ Output io.Writer }

func (w JSONWriter) Write(text []byte) (int, error) {
	if _, err := w.Output.Write(EscapeJSON(text)); err != nil {
		return 0, err
	}
	return len(text), nil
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
