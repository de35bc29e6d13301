package notation

import (
	"fmt"
	"net/netip"
	"regexp"
	"strings"
	"unicode"
)

// Rules select how names are converted.
type Rules struct {
	// Exact keeps every name as it is written.
	Exact bool
	// Widen converts a name that covers part of a host or network, such as a URL,
	// to the whole. Without it, such a name is an error.
	Widen bool
}

var (
	// listPrefixPattern matches a key with a segment such as block/, ip-denylist/ or bans:.
	listPrefixPattern = regexp.MustCompile(
		`(?i)(^|[/:_-])(block(s|ed)?|deny|denied|ban(s|ned)?|allow(ed)?|(block|deny|ban|allow|black|white)lists?)\d*[/:_-]`)
	// namespacePattern matches the start of a key in the style of Redis, such as
	// "geo:". The word has a letter that no IPv6 address has.
	namespacePattern   = regexp.MustCompile(`^([\w-]*[g-zG-Z_][\w-]*:)+`)
	numericPattern     = regexp.MustCompile(`^\d+((\.\d+)+[:/]|/\d+$)`)
	leadingNamePattern = regexp.MustCompile(`^[\w.-]+`)

	defangingReplacer = strings.NewReplacer(
		"[.]", ".", "(.)", ".", "{.}", ".", "[dot]", ".", "(dot)", ".", "[DOT]", ".", "[:]", ":", "[://]", "://",
		"[/]", "/", "\u2013", "-", "\u2014", "-")
)

// NormalizeKey returns the keys to store for a full key. A range of addresses
// can need several.
func (r Rules) NormalizeKey(key string) ([]string, error) {
	start := findName(key)
	if r.Exact || isPlainName(key[start:]) && !strings.Contains(key, "://") {
		return nil, nil
	}
	// In block//Backup.zip, the name is the end of a URL's path.
	isPath := strings.Contains(key, "//") && !strings.Contains(key, "://")
	return r.normalizeTail(key, start, !isPath && listPrefixPattern.MatchString(key))
}

// FindStoredKeys is NormalizeKey for reading and deleting. Instead of refusing a
// key, it returns what a list would have stored for it, if anything.
func (r Rules) FindStoredKeys(key string) []string {
	keys, err := r.NormalizeKey(key)
	if err != nil {
		keys, _ = r.normalizeTail(key, findName(key), true)
	}
	return keys
}

// NormalizeEntry returns the names to store for an entry of a list.
func (r Rules) NormalizeEntry(entry string) ([]string, error) {
	if r.Exact || isPlainName(entry) {
		return nil, nil
	}
	if names, err := r.convertEntry(cleanName(entry)); names != nil || err != nil {
		return omitUnchanged(entry, names), describeRefusal(entry, err)
	}
	// An entry can also be a path, or a key with a prefix of its own.
	if findName(entry) > 0 && !IsHost(leadingNamePattern.FindString(entry)) && !numericPattern.MatchString(entry) ||
		namespacePattern.MatchString(entry) && listPrefixPattern.MatchString(entry) {
		return r.NormalizeKey(entry)
	}
	return nil, describeRefusal(entry, checkUnknownNotation(cleanName(entry)))
}

// NormalizeHost is NormalizeEntry for a name that is known to be a host name or
// an address, whatever its top-level domain.
func (r Rules) NormalizeHost(name string) ([]string, error) {
	if r.Exact || isPlainHost(name) {
		return nil, nil
	}
	if host, isHost := convertHost(cleanName(name)); isHost {
		return omitUnchanged(name, []string{host}), nil
	}
	names, err := r.convertEntry(cleanName(name))
	if names == nil && err == nil {
		err = errInvalidHost
	}
	return omitUnchanged(name, names), describeRefusal(name, err)
}

// normalizeTail converts the name that starts at key[start].
func (r Rules) normalizeTail(key string, start int, isListEntry bool) ([]string, error) {
	if scheme := strings.Index(key, "://"); scheme >= 0 && isListEntry {
		start = strings.LastIndexAny(key[:scheme], "/:") + 1
	} else {
		start += len(namespacePattern.FindString(key[start:]))
	}
	var names []string
	var err error
	if name := cleanName(key[start:]); isListEntry {
		if names, err = r.convertEntry(name); names == nil && err == nil {
			err = checkUnknownNotation(name)
		}
	} else if names, err = r.convertNetwork(name, false); names == nil && err == nil {
		err = checkHostSpelling(key[start:])
	}
	for i := range names {
		names[i] = key[:start] + names[i]
	}
	return omitUnchanged(key, names), describeRefusal(key, err)
}

// findName returns the offset of the last segment of key, or of the segment before
// it if the two have the shape of an address and a mask.
func findName(key string) int {
	last := strings.LastIndexByte(key, '/') + 1
	if last == 0 || strings.TrimFunc(strings.Trim(key[last:], "0123456789.[] "), isInvisible) != "" {
		return last
	}
	previous := strings.LastIndexByte(key[:last-1], '/') + 1
	if address := key[previous : last-1]; strings.Count(address, ".") >= 3 || strings.Count(address, ":") >= 2 {
		return previous
	}
	return last
}

// isPlainName reports whether name certainly needs no conversion. It is the fast
// path for words, lower-case host names, and canonical addresses and networks.
func isPlainName(name string) bool {
	if strings.IndexByte(name, '.') >= 0 {
		return isPlainHost(name) || isCanonicalNetwork(name)
	}
	colonCount := strings.Count(name, ":")
	if colonCount >= 7 || colonCount >= 2 && (name[0] <= '9' || strings.Contains(name, "::")) {
		return isCanonicalNetwork(name)
	}
	return !strings.HasPrefix(name, "0x") && !strings.ContainsAny(name, "|/[(")
}

func isPlainHost(name string) bool {
	previous := byte('.')
	for _, c := range []byte(name) {
		if (c < 'a' || c > 'z') && (c < '0' || c > '9') && c != '-' && c != '_' && (c != '.' || previous == '.') {
			return false
		}
		previous = c
	}
	// 192.0.2.x is a network.
	return previous >= 'a' && previous <= 'z' && previous != 'x'
}

func isCanonicalNetwork(name string) bool {
	var buffer [64]byte
	if strings.IndexByte(name, '/') < 0 {
		address, err := netip.ParseAddr(name)
		return err == nil && (address.Is4() || string(address.Unmap().WithZone("").AppendTo(buffer[:0])) == name)
	}
	network, err := netip.ParsePrefix(name)
	return err == nil && !network.Addr().Is4In6() && string(network.Masked().AppendTo(buffer[:0])) == name
}

// isInvisible reports whether r is white space, a control character or a format
// character such as U+200B.
func isInvisible(r rune) bool {
	return unicode.IsSpace(r) || unicode.IsControl(r) || r > unicode.MaxASCII && unicode.Is(unicode.Cf, r)
}

// cleanName reverses defanging, and removes what pasting leaves around a name.
func cleanName(name string) string {
	return defangingReplacer.Replace(strings.TrimFunc(name, isInvisible))
}

func omitUnchanged(original string, names []string) []string {
	if len(names) == 1 && names[0] == original {
		return nil
	}
	return names
}

func describeRefusal(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%.200q %w; --exact-keys stores it as written", name, err)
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
