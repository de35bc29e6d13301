package input

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// locatedEntry is an entry with the location that an error names.
type locatedEntry struct {
	Entry
	location
}

// sortItem lets most comparisons avoid a cache miss on the entry and another on its key.
type sortItem struct {
	// keyStart is the first bytes of the key after the prefix, in big-endian order.
	keyStart uint64
	*locatedEntry
}

// Load returns the entries in key order, each key once. It refuses a key that has
// two values, and input that one transaction cannot hold.
func (s *Source) Load() ([]Entry, error) {
	// located holds the result of the last sort, and unsorted the entries since.
	var located []sortItem
	var unsorted kv.ListBuilder[locatedEntry]
	var size transactionSize
	sortAll := func() (err error) {
		located = slices.Grow(located, unsorted.Len())
		for entry := range unsorted.All() {
			var keyStart [8]byte
			copy(keyStart[:], entry.Key[len(s.options.Prefix):])
			located = append(located, sortItem{binary.BigEndian.Uint64(keyStart[:]), entry})
		}
		unsorted = kv.ListBuilder[locatedEntry]{} // The sort copies them.
		located, size, err = s.removeDuplicates(located)
		return err
	}
	err := s.scanEntries(func(entry Entry, at location) error {
		unsorted.Append(locatedEntry{entry, at})
		// Duplicates do not count toward the limits. The margin keeps their removal infrequent.
		if size.addEntry(&entry); size.exceedsPercent(125) {
			return sortAll()
		}
		return nil
	})
	if err == nil {
		err = sortAll()
	}
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, len(located))
	for i, entry := range located {
		entries[i] = entry.Entry
	}
	return entries, nil
}

// removeDuplicates sorts entries, and keeps the longest lifetime of each key.
func (s *Source) removeDuplicates(entries []sortItem) (unique []sortItem, size transactionSize, err error) {
	sortEntries(entries)
	unique, now := entries[:0], time.Now()
	for _, entry := range entries {
		if len(unique) == 0 || unique[len(unique)-1].Key != entry.Key {
			unique = append(unique, entry)
			size.addEntry(&entry.Entry)
		} else if err := s.mergeDuplicate(unique[len(unique)-1], entry, now); err != nil {
			return nil, size, err
		}
	}
	if unique, err = s.removeOuterAddresses(unique, now); err != nil {
		return nil, size, err
	}
	clear(entries[len(unique):])
	if size.exceedsPercent(100) {
		err = errcode.New(errcode.TooLarge, "input exceeds the transaction limit of %d keys and %d MiB; "+
			"`epilog import --non-atomic` writes it in several transactions", kv.MaxTransactionOps,
			kv.MaxTransactionSize>>20)
	}
	return unique, size, err
}

// mergeDuplicate makes first the one entry that stands for it and second, which has the same key.
func (s *Source) mergeDuplicate(first, second sortItem, now time.Time) error {
	isSecondInner := isInnerRange(second.splitRange, first.splitRange)
	switch {
	case first.Value == second.Value:
		if computeLifetime(&second.Entry, now) > computeLifetime(&first.Entry, now) {
			first.Entry = second.Entry
		}
		if isSecondInner {
			first.location = second.location
		}
		return nil
	case isSecondInner:
		err := s.checkInnerLifetime(second.locatedEntry, first.locatedEntry, now)
		*first.locatedEntry = *second.locatedEntry
		return err
	case isInnerRange(first.splitRange, second.splitRange):
		return s.checkInnerLifetime(first.locatedEntry, second.locatedEntry, now)
	}
	return s.describeConflict(first, second)
}

func computeLifetime(entry *Entry, now time.Time) time.Duration {
	if entry.ExpiresAt != 0 {
		return time.Unix(0, entry.ExpiresAt).Sub(now)
	}
	return cmp.Or(entry.TTL, math.MaxInt64)
}

func compareEntries(a, b sortItem) int {
	if a.keyStart != b.keyStart {
		return cmp.Compare(a.keyStart, b.keyStart)
	}
	return cmp.Or(strings.Compare(a.Key, b.Key), a.file-b.file, a.line-b.line)
}

// sortEntries is a quicksort that sorts both sides of a pivot concurrently, because it mostly waits for memory.
func sortEntries(entries []sortItem) {
	const maxSequentialCount = 16 << 10 // So many keys fit in the processor's cache.
	lowerCount := 0
	if len(entries) > maxSequentialCount {
		pivot := entries[rand.N(len(entries))]
		for i, entry := range entries {
			if compareEntries(entry, pivot) < 0 {
				entries[lowerCount], entries[i] = entry, entries[lowerCount]
				lowerCount++
			}
		}
	}
	if lowerCount == 0 {
		slices.SortFunc(entries, compareEntries)
		compactEntries(entries)
		return
	}
	var lower sync.WaitGroup
	lower.Go(func() { sortEntries(entries[:lowerCount]) })
	sortEntries(entries[lowerCount:])
	lower.Wait()
}

// compactEntries copies entries, with their keys and short values, to memory in their order. Every
// later pass over unsorted input would otherwise miss the processor's cache three times a key.
func compactEntries(entries []sortItem) {
	const maxCopiedSize, arenaSize = 256, 64 << 10
	var arena strings.Builder
	copyText := func(text string) string {
		if len(text) > maxCopiedSize {
			return text
		}
		if arena.Cap()-arena.Len() < len(text) {
			arena = strings.Builder{}
			arena.Grow(arenaSize)
		}
		arena.WriteString(text)
		return arena.String()[arena.Len()-len(text):]
	}
	copies := make([]locatedEntry, len(entries))
	for i, entry := range entries {
		copies[i] = *entry.locatedEntry
		copies[i].Key, copies[i].Value = copyText(entry.Key), copyText(entry.Value)
		entries[i].locatedEntry = &copies[i]
	}
}

func (s *Source) describeConflict(first, second sortItem) error {
	return &Error{Path: s.paths[second.file], Err: textfile.Errorf(second.line,
		"duplicate key %.200q, first on %s, has two values: %.60q and %.60q; remove one",
		first.Key, first.describeFrom(second.location, s.paths), first.Value, second.Value)}
}

// transactionSize counts entries against the limits of one transaction.
type transactionSize struct{ entryCount, byteCount int64 }

func (t *transactionSize) addEntry(entry *Entry) {
	t.entryCount++
	t.byteCount += int64(len(entry.Key) + len(entry.Value))
}

func (t *transactionSize) exceedsPercent(percent int64) bool {
	return t.entryCount*100 > kv.MaxTransactionOps*percent || t.byteCount*100 > kv.MaxTransactionSize*percent
}
