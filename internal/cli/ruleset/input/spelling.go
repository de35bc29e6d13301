package input

import (
	"fmt"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store/match"
)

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

// listClassifier decides whether one file lists networks, host names or neither.
type listClassifier struct {
	// pending holds the entries that wait for the decision. pendingSize bounds them by one
	// transaction, so only a non-atomic import is judged in several parts.
	pending     kv.ListBuilder[pendingEntry]
	pendingSize transactionSize
	// listCounts covers every entry that has left pending, and majority is the type of most of them.
	listCounts
	majority notation.KeyType
}

// listCounts counts the entries of a list by their type. hostCount counts the host names that are spelled as
// lookups find them, and misspelledHostCount the others.
type listCounts struct{ entryCount, networkCount, hostCount, misspelledHostCount int }

// countEntries returns the counts of entries, whose keys start with prefixSize bytes, and sets their isNetworkName.
func countEntries(entries []pendingEntry, prefixSize int) listCounts {
	counts := listCounts{entryCount: len(entries)}
	for i := range entries {
		name := entries[i].entry.Key[prefixSize:]
		entries[i].from.isNetworkName = match.IsNetworkName(name)
		switch {
		case entries[i].from.isNetworkName || notation.IsNetwork(name):
			counts.networkCount++
		case match.IsHostName(name) && notation.IsHost(name):
			counts.hostCount++
		case notation.IsMisspelledHost(name):
			counts.misspelledHostCount++
		}
	}
	return counts
}

// addSegments counts segments on all cores.
func (c *listCounts) addSegments(segments [][]pendingEntry, prefixSize int) {
	results := make([]listCounts, len(segments))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, segment := range segments {
		group.Go(func() error {
			results[i] = countEntries(segment, prefixSize)
			return nil
		})
	}
	_ = group.Wait() // Every task returns nil.
	for _, counts := range results {
		c.entryCount += counts.entryCount
		c.networkCount += counts.networkCount
		c.hostCount += counts.hostCount
		c.misspelledHostCount += counts.misspelledHostCount
	}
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

// addListEntry holds entry until the type of its list is known.
func (p *parser) addListEntry(entry Entry, from origin) error {
	list := &p.list
	list.pending.Append(pendingEntry{entry, from})
	if list.pendingSize.addEntry(&entry); list.pendingSize.exceedsPercent(100) {
		return p.flushList()
	}
	return nil
}

// flushList decides what the list holds, and adds the entries that waited for that.
func (p *parser) flushList() error {
	list, pending, previous := &p.list, p.list.pending, p.list.majority
	list.pending, list.pendingSize, list.majority = kv.ListBuilder[pendingEntry]{}, transactionSize{}, 0
	list.addSegments(pending.GetSegments(), len(p.Prefix))
	if 2*list.networkCount >= list.entryCount {
		list.majority = notation.Networks
	} else if list.hostCount > 0 && 2*(list.hostCount+list.misspelledHostCount) > list.entryCount {
		list.majority = notation.Hosts
	}
	for next := range pending.All() {
		if list.entryCount > pending.Len() && list.majority != previous {
			return textfile.Errorf(next.from.line, "from here on, the list holds another kind of entry; %s",
				notation.DescribeChoice(p.Prefix, list.majority|previous))
		}
		if err := p.addKeys(next.entry, next.from); err != nil {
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
	_, declared := p.Notation.FindKeyType(fullKey)
	if declared != 0 || from.kind != ordinaryKey {
		p.markApplied(widenFlag)
	}
	if declared != 0 || from.kind == ordinaryKey {
		return p.Notation.ResolveNewKey(fullKey)
	}
	name := fullKey[len(p.Prefix):]
	switch {
	case from.isNetworkName && p.list.majority == notation.Networks:
		p.source.unguardedType |= notation.Networks
		return nil, nil
	case from.kind == networkEntry:
		return p.convertUnguardedName(name, notation.Networks)
	case from.kind == hostName || p.Notation.Widen:
		return p.convertUnguardedName(name, notation.Networks|notation.Hosts)
	case (p.list.majority == notation.Networks) != notation.IsNetwork(name):
		return nil, fmt.Errorf("the list mixes addresses or networks with other entries, and %.200q is of the "+
			"rarer kind; %s", name, notation.DescribeChoice(p.Prefix, p.list.majority|notation.Networks))
	case p.list.majority == notation.Networks:
		return p.convertUnguardedName(name, notation.Networks)
	case notation.IsMisspelledHost(name):
		// It is converted or refused, but never stored as written, so no other line can change its key.
		// HAProxy compares the patterns of an ACL file as they are written.
		if p.list.majority == notation.Hosts && !p.isACL {
			return p.convertUnguardedName(name, notation.Hosts)
		}
		return nil, fmt.Errorf("%.200q may be a host name in a spelling that lookups do not find; %s", name,
			notation.DescribeChoice(p.Prefix, notation.Hosts))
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
		p.source.unguardedType |= notation.Hosts
	} else {
		p.source.unguardedType |= notation.Networks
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
