package input

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/textfile"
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
	Prefix string
	Format Format
	Keys   KeyMode
	// ListValue is the value of a key that a list names without one. The default
	// is "1", but a CSV file without its value column needs an explicit one.
	ListValue *string
	// KeyColumn and ValueColumn name the columns of a CSV file.
	KeyColumn, ValueColumn string
	// TTL applies to each entry that has no expiry of its own.
	TTL time.Duration
}

// parser converts one file to entries.
type parser struct {
	Options
	visit func(entry Entry, line int) error
}

func (p *parser) getListValue() string {
	if p.ListValue == nil {
		return "1"
	}
	return *p.ListValue
}

// addEntry completes and validates entry, then passes it to visit. defaultMode
// replaces AutoKeys.
func (p *parser) addEntry(entry Entry, line int, defaultMode KeyMode) error {
	var err error
	if entry.Key, err = p.resolveKey(entry.Key, defaultMode); err != nil {
		return &textfile.LineError{Line: line, Err: err}
	}
	if len(entry.Key) > kv.MaxKeySize {
		return textfile.Errorf(line, "key has %d bytes, over the limit of %d", len(entry.Key), kv.MaxKeySize)
	}
	if len(entry.Value) > kv.MaxValueSize {
		return textfile.Errorf(line, "value of key %q has %d bytes, over the limit of %d", entry.Key, len(entry.Value), kv.MaxValueSize)
	}
	if entry.TTL == 0 && entry.ExpiresAt == 0 {
		entry.TTL = p.TTL
	}
	return p.visit(entry, line)
}

func (p *parser) resolveKey(key string, defaultMode KeyMode) (string, error) {
	isExplicit := p.Keys == FullKeys || p.Keys == RelativeKeys
	isFull := p.Keys == FullKeys || !isExplicit && defaultMode == FullKeys
	if !isExplicit && !isFull {
		var err error
		if key, err = canonicalizeNetwork(key); err != nil {
			return "", err
		}
	}
	hasPrefix := strings.HasPrefix(key, p.Prefix)
	switch {
	case key == "":
		return "", errors.New("key is empty")
	case isFull && !hasPrefix:
		return "", fmt.Errorf("key %.200q is outside prefix %q; pass --keys=relative to prepend the prefix", key, p.Prefix)
	case isFull || p.Prefix == "":
		return key, nil
	case hasPrefix && !isExplicit:
		return "", fmt.Errorf("key %.200q already starts with prefix %q; pass --keys=full to keep it, or --keys=relative to prepend the prefix", key, p.Prefix)
	case !isExplicit && isAlphanumeric(p.Prefix[len(p.Prefix)-1]) && isAlphanumeric(key[0]):
		return "", fmt.Errorf("key %.200q would become %.200q; end the prefix with a separator such as /, or pass --keys=relative", key, p.Prefix+key)
	}
	return p.Prefix + key, nil
}

// canonicalizeNetwork returns an IP address or network in the only form that
// match.CIDR finds, and any other key unchanged.
func canonicalizeNetwork(key string) (string, error) {
	const mappedPrefixBits = 96 // IPv4-mapped addresses are ::ffff:0:0/96.
	if strings.Trim(key, "0123456789abcdefABCDEF.:/") != "" || !strings.ContainsAny(key, ":/") {
		return key, nil
	}
	if network, err := netip.ParsePrefix(key); err == nil {
		if ipv4Bits := network.Bits() - mappedPrefixBits; network.Addr().Is4In6() && ipv4Bits >= 0 {
			network = netip.PrefixFrom(network.Addr().Unmap(), ipv4Bits)
		}
		if network != network.Masked() {
			return "", fmt.Errorf("network %s has host bits set, so no address would match it; write %s, or pass --keys=relative to keep it", key, network.Masked())
		}
		return network.String(), nil
	}
	if address, err := netip.ParseAddr(key); err == nil {
		return address.Unmap().String(), nil
	}
	return key, nil
}

func isAlphanumeric(character byte) bool {
	return character >= utf8.RuneSelf || unicode.IsLetter(rune(character)) || unicode.IsDigit(rune(character))
}
