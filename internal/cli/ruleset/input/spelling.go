package input

import (
	"fmt"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store/match"
)

// listSampleSize is how many entries decide what a list holds. It bounds the memory of a streamed list.
const listSampleSize = 50_000

// keyKind is what a format knows about the meaning of a key.
type keyKind uint8

const (
	// ordinaryKey comes with a value, and is converted only under a guard's key type.
	ordinaryKey keyKind = iota
	// listEntry comes without a value. The other entries of its file show what it is.
	listEntry
	// hostName is a host name or an address by the definition of its format.
	hostName
	// networkEntry is an address, a network or a range by the definition of its format.
	networkEntry
	// exactKey is never converted.
	exactKey
)

// listClassifier decides from the first entries of one file whether it lists networks, host names or neither.
type listClassifier struct {
	// sample holds the entries that wait for the decision.
	sample    []pendingEntry
	isDecided bool
	// majority is the type of most of the sample. Hosts count only as lookups spell them.
	majority notation.KeyType
}

type pendingEntry struct {
	entry Entry
	from  origin
}

// dependsOnList reports whether the spelling of fullKey depends on the other entries of its file.
func (p *parser) dependsOnList(fullKey string, kind keyKind) bool {
	_, declared := p.Notation.FindKeyType(fullKey)
	return kind == listEntry && declared == 0 && !p.Notation.Exact && !p.Notation.Widen
}

// flushSample decides what the list holds, and adds the entries that waited for that.
func (p *parser) flushSample() error {
	sample := p.list.sample
	var networkCount, hostCount int
	for i := range sample {
		if name := sample[i].entry.Key[len(p.Prefix):]; notation.IsNetwork(name) {
			networkCount++
		} else if match.IsHostName(name) && notation.IsHost(name) {
			hostCount++
		}
	}
	p.list = listClassifier{isDecided: true}
	if 2*networkCount >= len(sample) {
		p.list.majority = notation.Networks
	} else if 2*hostCount > len(sample) {
		p.list.majority = notation.Hosts
	}
	for _, pending := range sample {
		if err := p.addKeys(pending.entry, pending.from); err != nil {
			return err
		}
	}
	return nil
}

// convertKey returns nil if fullKey is to be stored as it is.
func (p *parser) convertKey(fullKey string, from origin) ([]string, error) {
	if from.kind == exactKey || p.Format == Consul || p.Format == Etcdctl || p.Notation.Exact {
		return nil, nil
	}
	if _, declared := p.Notation.FindKeyType(fullKey); declared != 0 || from.kind == ordinaryKey {
		return p.Notation.ResolveNewKey(fullKey)
	}
	name := fullKey[len(p.Prefix):]
	switch {
	case from.kind == networkEntry:
		return p.convertUnguardedName(name, notation.Networks)
	case from.kind == hostName || p.Notation.Widen:
		return p.convertUnguardedName(name, notation.Networks|notation.Hosts)
	case (p.list.majority == notation.Networks) != notation.IsNetwork(name):
		return nil, fmt.Errorf("the list mixes addresses or networks with other entries, and %.200q is of the "+
			"rarer kind; %s", name, notation.DescribeChoice(p.Prefix, p.list.majority|notation.Networks))
	case p.list.majority == notation.Networks:
		return p.convertUnguardedName(name, notation.Networks)
	case p.list.majority == notation.Hosts && !match.IsHostName(name):
		return nil, fmt.Errorf("most entries are lowercase host names, but %.200q is not; %s", name,
			notation.DescribeChoice(p.Prefix, notation.Hosts))
	}
	return p.Notation.ResolveNewKey(fullKey)
}

// convertUnguardedName converts a name whose type only its file declares.
func (p *parser) convertUnguardedName(name string, keyType notation.KeyType) ([]string, error) {
	keys, err := p.Notation.ConvertName(p.Prefix, name, keyType)
	if err != nil {
		return nil, fmt.Errorf("%w; --exact-keys stores it as written", err)
	}
	if len(keys) > 0 {
		name = keys[0][len(p.Prefix):]
	}
	if match.IsHostName(name) {
		*p.unguardedType |= notation.Hosts
	} else {
		*p.unguardedType |= notation.Networks
	}
	return keys, nil
}

// UnguardedType returns the type of the keys that were read as networks or
// host names although no guard declares that. It is valid after Load or Scan.
func (s *Source) UnguardedType() notation.KeyType { return s.unguardedType }

// coversAllAddresses reports whether key ends in a network with the prefix length 0.
func coversAllAddresses(key string) bool {
	return strings.HasSuffix(key, "0.0.0.0/0") || strings.HasSuffix(key, "::/0")
}

// AppendRecord appends the line of JSON Lines that is read back as exactly these
// arguments. A key that reading would refuse as ambiguous is marked as exact.
func AppendRecord(buffer []byte, key string, value []byte, expiresAt time.Time) []byte {
	buffer = apitypes.AppendItem(buffer, key, value, 0, expiresAt)
	if _, err := (notation.Rules{}).ResolveNewKey(key); err != nil {
		buffer = append(buffer[:len(buffer)-len("}")], `,"exact_key":true}`...)
	}
	return append(buffer, '\n')
}
