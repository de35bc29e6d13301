package input

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"unsafe"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/model/kv"
)

// maxDocumentSize bounds a file that is parsed in memory. It leaves room for the
// syntax around the largest transaction.
const maxDocumentSize = 2 * kv.MaxTransactionSize

// decodeJSONValue returns the content of a string, or any other value as
// compact JSON with its numbers as written.
func decodeJSONValue(value jsontext.Value) (string, error) {
	switch value.Kind() {
	case 'n':
		return "", errors.New(`value is null; write "" for an empty value`)
	case '"':
		// The quoted length is enough, so this is the only copy of the value.
		text, err := jsontext.AppendUnquote(make([]byte, 0, len(value)-len(`""`)), value)
		return unsafe.String(unsafe.SliceData(text), len(text)), err
	default:
		value = value.Clone()
		err := value.Compact(jsontext.AllowDuplicateNames(false))
		return string(value), err
	}
}

// simplifyJSONError removes byte offsets from err.
func simplifyJSONError(err error) error {
	syntactic, isSyntactic := errors.AsType[*jsontext.SyntacticError](err)
	if !isSyntactic {
		return err
	}
	if errors.Is(err, jsontext.ErrDuplicateName) {
		return fmt.Errorf("duplicate key %q", syntactic.JSONPointer.LastToken())
	}
	text := syntactic.Err.Error()
	if strings.Contains(text, "character '/'") || strings.Contains(text, "character ','") {
		return fmt.Errorf("%w (JSON allows neither comments nor trailing commas)", syntactic.Err)
	}
	return syntactic.Err
}

// jsonDocument decodes JSON text and tracks line numbers. It allows an object to
// repeat a name, because Load compares the values of equal keys.
type jsonDocument struct {
	*jsontext.Decoder
	text []byte
	// line is the line at text[offset].
	offset, line int
	// sourceLines, if set, maps each line to that of the file from which text was converted.
	sourceLines []int
	// literalLines has the lines of text whose string was an unquoted number or boolean in that file.
	literalLines map[int]bool
}

func newJSONDocument(text []byte, firstLine int) *jsonDocument {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	return &jsonDocument{Decoder: decoder, text: text, line: firstLine}
}

// findLine returns the line at offset. Offsets must not decrease.
func (d *jsonDocument) findLine(offset int64) int {
	end := max(d.offset, min(int(offset), len(d.text)))
	d.line += bytes.Count(d.text[d.offset:end], []byte("\n"))
	d.offset = end
	if d.sourceLines != nil {
		return d.sourceLines[d.line]
	}
	return d.line
}

func (d *jsonDocument) locateError(err error) error {
	offset := d.InputOffset()
	if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		offset = syntactic.ByteOffset
	}
	return &textfile.LineError{Line: d.findLine(offset), Err: simplifyJSONError(err)}
}

func (d *jsonDocument) isAtEnd() bool { return len(bytes.TrimSpace(d.text[d.InputOffset():])) == 0 }

func (d *jsonDocument) isAtCollection() bool { return d.PeekKind() == '{' || d.PeekKind() == '[' }

// readElement returns the next value or member name, and its line. The value is
// valid until the next read.
func (d *jsonDocument) readElement() (jsontext.Value, int, error) {
	value, err := d.ReadValue()
	if err != nil {
		return nil, 0, d.locateError(err)
	}
	return value, d.findLine(d.InputOffset() - int64(len(value))), nil
}

// readText is readElement followed by decodeJSONValue.
func (d *jsonDocument) readText() (string, int, error) {
	element, line, err := d.readElement()
	if err != nil {
		return "", 0, err
	}
	text, err := decodeJSONValue(element)
	if err != nil {
		err = &textfile.LineError{Line: line, Err: simplifyJSONError(err)}
	}
	return text, line, err
}

// scanCollection reads the next object or array. Each call of readNext must read
// one member or element.
func (d *jsonDocument) scanCollection(readNext func() error) error {
	if _, err := d.ReadToken(); err != nil {
		return d.locateError(err)
	}
	for d.PeekKind() != '}' && d.PeekKind() != ']' {
		if err := readNext(); err != nil {
			return err
		}
	}
	if _, err := d.ReadToken(); err != nil {
		return d.locateError(err)
	}
	return nil
}

func (p *parser) parseJSON(input io.Reader) error {
	text, err := textfile.ReadAll(input, maxDocumentSize)
	if err != nil {
		return err
	}
	document := newJSONDocument(text, 1)
	if err = p.addJSONDocument(document); err == nil && !document.isAtEnd() {
		document.findLine(int64(len(text) - len(bytes.TrimLeft(text[document.InputOffset():], " \t\r\n"))))
		return document.locateError(errors.New("text follows the JSON document; pass --format=jsonl for JSON Lines"))
	}
	return err
}

// addJSONDocument reads an object of keys and values, or an array of keys or records.
func (p *parser) addJSONDocument(document *jsonDocument) (err error) {
	switch document.PeekKind() {
	case '{':
		mapping := &mappingReader{parser: p}
		if err = document.scanCollection(func() error { return mapping.addMember(document) }); err == nil {
			err = mapping.checkShape()
		}
	case '[':
		err = document.scanCollection(func() error { return p.addJSONElement(document) })
	default:
		if _, _, err = document.readElement(); err == nil {
			err = document.locateError(errors.New("expected an object or an array"))
		}
	}
	return err
}

func (p *parser) addJSONElement(document *jsonDocument) error {
	if kind := document.PeekKind(); kind != '"' && kind != '0' {
		return p.addRecordElement(document)
	}
	key, line, err := document.readText()
	if err != nil {
		return err
	}
	return p.addEntry(Entry{Key: key, Value: p.getListValue()}, origin{line: line, kind: listEntry})
}
