package input

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
)

var (
	// firstSeparatorPattern matches what may end the first column of a line.
	firstSeparatorPattern = regexp.MustCompile(`\s*[,;#]\s*|[\s\p{Zs}]+`)
	tabsPattern           = regexp.MustCompile(`\s*\t\s*`)
)

// splitColumns returns the columns of a line of a list, and the character between them.
//
// A line has one separator, the one that ends its first column. Any other is text, so the URL in
// "/old https://a.example/?x=1,2#top" stays whole. A path or another free-form key could itself contain
// that character, as in "/a,b pool", so such a line is refused if it has a second kind of separator.
func splitColumns(text string) (columns []string, separator string, err error) {
	bounds := firstSeparatorPattern.FindStringIndex(text)
	if bounds == nil {
		return []string{text}, " ", nil
	}
	first, gap := strings.Trim(text[:bounds[0]], `"`), text[bounds[0]:bounds[1]]
	if separator = strings.TrimSpace(gap); separator == "" && strings.Contains(gap, "\t") {
		return tabsPattern.Split(text, -1), "\t", nil
	} else if separator == "" {
		return strings.Fields(text), " ", nil
	}
	columns = strings.Split(text, separator)
	isAmbiguous := separator == "#"
	for i := range columns {
		columns[i] = strings.TrimSpace(columns[i])
		isAmbiguous = isAmbiguous || strings.ContainsAny(columns[i], ",; \t")
	}
	isFreeForm := !notation.IsNetwork(first) && !notation.IsHost(first) && strings.Trim(first, "0123456789") != ""
	if isAmbiguous && isFreeForm {
		return nil, "", fmt.Errorf("%q may end the first column of %.200q or be part of it; save the file as CSV",
			separator, text)
	}
	return columns, separator, nil
}

// addColumns adds the entry in the columns of text that the options select. text has no comment.
func (p *parser) addColumns(text string, line int) error {
	entry, lastText, err := p.selectColumns(text, line)
	from := origin{line: line, kind: listEntry, isUnescaped: true}
	switch {
	case err != nil:
		return p.refuseLine(line, err)
	case p.LastColumn != "":
		return p.addRange(entry, lastText, from)
	}
	return p.addEntry(entry, from)
}

func (p *parser) selectColumns(text string, line int) (entry Entry, lastText string, err error) {
	columns, separator, err := splitColumns(text)
	if err != nil {
		return entry, "", err
	}
	// isSelected has one more element, so that the last column is followed by no dropped one.
	isSelected := append(make([]bool, len(columns)), true)
	selectColumn := func(number string) string {
		if number == "" {
			return ""
		}
		index, _ := strconv.Atoi(number)
		if index--; index < 0 || index >= len(columns) {
			err = fmt.Errorf("%.200q has %d columns, and none with the number %q", text, len(columns), number)
			return ""
		}
		isSelected[index] = true
		return columns[index]
	}
	entry = Entry{Key: strings.Trim(selectColumn(p.KeyColumn), `"`), Value: selectColumn(p.ValueColumn)}
	lastText = strings.Trim(selectColumn(p.LastColumn), `"`)
	switch {
	case err != nil:
		return entry, "", err
	case p.ValueColumn == "":
		entry.Value = p.getListValue()
	case entry.Value == "" || strings.Count(entry.Value, `"`)%2 == 1:
		return entry, "", fmt.Errorf("the value in %.200q is empty, or ends at a comment or between quotes; "+
			"save the file as CSV", text)
	}
	for index, column := range columns {
		if !isSelected[index] && column != "" {
			err = p.checkDroppedColumn(entry.Key, strconv.Itoa(index+1), column, line)
		} else if !isSelected[index+1] && strings.TrimSpace(separator) != "" && isURL(column) {
			err = fmt.Errorf("%q may end the column %.200q or be part of it; separate the columns by white space, "+
				"or save the file as CSV", separator, column)
		}
		if err != nil {
			return entry, "", err
		}
	}
	if text[0] == '!' {
		return entry, "", p.checkListEntry(columns[0])
	}
	return entry, lastText, p.checkListEntry(entry.Key)
}

// isURL reports whether text is a URL or a path, in which a comma, a semicolon and # are ordinary characters.
func isURL(text string) bool {
	return strings.Contains(text, "/") && !notation.IsNetwork(strings.Trim(text, `"`))
}

// checkDroppedColumn reports that a column is left out, or refuses that if it may end a range.
func (p *parser) checkDroppedColumn(key, number, text string, line int) error {
	if err := p.checkDroppedAddress(key, number, strings.Trim(text, `"`)); err != nil {
		return err
	}
	switch {
	case p.isIgnored(number):
	case p.LastColumn == "" && notation.IsNetwork(text) && notation.IsNetwork(key):
		return fmt.Errorf("%.100q and %.100q are two addresses or networks; write one on each line", key, text)
	default:
		p.addNotice(line, "column %s, %.100q, is left out; --ignore-column leaves out columns without this notice",
			number, text)
	}
	return nil
}
