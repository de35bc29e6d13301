// Package textfile reads line-oriented and CSV files as editors and
// spreadsheets save them, and reports errors by line number.
//
// Decode handles a byte-order mark. ScanLines and OpenTable then stream its lines or rows,
// and an error in the input is a LineError.
package textfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"unicode/utf8"
)

// maxLineSize fits a 16 MiB value in which JSON escapes every byte.
const maxLineSize = 100 << 20

// ErrEncoding reports bytes that are not text in a supported encoding.
var ErrEncoding = errors.New(
	"text is not valid UTF-8 or has a NUL byte; save the file as UTF-8, or as UTF-16 with a byte-order mark")

// ErrLineEnding reports a carriage return inside a line.
var ErrLineEnding = errors.New("line contains a carriage return (CR); save the file with LF or CRLF line endings")

// LineError is an error at a line of a file. The first line is 1.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

func (e *LineError) Unwrap() error { return e.Err }

// Errorf returns a *LineError with a formatted cause.
func Errorf(line int, format string, arguments ...any) error {
	return &LineError{Line: line, Err: fmt.Errorf(format, arguments...)}
}

// IsText reports whether text is UTF-8 without NUL bytes, which indicate
// UTF-16 without a byte-order mark or a binary file.
func IsText(text []byte) bool { return utf8.Valid(text) && bytes.IndexByte(text, 0) < 0 }

// checkLine refuses a line that is not text, or that is several lines ending in CR.
func checkLine(line int, text []byte) error {
	if !IsText(text) {
		return &LineError{Line: line, Err: ErrEncoding}
	}
	if bytes.IndexByte(bytes.TrimRight(text, "\r\n"), '\r') >= 0 {
		return &LineError{Line: line, Err: ErrLineEnding}
	}
	return nil
}

// ScanLines calls visit with each line of input, which may end in LF or CRLF.
// text is valid only during the call.
func ScanLines(input io.Reader, visit func(line int, text []byte) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 64<<10), maxLineSize)
	// searched is the length of the current line known to hold no LF. It keeps a long
	// line that arrives in small reads linear.
	searched := 0
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		if !atEOF && bytes.IndexByte(data[searched:], '\n') < 0 {
			searched = len(data)
			return 0, nil, nil
		}
		searched = 0
		return bufio.ScanLines(data, atEOF)
	})
	line := 1
	for ; scanner.Scan(); line++ {
		if err := checkLine(line, scanner.Bytes()); err != nil {
			return err
		}
		// Concatenating files leaves their byte-order marks at the start of lines.
		if err := visit(line, bytes.TrimRight(bytes.TrimLeft(scanner.Bytes(), "\ufeff"), "\r")); err != nil {
			return err
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return Errorf(line, "line is longer than %d bytes", maxLineSize)
	}
	return scanner.Err()
}

// ReadAll returns input, which must be text of at most maxSize bytes.
func ReadAll(input io.Reader, maxSize int) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(input, int64(maxSize)+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxSize {
		return nil, fmt.Errorf("file is larger than %d bytes", maxSize)
	}
	if !IsText(text) {
		return nil, ScanLines(bytes.NewReader(text), func(int, []byte) error { return nil })
	}
	return text, nil
}

// ReadFile is ReadAll for the decoded content of the file at path. Its errors name path.
func ReadFile(path string, maxSize int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := ReadAll(Decode(file), maxSize)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}
