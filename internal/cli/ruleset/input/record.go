package input

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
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
	// cidrRole is the key of a record that has no other, as in Spamhaus's lists.
	cidrRole
	// zeroRole is an attribute of Consul or etcd that a key can do without only if it is 0.
	zeroRole
	roleCount
)

var (
	// rolesByName is indexed by the result of simplifyName. The ignored names are
	// those that `epilog list --json` and `epilog get --json` print.
	rolesByName = map[string]role{
		"key": keyRole, "keybase64": keyBase64Role, "value": valueRole, "valuebase64": valueBase64Role,
		"ttl": ttlRole, "expiresat": expiresAtRole, "exactkey": exactRole, "cidr": cidrRole,
		"": ignoredRole, "modindex": ignoredRole, "index": ignoredRole, "stalenessms": ignoredRole,
	}
	expiryNamePattern = regexp.MustCompile(
		`^ttl|ttl$|expir|timetolive|until$|^(validto|notafter|end(date|time)|lease|timeout|duration|lifetime)$`)
	networkPartPattern = regexp.MustCompile(
		`^((end|last|to)(ip|address)|(ip|range|address)(end|to)|end|(net|subnet)?mask|prefixlen(gth)?)$`)
	stateNamePattern = regexp.MustCompile(`^(is)?((en|dis)abled?|(in)?active|deleted?|removed?|op|operation|action)$`)
)

// simplifyName makes "Expires At", "expires_at" and "expiresAt" equal.
func simplifyName(name string) string {
	return strings.ReplaceAll(textfile.NormalizeColumn(name), "_", "")
}

// findRole returns the role of the column or member called name. It refuses one
// that would change what its entries do, and gives notice of any other unknown one.
func (p *parser) findRole(name string, line int) (role, error) {
	simple := simplifyName(name)
	isSelected := func(column string) bool { return column != "" && simplifyName(column) == simple }
	known, isKnown := rolesByName[simple]
	foreign, isForeign := foreignRoles[p.Format][simple]
	switch {
	case isSelected(p.KeyColumn) && known != keyRole:
		return namedKeyRole, nil
	case isSelected(p.ValueColumn) && known != valueRole:
		return namedValueRole, nil
	case slices.ContainsFunc(p.IgnoredColumns, isSelected):
		return ignoredRole, nil
	case isForeign:
		return foreign, nil
	case isKnown:
		return known, nil
	case expiryNamePattern.MatchString(simple):
		return 0, fmt.Errorf(`%q looks like an expiry; rename it to "ttl" or "expires_at", `+
			"or pass --ignore-column=%[1]q to store the keys without it", name)
	case networkPartPattern.MatchString(simple):
		return 0, fmt.Errorf("%q looks like part of a network; join it to the key as FIRST-LAST or ADDRESS/MASK, "+
			"or pass --ignore-column=%[1]q", name)
	case stateNamePattern.MatchString(simple):
		return 0, fmt.Errorf("%q may say that an entry does not apply; remove such entries and pass "+
			"--ignore-column=%[1]q, or store it with --value-column=%[1]q", name)
	}
	p.noteIgnoredColumn(name, line)
	return ignoredRole, nil
}

// noteIgnoredColumn names each of the first few ignored columns in its own notice.
func (p *parser) noteIgnoredColumn(name string, line int) {
	const maxNoticeCount = 20
	format := strings.ReplaceAll(fmt.Sprintf("%.100q is neither the key nor the value, and is left out", name), "%",
		"%%")
	if p.notices.byFormat[format] != nil {
		return
	}
	if len(p.notices.ordered) >= maxNoticeCount {
		format = "a column or member is left out"
	}
	p.addNotice(line, format, []any{}...)
}

// record is a CSV row or a JSON record, indexed by role.
type record struct {
	fields [roleCount]string
	has    [roleCount]bool
	// isNested is set for a field that is the JSON text of an object or array.
	isNested [roleCount]bool
}

func (r *record) setField(role role, text string) { r.fields[role], r.has[role] = text, true }

// selectField returns the text of whichever of the roles r has. named takes priority.
func (r *record) selectField(name string, named, plain, encoded role) (text string, selected role, err error) {
	switch {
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
	if keySource == ignoredRole && r.has[cidrRole] {
		key, keySource = r.fields[cidrRole], cidrRole
	} else if r.has[cidrRole] {
		p.noteIgnoredColumn("cidr", from.line)
	}
	switch {
	case keySource == ignoredRole:
		keyErr = cmp.Or(keyErr, fmt.Errorf("record has no %q; pass --key-column with the member that holds the key, "+
			"or --flatten to make each member a key", cmp.Or(p.KeyColumn, "key")))
	case r.isNested[keySource]:
		keyErr = fmt.Errorf("key is %.100s, expected a string", key)
	case valueSource == ignoredRole:
		value, from.kind = p.getListValue(), listEntry
		valueErr = cmp.Or(valueErr, p.checkListValue(keySource == cidrRole || p.KeyColumn == "cidr"))
	}
	if err := cmp.Or(keyErr, valueErr, expiryErr); err != nil {
		return &textfile.LineError{Line: from.line, Err: err}
	}
	if keySource == namedKeyRole || keySource == cidrRole {
		from.isFull = false
	}
	if keySource == keyBase64Role && foreignRoles[p.Format] == nil || r.fields[exactRole] == "true" {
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
func (p *parser) checkListValue(isNetworkList bool) error {
	if p.ValueColumn == "" && (p.ListValue != nil || isNetworkList) {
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
