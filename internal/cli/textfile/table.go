package textfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// headerSearchSize is how far into a file the header row may be.
const headerSearchSize = 64 << 10

const separators = ",;\t|"

var (
	quotedPattern = regexp.MustCompile(`"[^"]*"`)
	// markdownDelimiterPattern matches the joined fields of the row below the header of a Markdown table.
	markdownDelimiterPattern = regexp.MustCompile(`^\|?(\s*:?-+:?\s*\|)+\|*$`)
	// declaredSeparatorPattern matches the line by which a file tells Excel its separator.
	declaredSeparatorPattern = regexp.MustCompile(`^sep=([` + separators + `]+)\r?\n`)
)

// ErrNoHeader reports a CSV file in which no row names the required column.
var ErrNoHeader = errors.New("no header row")

// Table reads the rows of a CSV file. It skips the title rows above the header,
// empty rows, repeated headers, and lines that start with #.
type Table struct {
	// HeaderLine is the line of the header or, without one, of the first row.
	HeaderLine int
	// Titles holds the lines above the header, except comments and empty lines.
	Titles []Row
	// VisitComment, if set, receives each comment that has a field for every column,
	// and so could be a row.
	VisitComment func(Row) error

	records *recordReader
	// columns holds the normalized header.
	columns []string
}

// Row is one record of a Table.
type Row struct {
	Line int
	// HasConvertedLineEnds is set if a CRLF inside a field was read as LF.
	HasConvertedLineEnds bool
	fields               []string
	// isQuoted is empty if no field is quoted.
	isQuoted []bool
}

// Field returns the text in column, or "" if column is negative.
func (r Row) Field(column int) string {
	if column < 0 {
		return ""
	}
	return r.fields[column]
}

// IsQuoted reports whether the field in column was written between quotes.
func (r Row) IsQuoted(column int) bool {
	return column >= 0 && column < len(r.isQuoted) && r.isQuoted[column]
}

// CountFields returns the number of fields up to the last that is not empty.
func (r Row) CountFields() int { return len(trimEmptyFields(r.fields)) }

