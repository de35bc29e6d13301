package input

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/cli/textfile"
)

var (
	// sinkAddresses start the lines by which a hosts file blocks names. "0" abbreviates 0.0.0.0.
	sinkAddresses = []string{"0.0.0.0", "0", "127.0.0.1", "::", "::0", "::1"}
	// localNames are those that operating systems define in a hosts file, besides ip6-*.
	localNames = []string{
		"localhost", "localhost.localdomain", "local", "broadcasthost", "0.0.0.0", "loopback",
		"localhost4", "localhost4.localdomain4", "localhost6", "localhost6.localdomain6",
	}
	// syntaxPattern matches a word that is a statement and not a key: a negation, a filter
	// rule, a [section], NAME=VALUE, a heading, a labeled range, or columns between bars.
	syntaxPattern = regexp.MustCompile(`^(!|@@|\||\[[^:]*\]$|[\w-]+=[^=]|[\w-]+:$)|:[\d.]{7,}-[\d.]{7,}$|\|.*\|`)
)

// parseList reads one key on each line, or the lines of a hosts file.
func (p *parser) parseList(input io.Reader) error {
	if p.getKeyColumnNumber() > 0 {
		p.markApplied(keyColumnFlag | valueColumnFlag | lastColumnFlag | ignoreColumnFlag)
	} else if p.isACL || p.HAProxyMatch != "" {
		return p.parseHAProxyACL(input)
	}
	isPlainList := p.getKeyColumnNumber() == 0
	return textfile.ScanLines(input, func(line int, text []byte) error {
		if isPlainList && isPlainWord(text) {
			return p.addListKey(string(text), line)
		}
		return p.addListLine(string(text), line)
	})
}

// isPlainWord reports whether text is one word that no rule of addListLine concerns, as most lines of a long list are.
func isPlainWord(text []byte) bool {
	isOther := func(c byte) bool { return (c < '-' || c > '9') && (c < 'a' || c > 'z') }
	return len(text) > 0 && text[0] != '/' && !slices.ContainsFunc(text, isOther)
}

// getKeyColumnNumber returns 0 if KeyColumn is a name, which is for the tables in the same directory.
func (o *Options) getKeyColumnNumber() int {
	if o.KeyColumn == "" {
		return 0
	}
	number, _ := strconv.Atoi(o.KeyColumn)
	return max(number, 0)
}

func (p *parser) addListLine(text string, line int) error {
	words := splitWords(text)
	if len(words) == 0 {
		return nil
	}
	// With --key-column=1, a range or a hosts file in the same directory keeps its meaning.
	keyColumn := p.getKeyColumnNumber()
	canReadWholeLine := keyColumn == 0 || keyColumn == 1 && p.ValueColumn == "" && p.LastColumn == ""
	key := joinNetwork(words)
	switch {
	case canReadWholeLine && key != "":
	case canReadWholeLine && isHostsLine(words):
		return p.addHostNames(words[1:], line)
	case keyColumn > 0:
		return p.addColumns(cutAfterWords(text, words), line)
	default:
		key = strings.Join(words, " ")
		if err := p.checkListEntry(key); err != nil {
			return p.refuseLine(line, err)
		}
	}
	return p.addListKey(key, line)
}

func (p *parser) addListKey(key string, line int) error {
	return p.addEntry(Entry{Key: key, Value: p.getListValue()}, origin{line: line, kind: listEntry, isUnescaped: true})
}

// cutAfterWords returns text from the first to the last of words, which are its first words.
func cutAfterWords(text string, words []string) string {
	end := 0
	for _, word := range words {
		end += strings.Index(text[end:], word) + len(word)
	}
	return strings.TrimSpace(text[:end])
}

// splitWords returns the words of a line, without its comment. "!" starts a comment
// unless it could negate an entry.
func splitWords(text string) []string {
	words := strings.Fields(text)
	if index := slices.IndexFunc(words, startsComment); index >= 0 {
		words = words[:index]
	}
	if len(words) == 0 || words[0][0] != '!' {
		return words
	}
	rest := strings.Fields(strings.Join(words, " ")[1:])
	if len(rest) > 0 && notation.IsNetwork(rest[0]) ||
		len(rest) == 1 && (notation.IsHost(rest[0]) || len(words) == 1 && isAlphanumeric(rest[0][0])) {
		return words
	}
	return nil
}

func startsComment(word string) bool {
	return word[0] == '#' || word[0] == ';' || strings.HasPrefix(word, "//")
}

// joinNetwork returns "FIRST - LAST", "ADDRESS /LENGTH" or "ADDRESS NETMASK" as one word, or else "".
func joinNetwork(words []string) string {
	if len(words) < 2 || len(words) > 3 {
		return ""
	}
	separator := ""
	if len(words) == 2 && strings.HasPrefix(words[1], "255.") {
		separator = "/"
	} else if words[1] != "-" && words[1] != "\u2013" && words[1][0] != '/' {
		return ""
	}
	if joined := strings.Join(words, separator); notation.IsNetwork(joined) {
		return joined
	}
	return ""
}

// checkListEntry refuses a line that is more than a key. Its messages name no option that
// drops the rest of the line, which may reverse the entry, as "nomatch" or "allow" does.
func (p *parser) checkListEntry(text string) error {
	switch index := strings.IndexAny(text, ` ,;"<#`); {
	case strings.Contains(text, " "):
		return fmt.Errorf("%.200q has several words; expected one key on each line, "+
			"or a hosts file's 0.0.0.0 and names", text)
	case index >= 0:
		return fmt.Errorf("%.200q contains %q; expected one key on each line, and a space before a comment",
			text, text[index])
	case !p.Notation.Exact && strings.ContainsAny(text, "!@|[=:") && syntaxPattern.MatchString(text) &&
		!notation.IsNetwork(text):
		return fmt.Errorf("%.200q is a rule, exception or heading in another program's syntax; "+
			"expected only the address, host name or other key", text)
	}
	return nil
}

// isHostsLine reports whether words block names, or define only local names. After an address,
// a word without a dot may instead be a count or an action.
func isHostsLine(words []string) bool {
	if len(words) < 2 {
		return false
	}
	if name := words[1]; slices.Contains(sinkAddresses, words[0]) && strings.Trim(name, "0123456789./;") != "" &&
		(strings.Contains(name, ".") || words[0] == "0.0.0.0") {
		return true
	}
	address, _, _ := strings.Cut(words[0], "%")
	return !slices.ContainsFunc(words[1:], func(name string) bool { return !isLocalName(name) }) &&
		notation.IsNetwork(address)
}

// addHostNames adds the names on a line of a hosts file, where a comment needs no space.
func (p *parser) addHostNames(words []string, line int) error {
	for _, word := range words {
		name, _, hasComment := strings.Cut(word, "#")
		var err error
		if isLocalName(name) {
			p.addNotice(line, "%.200q names the machine itself, and is left out", name)
		} else {
			err = p.addEntry(Entry{Key: name, Value: p.getListValue()},
				origin{line: line, kind: hostName, isUnescaped: true})
		}
		if err != nil || hasComment {
			return err
		}
	}
	return nil
}

func isLocalName(name string) bool {
	name = strings.ToLower(name)
	return slices.Contains(localNames, name) || strings.HasPrefix(name, "ip6-") && !strings.Contains(name, ".")
}
