package input

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/cli/textfile"
)

var (
	cellErrorPattern = regexp.MustCompile(`^#([¡¿]?\p{Lu}[\p{Lu}/0._]+[!?]|\p{Lu}/\p{Lu}|NV|#{3,})$`)
	// calcErrorPattern matches LibreOffice's numbered errors.
	calcErrorPattern = regexp.MustCompile(`^(Err|Errore|Erro|Fehler|Fout) ?:5[0-4]\d$`)
	// roundedNumberPattern matches what a spreadsheet makes of a long number.
	roundedNumberPattern = regexp.MustCompile(`^\d([.,]\d+)?E\+\d\d$`)
)

// parseCSV reads a table in which each row is a record.
func (p *parser) parseCSV(input io.Reader) error {
	isValueColumnImplied := p.ValueColumn == ""
	table, err := p.openTable(input)
	if err != nil {
		return err
	}
	roles, unknownColumns, err := p.findColumnRoles(table)
	if err != nil {
		return err
	}
	if err := p.checkTitles(table); err != nil {
		return err
	}
	isKeyFirst := roles[0] == keyRole || roles[0] == namedKeyRole
	comments := &commentChecker{parser: p, columnCount: len(roles)}
	table.VisitComment = comments.checkComment
	err = table.ScanRows(func(row textfile.Row) error {
		// A spreadsheet that quotes every field also quotes a network that is commented out.
		if text, hasMark := strings.CutPrefix(row.Field(0), "#"); hasMark && isKeyFirst && notation.IsNetwork(text) {
			return comments.checkComment(row)
		}
		if err := comments.checkRow(row); err != nil {
			return err
		}
		if row.HasConvertedLineEnds {
			p.addNotice(row.Line, "the file's lines end in CRLF, so a CRLF between quotes is stored as LF; "+
				"use the column value_base64 to keep it")
		}
		fields := record{layoutErr: checkUnknownColumns(table, row, unknownColumns)}
		for column, role := range roles {
			if role == droppedRole || role == namedValueRole && isValueColumnImplied {
				fields.dropField(getColumnName(table, column), row.Field(column))
			}
			if role == ignoredRole || role == droppedRole {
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
	if err != nil {
		return err
	}
	return comments.reportPending()
}

func (p *parser) openTable(input io.Reader) (*textfile.Table, error) {
	if p.NoHeader {
		table, err := textfile.OpenTableWithoutHeader(input, strings.EqualFold(filepath.Ext(p.path), ".tsv"))
		p.KeyColumn = cmp.Or(p.KeyColumn, "1")
		p.markApplied(noHeaderFlag | ignoreColumnFlag) // Only the first row says how many columns there are.
		isSecondColumnTaken := p.LastColumn == "2" || p.isIgnored("2")
		if p.ValueColumn == "" && p.ListValue == nil && p.KeyColumn == "1" && !isSecondColumnTaken {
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

// getColumnName returns the header of column, or its number if that is empty.
func getColumnName(table *textfile.Table, column int) string {
	return cmp.Or(table.Columns()[column], strconv.Itoa(column+1))
}

// findColumnRoles returns the role of each column, and the indexes of those that have none.
func (p *parser) findColumnRoles(table *textfile.Table) (roles []role, unknownColumns []int, err error) {
	var hasRole [roleCount]bool
	for column := range table.Columns() {
		found, isKnown := p.findRole(getColumnName(table, column))
		switch {
		case !isKnown:
			unknownColumns = append(unknownColumns, column)
		case found == droppedRole:
			p.markApplied(ignoreColumnFlag)
		case found != ignoredRole && hasRole[found]:
			return nil, nil, textfile.Errorf(table.HeaderLine, "column %q appears twice", getColumnName(table, column))
		}
		roles, hasRole[found] = append(roles, found), true
	}
	if p.ValueColumn != "" && table.FindColumn(p.ValueColumn) < 0 ||
		!hasRole[valueRole] && !hasRole[valueBase64Role] && !hasRole[namedValueRole] {
		if err := p.checkListValue(); err != nil {
			return nil, nil, textfile.Errorf(table.HeaderLine, "the columns are %q, and %w", table.Columns(), err)
		}
	}
	return roles, unknownColumns, nil
}

// checkUnknownColumns refuses a row that has text in one of unknownColumns.
func checkUnknownColumns(table *textfile.Table, row textfile.Row, unknownColumns []int) error {
	var names []string
	for _, column := range unknownColumns {
		if strings.TrimSpace(row.Field(column)) != "" {
			names = append(names, getColumnName(table, column))
		}
	}
	if names == nil {
		return nil
	}
	return describeUnknownFields(names...)
}

// checkTitles refuses a line above the header that could be a row, as sorting leaves them.
func (p *parser) checkTitles(table *textfile.Table) error {
	for _, title := range table.Titles {
		if title.CountFields() >= min(2, len(table.Columns())) {
			return textfile.Errorf(title.Line,
				"a row is above the header; move it below, or start it with # if it is a title")
		}
		p.addNotice(title.Line, "a title above the header is left out")
	}
	return nil
}

// commentChecker decides about titles, and about the lines that start with # and have a field for each column.
//
// "#promo,pool-a" may be a row with the key "#promo", or a row that is commented out. It is a comment if the
// first column holds addresses or host names, as in a geofeed (RFC 8805), because none of those starts with #.
type commentChecker struct {
	*parser
	columnCount           int
	hasRow, hasNameColumn bool
	// titleLine is the first row of a file without a header, if only its first field has text.
	titleLine int
	// pending holds the comments above the first row, which shows what the first column holds.
	pending []textfile.Row
}

func isAddressOrHost(text string) bool {
	text = strings.Trim(text, ` "`)
	return notation.IsNetwork(text) || notation.IsHost(text)
}

func (c *commentChecker) checkRow(row textfile.Row) error {
	if c.hasRow {
		return nil
	}
	isOnlyText := c.NoHeader && row.CountFields() == 1 && !row.IsQuoted(1) && !isAddressOrHost(row.Field(0))
	if isOnlyText && c.columnCount > 1 {
		c.titleLine = cmp.Or(c.titleLine, row.Line)
		return nil
	}
	c.hasRow, c.hasNameColumn = true, isAddressOrHost(row.Field(0))
	if c.hasNameColumn && c.titleLine != 0 {
		return textfile.Errorf(c.titleLine, `the row may be a title, or a key without a value; start a title `+
			`with "# ", or write "" for an empty value`)
	}
	return c.reportPending()
}

func (c *commentChecker) checkComment(row textfile.Row) error {
	if c.pending = append(c.pending, row); !c.hasRow {
		return nil
	}
	return c.reportPending()
}

func (c *commentChecker) reportPending() error {
	for _, row := range c.pending {
		text := strings.TrimLeft(row.Field(0), "#")
		isProse := text == "" || row.Field(0)[1] == ' ' || row.Field(0)[1] == '\t'
		if isProse || c.hasNameColumn || isAddressOrHost(text) {
			c.addNotice(row.Line, "a line that starts with # is left out as a comment")
		} else if err := c.refuseLine(row.Line, fmt.Errorf(`%.200q may start a row or a comment; `+
			`write it between quotes for a row, or with "# " for a comment`, row.Field(0))); err != nil {
			return err
		}
	}
	c.pending = c.pending[:0]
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
	case strings.HasPrefix(trimmed, "#") && cellErrorPattern.MatchString(trimmed),
		strings.Contains(trimmed, ":5") && calcErrorPattern.MatchString(trimmed):
		return "", fmt.Errorf("%s is a spreadsheet's error; correct the cell, or write it between quotes", trimmed)
	case isKey && strings.Contains(trimmed, "E+") && roundedNumberPattern.MatchString(trimmed):
		return "", fmt.Errorf("key %s was rounded by a spreadsheet; format the column as text", trimmed)
	case isValue && text != trimmed:
		p.addNotice(row.Line, "the spaces around value %.200q are left out; write it between quotes to keep them", text)
	}
	return trimmed, nil
}
