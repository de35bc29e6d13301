package resp

import (
	"bytes"
	"errors"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/budget"
)

const (
	// maxArgumentCount allows an MSET of 100,000 keys.
	maxArgumentCount = 200_001
	maxInlineSize    = 8 << 10
	// Beyond unmeteredArgumentCount, each argument is charged argumentOverhead to the
	// budget: six bytes of input become a slice, and in a write an operation.
	unmeteredArgumentCount, argumentOverhead = 1024, 64
	// maxLengthDigits keeps a length far from integer overflow.
	maxLengthDigits = 10
)

// errHTTPRequest closes a connection without a reply. A web page can make a
// browser send HTTP to a loopback port, and the body must never run as commands.
var errHTTPRequest = errors.New("HTTP request on the RESP port")

func newProtocolError(format string, arguments ...any) error {
	return errcode.New(errcode.InvalidRequest, "protocol error: "+format, arguments...)
}

// parser splits a byte stream into requests. It copies nothing, and its work is
// linear in the input however that is fragmented.
type parser struct {
	// arguments is the last complete request. It points into the input.
	arguments [][]byte
	// In an incomplete array, missingCount elements start at resumeOffset.
	resumeOffset, missingCount int
	// argumentCharge covers arguments. selectShare, if set, chooses its Share for a request.
	argumentCharge budget.Reservation
	selectShare    func(request []byte) *budget.Share
}

// parseRequest returns the size of the request at the start of input, or 0 if it
// is incomplete. In that case, the input of the next call must extend this one.
func (p *parser) parseRequest(input []byte) (size int, err error) {
	if len(input) == 0 {
		return 0, nil
	}
	if input[0] != '*' {
		return p.parseInline(input)
	}
	isResumed := p.missingCount > 0
	for ; p.missingCount > 0; p.missingCount-- {
		_, next, err := parseBulkString(input, p.resumeOffset)
		if next == 0 {
			return 0, err
		}
		p.resumeOffset = next
	}
	count, offset, err := parseLength(input, 1)
	if offset == 0 {
		return 0, err
	}
	if count > maxArgumentCount {
		return 0, errcode.New(errcode.TooLarge, "argument count is %d, over the limit of %d", count, maxArgumentCount)
	}
	if count > unmeteredArgumentCount {
		if !isResumed { // Nothing is allocated until the request is complete.
			p.resumeOffset, p.missingCount = offset, count
			return p.parseRequest(input)
		}
		if p.selectShare != nil {
			p.argumentCharge.Release()
			p.argumentCharge.Share = p.selectShare(input)
		}
		if err := p.argumentCharge.Resize(noWait, count*argumentOverhead); err != nil {
			return 0, err
		}
		p.arguments = make([][]byte, count)
	}
	p.arguments = p.arguments[:0]
	for ; count > 0; count-- {
		argument, next, err := parseBulkString(input, offset)
		if next == 0 {
			p.resumeOffset, p.missingCount = offset, count
			return 0, err
		}
		p.arguments, offset = append(p.arguments, argument), next
	}
	return offset, nil
}

// parseBulkString returns a next offset of 0 if the string is incomplete or invalid.
func parseBulkString(input []byte, offset int) (content []byte, next int, err error) {
	if offset == len(input) {
		return nil, 0, nil
	}
	if input[offset] != '$' {
		return nil, 0, newProtocolError("argument starts with %q, expected '$'", input[offset])
	}
	size, start, err := parseLength(input, offset+1)
	switch end := start + size; {
	case size > kv.MaxValueSize:
		return nil, 0, errcode.New(errcode.TooLarge, "argument size in bytes is %d, over the limit of %d", size,
			kv.MaxValueSize)
	case start == 0 || end+2 > len(input):
		return nil, 0, err
	case input[end] != '\r' || input[end+1] != '\n':
		return nil, 0, newProtocolError("argument of %d bytes is not followed by CRLF", size)
	default:
		return input[start:end:end], end + 2, nil
	}
}

// parseLength reads digits and CRLF. It returns a next offset of 0 if they are
// incomplete or invalid.
func parseLength(input []byte, offset int) (length, next int, err error) {
	for i := offset; i < len(input); i++ {
		if digit := input[i] - '0'; digit <= 9 && i-offset < maxLengthDigits {
			length = 10*length + int(digit)
			continue
		}
		if i == offset || input[i] != '\r' || i+1 < len(input) && input[i+1] != '\n' {
			return 0, 0, newProtocolError("invalid length %q", input[offset:i+1])
		}
		if i+1 < len(input) {
			return length, i + 2, nil
		}
	}
	return 0, 0, nil
}

// isWriteRequest reports whether input starts with the name of a command that writes.
func isWriteRequest(input []byte) bool {
	if len(input) == 0 || input[0] != '*' {
		return false
	}
	_, offset, _ := parseLength(input, 1) // The parser reports an error.
	name, _, _ := parseBulkString(input, offset)
	found := commands[parseKeyword(name)]
	return found != nil && found.class == classWrite
}

// parseInline reads a line of words, as health checks send it.
func (p *parser) parseInline(input []byte) (size int, err error) {
	line, _, isComplete := bytes.Cut(input[:min(len(input), maxInlineSize)], []byte("\n"))
	switch {
	case !isComplete && len(input) >= maxInlineSize:
		return 0, newProtocolError("inline request is over the limit of %d bytes", maxInlineSize)
	case !isComplete:
		return 0, nil
	case bytes.Contains(line, []byte(" HTTP/")):
		return 0, errHTTPRequest
	case bytes.ContainsAny(line, `"'`):
		return 0, newProtocolError("an inline request cannot contain quotes; send an array of bulk strings")
	}
	p.arguments = append(p.arguments[:0], bytes.Fields(line)...)
	return len(line) + 1, nil
}

// dropArguments keeps an idle parser from retaining a large request.
func (p *parser) dropArguments() {
	const maxRetainedCount = 128
	if cap(p.arguments) > maxRetainedCount {
		p.arguments = nil
		p.argumentCharge.Release()
	}
	clear(p.arguments[:cap(p.arguments)])
}
