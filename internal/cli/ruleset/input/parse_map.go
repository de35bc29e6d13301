package input

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

var (
	// nginxTokenPattern matches the first token of a line: a comment, a quoted
	// string, punctuation or a word.
	nginxTokenPattern = regexp.MustCompile(`^(?:#.*|"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'|[;{}]|` +
		`(?:[^\s;{}"'\\]|\\.)(?:[^\s;{\\]|\\.)*)`)
	nginxUnescaper = strings.NewReplacer(`\\`, `\`, `\"`, `"`, `\'`, `'`, `\n`, "\n", `\r`, "\r", `\t`, "\t")
)

// parseHAProxyMap reads lines of a key, white space and a value.
func (p *parser) parseHAProxyMap(input io.Reader) error {
	return textfile.ScanLines(input, func(line int, raw []byte) error {
		text := strings.Trim(string(raw), " \t")
		if text == "" || text[0] == '#' {
			return nil
		}
		end := strings.IndexAny(text, " \t")
		if end < 0 {
			return p.refuseLine(line,
				fmt.Errorf("key %.200q has no value; pass --format=list for a file of keys", text))
		}
		entry := Entry{Key: text[:end], Value: strings.TrimLeft(text[end:], " \t")}
		if strings.Contains(entry.Value, " #") {
			p.addNotice(line, "value %.200q includes the text after #, as it does in HAProxy", entry.Value)
		}
		return p.addEntry(entry, origin{line: line, isUnescaped: true})
	})
}

// nginxMapParser holds the state of a map or geo block between lines.
type nginxMapParser struct {
	*parser
	// words is the incomplete statement, which starts at line.
	words                []string
	line                 int
	hasBlock, isInBlock  bool
	hasHostnameWildcards bool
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
	case token == ";":
		n.words = words[:0]
		return n.addStatement(words)
	case token == "{" && !n.hasBlock && len(words) > 0 && (words[0] == "map" || words[0] == "geo"):
		n.words, n.hasBlock, n.isInBlock = words[:0], true, true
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
	if len(words) == 1 && (words[0] == "hostnames" || words[0] == "volatile" || words[0] == "ranges") {
		n.hasHostnameWildcards = n.hasHostnameWildcards || words[0] == "hostnames"
		return nil
	}
	if err := n.checkStatement(words); err != nil {
		return n.refuseLine(n.line, err)
	}
	return n.addEntry(Entry{Key: strings.TrimPrefix(words[0], `\`), Value: words[1]}, origin{line: n.line})
}

// checkStatement refuses what only nginx can evaluate.
func (n *nginxMapParser) checkStatement(words []string) error {
	if len(words) != 2 {
		return errors.New(`expected "KEY VALUE;"`)
	}
	switch key := words[0]; {
	case key == "default" || key == "include" || n.hasBlock && (key == "delete" || key == "proxy"):
		return fmt.Errorf("%q is a parameter of the block, not a key; keep it in nginx's configuration", key)
	case strings.HasPrefix(key, "~") ||
		n.hasHostnameWildcards && (strings.Contains(key, "*") || strings.HasPrefix(key, ".")):
		return fmt.Errorf("%.200q is a pattern, but stored keys are literal; keep it in nginx's configuration", key)
	case strings.Contains(words[1], "$"):
		return fmt.Errorf("value %.200q has a variable, but stored values are literal", words[1])
	}
	return nil
}
