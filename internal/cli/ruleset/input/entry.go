package input

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"go4.org/netipx"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/model/kv"
)

// Entry is one key of a rule set. At most one of TTL and ExpiresAt is set.
type Entry struct {
	Key, Value string
	// TTL is the lifetime from the commit that writes the entry.
	TTL time.Duration
	// ExpiresAt is a fixed deadline in Unix nanoseconds.
	ExpiresAt int64
}

// HasExpired reports whether the deadline of e has passed at now.
func (e *Entry) HasExpired(now time.Time) bool {
	return e.ExpiresAt != 0 && e.ExpiresAt <= now.UnixNano()
}

// KeyMode says how the keys of a file relate to the prefix.
type KeyMode string

// The key modes. With AutoKeys, {"key", "value"} records hold full keys, and
// every other form holds keys relative to the prefix.
const (
	AutoKeys     KeyMode = "auto"
	FullKeys     KeyMode = "full"
	RelativeKeys KeyMode = "relative"
)

// Options control how files become entries.
type Options struct {
	Prefix   string
	Format   Format
	Keys     KeyMode
	Notation notation.Rules
	// ListValue is the value of a key that a list names without one. The default
	// is "1", but a table or record without a value needs an explicit one.
	ListValue *string
	// KeyColumn and ValueColumn name columns of a CSV file or members of a record.
	// In a list, and with NoHeader, they are numbers that start at 1.
	KeyColumn, ValueColumn string
	// LastColumn names the column of the last address of a range, whose first is the key.
	LastColumn string
	// HAProxyMatch is the match type of HAProxy's maps. It also makes each list an ACL file.
	HAProxyMatch MatchType
	// IgnoredColumns name the columns and members to leave out without a notice.
	IgnoredColumns []string
	// NoHeader says that the first row of a CSV file is data.
	NoHeader bool
	// Flatten makes each scalar of a nested mapping or array one key.
	Flatten bool
	// SkipInvalid leaves out the keys, records, and lines of lists and maps that would be refused.
	SkipInvalid bool
	// TTL applies to each entry that has no expiry of its own.
	TTL time.Duration
	// Notify, if set, receives one line for each kind of conversion or omission,
	// once all input has been read.
	Notify func(notice string)
	// ConfirmAllAddresses, if set, can refuse a list entry that is 0.0.0.0/0 or ::/0.
	ConfirmAllAddresses func(key string) error
}

// origin is what a format knows about an entry's key.
type origin struct {
	line int
	kind keyKind
	// isFull is set if the key includes the prefix, unless Options.Keys says otherwise.
	isFull bool
	// isUnescaped is set by formats without escape sequences. An invisible character
	// in such a key was pasted by accident, and no lookup would match it.
	isUnescaped bool
	// isListedNetwork is set for a networkEntry that came without a value, like a listEntry.
	isListedNetwork bool
	// isNetworkName is set for a listEntry that is known to be a network as lookups spell it.
	isNetworkName bool
}

// parser converts one file to entries.
type parser struct {
	Options
	visit   func(entry Entry, line int) error
	path    string
	source  *Source
	records recordDecoder
	now     time.Time
	list    listClassifier
	// isACL is set for a list whose extension says that it may be HAProxy's.
	isACL bool
	// addressRules are the ranges and networks that checkAddressRules has yet to compare.
	addressRules []addressRule
	// rangeRows are the rows with a last column, which wait for that comparison.
	rangeRows []rangeRow
	// splitRange is the location.splitRange of the entry that is being visited.
	splitRange *netipx.IPRange
	// keylessErr refuses the first skipped record without a key, unless hasKeyedRecord is set in the end.
	keylessErr     error
	hasKeyedRecord bool
}

// finishFile makes the decisions that need every entry of the file.
func (p *parser) finishFile() error {
	if p.keylessErr != nil && !p.hasKeyedRecord {
		return p.keylessErr
	}
	if err := p.finishAddressRules(); err != nil {
		return err
	}
	return p.flushList()
}

func (p *parser) getListValue() string {
	p.markApplied(listValueFlag)
	if p.ListValue == nil {
		return "1"
	}
	return *p.ListValue
}

// addEntry completes and validates entry, then passes it to visit, once for each
// key that it stands for.
func (p *parser) addEntry(entry Entry, from origin) error {
	if len(entry.Value) > kv.MaxValueSize {
		return textfile.Errorf(from.line, "value of key %.200q has %d bytes, over the limit of %d",
			entry.Key, len(entry.Value), kv.MaxValueSize)
	}
	var err error
	if entry.Key, err = p.addPrefix(entry.Key, from.isFull); err != nil {
		return &textfile.LineError{Line: from.line, Err: err}
	}
	if p.dependsOnList(entry.Key, from.kind) {
		return p.addListEntry(entry, from)
	}
	return p.addKeys(entry, from)
}

