package input

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"strings"
	"unicode"

	"go4.org/netipx"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/cli/textfile"
)

// MatchType is how HAProxy compares a subject with the keys of a file: the suffix of its map
// converter, or the -m of its ACL. Only HAProxy's configuration says so, not the file. "" means unknown.
type MatchType string

// The match types that the readers treat specially. With any other, such as sub, dom, dir
// and reg, one subject can match any two keys, and HAProxy takes the first line.
const (
	exactMatch   MatchType = "str"
	prefixMatch  MatchType = "beg"
	suffixMatch  MatchType = "end"
	integerMatch MatchType = "int"
	addressMatch MatchType = "ip"
)

// maxHAProxyLineSize is below the default tune.bufsize. HAProxy reads the rest of a longer line as another entry.
const maxHAProxyLineSize = 16000

var ipv4MappedRange = netip.MustParsePrefix("::ffff:0:0/96")

// haproxyFile holds what the lines of one map or ACL file must be checked against.
type haproxyFile struct {
	*parser
	order ruleOrder
	// plainIPv4Line and mappedIPv4Line are the first lines with an IPv4 network in each notation, and
	// fallbackLine is the first with an IPv6 network around ipv4MappedRange.
	plainIPv4Line, mappedIPv4Line, fallbackLine int
	hasIPv4Default                              bool
	// isACLFile is false for a map, whose keys end at the first white space.
	isACLFile bool
}

// parseHAProxyMap reads lines of a key, white space and a value.
func (p *parser) parseHAProxyMap(input io.Reader) error {
	file := &haproxyFile{parser: p}
	if p.source.isStreamed {
		p.visit = refuseReplacements(p.visit)
	}
	isFormatGuessed := p.source.options.Format != HAProxyMap && p.HAProxyMatch == ""
	return file.scanLines(input, func(line int, text string) error {
		// The first line chose this format, but nginx's first statement may end on a later one.
		if isFormatGuessed && strings.Contains(text, ";") && statementPattern.MatchString(text) {
			return textfile.Errorf(line, `%.200q ends in ";" like a statement of nginx, and the first entry does `+
				"not; pass --format=nginx-map or --format=haproxy-map", text)
		}
		end := strings.IndexAny(text, " \t")
		if end < 0 {
			return p.refuseLine(line, fmt.Errorf("key %.200q has no value", text))
		}
		entry := Entry{Key: text[:end], Value: strings.TrimLeft(text[end:], " \t")}
		if err := cmp.Or(checkProxyText(entry), file.checkMapKey(entry.Key)); err != nil {
			return p.refuseLine(line, err)
		}
		if strings.Contains(entry.Value, " #") {
			p.addNotice(line, "value %.200q includes the text after #, as it does in HAProxy", entry.Value)
		}
		// Leaving out the line would change the answers too, so SkipInvalid does not apply.
		if err := file.order.addRule(mapRule{entry.Key, entry.Value, line}, p.HAProxyMatch); err != nil {
			return &textfile.LineError{Line: line, Err: err}
		}
		return file.addPattern(entry, origin{line: line, isUnescaped: true})
	})
}

// parseHAProxyACL reads a list of which HAProxy takes each whole line as a pattern.
func (p *parser) parseHAProxyACL(input io.Reader) error {
	file := &haproxyFile{parser: p, isACLFile: true}
	return file.scanLines(input, func(line int, text string) error {
		entry, from := Entry{Key: text, Value: p.getListValue()}, origin{line: line, isUnescaped: true}
		from.isListedNetwork = p.HAProxyMatch == addressMatch
		words := splitWords(text)
		switch isWhole := len(words) == 1 && words[0] == text; {
		case p.HAProxyMatch != "" && !strings.ContainsAny(text, " \t"):
			return file.addPattern(entry, from)
		case p.HAProxyMatch != "":
			return p.refuseLine(line, fmt.Errorf("%.200q has several words, which a rendered map cannot hold", text))
		case len(words) > 0 && notation.IsNetwork(words[0]):
			// With a comment or a second word HAProxy would not load the file, so the list's reading is the only one.
			if err := file.checkNetwork(Entry{Key: words[0], Value: entry.Value}, line); err != nil {
				return p.refuseLine(line, err)
			}
		case !isWhole:
			return p.refuseLine(line, fmt.Errorf("%.200q is one pattern to HAProxy, but has a comment or several "+
				"words as a list; pass --haproxy-match for HAProxy's reading, or --format=list", text))
		}
		return p.addListLine(text, line)
	})
}

// isTextPattern reports whether HAProxy may compare the line text of an ACL file as text, with its trailing space.
func (f *haproxyFile) isTextPattern(text string) bool {
	if f.HAProxyMatch == "" {
		words := splitWords(text)
		return f.isACLFile && (len(words) == 0 || !notation.IsNetwork(words[0]))
	}
	return f.isACLFile && f.HAProxyMatch != addressMatch && f.HAProxyMatch != integerMatch
}

