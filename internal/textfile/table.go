package textfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/transform"
)

// headerSearchSize is how far into a file the header row may be.
const headerSearchSize = 64 << 10

const separators = ",;\t|"

// ErrNoHeader reports a CSV file in which no row names the required column.
var ErrNoHeader = errors.New("no header row")

// Table reads the rows of a CSV file. It skips the title rows above the header,
// empty rows, repeated headers, and lines that start with #.
type Table struct {
	reader *csv.Reader
	// columns holds the normalized header.
	columns []string
	// headerLine is the number of lines before those that reader counts.
	headerLine int
}

// Row is one record of a Table.
type Row struct {
	Line   int
	fields []string
}

// Field returns the text in column, or "" if column is negative.
func (r Row) Field(column int) string {
	if column < 0 {
		return ""
	}
	return r.fields[column]
}

// OpenTable finds the first row of input that names requiredColumn. That row
// also determines the separator: a comma, semicolon, tab or vertical bar.
func OpenTable(input io.Reader, requiredColumn string) (*Table, error) {
	buffered := bufio.NewReaderSize(input, headerSearchSize)
	head, err := buffered.Peek(headerSearchSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if bytes.Contains(head, []byte("\r")) && !bytes.Contains(head, []byte("\n")) {
		return OpenTable(transform.NewReader(buffered, carriageReturnConverter{}), requiredColumn)
	}
	line, offset := 0, 0
	for text := range bytes.Lines(head) {
		line, offset = line+1, offset+len(text)
		if offset < headerSearchSize && !IsText(text) {
			return nil, &LineError{Line: line, Err: ErrEncoding}
		}
		if columns, separator := parseHeader(text, requiredColumn); columns != nil {
			_, _ = buffered.Discard(offset)
			return newTable(buffered, columns, separator, line)
		}
	}
	return nil, fmt.Errorf("%w names the column %q", ErrNoHeader, requiredColumn)
}

func newTable(input io.Reader, columns []string, separator rune, headerLine int) (*Table, error) {
	for i, name := range columns {
		if name != "" && slices.Index(columns, name) < i {
			return nil, Errorf(headerLine, "column %q appears twice", name)
		}
	}
	reader := newCSVReader(input, separator)
	reader.Comment = '#'
	return &Table{reader: reader, columns: columns, headerLine: headerLine}, nil
}

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

func parseHeader(text []byte, requiredColumn string) (columns []string, separator rune) {
	for _, separator := range separators {
		fields, err := newCSVReader(bytes.NewReader(text), separator).Read()
		if columns := normalizeColumns(fields); err == nil && slices.Contains(columns, normalizeColumn(requiredColumn)) {
			return columns, separator
		}
	}
	return nil, 0
}

// normalizeColumn makes "Failure Domain" and "failure_domain" equal.
func normalizeColumn(name string) string {
	isSeparator := func(r rune) bool { return r == '_' || r == '-' || unicode.IsSpace(r) }
	return strings.ToLower(strings.Join(strings.FieldsFunc(name, isSeparator), "_"))
}

func normalizeColumns(fields []string) []string {
	var columns []string
	for _, field := range trimEmptyFields(fields) {
		columns = append(columns, normalizeColumn(field))
	}
	return columns
}

func trimEmptyFields(fields []string) []string {
	for len(fields) > 0 && strings.TrimSpace(fields[len(fields)-1]) == "" {
		fields = fields[:len(fields)-1]
	}
	return fields
}

// Columns returns the header, in lower case with underscores between words.
func (t *Table) Columns() []string { return t.columns }

// FindColumn returns the index of the column called name, or -1.
func (t *Table) FindColumn(name string) int { return slices.Index(t.columns, normalizeColumn(name)) }

// ScanRows calls visit with each row. Every row has a field for each column.
func (t *Table) ScanRows(visit func(Row) error) error {
	for {
		fields, err := t.reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if parseErr, ok := errors.AsType[*csv.ParseError](err); ok {
			return &LineError{Line: t.headerLine + parseErr.StartLine, Err: parseErr.Err}
		}
		if err != nil {
			return err
		}
		line, _ := t.reader.FieldPos(0)
		line += t.headerLine
		usedCount := len(trimEmptyFields(fields))
		switch {
		case usedCount == 0 || t.isHeader(fields):
			continue
		case slices.ContainsFunc(fields, func(field string) bool { return !IsText([]byte(field)) }):
			return &LineError{Line: line, Err: ErrEncoding}
		case usedCount > len(t.columns) || len(fields) < len(t.columns):
			return Errorf(line, "row has %d fields, expected %d as in the header; quote a field that contains %q",
				len(fields), len(t.columns), t.reader.Comma)
		}
		if err := visit(Row{Line: line, fields: fields}); err != nil {
			return err
		}
	}
}

func (t *Table) isHeader(fields []string) bool {
	return len(t.columns) > 1 && normalizeColumn(fields[0]) == t.columns[0] && slices.Equal(normalizeColumns(fields), t.columns)
}

// carriageReturnConverter replaces each CR with LF and keeps all other bytes,
// valid or not.
type carriageReturnConverter struct{ transform.NopResetter }

func (carriageReturnConverter) Transform(destination, source []byte, _ bool) (int, int, error) {
	count := copy(destination, bytes.ReplaceAll(source, []byte("\r"), []byte("\n")))
	if count < len(source) {
		return count, count, transform.ErrShortDst
	}
	return count, count, nil
}
