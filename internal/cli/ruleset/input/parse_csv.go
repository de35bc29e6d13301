package input

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

var (
	cellErrorPattern = regexp.MustCompile(`^#(N/A|(REF|VALUE|DIV/0|NULL|NUM|SPILL|ERROR)!|NAME\?|#{3,})$`)
	// roundedNumberPattern matches what a spreadsheet makes of a long number.
	roundedNumberPattern = regexp.MustCompile(`^\d[.,]\d+E\+\d\d$`)
)

// parseCSV reads a table in which each row is a record.
func (p *parser) parseCSV(input io.Reader) error {
	table, err := p.openTable(input)
	if err != nil {
		return err
	}
	roles, err := p.findColumnRoles(table)
	if err != nil {
		return err
	}
	if err := p.checkTitles(table); err != nil {
		return err
	}
	table.VisitComment = p.checkComment
	return table.ScanRows(func(row textfile.Row) error {
		var fields record
		for column, role := range roles {
			if role == ignoredRole {
				continue
			}
			text, err := p.readCell(row, column, role)
			if err != nil {
				return p.refuseLine(row.Line, err)
			}
			fields.setField(role, text)
		}
		return p.addRecord(&fields, origin{line: row.Line, isUnescaped: true})
	})
}

func (p *parser) openTable(input io.Reader) (*textfile.Table, error) {
	if p.NoHeader {
		table, err := textfile.OpenTableWithoutHeader(input)
		p.KeyColumn = cmp.Or(p.KeyColumn, "1")
		if p.ValueColumn == "" && p.ListValue == nil && p.KeyColumn == "1" {
			p.ValueColumn = "2"
		}
		return table, err
	}
	table, err := textfile.OpenTable(input, cmp.Or(p.KeyColumn, "key"), cmp.Or(p.KeyColumn, "key_base64"))
	if errors.Is(err, textfile.ErrNoHeader) {
		err = fmt.Errorf("line 1: %w; pass --no-header if the first row is data, "+
			"or --key-column and --value-column with the names in the header", err)
	}
	return table, err
}

// findColumnRoles returns the role of each column.
func (p *parser) findColumnRoles(table *textfile.Table) ([]role, error) {
	roles := make([]role, len(table.Columns()))
	hasRole := func(expected ...role) bool {
		return slices.ContainsFunc(roles, func(actual role) bool { return slices.Contains(expected, actual) })
	}
	for column, name := range table.Columns() {
		found, err := p.findRole(name, table.HeaderLine)
		if err == nil && found != ignoredRole && hasRole(found) {
			err = fmt.Errorf("column %q appears twice", name)
		}
		if err != nil {
			return nil, &textfile.LineError{Line: table.HeaderLine, Err: err}
		}
		roles[column] = found
	}
	for named, plain := range map[role]role{namedKeyRole: keyRole, namedValueRole: valueRole} {
		if column := slices.Index(roles, plain); column >= 0 && hasRole(named) {
			p.noteIgnoredColumn(table.Columns()[column], table.HeaderLine)
		}
	}
	if p.ValueColumn != "" && table.FindColumn(p.ValueColumn) < 0 ||
		!hasRole(valueRole, valueBase64Role, namedValueRole) {
		if err := p.checkListValue(p.KeyColumn == "cidr"); err != nil {
			return nil, textfile.Errorf(table.HeaderLine, "the columns are %q, and %w", table.Columns(), err)
		}
	}
	return roles, nil
}

// checkTitles refuses a table whose header was sorted in among its rows.
func (p *parser) checkTitles(table *textfile.Table) error {
	for _, title := range table.Titles {
		isAdjacent := title.Line == table.HeaderLine-1
		if columnCount := len(table.Columns()); isAdjacent && columnCount > 1 && title.CountFields() == columnCount {
			return textfile.Errorf(title.Line,
				"a row is above the header; move it below, or start it with # if it is a title")
		}
		p.addNotice(title.Line, "a line above the header is left out")
	}
	return nil
}

// checkComment receives each line that starts with # and has a field for each column.
func (p *parser) checkComment(row textfile.Row) error {
	if first := row.Field(0); len(first) > 1 && first[1] != ' ' && first[1] != '\t' && strings.Trim(first, "#") != "" {
		return p.refuseLine(row.Line, fmt.Errorf(
			`%.200q may start a row or a comment; write it between quotes for a row, or with "# " for a comment`,
			first))
	}
	p.addNotice(row.Line, "a line that starts with # is left out as a comment")
	return nil
}

// readCell returns a quoted field as written, and any other without the spaces around it.
func (p *parser) readCell(row textfile.Row, column int, role role) (string, error) {
	text, trimmed := row.Field(column), strings.TrimSpace(row.Field(column))
	isKey, isValue := role == keyRole || role == namedKeyRole, role == valueRole || role == namedValueRole
	switch {
	case row.IsQuoted(column) && isKey && text != trimmed:
		p.addNotice(row.Line, "key %.200q is stored with the spaces between its quotes", text)
		return text, nil
	case row.IsQuoted(column) && (isKey || isValue):
		return text, nil
	case strings.HasPrefix(trimmed, "#") && cellErrorPattern.MatchString(trimmed):
		return "", fmt.Errorf("%s is a spreadsheet's error; correct the cell, or write it between quotes", trimmed)
	case isKey && strings.Contains(trimmed, "E+") && roundedNumberPattern.MatchString(trimmed):
		return "", fmt.Errorf("key %s was rounded by a spreadsheet; format the column as text", trimmed)
	case isValue && text != trimmed:
		p.addNotice(row.Line, "the spaces around value %.200q are left out; write it between quotes to keep them", text)
	}
	return trimmed, nil
}
