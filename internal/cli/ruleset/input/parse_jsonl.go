package input

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

// recordDecoder decodes the JSON records of one file.
type recordDecoder struct {
	Options
	decoder jsontext.Decoder
	source  bytes.Buffer
	// roles is indexed by a member's name as written, with its quotes.
	roles map[string]role
}

// addDecodedRecord takes the results of decodeRecord.
func (p *parser) addDecodedRecord(fields *record, err error, line int) error {
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return textfile.Errorf(line, "record is incomplete; expected all of it on one line, as `jq -c` prints it")
	case err != nil:
		return &textfile.LineError{Line: line, Err: simplifyJSONError(err)}
	case foreignRoles[p.Format] != nil:
		return p.addForeignRecord(fields, line)
	}
	return p.addRecord(fields, origin{line: line, isFull: true})
}

func (d *recordDecoder) decodeRecord(fields *record, text []byte) error {
	d.source = *bytes.NewBuffer(text)
	decoder := &d.decoder
	decoder.Reset(&d.source)
	if opening, err := decoder.ReadToken(); err != nil || opening.Kind() != '{' {
		return fmt.Errorf(`%.100q is not a record such as {"key": "...", "value": "..."}; pass --format for another format`,
			text)
	}
	for decoder.PeekKind() != '}' {
		name, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		role, err := d.findMemberRole(name)
		if err != nil {
			return err
		}
		value, err := decoder.ReadValue()
		if err == nil && role != ignoredRole {
			err = fields.setMember(role, value)
		}
		if err != nil {
			return err
		}
	}
	if _, err := decoder.ReadToken(); err != nil || int(decoder.InputOffset()) == len(text) {
		return err
	}
	return errors.New("text follows the record; expected one record on each line, without a comma")
}

func (d *recordDecoder) findMemberRole(quotedName jsontext.Value) (role, error) {
	if cached, found := d.roles[string(quotedName)]; found {
		return cached, nil
	}
	name, err := decodeJSONValue(quotedName)
	if err != nil {
		return 0, err
	}
	found, isKnown := d.findRole(name)
	if !isKnown {
		return 0, d.describeUnknownMember(name)
	}
	if d.roles == nil {
		d.roles = map[string]role{}
	}
	d.roles[string(quotedName)] = found
	return found, nil
}

func (r *record) setMember(role role, value jsontext.Value) error {
	// Consul writes an empty value as null.
	if value.Kind() == 'n' && role != valueRole && role != namedValueRole {
		return nil
	}
	if r.has[role] {
		return errors.New("record has two members whose names differ only in case or punctuation")
	}
	text, err := decodeJSONValue(value)
	r.setField(role, text)
	r.isNested[role] = value.Kind() == '{' || value.Kind() == '['
	return err
}
