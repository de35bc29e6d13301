package system

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// Scope is the user keys that a scoped follower of one site stores. It is immutable.
// A nil *Scope is that of every other node: all keys, and all system records.
type Scope struct {
	site string
	// entryName is the roster entry that has the site's labels, unless that is called site. It is a part of the
	// scope so that a follower takes a new snapshot when another entry, which it has never received, takes that over.
	entryName string
	// prefixes is sorted, and none starts with another. keys has the range of each.
	prefixes []string
	keys     Grant
}

// NewScope returns the Scope of site with the keys under prefixes. Without prefixes it has no key.
func NewScope(site string, prefixes []string) *Scope {
	scope := &Scope{site: site, keys: (&Token{}).buildGrant(prefixes)}
	for _, keys := range scope.keys {
		scope.prefixes = append(scope.prefixes, string(keys.Start))
	}
	return scope
}

// GetSite returns the name of the site.
func (s *Scope) GetSite() string { return s.site }

// WithEntryName returns s for a site whose FindSiteEntry is called entryName.
func (s *Scope) WithEntryName(entryName string) *Scope {
	changed := *s
	if changed.entryName = entryName; entryName == s.site {
		changed.entryName = ""
	}
	return &changed
}

// GetEntryName returns the name of the site's roster entry.
func (s *Scope) GetEntryName() string { return cmp.Or(s.entryName, s.site) }

// GetPrefixes returns the prefixes in ascending order. The caller must not modify them.
func (s *Scope) GetPrefixes() []string { return s.prefixes }

// ContainsKey reports whether s has key. If it has a prefix, it has every key under that.
func (s *Scope) ContainsKey(key []byte) bool { return s == nil || s.keys.AllowsKey(key) }

// ContainsRange reports whether one prefix of s has all of keys.
func (s *Scope) ContainsRange(keys kv.Range) bool { return s == nil || s.keys.AllowsRange(keys) }

// Covers reports whether a node that stores s can feed one that stores other.
func (s *Scope) Covers(other *Scope) bool {
	if s == nil || other == nil {
		return s == nil
	}
	isOutside := func(keys kv.Range) bool { return !s.ContainsRange(keys) }
	return s.site == other.site && !slices.ContainsFunc(other.keys, isOutside)
}

// Equal reports whether both have the same site, roster entry and keys.
func (s *Scope) Equal(other *Scope) bool {
	if s == nil || other == nil {
		return s == other
	}
	return s.site == other.site && s.entryName == other.entryName && slices.Equal(s.prefixes, other.prefixes)
}

func (s *Scope) String() string {
	if s == nil {
		return "all data"
	}
	return fmt.Sprintf("the prefixes %.100q of site %s", s.prefixes, s.site)
}

// AppendScope appends the canonical encoding of scope, which must not be nil.
func AppendScope(buffer []byte, scope *Scope) []byte {
	return wire.AppendList(wire.AppendBytes(wire.AppendBytes(buffer, scope.site), scope.entryName), scope.prefixes,
		func(buffer []byte, prefix *string) []byte { return wire.AppendBytes(buffer, *prefix) })
}

// ReadScope reads what AppendScope wrote.
func ReadScope(reader *wire.Reader) *Scope {
	site, entryName := reader.Text(), reader.Text()
	return NewScope(site, wire.ReadList(reader, 1, (*wire.Reader).Text)).WithEntryName(entryName)
}

// MarshalJSON uses the binary encoding, because a JSON string would replace bytes that are not UTF-8.
func (s *Scope) MarshalJSON() ([]byte, error) { return json.Marshal(AppendScope(nil, s)) }

// UnmarshalJSON reverses MarshalJSON.
func (s *Scope) UnmarshalJSON(data []byte) error {
	var encoded []byte
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	reader := wire.NewReader(encoded)
	*s = *ReadScope(reader)
	return reader.Finish()
}
