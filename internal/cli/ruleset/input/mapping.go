package input

import (
	"regexp"
	"strings"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/cli/textfile"
)

var (
	// addressListPattern matches the compact JSON of an array of addresses or networks.
	addressListPattern = regexp.MustCompile(`^\["((\d+\.){3}\d+|[[:xdigit:]:]*::[[:xdigit:]:]*)(/\d+)?"`)
	// entryListPattern matches an array of objects, or a value that contains an array of
	// networks or of records.
	entryListPattern = regexp.MustCompile(`^\[\{|\["[[:xdigit:]]*[.:][[:xdigit:].:]*/\d+"|\[\{"[kK]ey":`)
	// nameListPattern captures the end of the first string of an array, which may be a host name.
	nameListPattern = regexp.MustCompile(`^\["[^"/:@]*?([\w-]+\.[a-z]+)"`)
)

// mappingReader adds the top-level members of a mapping, each as one key. It refuses an
// envelope: a document that wraps its list of entries, as the exports of firewalls, clouds
// and stores do. The members of an envelope would become keys that match nothing.
type mappingReader struct {
	*parser
	scalarCount, collectionCount int
	// firstKey and firstLine locate the first collection, and listKey and listLine the
	// first that lists records, networks or host names.
	firstKey, listKey   string
	firstLine, listLine int
}

// addMember adds the next member of document, with a scalar's text or a collection's JSON as its value.
func (m *mappingReader) addMember(document *jsonDocument) error {
	key, line, err := document.readText()
	if err != nil {
		return err
	}
	if m.Flatten {
		return m.flattenJSON(document, Entry{Key: key}, origin{line: line})
	}
	isCollection := document.isAtCollection()
	value, _, err := document.readText()
	if err != nil {
		return err
	}
	if !isCollection {
		m.scalarCount++
	} else if m.collectionCount++; m.firstLine == 0 {
		m.firstKey, m.firstLine = key, line
	}
	if isCollection && m.Keys != FullKeys && m.Keys != RelativeKeys && strings.Contains(value, "[") {
		if addressListPattern.MatchString(value) {
			return describeEnvelope(key, line)
		}
		name := nameListPattern.FindStringSubmatch(value)
		if m.listLine == 0 && (entryListPattern.MatchString(value) || name != nil && notation.IsHost(name[1])) {
			m.listKey, m.listLine = key, line
		}
	}
	return m.addEntry(Entry{Key: key, Value: value}, origin{line: line})
}

// checkShape runs after the last member. A list marks an envelope if it is alone or beside
// scalars. Among other collections only, it is one of several values.
func (m *mappingReader) checkShape() error {
	const maxSectionCount = 4
	if m.listLine != 0 && (m.scalarCount > 0 || m.collectionCount == 1) {
		return describeEnvelope(m.listKey, m.listLine)
	}
	if m.scalarCount == 0 && m.collectionCount > 0 && m.collectionCount <= maxSectionCount {
		m.addNotice(m.firstLine, "all of %.200q is stored as one JSON value; --flatten makes each nested value a key",
			m.firstKey)
	}
	return nil
}

func describeEnvelope(key string, line int) error {
	return textfile.Errorf(line, "%.200q holds a list, whose entries would not become keys; extract them first, "+
		"as with jq, or pass --keys=relative if %[1]q itself is the key and the list is its value", key)
}
