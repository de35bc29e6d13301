package notation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/match"
)

// KeyType says what follows the prefix of a key. The zero value allows any bytes.
type KeyType uint8

// The key types, which can be combined.
const (
	Networks KeyType = 1 << iota
	Hosts
)

// FormatFlags returns the flags of `epilog guard set` that declare t.
func (t KeyType) FormatFlags() string {
	return [...]string{"", "--network-keys", "--host-keys", "--network-keys --host-keys"}[t]
}

// ErrWrongType reports a key that its guard would refuse, and that has no other spelling.
var ErrWrongType = errors.New("guard")

var defangingReplacer = strings.NewReplacer(
	"[.]", ".", "(.)", ".", "{.}", ".", "[dot]", ".", "(dot)", ".", "[DOT]", ".", "[:]", ":", "[://]", "://",
	"[/]", "/", "\u2013", "-", "\u2014", "-")

// Rules select how keys are converted.
type Rules struct {
	// Guards declare the key types.
	Guards []system.Guard
	// Exact keeps every key as it is written.
	Exact bool
	// Widen converts a name that covers part of a host or network, such as a URL,
	// to the whole. Without it, such a name is an error.
	Widen bool
}

// FindKeyType returns the longest prefix of key whose guard declares a type, and that type.
func (r Rules) FindKeyType(key string) (prefix string, keyType KeyType) {
	for i := range r.Guards {
		guard := &r.Guards[i]
		if !guard.NetworkKeys && !guard.HostKeys || len(guard.Prefix) < len(prefix) ||
			!strings.HasPrefix(key, guard.Prefix) {
			continue
		}
		prefix, keyType = guard.Prefix, 0
		if guard.NetworkKeys {
			keyType |= Networks
		}
		if guard.HostKeys {
			keyType |= Hosts
		}
	}
	return prefix, keyType
}

// ResolveKey returns the keys that key stands for under its guard. A range of
// addresses can stand for several.
func (r Rules) ResolveKey(key string) ([]string, error) {
	prefix, keyType := r.FindKeyType(key)
	keys, err := r.ConvertName(prefix, key[len(prefix):], keyType)
	if err != nil {
		return nil, fmt.Errorf("%w on prefix %q: %w", ErrWrongType, prefix, err)
	}
	return keys, nil
}

// AddHostSpellings returns keys, which are resolved, and the other spelling of each single address
// under a network guard. Lookups find both 192.0.2.7 and 192.0.2.7/32.
func (r Rules) AddHostSpellings(keys []string) []string {
	for _, key := range keys {
		prefix, keyType := r.FindKeyType(key)
		name := key[len(prefix):]
		if network, isValid := match.ParseNetworkName(name); isValid && network.IsSingleIP() && keyType&Networks != 0 {
			other := match.Network{Network: network, IsBareAddress: strings.Contains(name, "/")}
			keys = append(keys, string(other.AppendName([]byte(prefix))))
		}
	}
	return keys
}

// ResolveNewKey is ResolveKey for a key that is put. Without a key type, it refuses a key that
// ends in a misspelled network: converted it may replace another key, and as written no lookup finds it.
func (r Rules) ResolveNewKey(key string) ([]string, error) {
	if _, keyType := r.FindKeyType(key); keyType != 0 || r.Exact {
		return r.ResolveKey(key)
	}
	name, canonical, isMisspelled := match.FindMisspelledNetwork(key)
	isDecidedByGuard := func(guard system.Guard) bool { return guard.DecidesSpelling(key) }
	if !isMisspelled || slices.ContainsFunc(r.Guards, isDecidedByGuard) {
		return nil, nil
	}
	return nil, fmt.Errorf("key %.200q ends in an address or network that lookups spell %s; write that, %s", key,
		canonical, DescribeChoice(strings.TrimSuffix(key, name), Networks))
}

// DescribeChoice returns the two ways to settle whether the keys under prefix have keyType.
func DescribeChoice(prefix string, keyType KeyType) string {
	return "pass --exact-keys to store keys as written, or declare their type with " + FormatGuard(prefix, keyType)
}

// FormatGuard returns the command that declares keyType for prefix.
func FormatGuard(prefix string, keyType KeyType) string {
	return fmt.Sprintf("`epilog guard set --prefix %q %s`", prefix, keyType.FormatFlags())
}

// ConvertName returns the keys under prefix that name, which has keyType, stands for.
func (r Rules) ConvertName(prefix, name string, keyType KeyType) ([]string, error) {
	if r.Exact || keyType == 0 || keyType&Networks != 0 && match.IsNetworkName(name) ||
		keyType == Hosts && match.IsHostName(name) {
		return nil, nil
	}
	names, err := r.convertWholeName(cleanName(name), keyType)
	if names == nil && err == nil {
		whole, feature := splitPartialName(cleanName(name))
		if names, err = r.convertWholeName(whole, keyType); names != nil {
			names, err = r.widenName(names, feature)
		}
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%.200q %w", name, err)
	case names == nil:
		expected := [...]string{
			Networks: "address, network or range", Hosts: "host name",
			Networks | Hosts: "host name, address or network",
		}
		return nil, fmt.Errorf("%.200q is not a valid %s", name, expected[keyType])
	case len(names) == 1 && names[0] == name:
		return nil, nil
	}
	for i := range names {
		names[i] = prefix + names[i]
	}
	return names, nil
}

// convertWholeName returns neither names nor an error if text is in no notation of keyType.
func (r Rules) convertWholeName(text string, keyType KeyType) (names []string, err error) {
	if keyType&Networks != 0 {
		names, err = r.convertNetwork(text)
	}
	if names == nil && err == nil && keyType&Hosts != 0 {
		// Removing a trailing dot may leave a network, such as 192.0.2.x.
		if host, isHost := convertHost(text); isHost && (keyType == Hosts || !IsNetwork(host)) {
			names = []string{host}
		}
	}
	return names, err
}

// isInvisible reports whether r is white space, a control character or a format
// character such as U+200B.
func isInvisible(r rune) bool {
	return unicode.IsSpace(r) || unicode.IsControl(r) || r > unicode.MaxASCII && unicode.Is(unicode.Cf, r)
}

// cleanName reverses defanging, and removes what pasting leaves around a name.
func cleanName(name string) string {
	if name = strings.TrimFunc(name, isInvisible); strings.ContainsAny(name, "[({\u2013\u2014") {
		return defangingReplacer.Replace(name)
	}
	return name
}

// widenName returns whole, the host or network of a name that has the given
// feature, if r allows that.
func (r Rules) widenName(whole []string, feature string) ([]string, error) {
	if !r.Widen {
		return nil, fmt.Errorf("%s, so no lookup would match it; write %s, or pass --widen to store that",
			feature, strings.Join(whole, " and "))
	}
	return whole, nil
}
