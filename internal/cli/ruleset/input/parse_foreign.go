package input

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

// foreignRoles overrides rolesByName for the exports of other stores. Consul's
// include the answer of its HTTP API.
var foreignRoles = map[Format]map[string]role{
	Consul: {
		"value": valueBase64Role, "flags": zeroRole,
		"createindex": ignoredRole, "modifyindex": ignoredRole, "lockindex": ignoredRole,
	},
	Etcdctl: {
		"key": keyBase64Role, "value": valueBase64Role, "lease": zeroRole,
		"createrevision": ignoredRole, "modrevision": ignoredRole, "version": ignoredRole,
	},
}

var errEtcdctlOutput = errors.New("this is the output of `etcdctl get -w json`, whose keys and values are in base64; " +
	"pass --format=etcdctl")

// describeUnknownMember names the format of another store's export if the member called name
// marks one, because ignoring that member would store base64.
func (o *Options) describeUnknownMember(name string) error {
	switch simple := simplifyName(name); {
	case foreignRoles[o.Format] != nil:
	case simple == "flags" || simple == "lockindex":
		return fmt.Errorf("%q marks an export of Consul, whose values are in base64; pass --format=consul", name)
	case simple == "createrevision" || simple == "kvs":
		return errEtcdctlOutput
	}
	return describeUnknownFields(name)
}

func (p *parser) addForeignRecord(fields *record, line int) error {
	if err := cmp.Or(fields.layoutErr, fields.invalidErr); err != nil {
		return &textfile.LineError{Line: line, Err: err}
	}
	if attribute := cmp.Or(fields.fields[zeroRole], "0"); attribute != "0" && p.Format == Consul {
		return textfile.Errorf(line, "key %.200q has flags %s, which cannot be stored; pass --ignore-column=flags",
			fields.fields[keyRole], attribute)
	} else if attribute != "0" {
		key, _, _ := fields.selectField("key", namedKeyRole, keyRole, keyBase64Role)
		return textfile.Errorf(line, "key %.200q has a lease, whose remaining time is not in the file; "+
			"pass --ignore-column=lease to store it, with --ttl if every key is to expire", key)
	}
	if fields.fields[valueBase64Role] == "" && strings.HasSuffix(fields.fields[keyRole], "/") {
		p.addNotice(line, "%.200q is a Consul folder, and is left out", fields.fields[keyRole])
		return nil
	}
	if !fields.has[valueBase64Role] && p.Format == Etcdctl {
		p.addNotice(line, "a key has an empty value, as every key does in an export with --keys-only")
	}
	fields.has[valueBase64Role] = true // Both stores omit an empty value.
	return p.addRecord(fields, origin{line: line, isFull: true})
}

// parseForeignExport reads one or more outputs of `consul kv export` or of
// `etcdctl get -w json`.
func (p *parser) parseForeignExport(input io.Reader) error {
	text, err := textfile.ReadAll(input, maxDocumentSize)
	document := newJSONDocument(text, 1)
	for err == nil && !document.isAtEnd() {
		switch kind := document.PeekKind(); {
		case kind == '[':
			err = document.scanCollection(func() error { return p.addRecordElement(document) })
		case kind == '{' && p.Format == Etcdctl:
			err = document.scanCollection(func() error { return p.addEtcdctlMember(document) })
		case p.Format == Etcdctl:
			err = document.locateError(errors.New("expected the output of `etcdctl get --prefix PREFIX -w json`; " +
				"without -w json, it does not show where a value ends"))
		default:
			err = document.locateError(errors.New("expected the JSON array that `consul kv export` prints"))
		}
	}
	return err
}

func (p *parser) addRecordElement(document *jsonDocument) error {
	element, line, err := document.readElement()
	if err != nil {
		return err
	}
	var fields record
	return p.addDecodedRecord(&fields, p.records.decodeRecord(&fields, element), line)
}

func (p *parser) addEtcdctlMember(document *jsonDocument) error {
	name, line, err := document.readText()
	if err != nil {
		return err
	}
	if name == "kvs" && document.PeekKind() == '[' {
		return document.scanCollection(func() error { return p.addRecordElement(document) })
	}
	value, _, err := document.readElement()
	switch {
	case err != nil:
	case name == "more" && value.Kind() == 't':
		err = textfile.Errorf(line, "the output is incomplete; run `etcdctl get` without --limit")
	case name != "header" && name != "count" && name != "more":
		err = &textfile.LineError{
			Line: line, Err: fmt.Errorf("member %.100q is not in the output of `etcdctl get`", name),
		}
	}
	return err
}
