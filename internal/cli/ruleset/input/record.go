package input

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/cli/textfile"
)

// role is the meaning of a CSV column, or of a member of a JSON record.
type role uint8

const (
	ignoredRole role = iota
	keyRole
	keyBase64Role
	valueRole
	valueBase64Role
	ttlRole
	expiresAtRole
	exactRole
	// namedKeyRole, namedValueRole and lastAddressRole are Options.KeyColumn, ValueColumn and LastColumn.
	namedKeyRole
	namedValueRole
	lastAddressRole
	// droppedRole is a field that Options.IgnoredColumns names, or that has no role.
	droppedRole
	// zeroRole is an attribute of Consul or etcd that a key can do without only if it is 0.
	zeroRole
	roleCount
)

// rolesByName is indexed by the result of simplifyName. The ignored names are remarks,
// and those that `epilog list --json` and `epilog get --json` print.
var rolesByName = map[string]role{
	"key": keyRole, "keybase64": keyBase64Role, "value": valueRole, "valuebase64": valueBase64Role,
	"ttl": ttlRole, "expiresat": expiresAtRole, "exactkey": exactRole,
	"comment": ignoredRole, "comments": ignoredRole, "note": ignoredRole, "notes": ignoredRole,
	"remark": ignoredRole, "remarks": ignoredRole, "description": ignoredRole,
	"modindex": ignoredRole, "index": ignoredRole, "stalenessms": ignoredRole,
}

// simplifyName makes "Expires At", "expires_at" and "expiresAt" equal.
func simplifyName(name string) string {
	return strings.ReplaceAll(textfile.NormalizeColumn(name), "_", "")
}

// findRole returns the role of the column or member called name.
func (o *Options) findRole(name string) (found role, isKnown bool) {
	simple := simplifyName(name)
	isSelected := func(column string) bool { return column != "" && simplifyName(column) == simple }
	if found, isKnown = foreignRoles[o.Format][simple]; !isKnown {
		found, isKnown = rolesByName[simple]
	}
	switch {
	case isSelected(o.KeyColumn) && simple != "key":
		return namedKeyRole, true
	case isSelected(o.ValueColumn) && simple != "value":
		return namedValueRole, true
	case isSelected(o.LastColumn) && simple != "key":
		return lastAddressRole, true
	case o.isIgnored(name):
		return droppedRole, true
	case !isKnown:
		return droppedRole, false
	}
	return found, true
}

func (o *Options) isIgnored(name string) bool {
	return slices.ContainsFunc(o.IgnoredColumns, func(ignored string) bool {
		return simplifyName(ignored) == simplifyName(name)
	})
}

// describeUnknownFields refuses columns or members without a role, since any of them may
// hold an expiry, part of the key, or an action that reverses the entry.
func describeUnknownFields(names ...string) error {
	return fmt.Errorf(`unknown field %.200q; rename it to "key", "value", "ttl", "expires_at" or "comment", or select `+
		"it with --key-column, --value-column or, for the last address of a range, --last-column. If every entry "+
		"applies whatever the field holds, name it in --ignore-column", strings.Join(names, ","))
}

// record is a CSV row or a JSON record, indexed by role.
type record struct {
	fields [roleCount]string
	has    [roleCount]bool
	// isNested is set for a field that is the JSON text of an object or array.
	isNested [roleCount]bool
	// droppedAddresses holds the fields of droppedRole that are addresses.
	droppedAddresses []namedText
	// layoutErr is a fault that other records of the file are likely to share, such as an unknown field.
	// Unlike invalidErr, which is a fault of one field's content, SkipInvalid does not skip it.
	layoutErr, invalidErr error
}

type namedText struct{ name, text string }

func (r *record) hasKey() bool { return r.has[keyRole] || r.has[keyBase64Role] || r.has[namedKeyRole] }

func (r *record) hasValue() bool {
	return r.has[valueRole] || r.has[valueBase64Role] || r.has[namedValueRole]
}

// dropField leaves out a field. It keeps an address, which may be the last of a range.
func (r *record) dropField(name, text string) {
	if strings.ContainsAny(text, ".:") && notation.ParseAddress(text).IsValid() {
		r.droppedAddresses = append(r.droppedAddresses, namedText{name, text})
	}
}

func (r *record) setField(role role, text string) { r.fields[role], r.has[role] = text, true }

// selectField returns the text of whichever of the roles r has.
func (r *record) selectField(name string, named, plain, encoded role) (text string, selected role, err error) {
	switch {
	case r.has[named] && (r.has[plain] || r.has[encoded]):
		return "", 0, fmt.Errorf("record has both a %s and the field of --%[1]s-column; name one in --ignore-column",
			name)
	case r.has[named]:
		return r.fields[named], named, nil
	case r.has[plain] && r.has[encoded]:
		return "", 0, fmt.Errorf(`record has both %q and "%[1]s_base64"`, name)
	case r.has[plain]:
		return r.fields[plain], plain, nil
	case r.has[encoded]:
		decoded, err := base64.StdEncoding.DecodeString(r.fields[encoded])
		if err != nil {
			err = fmt.Errorf("%s %.100q is not valid base64", name, r.fields[encoded])
		}
		return string(decoded), encoded, err
	}
	return "", ignoredRole, nil
}

