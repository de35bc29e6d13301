package service

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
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

// A wrong deny prefix is an empty list, and would admit every client unnoticed. Nothing in the keys tells it from a
// right list whose last block has expired. So a prefix is a list only by a stored fact about that very prefix: it has
// an address, or a guard for network keys, or this node has accepted it before. Other prefixes never matter, so no
// write to one can stop a working proxy.

const (
	// maxDenyListCount bounds the remembered lists. A further one is examined at each request.
	maxDenyListCount = 1024
	// maxExaminedKeyCount bounds the search for an address that each request may make in a range of keys.
	maxExaminedKeyCount = 256
	// searchPauseFactor times its duration follows a search of all keys that has found no address.
	searchPauseFactor = 10
	// denyListAdoptionPeriod is how long a node accepts every prefix after its first start on a data directory that has
	// no record of them. Its proxies were already asking for those, and an upgrade must not fail all their requests.
	denyListAdoptionPeriod = 10 * time.Minute
)

// denyLists holds the prefixes that this node has accepted as lists of addresses. It is safe for concurrent use.
type denyLists struct {
	// prefixes is replaced at each change, so that a lookup takes no lock.
	prefixes atomic.Pointer[map[string]bool]
	// adoptsUntil is the end of the denyListAdoptionPeriod, or zero. Only loadFile sets it.
	adoptsUntil time.Time
	mutex       sync.Mutex
	// path is that of a file with one quoted prefix in each line, or "".
	path string

	// searchMutex is held during a search of all keys, and guards nextSearchTimes.
	searchMutex     sync.Mutex
	nextSearchTimes map[string]time.Time
}

// loadFile ignores a damaged file. The node then knows as little as a new one. hasData is false for a new node.
func (l *denyLists) loadFile(path string, hasData bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	content, err := os.ReadFile(path)
	prefixes := map[string]bool{}
	for line := range strings.SplitSeq(string(content), "\n") {
		if prefix, err := strconv.Unquote(line); err == nil {
			prefixes[prefix] = true
		}
	}
	l.path = path
	l.prefixes.Store(&prefixes)
	if errors.Is(err, fs.ErrNotExist) {
		if l.saveLocked(); hasData {
			l.adoptsUntil = time.Now().Add(denyListAdoptionPeriod)
		}
	}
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
	l.saveLocked()
}

func (l *denyLists) saveLocked() {
	var content []byte
	for _, known := range slices.Sorted(maps.Keys(l.getPrefixes())) {
		content = append(strconv.AppendQuote(content, known), '\n')
	}
	if l.path != "" { // A failing disk must not stop the requests of a proxy.
		_ = renameio.WriteFile(l.path, content, 0o600, renameio.WithTempDir(filepath.Dir(l.path)))
	}
}

// IsKnownDenyList reports whether prefix needs no CheckDenyList. It neither reads the state nor waits.
func (s *Service) IsKnownDenyList(prefix []byte) bool {
	return s.denyLists.getPrefixes()[string(prefix)]
}

// CheckDenyList fails unless the state of read shows that prefix is a list.
func (s *Service) CheckDenyList(read *Read, prefix []byte) error {
	isList, isComplete, err := read.isAddressList(prefix, maxExaminedKeyCount)
	isList = isList || time.Now().Before(s.denyLists.adoptsUntil)
	if err == nil && !isList && !isComplete {
		isList, err = s.denyLists.searchAllKeys(read, prefix)
	}
	if err != nil {
		return err
	} else if !isList {
		return errcode.New(errcode.InvalidRequest, "deny is %.200q, under which this node has never seen an address; "+
			"correct it, or declare an empty list with `epilog guard set --prefix %.200[1]q --network-keys`, "+
			"and --host-keys if it holds host names too", prefix)
	}
	s.denyLists.addPrefix(string(prefix))
	return nil
}

// searchAllKeys is isAddressList without a limit. A wrong prefix is asked for at each request of a proxy, so the
// searches run one at a time, and a negative result stands for a pause.
func (l *denyLists) searchAllKeys(read *Read, prefix []byte) (isList bool, err error) {
	l.searchMutex.Lock()
	defer l.searchMutex.Unlock()
	start := time.Now()
	if isKnown := l.getPrefixes()[string(prefix)]; isKnown || start.Before(l.nextSearchTimes[string(prefix)]) {
		return isKnown, nil
	}
	if isList, _, err = read.isAddressList(prefix, math.MaxInt); isList {
		l.addPrefix(string(prefix)) // The waiting requests need no search of their own.
	} else if err == nil {
		if l.nextSearchTimes == nil {
			l.nextSearchTimes = map[string]time.Time{}
		}
		maps.DeleteFunc(l.nextSearchTimes, func(_ string, next time.Time) bool { return next.Before(start) })
		l.nextSearchTimes[string(prefix)] = time.Now().Add(searchPauseFactor * time.Since(start))
	}
	return isList, err
}

// isAddressList reports whether prefix has a guard for network keys, or an address directly under it. isComplete is
// false if the search for one has ended at maxKeyCount keys of a range.
func (r *Read) isAddressList(prefix []byte, maxKeyCount int) (isList, isComplete bool, _ error) {
	isComplete = true
	// The name of a network starts with a digit, a colon or a lower-case hexadecimal letter.
	for _, bounds := range []string{"0;", "ag"} {
		keys := kv.Range{Start: append(slices.Clip(prefix), bounds[0]), End: append(slices.Clip(prefix), bounds[1])}
		var examinedCount int
		err := r.ScanRecords(keys, func(record *chunk.Record) bool {
			isList, examinedCount = isList || match.IsNetworkName(string(record.Key[len(prefix):])), examinedCount+1
			return !isList && examinedCount < maxKeyCount
		})
		if err != nil {
			return false, false, err
		}
		isComplete = isComplete && examinedCount < maxKeyCount
	}
	item, hasGuard := r.view.GetItem(kv.System, system.Guards.Key(string(prefix)))
	if isList || !hasGuard {
		return isList, isComplete, nil
	}
	guard, err := system.Guards.Decode(item)
	return err == nil && guard.NetworkKeys, isComplete, err
}
