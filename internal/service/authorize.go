package service

import (
	"bytes"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/match"
)

// A misspelled deny list is an empty one, and would admit every client unnoticed. But a right one is empty too whenever
// its last block has expired, and refusing it would take the site down. So an empty prefix is refused only on evidence
// of a mistake: the addresses are stored further down, or under nearly the same spelling. A guard overrides that
// evidence, and so does any earlier acceptance by this node: a write to another list must not stop a working proxy.

const (
	// maxDenyListCount bounds the remembered lists. A further one is examined at each request.
	maxDenyListCount = 1024
	// maxExaminedKeyCount bounds each search for an address in a range of keys.
	maxExaminedKeyCount = 256
	// emptyListCheckInterval spaces the searches for a mistake, which take about a thousand lookups.
	emptyListCheckInterval = time.Second
	// maxEditedSize is the number of bytes at the end of a prefix in which a misspelling is found.
	maxEditedSize = 64
)

// spelledWordPattern matches the words that can be misspelled. A shorter one is often a code, such as that of an
// airport, which differs from the next site's in one letter.
var spelledWordPattern = regexp.MustCompile(`[a-z]{4,}`)

// denyLists holds the prefixes that this node has accepted as lists of addresses. It is safe for concurrent use.
type denyLists struct {
	// prefixes is replaced at each change, so that a lookup takes no lock.
	prefixes atomic.Pointer[map[string]bool]
	// emptyChecks holds, in the slot of a prefix's hash, its last search that found no mistake.
	emptyChecks [maxDenyListCount]atomic.Pointer[emptyListCheck]
	mutex       sync.Mutex
	// path is that of a file with one quoted prefix in each line, or "".
	path string
}

type emptyListCheck struct {
	prefix    string
	checkedAt time.Time
}

func (l *denyLists) getEmptyCheck(prefix []byte) *atomic.Pointer[emptyListCheck] {
	return &l.emptyChecks[crc32.ChecksumIEEE(prefix)%maxDenyListCount]
}

// loadFile ignores a missing or damaged file. The node then knows as little as a new one.
func (l *denyLists) loadFile(path string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	content, _ := os.ReadFile(path)
	prefixes := map[string]bool{}
	for line := range strings.SplitSeq(string(content), "\n") {
		if prefix, err := strconv.Unquote(line); err == nil {
			prefixes[prefix] = true
		}
	}
	l.path = path
	l.prefixes.Store(&prefixes)
}

func (l *denyLists) getPrefixes() map[string]bool {
	if prefixes := l.prefixes.Load(); prefixes != nil {
		return *prefixes
	}
	return nil
}

func (l *denyLists) addPrefix(prefix string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if known := l.getPrefixes(); known[prefix] || len(known) >= maxDenyListCount {
		return
	}
	prefixes := map[string]bool{prefix: true}
	maps.Copy(prefixes, l.getPrefixes())
	l.prefixes.Store(&prefixes)
	var content []byte
	for _, known := range slices.Sorted(maps.Keys(prefixes)) {
		content = append(strconv.AppendQuote(content, known), '\n')
	}
	if l.path != "" { // A failing disk must not stop the requests of a proxy.
		_ = renameio.WriteFile(l.path, content, 0o600, renameio.WithTempDir(filepath.Dir(l.path)))
	}
}

// IsKnownDenyList reports whether prefix needs no CheckDenyList. It neither reads the state nor waits.
func (s *Service) IsKnownDenyList(prefix []byte) bool {
	if s.denyLists.getPrefixes()[string(prefix)] {
		return true
	}
	check := s.denyLists.getEmptyCheck(prefix).Load()
	return check != nil && check.prefix == string(prefix) && time.Since(check.checkedAt) < emptyListCheckInterval
}

