package render

import (
	"context"
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/cli/render/runtimeapi"
)

const (
	// A pause of that many times its duration follows a readback, before the next one of the same kind. One that a
	// transaction awaits is then about as frequent as the rewrites of the file, which a wait needs too.
	awaitedPauseFactor, idlePauseFactor = 10, 100
	// These bound the pause while no transaction awaits a readback.
	// An apply that writes no key of the map waits for the next one.
	minIdlePause, maxIdlePause = time.Second, 10 * time.Second
)

// entryHash stands for an entry, so that a large map is not in memory a second time.
type entryHash struct{ key, value uint64 }

var entryHashSeed = maphash.MakeSeed()

func hashEntry(entry runtimeapi.Entry) entryHash {
	return entryHash{maphash.String(entryHashSeed, entry.Key), maphash.String(entryHashSeed, entry.Value)}
}

// sentEntries records what a LiveMap has sent, for a comparison with what HAProxy has.
//
// A `set map` by someone else changes neither the map's version nor its size, so only reading every entry shows it.
// That takes too long to precede each change, and therefore runs beside the changes: it skips the keys that were sent
// while it read, and is void if the map was replaced. A transaction is confirmed only by a readback or a replacement
// that began after HAProxy got it. Otherwise a put of the stored value would pass --wait while HAProxy serves another.
type sentEntries struct {
	// mutex is held from before a command is sent until it is recorded, and guards the next three fields.
	mutex sync.Mutex
	// mapVersion is the runtimeapi.Map.Version that has valuesByKey, or "".
	mapVersion  string
	valuesByKey map[uint64]uint64
	// recentKeys are those sent since the start of the readback in progress. It is nil between two readbacks.
	recentKeys map[uint64]bool

	// readHashes is the buffer of the goroutine of repeatReadback.
	readHashes []entryHash

	// hasDifference is set from a readback that has found one until the next replacement.
	hasDifference atomic.Bool
	verifiedIndex atomic.Uint64
	// verifiedAt is the start of the readback or the replacement that has set verifiedIndex.
	verifiedAt atomic.Pointer[time.Time]
}

func (s *sentEntries) recordReplacement(entries []runtimeapi.Entry, index uint64, start time.Time) {
	s.valuesByKey, s.recentKeys = make(map[uint64]uint64, len(entries)), nil
	for _, entry := range entries {
		hash := hashEntry(entry)
		s.valuesByKey[hash.key] = hash.value
	}
	s.hasDifference.Store(false)
	s.verifiedIndex.Store(index)
	s.verifiedAt.Store(&start)
}

func (s *sentEntries) recordDelta(change delta) {
	hash := hashEntry(change.entry)
	if delete(s.valuesByKey, hash.key); change.exists {
		s.valuesByKey[hash.key] = hash.value
	}
	if s.recentKeys != nil {
		s.recentKeys[hash.key] = true
	}
}

// repeatReadback verifies the running map until ctx ends.
func (l *LiveMap) repeatReadback(ctx context.Context) {
	var nextAwaited, nextIdle time.Time
	var lastError string
	for syncutil.Sleep(ctx, liveCheckInterval) {
		index, transactionIndex := l.accepted.getIndexes()
		isAwaited := transactionIndex > l.sent.verifiedIndex.Load()
		isDue := isAwaited && time.Now().After(nextAwaited) || time.Now().After(nextIdle)
		if !isDue || !l.status.Load().isSynchronized {
			continue
		}
		duration, err := l.readBackMap(ctx, index)
		if err == nil {
			lastError = ""
		} else if ctx.Err() == nil && err.Error() != lastError {
			lastError = err.Error()
			l.renderer.Logger.Warn("cannot read HAProxy's map back, so no later change is confirmed", "error", err)
		}
		if nextIdle = time.Now().Add(min(max(idlePauseFactor*duration, minIdlePause), maxIdlePause)); isAwaited {
			nextAwaited = time.Now().Add(min(awaitedPauseFactor*duration, maxFileInterval))
		}
	}
}

// limitIndex returns index, or a lower one if a transaction of source awaits its readback.
func (s *sentEntries) limitIndex(index uint64, source *mirror) uint64 {
	verifiedIndex := s.verifiedIndex.Load()
	if _, transactionIndex := source.getIndexes(); transactionIndex > verifiedIndex {
		return min(index, verifiedIndex)
	}
	return index
}

// readBackMap either confirms index, which HAProxy has already got, or requests a replacement. It returns how long
// HAProxy took.
func (l *LiveMap) readBackMap(ctx context.Context, index uint64) (time.Duration, error) {
	s := &l.sent
	s.mutex.Lock()
	s.recentKeys = map[uint64]bool{}
	s.mutex.Unlock()
	start := time.Now()
	version, hashes, err := l.fetchEntryHashes(ctx)
	duration := time.Since(start)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	recentKeys := s.recentKeys
	if s.recentKeys = nil; recentKeys == nil || err != nil || version != s.mapVersion {
		return duration, err
	}
	for _, hash := range hashes {
		// An entry that is missing changes the size of the map, unless an unknown one has replaced it.
		if value, isSent := s.valuesByKey[hash.key]; (!isSent || value != hash.value) && !recentKeys[hash.key] {
			l.renderer.Logger.Warn("another program has changed HAProxy's map, so it is sent again")
			s.hasDifference.Store(true)
			syncutil.Notify(l.source.changed)
			return duration, nil
		}
	}
	s.verifiedIndex.Store(index)
	s.verifiedAt.Store(&start)
	syncutil.Notify(l.renderer.reporter.changed)
	return duration, nil
}

// fetchEntryHashes returns a list that its next call overwrites.
func (l *LiveMap) fetchEntryHashes(ctx context.Context) (version string, _ []entryHash, _ error) {
	session, err := runtimeapi.Open(ctx, l.Address)
	if err != nil {
		return "", nil, fmt.Errorf("%w: %w", errUnreachable, err)
	}
	defer session.Close()
	target, err := l.findMap(session)
	if err != nil {
		return "", nil, err
	}
	// A readback is frequent and visits the whole map, so it must leave no garbage for each entry.
	hashes := l.sent.readHashes[:0]
	err = target.ScanEntries(func(key, value []byte) {
		hashes = append(hashes, entryHash{maphash.Bytes(entryHashSeed, key), maphash.Bytes(entryHashSeed, value)})
	})
	l.sent.readHashes = hashes
	return target.Version, hashes, err
}
