package input

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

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
	// namedKeyRole and namedValueRole are Options.KeyColumn and Options.ValueColumn.
	namedKeyRole
	namedValueRole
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
	"description": ignoredRole, "modindex": ignoredRole, "index": ignoredRole, "stalenessms": ignoredRole,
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
	case slices.ContainsFunc(o.IgnoredColumns, isSelected):
		return ignoredRole, true
	}
	return found, isKnown
}

// describeUnknownFields refuses columns or members without a role, since any of them may
// hold an expiry, part of the key, or an action that reverses the entry.
func describeUnknownFields(names ...string) error {
	return fmt.Errorf(`unknown field %.200q; rename it to "key", "value", "ttl", "expires_at" or "comment", or select `+
		"it with --key-column or --value-column. If every entry applies whatever the field holds, name it in "+
		"--ignore-column", strings.Join(names, ","))
}

// record is a CSV row or a JSON record, indexed by role.
type record struct {
	fields [roleCount]string
	has    [roleCount]bool
	// isNested is set for a field that is the JSON text of an object or array.
	isNested [roleCount]bool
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
	key, keySource, keyErr := r.selectField("key", namedKeyRole, keyRole, keyBase64Role)
	value, valueSource, valueErr := r.selectField("value", namedValueRole, valueRole, valueBase64Role)
	ttl, expiresAt, expiryErr := parseExpiry(r.fields[ttlRole], r.fields[expiresAtRole])
	switch {
	case keySource == ignoredRole:
		keyErr = cmp.Or(keyErr, fmt.Errorf("record has no %q; pass --key-column with the member that holds the key, "+
			"or --flatten to make each member a key", cmp.Or(p.KeyColumn, "key")))
	case r.isNested[keySource]:
		keyErr = fmt.Errorf("key is %.100s, expected a string", key)
	case valueSource == ignoredRole:
		value, from.kind = p.getListValue(), listEntry
		valueErr = cmp.Or(valueErr, p.checkListValue())
	}
	if err := cmp.Or(keyErr, valueErr, expiryErr); err != nil {
		return &textfile.LineError{Line: from.line, Err: err}
	}
	if keySource == namedKeyRole {
		from.isFull = false
	}
	if keySource == keyBase64Role && foreignRoles[p.Format] == nil || strings.EqualFold(r.fields[exactRole], "true") {
		from.kind, from.isUnescaped = exactKey, false
	}
	entry := Entry{Key: key, Value: value, TTL: ttl, ExpiresAt: expiresAt}
	if p.Flatten && r.isNested[valueSource] {
		return p.flattenJSON(newJSONDocument([]byte(value), from.line), entry, from)
	}
	return p.addEntry(entry, from)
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
