package input

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

var (
	// nginxTokenPattern matches the first token of a line: a comment, a quoted
	// string, punctuation or a word.
	nginxTokenPattern = regexp.MustCompile(`^(?:#.*|"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'|[;{}]|` +
		`(?:[^\s;{}"'\\]|\\.)(?:[^\s;{\\]|\\.)*)`)
	// nginxModifiers change no entry that checkStatement accepts.
	nginxModifiers = []string{"hostnames", "volatile", "ranges"}
	// nginxDirectives have the shape of an entry.
	nginxDirectives = []string{"default", "include", "delete", "proxy", "allow", "deny"}
	nginxUnescaper  = strings.NewReplacer(`\\`, `\`, `\"`, `"`, `\'`, `'`, `\n`, "\n", `\r`, "\r", `\t`, "\t")
)

// parseHAProxyMap reads lines of a key, white space and a value.
func (p *parser) parseHAProxyMap(input io.Reader) error {
	suffixValues := map[string]string{}
	return textfile.ScanLines(input, func(line int, raw []byte) error {
		text := strings.Trim(string(raw), " \t")
		if text == "" || text[0] == '#' {
			return nil
		}
		end := strings.IndexAny(text, " \t")
		if end < 0 {
			return p.refuseLine(line, fmt.Errorf("key %.200q has no value", text))
		}
		entry := Entry{Key: text[:end], Value: strings.TrimLeft(text[end:], " \t")}
		if err := checkRuleOrder(entry, suffixValues); err != nil {
			return p.refuseLine(line, err)
		}
		if strings.Contains(entry.Value, " #") {
			p.addNotice(line, "value %.200q includes the text after #, as it does in HAProxy", entry.Value)
		}
		return p.addEntry(entry, origin{line: line, isUnescaped: true})
	})
}

// checkRuleOrder refuses an entry whose effect depends on the order of the lines, which keys do
// not have. HAProxy takes the first regular expression or suffix that matches, and a rendered map
// starts with the longest keys. suffixValues holds the earlier keys that start with a dot.
func checkRuleOrder(entry Entry, suffixValues map[string]string) error {
	if entry.Key[0] == '^' || strings.HasSuffix(entry.Key, "$") || strings.Contains(entry.Key, `\.`) {
		return fmt.Errorf("%.200q is a regular expression, but stored keys are literal and have no order; "+
			"keep it in HAProxy's configuration", entry.Key)
	}
	for start := 1; start < len(entry.Key) && len(suffixValues) > 0; start++ {
		if value, found := suffixValues[entry.Key[start:]]; found && value != entry.Value {
			return fmt.Errorf("%.200q comes after the suffix %.200q, which hides it in this file but would not "+
				"in a rendered one; remove the line, or move it above the suffix", entry.Key, entry.Key[start:])
		}
	}
	if entry.Key[0] == '.' {
		suffixValues[entry.Key] = entry.Value
	}
	return nil
}

// nginxMapParser holds the state of a map or geo block between lines.
type nginxMapParser struct {
	*parser
	// words is the incomplete statement, which starts at line.
	words []string
	line  int
	// block is "map" or "geo" once one has started. hasStatement is set by any complete statement.
	block                              string
	hasStatement, hasRanges, isInBlock bool
}

// parseNginxMap reads one map or geo block, or the lines that such a block includes.
func (p *parser) parseNginxMap(input io.Reader) error {
	block := &nginxMapParser{parser: p}
	err := textfile.ScanLines(input, func(line int, raw []byte) error {
		for text := strings.TrimSpace(string(raw)); text != "" && text[0] != '#'; {
			token := nginxTokenPattern.FindString(text)
			if token == "" {
				return textfile.Errorf(line, "%.200q has no closing quote on its line", text)
			}
			if err := block.addToken(token, line); err != nil {
				return err
			}
			text = strings.TrimSpace(text[len(token):])
		}
		return nil
	})
	if err == nil && (len(block.words) > 0 || block.isInBlock) {
		return textfile.Errorf(block.line, `the file ends before the closing ";" or "}"`)
	}
	return err
}

func (n *nginxMapParser) addToken(token string, line int) error {
	words := n.words
	if len(words) == 0 {
		n.line = line
	}
	switch {
	case n.block != "" && !n.isInBlock:
		return textfile.Errorf(line, "%.200q follows the %s block; expected the end of the file", token, n.block)
	case token == ";":
		n.words, n.hasStatement = words[:0], true
		return n.addStatement(words)
	case token == "{" && n.block == "" && !n.hasStatement && len(words) > 0 && (words[0] == "map" || words[0] == "geo"):
		n.words, n.block, n.isInBlock = words[:0], words[0], true
	case token == "}" && n.isInBlock && len(words) == 0:
		n.isInBlock = false
	case token == "{" || token == "}" || len(words) == 3:
		return textfile.Errorf(n.line, `expected "KEY VALUE;", alone or in one map or geo block`)
	case token[0] == '"' || token[0] == '\'':
		n.words = append(n.words, nginxUnescaper.Replace(token[1:len(token)-1]))
	default:
		n.words = append(n.words, nginxUnescaper.Replace(token))
	}
	return nil
}

func (n *nginxMapParser) addStatement(words []string) error {
	if len(words) == 1 && slices.Contains(nginxModifiers, words[0]) {
		n.hasRanges = n.hasRanges || words[0] == "ranges"
		return nil
	}
	if err := checkStatement(words); err != nil {
		return n.refuseLine(n.line, err)
	}
	from := origin{line: n.line}
	if n.block == "geo" || n.hasRanges {
		from.kind = networkEntry
	}
	return n.addEntry(Entry{Key: strings.TrimPrefix(words[0], `\`), Value: words[1]}, from)
}

// checkStatement refuses what only nginx can evaluate. Whether "hostnames" makes a key a
// pattern may be declared outside the file, so every key that could be one is refused.
func checkStatement(words []string) error {
	if len(words) != 2 {
		return errors.New(`expected "KEY VALUE;"`)
	}
	switch key := words[0]; {
	case slices.Contains(nginxDirectives, key):
		return fmt.Errorf("%q is a directive of nginx, not a key; keep it in nginx's configuration", key)
	case strings.HasPrefix(key, "~") || strings.HasPrefix(key, ".") || strings.HasPrefix(key, "*.") ||
		strings.HasSuffix(key, ".*"):
		return fmt.Errorf("%.200q is a pattern, but stored keys are literal; keep it in nginx's configuration", key)
	case strings.Contains(words[1], "$"):
		return fmt.Errorf("value %.200q has a variable, but stored values are literal", words[1])
	}
	return nil
}