// scanLines calls visit with each line that is not a comment, without the spaces and tabs around it.
func (f *haproxyFile) scanLines(input io.Reader, visit func(line int, text string) error) error {
	f.markApplied(haproxyMatchFlag)
	err := textfile.ScanLines(input, func(line int, raw []byte) error {
		switch text := strings.Trim(string(raw), " \t"); {
		case text == "" || raw[0] == '#':
			return nil
		case text[0] == '#':
			f.addNotice(line, "an indented # starts a comment here, although HAProxy reads it as a key")
			return nil
		case len(raw) > maxHAProxyLineSize:
			return f.refuseLine(line, fmt.Errorf("line has %d bytes, over the limit of %d",
				len(raw), maxHAProxyLineSize))
		case !strings.HasSuffix(string(raw), text) && f.isTextPattern(text):
			return f.refuseLine(line, fmt.Errorf("%.200q ends in white space, which HAProxy takes as a part of the "+
				"pattern and a rendered map cannot hold; remove it, or keep the line in HAProxy's configuration", raw))
		default:
			return visit(line, text)
		}
	})
	if err == nil && f.fallbackLine != 0 && !f.hasIPv4Default {
		return textfile.Errorf(f.fallbackLine, "the network contains %s, so HAProxy also matches it for IPv4 "+
			"addresses, and lookups do not; add 0.0.0.0/0 if that is meant, or else narrow the network",
			ipv4MappedRange)
	}
	return err
}

func (f *haproxyFile) checkMapKey(key string) error {
	if f.HAProxyMatch != "" {
		return nil
	}
	if key[0] == '^' || strings.HasSuffix(key, "$") || strings.Contains(key, `\.`) {
		return fmt.Errorf("%.200q is a regular expression, but stored keys are literal and have no order; "+
			"keep it in HAProxy's configuration, or pass --haproxy-match", key)
	}
	return f.checkUndeclaredNetwork(key, "pass --haproxy-match=ip or --haproxy-match=str")
}

func (f *haproxyFile) addPattern(entry Entry, from origin) error {
	if _, declared := f.Notation.FindKeyType(f.Prefix + entry.Key); f.HAProxyMatch == addressMatch {
		from.kind = networkEntry
	} else if f.HAProxyMatch != "" && declared == 0 {
		from.kind = exactKey // HAProxy compares it as text, even if it resembles a network.
	}
	if err := f.checkNetwork(entry, from.line); err != nil {
		return f.refuseLine(from.line, err)
	}
	return f.addEntry(entry, from)
}

// checkNetwork applies the rules of map_ip to an entry that HAProxy may read as a network.
func (f *haproxyFile) checkNetwork(entry Entry, line int) error {
	if f.HAProxyMatch != addressMatch && (f.HAProxyMatch != "" || !isHAProxyNetwork(entry.Key)) {
		return nil
	}
	network, err := parseProxyNetwork(entry.Key)
	switch {
	case err != nil:
		return err
	case network.Addr().Is4():
		f.plainIPv4Line = cmp.Or(f.plainIPv4Line, line)
		f.hasIPv4Default = f.hasIPv4Default || network.Bits() == 0
	case network.Addr().Is4In6():
		f.mappedIPv4Line = cmp.Or(f.mappedIPv4Line, line)
	case network.Overlaps(ipv4MappedRange):
		f.fallbackLine = cmp.Or(f.fallbackLine, line)
	}
	if f.plainIPv4Line != 0 && f.mappedIPv4Line != 0 {
		f.mappedIPv4Line = 0
		return errors.New("the file has IPv4 networks with and without ::ffff:, and HAProxy prefers those " +
			"without to a narrower one; write all in one notation")
	}
	return f.addAddressRule(addressRule{addresses: netipx.RangeOfPrefix(network), value: entry.Value, line: line})
}

// isHAProxyNetwork reports whether map_ip would load key. It takes any address as a mask, but no range or wildcard.
func isHAProxyNetwork(key string) bool {
	if strings.Trim(key, "0123456789abcdefABCDEF.:/") != "" {
		return false
	}
	address, mask, _ := strings.Cut(key, "/")
	return notation.IsNetwork(key) || notation.IsNetwork(address) && notation.IsNetwork(mask)
}

// checkProxyText refuses an entry of a proxy's file that could not be rendered for that proxy again.
func checkProxyText(entry Entry) error {
	for _, text := range []string{entry.Key, entry.Value} {
		if strings.ContainsFunc(text, unicode.IsControl) {
			return fmt.Errorf("%.200q contains a tab or another control character, which a rendered file cannot hold",
				text)
		}
	}
	return nil
}
