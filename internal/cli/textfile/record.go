package textfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"
)

// recordReader is a csv.Reader that also reports comments and which fields were
// quoted. A quote inside an unquoted field is text, as in the JSON value of a TSV
// file, but a field that starts with a quote must be quoted correctly.
type recordReader struct {
	*csv.Reader
	// unparsed holds the input from the end of the last record, which is at offset.
	unparsed bytes.Buffer
	offset   int64
	// lineCount is the number of lines before unparsed.
	lineCount int
}

func newRecordReader(input io.Reader, separator rune, lineCount int) *recordReader {
	reader := &recordReader{lineCount: lineCount}
	reader.Reader = newCSVReader(io.TeeReader(input, &reader.unparsed), separator)
	reader.Comment = '#'
	return reader
}

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	reader.LazyQuotes = true
	return reader
}

// splitLine returns the fields of one line.
func splitLine(text []byte, separator rune) []string {
	fields, _ := newCSVReader(bytes.NewReader(text), separator).Read() // With LazyQuotes, only io.EOF is possible.
	return fields
}

// readRow returns the next record or io.EOF, after passing the comments that
// precede it to visitComment.
func (r *recordReader) readRow(visitComment func(line int, text []byte) error) (Row, error) {
	fields, readErr := r.Read()
	text := r.unparsed.Next(int(r.InputOffset() - r.offset))
	r.offset = r.InputOffset()
	for line := range bytes.Lines(text) {
		if isComment(line) {
			if err := visitComment(r.lineCount+1, line); err != nil {
				return Row{}, err
			}
		} else if string(line) != "\n" && string(line) != "\r\n" {
			break
		}
		text, r.lineCount = text[len(line):], r.lineCount+1
	}
	if readErr != nil {
		return Row{}, readErr
	}
	row := Row{Line: r.lineCount + 1, fields: fields}
	r.lineCount += bytes.Count(text, []byte("\n"))
	var err error
	if !IsText(text) {
		err = ErrEncoding
	} else if bytes.IndexByte(text, '"') >= 0 {
		if row.isQuoted, err = r.findQuotedFields(text, fields); err == nil {
			row.restoreLineEnds(text)
		}
	}
	if err != nil {
		return row, &LineError{Line: row.Line, Err: err}
	}
	return row, nil
}

// restoreLineEnds puts back each CR that csv.Reader removed from a field of the record text. If the
// record itself does not end in a plain LF, an editor or Git may have added them, so they stay removed.
func (r *Row) restoreLineEnds(text []byte) {
	if !bytes.Contains(bytes.TrimSuffix(text, []byte("\n")), []byte("\r\n")) {
		return
	}
	if !bytes.HasSuffix(text, []byte("\n")) || bytes.HasSuffix(text, []byte("\r\n")) {
		r.HasConvertedLineEnds = true
		return
	}
	for i, field := range r.fields {
		lines := strings.Split(field, "\n")
		for j := range len(lines) - 1 {
			var original []byte
			if original, text, _ = bytes.Cut(text, []byte("\n")); bytes.HasSuffix(original, []byte("\r")) {
				lines[j] += "\r"
			}
		}
		r.fields[i] = strings.Join(lines, "\n")
	}
}

// findQuotedFields compares fields with the text that they were parsed from.
func (r *recordReader) findQuotedFields(text []byte, fields []string) ([]bool, error) {
	if bytes.Contains(bytes.TrimSuffix(text, []byte("\n")), []byte("\r\n")) {
		text = bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")) // As csv.Reader does inside a field.
	}
	isQuoted := make([]bool, len(fields))
	for i, field := range fields {
		if r.TrimLeadingSpace {
			text = bytes.TrimLeftFunc(text, unicode.IsSpace)
		}
		isQuoted[i] = bytes.HasPrefix(text, []byte(`"`))
		size := len(field)
		if isQuoted[i] {
			escaped := strings.ReplaceAll(field, `"`, `""`)
			size = len(escaped) + len(`""`)
			if len(text) < size || string(text[1:size-1]) != escaped || text[size-1] != '"' {
				return nil, errors.New(`extraneous or missing " in a quoted field; write "" for a quote inside it`)
			}
		}
		text = text[min(size+utf8.RuneLen(r.Comma), len(text)):]
	}
	return isQuoted, nil
}