// addRecord adds the entries of r. from.isFull applies to a key called "key".
func (p *parser) addRecord(r *record, from origin) error {
	if !r.hasKey() {
		return p.refuseKeylessRecord(r, from.line)
	}
	p.hasKeyedRecord = true
	key, keySource, keyErr := r.selectField("key", namedKeyRole, keyRole, keyBase64Role)
	value, valueSource, valueErr := r.selectField("value", namedValueRole, valueRole, valueBase64Role)
	ttl, expiresAt, expiryErr := parseExpiry(r.fields[ttlRole], r.fields[expiresAtRole])
	switch {
	case r.isNested[keySource]:
		keyErr = fmt.Errorf("key is %.100s, expected a string", key)
	case valueSource == ignoredRole:
		value, from.kind = p.getListValue(), listEntry
		if valueErr == nil && r.invalidErr == nil {
			r.layoutErr = cmp.Or(r.layoutErr, p.checkListValue())
		}
	}
	for _, dropped := range r.droppedAddresses {
		r.layoutErr = cmp.Or(p.checkDroppedAddress(key, dropped.name, dropped.text), r.layoutErr)
	}
	if r.layoutErr != nil {
		return &textfile.LineError{Line: from.line, Err: r.layoutErr}
	}
	if err := cmp.Or(r.invalidErr, keyErr, valueErr, expiryErr); err != nil {
		return p.refuseLine(from.line, err)
	}
	p.markSelectedFields(r)
	if keySource == namedKeyRole {
		from.isFull = false
	}
	if keySource == keyBase64Role && foreignRoles[p.Format] == nil || strings.EqualFold(r.fields[exactRole], "true") {
		from.kind, from.isUnescaped = exactKey, false
	}
	entry := Entry{Key: key, Value: value, TTL: ttl, ExpiresAt: expiresAt}
	if p.LastColumn != "" && (r.has[lastAddressRole] || p.isKeyColumnLast()) {
		return p.addRange(entry, r.fields[lastAddressRole], from)
	}
	if p.Flatten && r.isNested[valueSource] {
		return p.flattenJSON(newJSONDocument([]byte(value), from.line), entry, from)
	}
	return p.addEntry(entry, from)
}

// markSelectedFields marks each option whose field r has. A field called "key" or "value" needs none.
func (p *parser) markSelectedFields(r *record) {
	if r.has[namedKeyRole] || strings.EqualFold(p.KeyColumn, "key") {
		p.markApplied(keyColumnFlag)
	}
	if r.has[namedValueRole] || strings.EqualFold(p.ValueColumn, "value") {
		p.markApplied(valueColumnFlag)
	}
	if r.has[lastAddressRole] || p.LastColumn != "" && p.isKeyColumnLast() {
		p.markApplied(lastColumnFlag)
	}
}

// isKeyColumnLast reports whether the user has declared that each range ends at its key.
func (o *Options) isKeyColumnLast() bool {
	return simplifyName(o.LastColumn) == simplifyName(cmp.Or(o.KeyColumn, "key"))
}

// refuseKeylessRecord refuses a record that is no entry, such as the metadata that ends a feed. SkipInvalid
// leaves it out only beside records with keys: if the feed renames the field, no block may be lifted.
func (p *parser) refuseKeylessRecord(r *record, line int) error {
	name := cmp.Or(p.KeyColumn, "key")
	err := cmp.Or(r.layoutErr, fmt.Errorf("record has no %q; pass --key-column with the member that holds the key, "+
		"or --flatten to make each member a key", name))
	if p.hasKeyedRecord || p.KeyColumn != "" {
		err = fmt.Errorf("record has no %q; --skip-invalid leaves out such records, if others have it", name)
	}
	p.keylessErr = cmp.Or(p.keylessErr, error(&textfile.LineError{Line: line, Err: err}))
	return p.refuseLine(line, err)
}

// checkListValue decides whether a record without a value may get the list value.
// A table of routes that has lost a column must not set every route to 1.
func (p *parser) checkListValue() error {
	if p.ValueColumn == "" && p.ListValue != nil {
		return nil
	}
	return fmt.Errorf("%q is missing; pass --value-column with the name of the values, "+
		"or --value=1 to give every key that value", cmp.Or(p.ValueColumn, "value"))
}

// parseDeadline reads RFC 3339, also with the space and the zones that databases print.
func parseDeadline(text string) (deadline time.Time, err error) {
	text = strings.Replace(text, " ", "T", 1)
	for _, zone := range []string{"Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " UTC"} {
		if deadline, err = time.Parse("2006-01-02T15:04:05"+zone, text); err == nil {
			break
		}
	}
	return deadline, err
}

func parseExpiry(ttlText, deadlineText string) (ttl time.Duration, expiresAt int64, err error) {
	if deadlineText != "" {
		deadline, err := parseDeadline(deadlineText)
		if err != nil {
			return 0, 0, fmt.Errorf(`expires_at is %.100q, expected a time and its zone, as in "2030-01-02T15:04:05Z"`,
				deadlineText)
		}
		if !deadline.IsZero() {
			expiresAt = deadline.UnixNano()
			if expiresAt <= 0 || !time.Unix(0, expiresAt).Equal(deadline) {
				return 0, 0, fmt.Errorf("expires_at %s is out of range; leave it empty for a permanent key",
					deadlineText)
			}
		}
	}
	if ttlText == "" {
		return 0, expiresAt, nil
	}
	if expiresAt != 0 {
		return 0, 0, errors.New(`record has both "ttl" and "expires_at"`)
	}
	if ttl, err = time.ParseDuration(ttlText); err != nil || ttl <= 0 {
		return 0, 0, fmt.Errorf(`ttl is %.100q, expected a positive duration with a unit, such as "30s" or "168h"`,
			ttlText)
	}
	return ttl, 0, nil
}
