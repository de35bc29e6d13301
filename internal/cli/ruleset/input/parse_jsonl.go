package input

import (
	"bytes"
	"cmp"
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
	// members is indexed by a member's name as written, with its quotes.
	members map[string]member
}

// member is what is known about every member with one name.
type member struct {
	name string
	role role
	// unknownErr is set if the member has no role, and is not to be ignored.
	unknownErr error
}

// addDecodedRecord takes the results of decodeRecord.
func (p *parser) addDecodedRecord(fields *record, err error, line int) error {
	p.markApplied(ignoreColumnFlag) // A member may be absent from all of today's records.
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
		found, err := d.findMember(name)
		if err != nil {
			return err
		}
		value, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		fields.setMember(found, value)
	}
	if _, err := decoder.ReadToken(); err != nil || int(decoder.InputOffset()) == len(text) {
		return err
	}
	return errors.New("text follows the record; expected one record on each line, without a comma")
}

func (d *recordDecoder) findMember(quotedName jsontext.Value) (member, error) {
	if cached, found := d.members[string(quotedName)]; found {
		return cached, nil
	}
	name, err := decodeJSONValue(quotedName)
	if err != nil {
		return member{}, err
	}
	found, isKnown := d.findRole(name)
	result := member{name: name, role: found}
	if !isKnown {
		result.unknownErr = d.describeUnknownMember(name)
	}
	if d.members == nil {
		d.members = map[string]member{}
	}
	d.members[string(quotedName)] = result
	return result, nil
}

func (r *record) setMember(found member, value jsontext.Value) {
	switch role := found.role; {
	case role == droppedRole:
		r.layoutErr = cmp.Or(r.layoutErr, found.unknownErr)
		if value.Kind() == '"' {
			r.dropField(found.name, string(value[1:len(value)-1]))
		}
	case role == ignoredRole:
	case value.Kind() == 'n' && role != valueRole && role != namedValueRole: // Consul writes an empty value as null.
	case r.has[role]:
		r.layoutErr = errors.New("record has two members whose names differ only in case or punctuation")
	default:
		text, err := decodeJSONValue(value)
		r.setField(role, text)
		r.isNested[role] = value.Kind() == '{' || value.Kind() == '['
		r.invalidErr = cmp.Or(r.invalidErr, simplifyJSONError(err))
	}
}
