package input

import (
	"strings"

	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/model/kv"
)

// buildChild returns the entry for the member or array index called name below parent.
func buildChild(parent Entry, from origin, name string, line int, isArray bool) (Entry, origin, error) {
	if name == "" || len(parent.Key) > kv.MaxKeySize {
		return parent, from, textfile.Errorf(line, "a key below %.200q is empty or longer than %d bytes",
			parent.Key, kv.MaxKeySize)
	}
	parent.Key, from.line, from.kind = strings.TrimSuffix(parent.Key, "/")+"/"+name, line, ordinaryKey
	if isArray {
		from.kind = exactKey // The index in 10.0.0.1/0 is not a prefix length.
	}
	return parent, from, nil
}

// addEmptyCollection keeps an empty mapping as a key, because its presence can be
// a setting, as with Traefik's "tls: {}". An empty array has no such use.
func (p *parser) addEmptyCollection(entry Entry, from origin, isArray bool) error {
	if isArray {
		p.addNotice(from.line, "%.200q is an empty array, and gives no key", entry.Key)
		return nil
	}
	p.addNotice(from.line, "%.200q is an empty mapping, and is stored with an empty value", entry.Key)
	entry.Value = ""
	return p.addEntry(entry, from)
}
