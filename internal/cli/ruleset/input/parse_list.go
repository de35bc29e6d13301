package input

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/cli/textfile"
)

// listLine is the meaning of one line of a list.
type listLine struct {
	names []string
	// areHosts is set if the syntax allows only host names.
	areHosts bool
	// coversSubdomains is set if the source program also applies the line to subdomains.
	coversSubdomains bool
	ttl              time.Duration
}

var errTwoAddresses = errors.New("line has two addresses; write one on each line, or FIRST-LAST for a range")

var (
	// adblockHeaderPattern matches the first line of an ad blocker's list.
	adblockHeaderPattern = regexp.MustCompile(`(?i)^\[(adblock|adguard|ublock)[^\]]*\]$`)
	// columnSeparatorPattern separates the columns of a list, if some are selected.
	columnSeparatorPattern = regexp.MustCompile(`\s*[,;#]\s*|\s+`)
)

// parseList reads one key per line, or the lines of a hosts file or of another
// program's blocklist.
func (p *parser) parseList(input io.Reader) error {
	directives := directiveParser{setTimeouts: map[string]time.Duration{}}
	// Names of columns are for the tables in the same directory.
	keyColumn, _ := strconv.Atoi(p.KeyColumn)
	return textfile.ScanLines(input, func(line int, text []byte) error {
		words, err := splitWords(string(text))
		var parsed listLine
		if len(words) > 0 {
			parsed, err = parseListLine(words, &directives)
		}
		// With --key-column=1, a range or a hosts file in the same directory keeps its meaning.
		if len(words) > 0 && keyColumn > 0 && (err != nil || keyColumn > 1 || p.ValueColumn != "") {
			return p.addColumns(strings.Join(words, " "), keyColumn, line)
		}
		if err != nil {
			return p.refuseLine(line, err)
		}
		return p.addListLine(parsed, line)
	})
}

func (p *parser) addListLine(parsed listLine, line int) error {
	from := origin{line: line, kind: listEntry, isUnescaped: true}
	if parsed.areHosts {
		from.kind = hostName
	}
	for _, name := range parsed.names {
		if parsed.coversSubdomains && !p.Notation.Exact {
			p.addNotice(line,
				"the rule for %.200q includes subdomains, so a lookup must also try a host's parent domains", name)
		}
		if err := p.addEntry(Entry{Key: name, Value: p.getListValue(), TTL: parsed.ttl}, from); err != nil {
			return err
		}
	}
	return nil
}

// addColumns adds the entry in the selected columns of a line.
func (p *parser) addColumns(text string, keyColumn, line int) error {
	columns := columnSeparatorPattern.Split(text, -1)
	valueColumn, err := strconv.Atoi(cmp.Or(p.ValueColumn, p.KeyColumn))
	if err != nil || valueColumn < 1 || max(keyColumn, valueColumn) > len(columns) {
		return p.refuseLine(line,
			fmt.Errorf("%.200q has %d columns, expected --key-column and --value-column among them",
				text, len(columns)))
	}
	if rest := columns[keyColumn:]; len(rest) > 0 && valueColumn != keyColumn+1 &&
		notation.IsNetwork(columns[keyColumn-1]) && (rest[0] == "-" || rest[0] == "to" || notation.IsNetwork(rest[0])) {
		return p.refuseLine(line, errTwoAddresses)
	}
	entry := Entry{Key: strings.Trim(columns[keyColumn-1], `"`), Value: p.getListValue()}
	if p.ValueColumn != "" {
		entry.Value = columns[valueColumn-1]
	}
	return p.addEntry(entry, origin{line: line, kind: listEntry, isUnescaped: true})
}

// splitWords returns the words of a line, without its comment.
func splitWords(text string) ([]string, error) {
	// Concatenating files leaves their byte-order marks at the start of lines.
	words := strings.Fields(strings.TrimPrefix(text, "\ufeff"))
	if index := slices.IndexFunc(words, startsComment); index >= 0 {
		words = words[:index]
	}
	if len(words) == 0 || words[0][0] != '!' {
		return words, nil
	}
	if name := strings.Join(words, "")[1:]; notation.IsNetwork(name) || len(words) == 1 && notation.IsHost(name) {
		return nil, fmt.Errorf(
			"%.200q may be an exception, which cannot be stored; start the line with # for a comment", text)
	}
	return nil, nil
}