// CheckDenyList fails if the state of read shows that prefix is a mistake. allowPrefix is nil without such a list.
func (s *Service) CheckDenyList(read *Read, prefix, allowPrefix []byte) error {
	if isList, err := read.isAddressList(prefix); err != nil {
		return err
	} else if isList {
		s.denyLists.addPrefix(string(prefix))
		return nil
	}
	if intended := read.findIntendedList(prefix, allowPrefix); intended != "" {
		return errcode.New(errcode.InvalidRequest, "deny is %.200q, under which this node has never seen an address, "+
			"but %.200q is a list; correct it, or declare an empty list with "+
			"`epilog guard set --prefix %.200[1]q --network-keys`", prefix, intended)
	}
	s.denyLists.getEmptyCheck(prefix).Store(&emptyListCheck{string(prefix), time.Now()})
	if err := read.Err(); err != nil {
		return err
	}
	s.denyLists.addPrefix(string(prefix))
	return nil
}

// isAddressList reports whether prefix has a guard, or an address directly under it.
func (r *Read) isAddressList(prefix []byte) (isList bool, _ error) {
	// The name of a network starts with a digit, a colon or a lower-case hexadecimal letter.
	for _, bounds := range []string{"0;", "ag"} {
		keys := kv.Range{Start: append(slices.Clip(prefix), bounds[0]), End: append(slices.Clip(prefix), bounds[1])}
		var examinedCount int
		err := r.ScanRecords(keys, func(record *chunk.Record) bool {
			isList, examinedCount = isList || match.IsNetworkName(string(record.Key[len(prefix):])), examinedCount+1
			return !isList && examinedCount < maxExaminedKeyCount
		})
		if err != nil {
			return false, err
		}
	}
	_, hasGuard := r.view.GetItem(kv.System, system.Guards.Key(string(prefix)))
	return isList || hasGuard, nil
}

// findIntendedList returns the list that prefix, which is none, may be a mistake for, or "". It passes over the keys
// that the caller may not read, or that the node does not store.
func (r *Read) findIntendedList(prefix, allowPrefix []byte) (intended string) {
	var examinedCount int
	_ = r.ScanRecords(kv.PrefixRange(prefix), func(record *chunk.Record) bool {
		name := match.FindNetworkName(string(record.Key))
		if list := record.Key[:len(record.Key)-len(name)]; name != "" && !bytes.Equal(list, allowPrefix) &&
			!bytes.Equal(list, prefix) {
			intended = string(list)
		}
		examinedCount++
		return intended == "" && examinedCount < maxExaminedKeyCount
	})
	if intended != "" {
		return intended
	}
	for _, spelling := range listSimilarSpellings(string(prefix)) {
		if spelling != string(prefix) && spelling != string(allowPrefix) {
			if isList, _ := r.isAddressList([]byte(spelling)); isList {
				return spelling
			}
		}
	}
	return ""
}

// listSimilarSpellings returns what prefix can be with one typing error corrected. It does not replace a digit or the
// last letter of a word, in which the names of right lists differ: "block4/" and "block6/", or "ringa/" and "ringb/".
func listSimilarSpellings(prefix string) []string {
	spellings := []string{strings.ToLower(prefix)}
	start := max(len(prefix)-maxEditedSize, 0)
	addEdit := func(from, to int, text string) { spellings = append(spellings, prefix[:from]+text+prefix[to:]) }
	for i := start; i <= len(prefix); i++ {
		hasSeparator := i < len(prefix) && strings.IndexByte("/:-_. ", prefix[i]) >= 0
		for _, separator := range []string{"", "/", ":", "-", "_", "."} {
			if addEdit(i, i, separator); hasSeparator {
				addEdit(i, i+1, separator)
			}
		}
	}
	for _, bounds := range spelledWordPattern.FindAllStringIndex(prefix[start:], -1) {
		for i, end := start+bounds[0], start+bounds[1]; i <= end; i++ {
			for letter := 'a'; letter <= 'z'; letter++ {
				if addEdit(i, i, string(letter)); i+1 < end {
					addEdit(i, i+1, string(letter))
				}
			}
			if i < end {
				addEdit(i, i+1, "")
			}
			if i+1 < end {
				addEdit(i, i+2, prefix[i+1:i+2]+prefix[i:i+1])
			}
		}
	}
	return spellings
}
