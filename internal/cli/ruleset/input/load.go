package input

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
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

// Load returns the entries in key order, each key once. It refuses a key that has
// two values, and input that one transaction cannot hold.
func (s *Source) Load() ([]Entry, error) {
	sorter := &entrySorter{source: s, now: time.Now()}
	defer sorter.sorters.Wait()
	if err := s.scanEntries(sorter.addEntry); err != nil {
		return nil, err
	}
	located, err := sorter.mergeEntries()
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, len(located))
	for i, entry := range located {
		entries[i] = entry.Entry
	}
	return entries, nil
}

// entrySorter sorts each run of entries while the next is parsed.
type entrySorter struct {
	source  *Source
	now     time.Time
	sorters sync.WaitGroup
	// runs are sorted once sorters is done. current is not sorted.
	runs    [][]*locatedEntry
	current []*locatedEntry
	// size counts runs and current, including the duplicates that they still hold.
	size transactionSize
}

func (s *entrySorter) addEntry(entry Entry, at location) error {
	if full := s.current; len(full) == sortRunSize {
		s.sorters.Go(func() { slices.SortFunc(full, compareEntries) })
		s.runs, s.current = append(s.runs, full), make([]*locatedEntry, 0, sortRunSize)
	}
	s.current = append(s.current, &locatedEntry{entry, at})
	s.size.addEntry(&entry)
	// Duplicates do not count toward the limits. The margin keeps merges infrequent.
	if s.size.exceedsPercent(125) {
		_, err := s.mergeEntries()
		return err
	}
	return nil
}

// mergeEntries replaces all entries by one run without duplicates, and returns it.
func (s *entrySorter) mergeEntries() ([]*locatedEntry, error) {
	slices.SortFunc(s.current, compareEntries)
	s.sorters.Wait()
	merged := mergeInPartitions(append(s.runs, s.current))
	unique := merged[:0]
	s.size = transactionSize{}
	for _, entry := range merged {
		if len(unique) == 0 || unique[len(unique)-1].Key != entry.Key {
			unique = append(unique, entry)
			s.size.addEntry(&entry.Entry)
		} else if first := unique[len(unique)-1]; first.Value != entry.Value {
			return nil, s.source.describeConflict(first, entry)
		} else if computeLifetime(&entry.Entry, s.now) > computeLifetime(&first.Entry, s.now) {
			first.Entry = entry.Entry
		}
	}
	clear(merged[len(unique):])
	s.runs, s.current = [][]*locatedEntry{unique}, nil
	if s.size.exceedsPercent(100) {
		return nil, errcode.New(errcode.TooLarge, "input exceeds the transaction limit of %d keys and %d MiB; "+
			"`epilog import --non-atomic` writes it in several transactions", kv.MaxTransactionOps,
			kv.MaxTransactionSize>>20)
	}
	return unique, nil
}

func computeLifetime(entry *Entry, now time.Time) time.Duration {
	if entry.ExpiresAt != 0 {
		return time.Unix(0, entry.ExpiresAt).Sub(now)
	}
	return cmp.Or(entry.TTL, math.MaxInt64)
}

// mergeInPartitions merges ranges of keys concurrently, because a merge mostly waits for memory.
func mergeInPartitions(runs [][]*locatedEntry) []*locatedEntry {
	const sampleInterval, samplesPerPartition = 256, 128
	var samples []*locatedEntry
	entryCount := 0
	for _, run := range runs {
		entryCount += len(run)
		for i := 0; i < len(run); i += sampleInterval {
			samples = append(samples, run[i])
		}
	}
	slices.SortFunc(samples, compareEntries)
	merged := make([]*locatedEntry, entryCount)
	var mergers sync.WaitGroup
	for rest, limitIndex := merged, samplesPerPartition; len(rest) > 0; limitIndex += samplesPerPartition {
		partition, size := make([][]*locatedEntry, len(runs)), 0
		for i, run := range runs {
			end := len(run)
			if limitIndex < len(samples) {
				end, _ = slices.BinarySearchFunc(run, samples[limitIndex], compareEntries)
			}
			partition[i], runs[i], size = run[:end], run[end:], size+end
		}
		output := rest[:size]
		mergers.Go(func() {
			mergeRuns(output, partition)
			compactEntries(output)
		})
		rest = rest[size:]
	}
	mergers.Wait()
	return merged
}

// compactEntries copies entries, with their keys and short values, to memory in their order. Every
// later pass over unsorted input would otherwise miss the processor's cache three times a key.
func compactEntries(entries []*locatedEntry) {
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
		copies[i] = *entry
		copies[i].Key, copies[i].Value, entries[i] = copyText(entry.Key), copyText(entry.Value), &copies[i]
	}
}

// mergeRuns fills output from all runs in one pass, so that each key is fetched from memory
// once. Merging them in pairs would fetch it at every level.
func mergeRuns(output []*locatedEntry, runs [][]*locatedEntry) {
	runs = slices.DeleteFunc(runs, func(run []*locatedEntry) bool { return len(run) == 0 })
	compareRuns := func(a, b []*locatedEntry) int { return compareEntries(a[0], b[0]) }
	slices.SortFunc(runs, compareRuns)
	// Invariant: runs are not empty, and are ordered by their first entries.
	for i := range output {
		output[i] = runs[0][0]
		rest := runs[0][1:]
		if len(rest) == 0 {
			runs = runs[1:]
			continue
		}
		index, _ := slices.BinarySearchFunc(runs[1:], rest, compareRuns)
		copy(runs, runs[1:index+1])
		runs[index] = rest
	}
}

func (s *Source) describeConflict(first, second *locatedEntry) error {
	firstLocation := fmt.Sprintf("line %d", first.line)
	if first.file != second.file {
		firstLocation += " of " + s.paths[first.file]
	}
	return &Error{Path: s.paths[second.file], Err: textfile.Errorf(second.line,
		"duplicate key %.200q, first on %s, has two values: %.60q and %.60q; remove one",
		first.Key, firstLocation, first.Value, second.Value)}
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
