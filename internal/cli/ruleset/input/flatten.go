package input

import (
	"strconv"
	"strings"

	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/model/kv"
)

// flattenJSON adds the next value of document as that of entry or, if it is a
// collection, each of its scalars below entry.Key.
func (p *parser) flattenJSON(document *jsonDocument, entry Entry, from origin) (err error) {
	if !document.isAtCollection() {
		if entry.Value, from.line, err = document.readText(); err != nil {
			return err
		}
		return p.addEntry(entry, from)
	}
	isArray, childCount := document.PeekKind() == '[', 0
	err = document.scanCollection(func() (err error) {
		name, child, childOrigin := strconv.Itoa(childCount), entry, from
		childOrigin.kind = exactKey // The index in 10.0.0.1/0 is not a prefix length.
		if childCount++; !isArray {
			childOrigin.kind = ordinaryKey
			if name, childOrigin.line, err = document.readText(); err != nil {
				return err
			}
		}
		if name == "" || len(entry.Key) > kv.MaxKeySize {
			return textfile.Errorf(childOrigin.line, "a key below %.200q is empty or longer than %d bytes",
				entry.Key, kv.MaxKeySize)
		}
		child.Key = strings.TrimSuffix(entry.Key, "/") + "/" + name
		return p.flattenJSON(document, child, childOrigin)
	})
	switch {
	case err != nil || childCount > 0:
		return err
	case isArray:
		p.addNotice(from.line, "%.200q is an empty array, and gives no key", entry.Key)
		return nil
	}
	// The presence of an empty mapping can be a setting, as with Traefik's "tls: {}".
	p.addNotice(from.line, "%.200q is an empty mapping, and is stored with an empty value", entry.Key)
	entry.Value = ""
	return p.addEntry(entry, from)
}
