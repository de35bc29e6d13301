package input

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/textfile"
)

// sortRunSize keeps the keys of one run in the processor's cache.
const sortRunSize = 16 << 10

type locatedEntry struct {
	Entry
	location
}

func compareEntries(a, b *locatedEntry) int {
	return cmp.Or(strings.Compare(a.Key, b.Key), a.file-b.file, a.line-b.line)
}

// Load returns the entries in key order. It refuses duplicate keys, and input
// that one transaction cannot hold.
func (s *Source) Load() ([]Entry, error) {
	runs, err := s.readSortedRuns()
	if err != nil {
		return nil, err
	}
	located := mergeRuns(runs)
	entries := make([]Entry, len(located))
	for i, entry := range located {
		if i > 0 && entry.Key == located[i-1].Key {
			return nil, s.describeDuplicate(entry.Key, located[i-1].location, entry.location)
		}
		entries[i] = entry.Entry
	}
	return entries, nil
}

// readSortedRuns returns at least one run. Each is sorted while the next is parsed.
func (s *Source) readSortedRuns() (runs [][]*locatedEntry, err error) {
	var sorters sync.WaitGroup
	defer sorters.Wait()
	var budget transactionBudget
	var run []*locatedEntry
	err = s.scanEntries(func(entry Entry, at location) error {
		if full := run; len(full) == sortRunSize {
			sorters.Go(func() { slices.SortFunc(full, compareEntries) })
			runs, run = append(runs, full), make([]*locatedEntry, 0, sortRunSize)
		}
		run = append(run, &locatedEntry{entry, at})
		return budget.addEntry(&entry)
	})
	slices.SortFunc(run, compareEntries)
	return append(runs, run), err
}

func mergeRuns(runs [][]*locatedEntry) []*locatedEntry {
	if len(runs) == 1 {
		return runs[0]
	}
	firstHalf := make(chan []*locatedEntry, 1)
	go func() { firstHalf <- mergeRuns(runs[:len(runs)/2]) }()
	right := mergeRuns(runs[len(runs)/2:])
	left := <-firstHalf
	merged := make([]*locatedEntry, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		if compareEntries(left[0], right[0]) > 0 {
			left, right = right, left
		}
		merged, left = append(merged, left[0]), left[1:]
	}
	return append(append(merged, left...), right...)
}

func (s *Source) describeDuplicate(key string, first, second location) error {
	origin := fmt.Sprintf("line %d", first.line)
	if first.file != second.file {
		origin += " of " + s.paths[first.file]
	}
	return &Error{Path: s.paths[second.file], Err: textfile.Errorf(second.line, "duplicate key %q, first on %s", key, origin)}
}

// transactionBudget counts entries against the limits of one transaction.
type transactionBudget struct{ entryCount, byteCount int }

func (b *transactionBudget) addEntry(entry *Entry) error {
	b.entryCount++
	b.byteCount += len(entry.Key) + len(entry.Value)
	if b.entryCount > kv.MaxTransactionOps || b.byteCount > kv.MaxTransactionSize {
		return errcode.New(errcode.TooLarge, "input exceeds the transaction limit of %d keys and %d MiB; `epilog import --non-atomic` writes it in several transactions",
			kv.MaxTransactionOps, kv.MaxTransactionSize>>20)
	}
	return nil
}