func startsComment(word string) bool {
	return word[0] == '#' || word[0] == ';' || strings.HasPrefix(word, "//")
}

func parseListLine(words []string, directives *directiveParser) (listLine, error) {
	if len(words) > 1 {
		if parsed, isKnown, err := parseAddressLine(words); isKnown {
			return parsed, err
		}
	} else if word := words[0]; !mayBeDirective(word) {
		coversSubdomains := strings.HasPrefix(word, "||") || word[0] == '.' && notation.IsHost(word[1:])
		return listLine{names: words, coversSubdomains: coversSubdomains}, nil
	}
	text := strings.Join(words, " ")
	if parsed, isKnown, err := directives.parseLine(text); isKnown {
		return parsed, err
	}
	switch {
	case adblockHeaderPattern.MatchString(text):
		return listLine{}, nil
	case len(words) > 1:
		return listLine{}, fmt.Errorf("%.200q has several words; pass --key-column=1 to read only the first, "+
			"--format=haproxy-map to store the rest as its value, or --format for another format", text)
	case strings.ContainsAny(text, `,;"<#`):
		return listLine{}, fmt.Errorf("entry %.200q contains %q; put a space before a comment, pass --key-column=1 to "+
			"read only the first column, or pass --format for another format", text,
			text[strings.IndexAny(text, `,;"<#`)])
	}
	return listLine{names: words}, nil
}

// mayBeDirective is false for the words that are certainly one entry.
func mayBeDirective(word string) bool {
	return strings.ContainsAny(word, `,;"<#=[`) || strings.Contains(word, ":") &&
		(strings.Contains(word, "-") || word == "server:" || strings.HasPrefix(word, "ALL:"))
}

// parseAddressLine reads a line of several words that starts with an address.
func parseAddressLine(words []string) (parsed listLine, isKnown bool, err error) {
	address, addressErr := netip.ParseAddr(words[0])
	switch {
	case len(words) == 2 && strings.HasPrefix(words[1], "255.") && notation.IsNetwork(words[0]+"/"+words[1]):
		return listLine{names: []string{words[0] + "/" + words[1]}}, true, nil
	case len(words) > 2 && isDShieldLine(words):
		return listLine{names: []string{words[0] + "/" + words[2]}}, true, nil
	case words[0] == "0" && notation.IsHost(words[1]), // Compact hosts files abbreviate 0.0.0.0.
		addressErr == nil && (address.IsUnspecified() || address.IsLoopback()) && !isRangeSeparator(words[1]):
		return parseHostNames(words[1:]), true, nil
	case len(words) <= 3 && isRangeSeparator(words[1]):
		joined := strings.Join(words, "")
		return listLine{names: []string{joined}}, notation.IsNetwork(joined), nil
	case addressErr != nil:
		return parsed, false, nil
	case len(words) == 2 && notation.IsNetwork(words[1]):
		return parsed, true, errTwoAddresses
	}
	return parsed, !slices.ContainsFunc(words[1:], func(name string) bool { return !isLocalHostname(name) }), nil
}

// parseHostNames reads the names on a line of a hosts file, where a comment needs no space.
func parseHostNames(words []string) listLine {
	names := make([]string, 0, len(words))
	for _, word := range words {
		name, _, hasComment := strings.Cut(word, "#")
		if !isLocalHostname(name) {
			names = append(names, name)
		}
		if hasComment {
			break
		}
	}
	return listLine{names: names, areHosts: true}
}

func isRangeSeparator(word string) bool { return word == "-" || word == "\u2013" || word[0] == '/' }

// isDShieldLine reports whether words are the first address, last address and
// prefix length of one network.
func isDShieldLine(words []string) bool {
	if _, err := strconv.ParseUint(words[2], 10, 8); err != nil {
		return false
	}
	fromRange, _ := notation.Rules{}.NormalizeEntry(words[0] + "-" + words[1])
	return len(fromRange) == 1 && strings.HasSuffix(fromRange[0], "/"+words[2])
}

// isLocalHostname reports whether name belongs to the preamble of a hosts file.
func isLocalHostname(name string) bool {
	name = strings.ToLower(name)
	switch name {
	case "localhost", "localhost.localdomain", "local", "broadcasthost", "0.0.0.0", "loopback",
		"localhost4", "localhost4.localdomain4", "localhost6", "localhost6.localdomain6":
		return true
	}
	return strings.HasPrefix(name, "ip6-") && !strings.Contains(name, ".")
}
