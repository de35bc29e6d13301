package input

import (
	"cmp"
	"errors"
	"io"
	"maps"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

const (
	// A batch of JSON Lines ends at either limit.
	maxBatchLineCount, maxBatchSize = 1024, 256 << 10
	// maxPendingBatchCount batches are decoded at once. More would only wait for the parser.
	maxPendingBatchCount = 6
)

var errUnknownMember = errors.New("the parser has not seen this member")

// recordBatch is lines whose JSON is decoded in the background. Whatever needs a notice or an
// error is left to the parser, which takes the lines in order. So its results do not change.
type recordBatch struct {
	text    []byte
	lines   []batchLine
	decoded chan struct{}
}

type batchLine struct {
	number, start, end int
	// fields is valid if isDecoded.
	fields    record
	isDecoded bool
}

func (p *parser) startBatch(batch *recordBatch) {
	worker := &parser{Options: p.Options, records: recordDecoder{roles: maps.Clone(p.records.roles), isReadOnly: true}}
	batch.decoded = make(chan struct{})
	go func() {
		defer close(batch.decoded)
		for i := range batch.lines {
			line := &batch.lines[i]
			line.isDecoded = worker.decodeRecord(&line.fields, batch.text[line.start:line.end]) == nil
		}
	}()
}

// finishBatch adds the entries of batch, and empties it.
func (p *parser) finishBatch(batch *recordBatch) (err error) {
	<-batch.decoded
	for i := 0; i < len(batch.lines) && err == nil; i++ {
		if line := &batch.lines[i]; line.isDecoded {
			err = p.addDecodedRecord(&line.fields, line.number)
		} else {
			err = p.addJSONRecord(batch.text[line.start:line.end], line.number)
		}
	}
	batch.text, batch.lines = batch.text[:0], batch.lines[:0]
	return err
}

func (p *parser) parseJSONLines(input io.Reader) error {
	current := &recordBatch{}
	var pending []*recordBatch
	var batchErr error
	scanErr := textfile.ScanLines(input, func(number int, text []byte) error {
		if text = trimRecordLine(text); len(text) == 0 {
			return nil
		}
		start := len(current.text)
		current.text = append(current.text, text...)
		current.lines = append(current.lines, batchLine{number: number, start: start, end: len(current.text)})
		if len(current.lines) < maxBatchLineCount && len(current.text) < maxBatchSize {
			return nil
		}
		p.startBatch(current)
		pending, current = append(pending, current), &recordBatch{}
		// Very long lines are decoded one batch at a time, to bound the memory.
		for batchErr == nil && (len(pending) == maxPendingBatchCount || len(pending) > 0 && len(text) > maxBatchSize) {
			batchErr = p.finishBatch(pending[0])
			current, pending = pending[0], pending[1:]
		}
		return batchErr
	})
	p.startBatch(current)
	for _, batch := range append(pending, current) {
		if batchErr == nil {
			batchErr = p.finishBatch(batch)
		}
	}
	return cmp.Or(batchErr, scanErr) // An error of the scan is about a later line.
}
