package input

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go4.org/netipx"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/model/kv"
)

// StandardInput is the path that selects standard input.
const StandardInput = "-"

// Error reports a file that cannot be read or is not a valid rule set.
type Error struct {
	Path string
	Err  error
}

func (e *Error) Error() string { return describePath(e.Path) + ": " + e.Err.Error() }

func (e *Error) Unwrap() error { return e.Err }

func describePath(path string) string {
	if path == StandardInput {
		return "standard input"
	}
	return path
}

// Source is a file, the files of a directory tree, or standard input.
type Source struct {
	// Progress, if set, receives a copy of the bytes as they are read.
	Progress io.Writer
	// OpenFile opens each file. It is os.Open unless the caller replaces it.
	OpenFile func(path string) (io.ReadCloser, error)

	root string
	listing
	stdin         io.Reader
	options       Options
	unguardedType notation.KeyType
	notices       []notice
	appliedFlags  flagSet
	traefik       traefikConfiguration
	// isStreamed is set by Scan, whose caller may write an entry before the next one is read.
	isStreamed bool
}

// OpenSource lists the files at path. In a directory it skips hidden files,
// READMEs and editors' backups. stdin is read if path is StandardInput.
func OpenSource(path string, stdin io.Reader, options Options) (*Source, error) {
	source := &Source{root: path, stdin: stdin, options: options}
	source.OpenFile = func(path string) (io.ReadCloser, error) { return os.Open(path) }
	if err := options.checkFlagConflicts(); err != nil {
		return nil, &Error{Path: path, Err: err}
	}
	if path == StandardInput {
		source.paths = []string{path}
	} else if err := source.addPath(path, 0); err != nil {
		return nil, &Error{Path: path, Err: err}
	}
	if options.Format == Files && slices.Contains(source.paths, path) {
		return nil, &Error{Path: path, Err: errors.New("--format=files needs a directory")}
	}
	return source, nil
}

// Size returns the total size of the files in bytes, or 0 for a pipe.
func (s *Source) Size() (size int64) {
	for _, status := range s.statuses {
		size += status.Size()
	}
	return size
}

// location is where an entry was read: a line of Source.paths[file].
type location struct {
	file, line int
	// splitRange is set if the entry is one of several networks that cover the range of that line.
	splitRange *netipx.IPRange
}

// describeFrom names l in a message about other.
func (l location) describeFrom(other location, paths []string) string {
	if l.file == other.file {
		return fmt.Sprintf("line %d", l.line)
	}
	return fmt.Sprintf("line %d of %s", l.line, paths[l.file])
}

// Scan calls visit with each entry in input order, except a duplicate that would only shorten its key's lifetime.
// It reports duplicates with another value through Options.Notify, but refuses those within one HAProxy map.
func (s *Source) Scan(visit func(Entry) error) error {
	s.isStreamed = true
	duplicates := &duplicateFinder{seed: maphash.MakeSeed(), now: time.Now()}
	// visit may write each entry at once, so a flag is refused as early as that is certain.
	canCheckFlags := len(s.paths) == 1
	ranges := &streamedRanges{source: s, duplicates: duplicates}
	visitUnique := func(entry Entry, at location) error {
		if !duplicates.addEntry(entry, at) {
			return nil
		}
		return visit(entry)
	}
	err := s.scanEntries(func(entry Entry, at location) error {
		if canCheckFlags {
			if err := s.checkFlags(s.appliedFlags | perEntryFlags); err != nil {
				return err
			}
			canCheckFlags = false
		}
		return ranges.visitNarrowest(entry, at, visitUnique)
	})
	if err == nil {
		s.sendNotice(duplicates.describeReplacements(s.paths))
	}
	return err
}

func (s *Source) checkFlags(applied flagSet) error {
	if err := s.options.checkFlagsApplied(applied); err != nil {
		return &Error{Path: s.root, Err: err}
	}
	return nil
}

func (s *Source) sendNotice(message notice) {
	if s.options.Notify != nil && message.count > 0 {
		s.options.Notify(message.String())
	}
}

// scanEntries calls visit with each entry in input order. It returns the first
// error of visit unchanged, and any other as an *Error.
func (s *Source) scanEntries(visit func(Entry, location) error) error {
	if len(s.skippedPaths) > 0 {
		text := s.skippedPaths[0] + ": a hidden file, README or backup is left out"
		s.notices = []notice{{text: text, count: len(s.skippedPaths)}}
	}
	for file := range s.paths {
		if err := s.scanFile(file, visit); err != nil {
			return err
		}
	}
	if s.root != StandardInput {
		if err := s.checkUnchanged(s.root); err != nil {
			return err
		}
	}
	if err := s.traefik.checkFindings(); err != nil {
		return err
	}
	if err := s.checkFlags(s.appliedFlags); err != nil && len(s.paths) > 0 {
		return err
	}
	for _, message := range s.notices {
		s.sendNotice(message)
	}
	return nil
}

func (s *Source) scanFile(file int, visit func(Entry, location) error) error {
	var visitErr error
	path, hasEntries := s.paths[file], false
	fileParser := &parser{Options: s.options, source: s, path: path, now: time.Now()}
	fileParser.visit = func(entry Entry, line int) error {
		if s.options.Flatten {
			fileParser.recordTraefikEntry(entry, line)
		}
		visitErr, hasEntries = visit(entry, location{file, line, fileParser.splitRange}), true
		return visitErr
	}
	err := s.parseFile(fileParser, path)
	if err == nil {
		err = fileParser.finishFile()
	}
	if err != nil {
		return cmp.Or(visitErr, error(&Error{Path: path, Err: err}))
	}
	if !hasEntries {
		s.appliedFlags = allFlags // A feed that is empty today must not fail the command that reads it every day.
	}
	return nil
}

func (s *Source) parseFile(fileParser *parser, path string) error {
	input := s.stdin
	if path != StandardInput {
		file, err := s.OpenFile(path)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	}
	if s.Progress != nil {
		input = io.TeeReader(input, s.Progress)
	}
	if s.options.Format != Files {
		return fileParser.parseText(bufio.NewReaderSize(input, 256<<10), filepath.Ext(path))
	}
	value, readErr := io.ReadAll(io.LimitReader(input, kv.MaxValueSize+1))
	key, pathErr := filepath.Rel(s.root, path)
	if err := errors.Join(readErr, pathErr); err != nil {
		return err
	}
	return fileParser.addEntry(Entry{Key: filepath.ToSlash(key), Value: string(value)}, origin{line: 1})
}
