package input

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"
	"unicode"

	"github.com/hulvane/epilog/internal/textfile"
)

// parseCSV reads a table with a key column and a value column. Spaces around a
// field are not part of it.
func (p *parser) parseCSV(input io.Reader) error {
	keyName, valueName := cmp.Or(p.KeyColumn, "key"), cmp.Or(p.ValueColumn, "value")
	table, err := textfile.OpenTable(input, keyName)
	if errors.Is(err, textfile.ErrNoHeader) {
		return fmt.Errorf(`%w; add the line "key,value", or pass --key-column and --value-column`, err)
	} else if err != nil {
		return err
	}
	keyColumn, valueColumn := table.FindColumn(keyName), table.FindColumn(valueName)
	if valueColumn < 0 && (p.ListValue == nil || p.ValueColumn != "") {
		return fmt.Errorf("header %q has no column %q; pass --value-column, or --value to give every key the same value", table.Columns(), valueName)
	}
	ttlColumn := table.FindColumn("ttl")
	if ttlColumn == keyColumn || ttlColumn == valueColumn {
		ttlColumn = -1
	}
	return table.ScanRows(func(row textfile.Row) error {
		entry := Entry{Key: strings.TrimSpace(row.Field(keyColumn)), Value: p.getListValue()}
		if valueColumn >= 0 {
			entry.Value = strings.TrimSpace(row.Field(valueColumn))
		}
		expiry := record{TTL: strings.TrimSpace(row.Field(ttlColumn))}
		if entry.TTL, _, err = expiry.decodeExpiry(); err != nil {
			return &textfile.LineError{Line: row.Line, Err: err}
		}
		return p.addTypedEntry(entry, row.Line)
	})
}

// parseList reads one key per line, or the lines of a hosts file.
func (p *parser) parseList(input io.Reader) error {
	return textfile.ScanLines(input, func(line int, text []byte) error {
		keys, err := splitListLine(string(text))
		if err != nil {
			return &textfile.LineError{Line: line, Err: err}
		}
		for _, key := range keys {
			if err := p.addTypedEntry(Entry{Key: key, Value: p.getListValue()}, line); err != nil {
				return err
			}
		}
		return nil
	})
}

// addTypedEntry adds an entry of a format without escapes. An invisible
// character in such a key was pasted by accident, and no lookup would match it.
func (p *parser) addTypedEntry(entry Entry, line int) error {
	isInvisible := func(r rune) bool { return unicode.IsControl(r) || r == '\u200b' || r == '\ufeff' }
	if strings.ContainsFunc(entry.Key, isInvisible) {
		return textfile.Errorf(line, "key %.200q contains an invisible character", entry.Key)
	}
	return p.addEntry(entry, line, RelativeKeys)
}

func splitListLine(text string) ([]string, error) {
	// Concatenating files leaves their byte-order marks at the start of lines.
	fields := strings.Fields(strings.TrimPrefix(text, "\ufeff"))
	if index := slices.IndexFunc(fields, startsComment); index >= 0 {
		fields = fields[:index]
	}
	if len(fields) == 0 || fields[0][0] == '!' {
		return nil, nil
	}
	if len(fields) > 1 {
		address, err := netip.ParseAddr(fields[0])
		fields = slices.DeleteFunc(fields[1:], isLocalHostname)
		if err != nil || len(fields) > 0 && !address.IsUnspecified() && !address.IsLoopback() {
			return nil, fmt.Errorf(`%.200q has several words; expected one entry or "0.0.0.0 HOSTNAME", and # before a comment`, text)
		}
	}
	for _, field := range fields {
		if index := strings.IndexAny(field, `,;"<#`); index >= 0 {
			return nil, fmt.Errorf("entry %.200q contains %q; put a space before a comment, or pass --format if the file is not a plain list", field, field[index])
		}
	}
	return fields, nil
}

func startsComment(field string) bool {
	return field[0] == '#' || field[0] == ';' || strings.HasPrefix(field, "//")
}

// isLocalHostname reports whether name belongs to the preamble of a hosts file.
func isLocalHostname(name string) bool {
	switch name {
	case "localhost", "localhost.localdomain", "local", "broadcasthost", "0.0.0.0":
		return true
	}
	return strings.HasPrefix(name, "ip6-") && !strings.Contains(name, ".")
}