// addKeys is the part of addEntry that follows the prefix and the decision on the list.
func (p *parser) addKeys(entry Entry, from origin) error {
	var buffer [1]string
	keys, err := p.appendKeys(buffer[:0], entry.Key, from)
	if err != nil {
		return p.refuseLine(from.line, err)
	}
	if entry.TTL == 0 && entry.ExpiresAt == 0 {
		entry.TTL = p.TTL
	} else if entry.HasExpired(p.now) {
		p.addNotice(from.line, "key %.200q has already expired by this host's clock; an expired key is left out",
			entry.Key)
	}
	isListed := from.kind == listEntry || from.kind == hostName || from.isListedNetwork
	p.splitRange = findSplitRange(keys)
	for _, entry.Key = range keys {
		if isListed && coversAllAddresses(entry.Key) && p.ConfirmAllAddresses != nil {
			if err := p.ConfirmAllAddresses(entry.Key); err != nil {
				return &textfile.LineError{Line: from.line, Err: err}
			}
		}
		if err := p.visit(entry, from.line); err != nil {
			return err
		}
	}
	return nil
}

// refuseLine returns err with its line, or reports it as a notice with SkipInvalid.
func (p *parser) refuseLine(line int, err error) error {
	if p.SkipInvalid {
		p.addNotice(line, "skipped: %v", err)
		return nil
	}
	return &textfile.LineError{Line: line, Err: err}
}

// appendKeys appends the keys to store for fullKey.
func (p *parser) appendKeys(keys []string, fullKey string, from origin) ([]string, error) {
	key := fullKey[len(p.Prefix):]
	if len(fullKey) > kv.MaxKeySize {
		return nil, fmt.Errorf("key has %d bytes, over the limit of %d", len(fullKey), kv.MaxKeySize)
	}
	converted, err := p.convertKey(fullKey, from)
	switch {
	case err != nil:
		return nil, err
	case converted == nil && from.isUnescaped && !from.isNetworkName && strings.ContainsFunc(key, isInvisible):
		return nil, fmt.Errorf("key %.200q contains an invisible character", key)
	case converted == nil:
		return append(keys, fullKey), nil
	case !strings.HasPrefix(converted[0], p.Prefix) || !strings.HasPrefix(converted[len(converted)-1], p.Prefix):
		return nil, fmt.Errorf("key %.200q stands for %q, outside prefix %q", fullKey, converted, p.Prefix)
	}
	p.addNotice(from.line, "%.200q is stored as %s", key, KeyList(converted))
	return append(keys, converted...), nil
}

func (p *parser) addPrefix(key string, isFullByDefault bool) (string, error) {
	isExplicit := p.Keys == FullKeys || p.Keys == RelativeKeys
	isFull := p.Keys == FullKeys || !isExplicit && isFullByDefault
	hasPrefix := strings.HasPrefix(key, p.Prefix)
	switch {
	case key == "":
		return "", errors.New("key is empty")
	case isFull && !hasPrefix:
		return "", fmt.Errorf("key %.200q is outside prefix %q; pass --keys=relative to prepend the prefix", key,
			p.Prefix)
	case isFull || p.Prefix == "":
		return key, nil
	case hasPrefix && !isExplicit:
		return "", fmt.Errorf("key %.200q already starts with prefix %q; pass --keys=full to keep it, "+
			"or --keys=relative to prepend the prefix", key, p.Prefix)
	case !isExplicit && isAlphanumeric(p.Prefix[len(p.Prefix)-1]) && isAlphanumeric(key[0]):
		return "", fmt.Errorf("key %.200q would become %.200q; end the prefix with a separator such as /, "+
			"or pass --keys=relative", key, p.Prefix+key)
	}
	return p.Prefix + key, nil
}

func isAlphanumeric(character byte) bool {
	return character >= utf8.RuneSelf || unicode.IsLetter(rune(character)) || unicode.IsDigit(rune(character))
}

// isInvisible omits the joiners U+200C and U+200D, which words and emoji contain.
func isInvisible(r rune) bool {
	return unicode.IsControl(r) || r >= utf8.RuneSelf && strings.ContainsRune("\u00ad\u200b\u200e\u200f\u2060\ufeff", r)
}
