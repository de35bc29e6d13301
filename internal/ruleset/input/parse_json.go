package input

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/textfile"
)

// maxDocumentSize bounds a JSON or YAML file, which is parsed in memory. It
// leaves room for the syntax around the largest transaction.
const maxDocumentSize = 2 * kv.MaxTransactionSize

// record is one line of JSON Lines. Other members, such as the mod_index that
// `list --json` prints, are ignored.
type record struct {
	Key         *string        `json:"key"`
	KeyBase64   []byte         `json:"key_base64"`
	Value       jsontext.Value `json:"value"`
	ValueBase64 []byte         `json:"value_base64"`
	TTL         string         `json:"ttl"`
	ExpiresAt   time.Time      `json:"expires_at"`
}

func (p *parser) parseJSONLines(input io.Reader) error {
	return textfile.ScanLines(input, func(line int, text []byte) error {
		text = bytes.TrimSpace(text)
		if len(text) == 0 || text[0] == '#' || bytes.HasPrefix(text, []byte("//")) {
			return nil
		}
		return p.addRecord(text, line)
	})
}

func (p *parser) addRecord(text []byte, line int) error {
	entry, err := decodeRecord(text)
	if err != nil {
		return &textfile.LineError{Line: line, Err: err}
	}
	return p.addEntry(entry, line, FullKeys)
}

func decodeRecord(text []byte) (entry Entry, err error) {
	var fields record
	if err := json.Unmarshal(text, &fields); err != nil {
		return entry, fmt.Errorf(`expected {"key": "...", "value": "..."}: %w`, simplifyJSONError(err))
	}
	switch {
	case (fields.Key == nil) == (fields.KeyBase64 == nil):
		return entry, errors.New(`record needs exactly one of "key" and "key_base64"`)
	case (fields.Value == nil) == (fields.ValueBase64 == nil):
		return entry, errors.New(`record needs exactly one of "value" and "value_base64"`)
	}
	entry = Entry{Key: string(fields.KeyBase64), Value: string(fields.ValueBase64)}
	if fields.Key != nil {
		entry.Key = *fields.Key
	}
	if fields.Value != nil {
		if entry.Value, err = decodeJSONValue(fields.Value); err != nil {
			return entry, err
		}
	}
	entry.TTL, entry.ExpiresAt, err = fields.decodeExpiry()
	return entry, err
}

func (r *record) decodeExpiry() (ttl time.Duration, expiresAt int64, err error) {
	switch {
	case r.TTL != "" && !r.ExpiresAt.IsZero():
		return 0, 0, errors.New(`record has both "ttl" and "expires_at"`)
	case r.TTL != "":
		if ttl, err = time.ParseDuration(r.TTL); err != nil || ttl <= 0 {
			return 0, 0, fmt.Errorf(`ttl is %q, expected a positive duration such as "30s"`, r.TTL)
		}
	case !r.ExpiresAt.IsZero():
		if expiresAt = r.ExpiresAt.UnixNano(); expiresAt <= 0 || !time.Unix(0, expiresAt).Equal(r.ExpiresAt) {
			return 0, 0, fmt.Errorf("expires_at %s is out of range", r.ExpiresAt.Format(time.RFC3339))
		}
	}
	return ttl, expiresAt, nil
}

// decodeJSONValue returns the content of a string, or any other value as
// compact JSON with its numbers as written. It may modify value.
func decodeJSONValue(value jsontext.Value) (string, error) {
	switch value.Kind() {
	case 'n':
		return "", errors.New(`value is null; write "" for an empty value`)
	case '"':
		text, err := jsontext.AppendUnquote(nil, value)
		return string(text), err
	default:
		err := value.Compact()
		return string(value), err
	}
}

// simplifyJSONError removes Go type names and byte offsets from err.
func simplifyJSONError(err error) error {
	if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if errors.Is(err, jsontext.ErrDuplicateName) {
			return fmt.Errorf("duplicate key %q", syntactic.JSONPointer.LastToken())
		}
		if text := syntactic.Err.Error(); strings.Contains(text, "character '/'") || strings.Contains(text, "character ','") {
			return fmt.Errorf("%w (JSON allows neither comments nor trailing commas)", syntactic.Err)
		}
		return syntactic.Err
	}
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		if semantic.JSONPointer == "" {
			return errors.New("record is not an object")
		}
		return fmt.Errorf("member %q has an invalid type or format", semantic.JSONPointer.LastToken())
	}
	return err
}

// jsonDocument decodes one JSON text and tracks line numbers.
type jsonDocument struct {
	*jsontext.Decoder
	text []byte
	// newlineCount is the number of newlines in text[:offset].
	offset, newlineCount int
}

// findLine returns the line at offset. Offsets must not decrease.
func (d *jsonDocument) findLine(offset int64) int {
	end := max(d.offset, min(int(offset), len(d.text)))
	d.newlineCount += bytes.Count(d.text[d.offset:end], []byte("\n"))
	d.offset = end
	return d.newlineCount + 1
}

func (d *jsonDocument) locateError(err error) error {
	offset := d.InputOffset()
	if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		offset = syntactic.ByteOffset
	}
	return &textfile.LineError{Line: d.findLine(offset), Err: simplifyJSONError(err)}
}

// readElement returns a copy of the next value or member name, and its line.
func (d *jsonDocument) readElement() (jsontext.Value, int, error) {
	value, err := d.ReadValue()
	if err != nil {
		return nil, 0, d.locateError(err)
	}
	return value.Clone(), d.findLine(d.InputOffset() - int64(len(value))), nil
}

// parseJSON reads an object of keys and values, or an array of keys or records.
func (p *parser) parseJSON(input io.Reader) error {
	text, err := textfile.ReadAll(input, maxDocumentSize)
	if err != nil {
		return err
	}
	document := &jsonDocument{Decoder: jsontext.NewDecoder(bytes.NewReader(text)), text: text}
	opening, err := document.ReadToken()
	if err != nil {
		return document.locateError(err)
	}
	addNext, closing := p.addJSONMember, jsontext.Kind('}')
	if opening.Kind() == '[' {
		addNext, closing = p.addJSONElement, ']'
	} else if opening.Kind() != '{' {
		return document.locateError(errors.New("expected an object or an array"))
	}
	for document.PeekKind() != closing {
		if err := addNext(document); err != nil {
			return err
		}
	}
	if _, err := document.ReadToken(); err != nil {
		return document.locateError(err)
	}
	if _, err := document.ReadToken(); !errors.Is(err, io.EOF) {
		return document.locateError(errors.New("text follows the JSON document; pass --format=jsonl for JSON Lines"))
	}
	return nil
}

func (p *parser) addJSONMember(document *jsonDocument) error {
	name, line, err := document.readElement()
	if err != nil {
		return err
	}
	element, _, err := document.readElement()
	if err != nil {
		return err
	}
	key, keyErr := decodeJSONValue(name)
	value, valueErr := decodeJSONValue(element)
	if err := errors.Join(keyErr, valueErr); err != nil {
		return &textfile.LineError{Line: line, Err: err}
	}
	return p.addEntry(Entry{Key: key, Value: value}, line, RelativeKeys)
}

func (p *parser) addJSONElement(document *jsonDocument) error {
	element, line, err := document.readElement()
	if err != nil {
		return err
	}
	if element.Kind() != '"' && element.Kind() != '0' {
		return p.addRecord(element, line)
	}
	key, err := decodeJSONValue(element)
	if err != nil {
		return &textfile.LineError{Line: line, Err: err}
	}
	return p.addEntry(Entry{Key: key, Value: p.getListValue()}, line, RelativeKeys)
}
