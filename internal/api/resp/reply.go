package resp

import (
	"cmp"
	"errors"
	"strconv"
	"strings"

	"github.com/hulvane/epilog/internal/base/timeslice"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/store/codec"
)

// maxHeaderSize holds a type byte, an integer and two CRLFs.
const maxHeaderSize = 25

// replyWriter encodes replies into memory. A reply is complete before any of it
// is sent, so a client that reads slowly holds no view of the store, and an error
// can replace a partial result.
type replyWriter struct {
	buffer
	isRESP3 bool
	// mayWrite is set once the connection has had the right to write.
	mayWrite bool
	// overflow is set if the current reply did not fit.
	overflow error
	// task covers the lookups and the transfer of large replies. It is nil in an event loop, which must not wait.
	task *timeslice.Task
}

func (w *replyWriter) ensureSpace(size int) bool {
	if w.overflow == nil {
		w.overflow = w.reserveSpace(size)
	}
	return w.overflow == nil
}

func appendHeader(data []byte, kind byte, number int64) []byte {
	return append(strconv.AppendInt(append(data, kind), number, 10), '\r', '\n')
}

func (w *replyWriter) writeHeader(kind byte, number int64) {
	if w.ensureSpace(maxHeaderSize) {
		w.data = appendHeader(w.data, kind, number)
	}
}

func (w *replyWriter) writeLine(line string) {
	if w.ensureSpace(len(line) + 2) {
		w.data = append(append(w.data, line...), '\r', '\n')
	}
}

func (w *replyWriter) writeOK()                  { w.writeLine("+OK") }
func (w *replyWriter) writeInteger(number int64) { w.writeHeader(':', number) }
func (w *replyWriter) writeArray(count int)      { w.writeHeader('*', int64(count)) }
func (w *replyWriter) writeString(text string)   { w.writeBulk([]byte(text)) }

func (w *replyWriter) writeFlag(isSet bool) {
	if isSet {
		w.writeLine(":1")
	} else {
		w.writeLine(":0")
	}
}

func (w *replyWriter) writeBulk(content []byte) { w.writeValue(codec.Plain(content)) }

// writeValue decodes value straight into the reply.
func (w *replyWriter) writeValue(value codec.Value) {
	if w.ensureSpace(maxHeaderSize + value.Size) {
		w.data = append(value.AppendTo(appendHeader(w.data, '$', int64(value.Size))), '\r', '\n')
	}
}

func (w *replyWriter) writeNull() {
	if w.isRESP3 {
		w.writeLine("_")
	} else {
		w.writeLine("$-1")
	}
}

func (w *replyWriter) writeOptional(value codec.Value, isPresent bool) {
	if isPresent {
		if len(w.data)+value.Size > unmeteredBufferSize && w.task != nil {
			w.task.StartValue(value.Size)
		}
		w.writeValue(value)
	} else {
		w.writeNull()
	}
}

func (w *replyWriter) writeMap(pairCount int) {
	if w.isRESP3 {
		w.writeHeader('%', int64(pairCount))
	} else {
		w.writeArray(2 * pairCount)
	}
}

func (w *replyWriter) writeSet(count int) {
	if w.isRESP3 {
		w.writeHeader('~', int64(count))
	} else {
		w.writeArray(count)
	}
}

// redisError is an error whose exact text clients of Redis depend on.
type redisError string

func (e redisError) Error() string { return string(e) }

// errorPrefixes holds the codes that have an equivalent in Redis.
var errorPrefixes = map[errcode.Code]string{
	errcode.Unauthenticated: "NOAUTH",
	errcode.Forbidden:       "NOPERM",
}

// retriedErrorPrefixes holds those after which a client repeats its whole pipeline, because Redis
// would have refused every command of it. A write does not need the local state, and may have committed.
var retriedErrorPrefixes = map[errcode.Code]string{errcode.NotReady: "LOADING", errcode.TooStale: "MASTERDOWN"}

func (w *replyWriter) selectErrorPrefix(code errcode.Code) string {
	if prefix, isRetried := retriedErrorPrefixes[code]; isRetried && !w.mayWrite {
		return prefix
	}
	return cmp.Or(errorPrefixes[code], "ERR")
}

var lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")

// replaceWithError replaces the reply that starts at offset start.
func (w *replyWriter) replaceWithError(start int, err error) {
	text := err.Error()
	if _, isVerbatim := errors.AsType[redisError](err); !isVerbatim {
		coded := errcode.From(err)
		text = w.selectErrorPrefix(coded.Code) + " " + coded.Error()
	}
	line := "-" + lineBreakReplacer.Replace(text) + "\r\n"
	// The error is sent even if the budget is full. Replies are flushed long before
	// such exceptions add up.
	w.data, w.overflow = append(w.data[:start], line...), nil
}

// insertAt moves what writeHeader writes to offset start. It serves aggregates
// whose size is known only after their elements.
func (w *replyWriter) insertAt(start int, writeHeader func()) {
	end := len(w.data)
	writeHeader()
	header := append(make([]byte, 0, 4*maxHeaderSize), w.data[end:]...)
	copy(w.data[start+len(header):], w.data[start:end])
	copy(w.data[start:], header)
}

// writeText writes lines that a client should print without escaping.
func (w *replyWriter) writeText(text string) {
	if !w.isRESP3 {
		w.writeString(text)
		return
	}
	text = "txt:" + text
	w.writeHeader('=', int64(len(text)))
	w.writeLine(text)
}
