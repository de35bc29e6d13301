package input

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"go4.org/netipx"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/cli/textfile"
)

var (
	// nginxTokenPattern matches the first token of a line: a comment, a quoted
	// string, punctuation or a word.
	nginxTokenPattern = regexp.MustCompile(`^(?:#.*|"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'|[;{}]|` +
		`(?:[^ \t;{}"'\\]|\\.)(?:[^ \t;{\\]|\\.)*)`)
	// nginxModifiers change no entry that checkStatement accepts.
	nginxModifiers = []string{"hostnames", "volatile", "ranges"}
	// nginxDirectives have the shape of an entry.
	nginxDirectives = []string{"default", "include", "delete", "proxy", "allow", "deny"}
	nginxUnescaper  = strings.NewReplacer(`\\`, `\`, `\"`, `"`, `\'`, `'`, `\n`, "\n", `\r`, "\r", `\t`, "\t")
)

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
		for text := strings.Trim(string(raw), " \t"); text != "" && text[0] != '#'; {
			token := nginxTokenPattern.FindString(text)
			if token == "" {
				return textfile.Errorf(line, "%.200q has no closing quote on its line", text)
			}
			if err := block.addToken(token, line); err != nil {
				return err
			}
			text = strings.TrimLeft(text[len(token):], " \t")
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
		if words[0] == "ranges" {
			n.hasRanges = true
		} else {
			n.addNotice(n.line, "%q is not stored; keep it in the block that includes the rendered file", words[0])
		}
		return nil
	}
	if err := checkStatement(words); err != nil {
		return n.refuseLine(n.line, err)
	}
	entry, from := Entry{Key: strings.TrimPrefix(words[0], `\`), Value: words[1]}, origin{line: n.line}
	if n.block == "geo" || n.hasRanges {
		from.kind = networkEntry
	} else {
		entry.Key = n.foldCase(entry.Key)
	}
	if err := cmp.Or(checkProxyText(entry), n.checkNetwork(entry, from.kind)); err != nil {
		return n.refuseLine(n.line, err)
	}
	return n.addEntry(entry, from)
}

// foldCase returns key as nginx stores it: with its ASCII letters in lower case. nginx folds the subject
// too, so the key Shop.Example matches the $host shop.example, which a stored key with capitals would not.
func (n *nginxMapParser) foldCase(key string) string {
	prefixSize := 0
	if n.Keys == FullKeys && strings.HasPrefix(key, n.Prefix) {
		prefixSize = len(n.Prefix)
	}
	folded := key[:prefixSize] + strings.Map(func(character rune) rune {
		if character < utf8.RuneSelf {
			return unicode.ToLower(character)
		}
		return character
	}, key[prefixSize:])
	if folded == key || n.Notation.Exact {
		return key
	}
	n.addNotice(n.line, "%.200q is stored as %.200q, because nginx ignores its case; so does a map that is "+
		"rendered with --nginx-ignore-case", key, folded)
	return folded
}

// checkNetwork applies the rules of a geo block to an entry that is in one, or that a geo block may include.
func (n *nginxMapParser) checkNetwork(entry Entry, kind keyKind) error {
	if kind != networkEntry {
		if n.block == "map" || !notation.IsNetwork(entry.Key) {
			return nil
		}
		const remedy = "put the entries in their geo or map block, or declare the prefix's key type"
		if err := n.checkUndeclaredNetwork(entry.Key, remedy); err != nil {
			return err
		}
	}
	rule := addressRule{value: entry.Value, line: n.line}
	if first, last, isRange := strings.Cut(entry.Key, "-"); isRange {
		rule.addresses, rule.overridesEarlier = parseRange(first, last), true
	} else if network, err := parseProxyNetwork(entry.Key); err == nil && network.Addr().Is4In6() {
		return fmt.Errorf("%.200q never matches in nginx, which looks up a mapped address as IPv4, but would "+
			"match once stored; write it as IPv4, or remove it", entry.Key)
	} else if err == nil {
		rule.addresses = netipx.RangeOfPrefix(network)
	}
	if !rule.addresses.IsValid() {
		return nil // The conversion of the key accepts or refuses any other notation.
	}
	return n.addAddressRule(rule)
}

// checkStatement refuses what only nginx can evaluate. Whether "hostnames" makes a key a
// pattern may be declared outside the file, so every key that could be one is refused.
func checkStatement(words []string) error {
	if len(words) != 2 {
		return errors.New(`expected "KEY VALUE;"`)
	}
	// A backslash protects a key from being a directive or a regular expression, but not from "hostnames".
	key, name := words[0], strings.TrimPrefix(words[0], `\`)
	isWildcard := strings.HasPrefix(name, ".") || strings.HasPrefix(name, "*.") || strings.HasSuffix(name, ".*")
	switch {
	case slices.Contains(nginxDirectives, key):
		return fmt.Errorf("%q is a directive of nginx, not a key; keep it in nginx's configuration", key)
	case strings.HasPrefix(key, "~") || isWildcard:
		return fmt.Errorf("%.200q is a pattern, but stored keys are literal; keep it in nginx's configuration", key)
	case strings.Contains(words[1], "$"):
		return fmt.Errorf("value %.200q has a variable, but stored values are literal", words[1])
	}
	return nil
}