// OpenTable finds the first row of input that names one of keyColumns. That row
// also determines the separator: a comma, semicolon, tab or vertical bar. A
// comment can be the header if no other row is.
func OpenTable(input io.Reader, keyColumns ...string) (*Table, error) {
	buffered, lines, err := peekLines(input)
	if err != nil {
		return nil, err
	}
	for _, inComments := range []bool{false, true} {
		for i, text := range lines {
			if isComment(text) != inComments {
				continue
			}
			if columns, separator := parseHeader(text, keyColumns); columns != nil {
				return newTable(buffered, lines[:i+1], columns, separator)
			}
		}
	}
	for i, text := range lines {
		if err := checkLine(i+1, text); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w names the column %q", ErrNoHeader, keyColumns[0])
}

// OpenTableWithoutHeader names the columns "1", "2" and so on. The first row determines their number.
// isTSV is set if the file's name says that tabs separate them.
func OpenTableWithoutHeader(input io.Reader, isTSV bool) (*Table, error) {
	buffered, lines, err := peekLines(input)
	if err != nil {
		return nil, err
	}
	separator, columns := ',', []string{"1"}
	index := slices.IndexFunc(lines, hasContent)
	if index >= 0 {
		if separator, err = chooseSeparator(lines, index, isTSV); err != nil {
			return nil, err
		}
		for len(columns) < len(splitLine(lines[index], separator)) {
			columns = append(columns, strconv.Itoa(len(columns)+1))
		}
	}
	skippedCount := 0
	if len(lines) > 0 && bytes.HasPrefix(lines[0], []byte("sep=")) {
		_, _ = buffered.Discard(len(lines[0]))
		skippedCount++
	}
	return &Table{
		HeaderLine: index + 1, records: newRecordReader(buffered, separator, skippedCount), columns: columns,
	}, nil
}

// chooseSeparator returns the separator of a file without a header, whose first row is lines[index]. Unless the
// file declares one, it is the first of that row. It fails if another would split each of lines into as many fields.
func chooseSeparator(lines [][]byte, index int, isTSV bool) (rune, error) {
	if match := declaredSeparatorPattern.FindSubmatch(lines[0]); match != nil {
		return rune(match[1][0]), nil
	} else if bytes.HasPrefix(lines[0], []byte("sep=")) {
		return 0, Errorf(1, `expected a comma, semicolon, tab or | after "sep="; quote the field if the line is a row`)
	}
	unquoted := quotedPattern.ReplaceAll(lines[index], nil)
	position := bytes.IndexAny(unquoted, separators)
	if position < 0 {
		return ',', nil
	}
	first := rune(unquoted[position])
	if first == '\t' || isTSV && bytes.ContainsRune(unquoted, '\t') {
		return '\t', nil
	}
	text := bytes.Join(slices.DeleteFunc(slices.Clone(lines[index:]), isComment), nil)
	rows := slices.Collect(bytes.Lines(quotedPattern.ReplaceAll(text, []byte("quoted"))))
	for _, other := range separators {
		count := bytes.Count(rows[0], []byte{byte(other)})
		isInconsistent := func(row []byte) bool {
			return hasContent(row) && bytes.Count(row, []byte{byte(other)}) != count
		}
		if other != first && count > 0 && !slices.ContainsFunc(rows, isInconsistent) {
			return 0, Errorf(index+1, `the separator could be %q or %q; quote the fields that contain the other, `+
				`or start the file with a line such as "sep=%[1]c"`, first, other)
		}
	}
	return first, nil
}

// peekLines returns a reader of input, and the complete lines at its start.
func peekLines(input io.Reader) (*bufio.Reader, [][]byte, error) {
	buffered := bufio.NewReaderSize(input, headerSearchSize)
	head, err := buffered.Peek(headerSearchSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, err
	}
	firstLine, _, _ := bytes.Cut(head, []byte("\n"))
	if bytes.Contains(bytes.TrimRight(firstLine, "\r"), []byte("\r")) {
		return nil, nil, &LineError{Line: 1, Err: ErrLineEnding}
	}
	if end := bytes.LastIndexByte(head, '\n'); err == nil && end >= 0 {
		head = head[:end+1]
	}
	return buffered, slices.Collect(bytes.Lines(head)), nil
}

func isComment(line []byte) bool { return bytes.HasPrefix(line, []byte("#")) }

// hasContent is false for a comment, an empty row, and the line by which a file
// tells Excel its separator.
func hasContent(line []byte) bool {
	return !isComment(line) && !bytes.HasPrefix(line, []byte("sep=")) && len(bytes.Trim(line, separators+" \r\n\"")) > 0
}

// newTable returns the table whose header is the last of lines, the start of input.
func newTable(input *bufio.Reader, lines [][]byte, columns []string, separator rune) (*Table, error) {
	for i, name := range columns {
		if name != "" && slices.Index(columns, name) < i {
			return nil, Errorf(len(lines), "column %q appears twice", name)
		}
	}
	table := &Table{HeaderLine: len(lines), columns: columns, records: newRecordReader(input, separator, len(lines))}
	for i, text := range lines {
		if err := checkLine(i+1, text); err != nil {
			return nil, err
		}
		if i < len(lines)-1 && hasContent(text) {
			table.Titles = append(table.Titles, Row{Line: i + 1, fields: splitLine(text, separator)})
		}
		_, _ = input.Discard(len(text))
	}
	return table, nil
}

func parseHeader(text []byte, keyColumns []string) (columns []string, separator rune) {
	for _, separator := range separators {
		columns := normalizeColumns(splitLine(bytes.TrimPrefix(text, []byte("#")), separator))
		if slices.ContainsFunc(keyColumns, func(name string) bool {
			return slices.Contains(columns, NormalizeColumn(name))
		}) {
			return columns, separator
		}
	}
	return nil, 0
}

// NormalizeColumn makes "Failure Domain" and "failure_domain" equal.
func NormalizeColumn(name string) string {
	isSeparator := func(r rune) bool { return r == '_' || r == '-' || r == '\ufeff' || unicode.IsSpace(r) }
	return strings.ToLower(strings.Join(strings.FieldsFunc(name, isSeparator), "_"))
}

func normalizeColumns(fields []string) []string {
	var columns []string
	for _, field := range trimEmptyFields(fields) {
		columns = append(columns, NormalizeColumn(field))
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
func (t *Table) FindColumn(name string) int { return slices.Index(t.columns, NormalizeColumn(name)) }

// ScanRows calls visit with each row. Every row has a field for each column.
func (t *Table) ScanRows(visit func(Row) error) error {
	for {
		row, err := t.records.readRow(t.checkComment)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch usedCount := row.CountFields(); {
		case usedCount == 0 || t.isHeader(row.fields):
			continue
		case usedCount == 1 && len(row.fields) > 1 && row.fields[0] == "sep=" && !row.IsQuoted(0):
			return Errorf(row.Line, `"sep=" is valid only on the first line; remove it, or quote the field`)
		case t.records.Comma == '|' && isMarkdownDelimiter(row):
			return Errorf(row.Line, "this is the delimiter row of a Markdown table; remove it, or quote a field")
		case usedCount > len(t.columns) || len(row.fields) < len(t.columns):
			return Errorf(row.Line, "row has %d fields, expected %d; quote a field that contains %q",
				len(row.fields), len(t.columns), t.records.Comma)
		}
		if err := visit(row); err != nil {
			return err
		}
	}
}

func isMarkdownDelimiter(row Row) bool {
	return !slices.Contains(row.isQuoted, true) &&
		markdownDelimiterPattern.MatchString(strings.Join(row.fields, "|")+"|")
}

func (t *Table) checkComment(line int, text []byte) error {
	if t.VisitComment == nil {
		return nil
	}
	row := Row{Line: line, fields: splitLine(text, t.records.Comma)}
	if row.CountFields() > len(t.columns) || len(row.fields) < len(t.columns) {
		return nil
	}
	return t.VisitComment(row)
}

func (t *Table) isHeader(fields []string) bool {
	return len(t.columns) > 1 && t.columns[0] != "1" && NormalizeColumn(fields[0]) == t.columns[0] &&
		slices.Equal(normalizeColumns(fields), t.columns)
}
