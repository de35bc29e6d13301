package input

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

// trimRecordLine returns the record of a line, or nothing if it has none.
func trimRecordLine(text []byte) []byte {
	text = bytes.TrimSpace(text)
	if len(text) == 0 || text[0] == '#' || bytes.HasPrefix(text, []byte("//")) {
		return nil
	}
	return text
}

// recordDecoder holds what the JSON records of one file share.
type recordDecoder struct {
	decoder jsontext.Decoder
	source  bytes.Buffer
	// roles is indexed by a member's name as written, with its quotes.
	roles map[string]role
	// isReadOnly makes a member that is not in roles fail with errUnknownMember.
	isReadOnly bool
}

func (p *parser) addJSONRecord(text []byte, line int) error {
	var fields record
	if err := p.decodeRecord(&fields, text); errors.Is(err, io.ErrUnexpectedEOF) {
		return textfile.Errorf(line, "record is incomplete; expected all of it on one line, as `jq -c` prints it")
	} else if err != nil {
		return &textfile.LineError{Line: line, Err: simplifyJSONError(err)}
	}
	return p.addDecodedRecord(&fields, line)
}

func (p *parser) addDecodedRecord(fields *record, line int) error {
	if foreignRoles[p.Format] != nil {
		return p.addForeignRecord(fields, line)
	}
	return p.addRecord(fields, origin{line: line, isFull: true})
}

func (p *parser) decodeRecord(fields *record, text []byte) error {
	p.records.source = *bytes.NewBuffer(text)
	decoder := &p.records.decoder
	decoder.Reset(&p.records.source)
	if opening, err := decoder.ReadToken(); err != nil || opening.Kind() != '{' {
		return fmt.Errorf(`%.100q is not a record such as {"key": "...", "value": "..."}; pass --format for another format`,
			text)
	}
	for decoder.PeekKind() != '}' {
		name, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		role, err := p.findMemberRole(name)
		if err != nil {
			return err
		}
		value, err := decoder.ReadValue()
		if err == nil && role != ignoredRole {
			err = p.setMember(fields, role, value)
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

func (p *parser) findMemberRole(quotedName jsontext.Value) (role, error) {
	if cached, found := p.records.roles[string(quotedName)]; found {
		return cached, nil
	}
	if p.records.isReadOnly {
		return 0, errUnknownMember
	}
	name, err := decodeJSONValue(quotedName)
	if err != nil {
		return 0, err
	}
	found, isKnown := p.findRole(name)
	if !isKnown {
		return 0, p.describeUnknownMember(name)
	}
	if p.records.roles == nil {
		p.records.roles = map[string]role{}
	}
	p.records.roles[string(quotedName)] = found
	return found, nil
}

func (p *parser) setMember(fields *record, role role, value jsontext.Value) error {
	// Consul writes an empty value as null.
	if value.Kind() == 'n' && role != valueRole && role != namedValueRole {
		return nil
	}
	if fields.has[role] {
		return errors.New("record has two members whose names differ only in case or punctuation")
	}
	text, err := decodeJSONValue(value)
	fields.setField(role, text)
	fields.isNested[role] = value.Kind() == '{' || value.Kind() == '['
	return err
}
