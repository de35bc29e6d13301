package service

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"

	"github.com/google/renameio/v2"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/match"
)

// A misspelled deny list is an empty one, and would admit every client unnoticed. But a right one is empty too whenever
// its last block has expired. So a prefix counts as a list only on evidence that does not come from the request: it has
// an address or a guard, the node has seen it so before, or the caller's rights name exactly that prefix.

const (
	// maxDenyListCount bounds the remembered lists. A further one is examined at each request.
	maxDenyListCount = 1024
	// maxExaminedKeyCount bounds the search for an address among the keys that start with a digit or a letter of one.
	maxExaminedKeyCount = 256
)

// denyLists holds the prefixes that this node has seen as lists of addresses. It is safe for concurrent use.
type denyLists struct {
	// prefixes is replaced at each change, so that a lookup takes no lock.
	prefixes atomic.Pointer[map[string]bool]
	mutex    sync.Mutex
	// path is that of a file with one quoted prefix in each line, or "".
	path string
}

// loadFile ignores a missing or damaged file. A list that is empty then needs other evidence, as at a new node.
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
func (s *Service) IsKnownDenyList(caller *Caller, prefix []byte) bool {
	// A right to "block" may have the same mistake as a request for it.
	last := rune(prefix[len(prefix)-1])
	endsInSeparator := !unicode.IsLetter(last) && !unicode.IsDigit(last)
	isPrefix := func(keys kv.Range) bool { return bytes.Equal(keys.Start, prefix) }
	return s.denyLists.getPrefixes()[string(prefix)] ||
		endsInSeparator && slices.ContainsFunc(caller.getGrants().read, isPrefix)
}

// CheckDenyList fails unless prefix has an address or a guard in the state of read, and otherwise remembers it.
func (s *Service) CheckDenyList(read *Read, prefix []byte) error {
	_, isList := read.view.GetItem(kv.System, system.Guards.Key(string(prefix)))
	// The name of a network starts with a digit, a colon or a lower-case hexadecimal letter.
	for _, bounds := range []string{"0;", "ag"} {
		keys := kv.Range{Start: append(slices.Clip(prefix), bounds[0]), End: append(slices.Clip(prefix), bounds[1])}
		var examinedCount int
		err := read.ScanRecords(keys, func(record *chunk.Record) bool {
			isList, examinedCount = isList || match.IsNetworkName(string(record.Key[len(prefix):])), examinedCount+1
			return !isList && examinedCount < maxExaminedKeyCount
		})
		if err != nil {
			return err
		}
	}
	if !isList {
		return errcode.New(errcode.InvalidRequest, "deny is %.200q, under which this node has never seen an address; "+
			"correct it, or declare an empty list with `epilog guard set --prefix %.200[1]q --network-keys`", prefix)
	}
	s.denyLists.addPrefix(string(prefix))
	return nil
}
