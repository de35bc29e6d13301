package input

import (
	"errors"
	"strconv"
	"strings"

	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/model/kv"
)

// flattenJSON adds the next value of document as that of entry or, if it is a
// collection, each of its scalars below entry.Key.
func (p *parser) flattenJSON(document *jsonDocument, entry Entry, from origin) error {
	return p.flattenValue(document, entry, from, false)
}

// flattenValue is flattenJSON for a value that may be an element of an array.
func (p *parser) flattenValue(document *jsonDocument, entry Entry, from origin, isElement bool) (err error) {
	isTraefikKey := p.isTraefikKey(entry.Key)
	if !document.isAtCollection() {
		isLiteral := document.PeekKind() != '"'
		if entry.Value, from.line, err = document.readText(); err != nil {
			return err
		}
		if isTraefikKey {
			isLiteral = isLiteral || document.literalLines[document.line]
			if err := checkTraefikScalar(p.Prefix+entry.Key, entry.Value, isElement, isLiteral); err != nil {
				return newTraefikError(from.line, entry.Key, err)
			}
		}
		return p.addEntry(entry, from)
	}
	var traefik *traefikCollection
	if isTraefikKey {
		traefik = newTraefikCollection(document)
	}
	isArray, childCount := document.PeekKind() == '[', 0
	err = document.scanCollection(func() (err error) {
		name, child, childOrigin := strconv.Itoa(childCount), entry, from
		childOrigin.kind = exactKey // The index in 10.0.0.1/0 is not a prefix length.
		if !isArray {
			childOrigin.kind = ordinaryKey
			if name, childOrigin.line, err = document.readText(); err != nil {
				return err
			}
		}
		switch {
		case name == "" || len(entry.Key) > kv.MaxKeySize:
			return textfile.Errorf(childOrigin.line, "a key below %.200q is empty or longer than %d bytes",
				entry.Key, kv.MaxKeySize)
		case isTraefikKey && isArray:
			name = traefik.formatIndex(childCount)
		case isTraefikKey:
			if err := traefik.checkName(name); err != nil {
				return newTraefikError(childOrigin.line, entry.Key, err)
			}
		}
		childCount++
		child.Key = strings.TrimSuffix(entry.Key, "/") + "/" + name
		return p.flattenValue(document, child, childOrigin, isArray)
	})
	switch {
	case err != nil || childCount > 0:
		return err
	case isTraefikKey && isElement:
		return newTraefikError(from.line, entry.Key, errors.New("would reject this empty element; remove it"))
	case isArray && !isTraefikKey:
		p.addNotice(from.line, "%.200q is an empty array, and gives no key", entry.Key)
		return nil
	case !isTraefikKey:
		p.addNotice(from.line, "%.200q is an empty mapping, and is stored with an empty value", entry.Key)
	}
	// The presence of an empty collection can be a setting: "tls: {}" and "tls: {domains: []}" both enable TLS.
	entry.Value = ""
	return p.addEntry(entry, from)
}

func newTraefikError(line int, key string, err error) error {
	return textfile.Errorf(line, "at key %.200q, Traefik's etcd provider %v", key, err)
}
