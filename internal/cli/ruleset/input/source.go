package input

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/model/kv"
)

// StandardInput is the path that selects standard input.
const StandardInput = "-"

// maxDirectoryDepth stops a cycle of symbolic links.
const maxDirectoryDepth = 32

var ignoredFilePattern = regexp.MustCompile(
	`(?i)^(\.|~\$|thumbs\.db$|desktop\.ini$)|(~|\.bak|\.orig|\.swp)$|` +
		`^readme(\.txt|\.html|(\..*)?\.(md|markdown|rst|adoc))?$`)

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

	root  string
	paths []string
	// skippedPaths are the ignored files that could have been meant as input.
	skippedPaths  []string
	size          int64
	stdin         io.Reader
	options       Options
	unguardedType notation.KeyType
	notices       []notice
}

// OpenSource lists the files at path. In a directory it skips hidden files,
// READMEs and editors' backups. stdin is read if path is StandardInput.
func OpenSource(path string, stdin io.Reader, options Options) (*Source, error) {
	source := &Source{root: path, stdin: stdin, options: options}
	source.OpenFile = func(path string) (io.ReadCloser, error) { return os.Open(path) }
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

// addPath follows symbolic links, as a mounted Kubernetes ConfigMap requires.
func (s *Source) addPath(path string, depth int) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		s.paths, s.size = append(s.paths, path), s.size+info.Size()
		return nil
	}
	if depth == maxDirectoryDepth {
		return fmt.Errorf("directory %s is nested more than %d levels deep", path, maxDirectoryDepth)
	}
	children, err := os.ReadDir(path)
	for i := 0; i < len(children) && err == nil; i++ {
		if name := children[i].Name(); !ignoredFilePattern.MatchString(name) {
			err = s.addPath(filepath.Join(path, name), depth+1)
		} else if !strings.HasPrefix(name, ".git") && !strings.HasPrefix(name, "..") {
			s.skippedPaths = append(s.skippedPaths, filepath.Join(path, name))
		}
	}
	return err
}

// Size returns the total size of the files in bytes, or 0 for a pipe.
func (s *Source) Size() int64 { return s.size }

// location is where an entry was read: a line of Source.paths[file].
type location struct{ file, line int }

// Scan calls visit with each entry in input order, duplicates included.
func (s *Source) Scan(visit func(Entry) error) error {
	return s.scanEntries(func(entry Entry, _ location) error { return visit(entry) })
}

// scanEntries calls visit with each entry in input order. It returns the first
// error of visit unchanged, and any other as an *Error.
func (s *Source) scanEntries(visit func(Entry, location) error) error {
	if len(s.skippedPaths) > 0 {
		text := s.skippedPaths[0] + ": a hidden file, README or backup is left out"
		s.notices = []notice{{text: text, count: len(s.skippedPaths)}}
	}
	for file, path := range s.paths {
		var visitErr error
		fileParser := &parser{Options: s.options, source: s, path: path, now: time.Now()}
		fileParser.visit = func(entry Entry, line int) error {
			visitErr = visit(entry, location{file, line})
			return visitErr
		}
		err := s.parseFile(fileParser, path)
		if err == nil {
			err = fileParser.flushList()
		}
		if err != nil {
			return cmp.Or(visitErr, error(&Error{Path: path, Err: err}))
		}
	}
	for _, notice := range s.notices {
		if s.options.Notify != nil {
			s.options.Notify(notice.String())
		}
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
