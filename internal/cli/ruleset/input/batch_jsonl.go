package input

import (
	"bytes"
	"cmp"
	"io"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

const (
	// A batch of JSON Lines ends at either limit.
	maxBatchLineCount, maxBatchSize = 1024, 256 << 10
	// maxPendingBatchCount batches are decoded at once. More would only wait for the parser.
	maxPendingBatchCount = 12
)

// recordBatch is lines whose JSON is decoded in the background. The parser then takes them in order.
type recordBatch struct {
	text  []byte
	lines []batchLine
	// decoded is closed once the fields and err of each line are set.
	decoded chan struct{}
}

type batchLine struct {
	number, start, end int
	fields             record
	err                error
}

func (p *parser) startBatch(batch *recordBatch) {
	batch.decoded = make(chan struct{})
	go func() {
		defer close(batch.decoded)
		decoder := &recordDecoder{Options: p.Options}
		for i := range batch.lines {
			line := &batch.lines[i]
			line.err = decoder.decodeRecord(&line.fields, batch.text[line.start:line.end])
		}
	}()
}

// finishBatch adds the entries of batch, and empties it.
func (p *parser) finishBatch(batch *recordBatch) (err error) {
	<-batch.decoded
	for i := 0; i < len(batch.lines) && err == nil; i++ {
		line := &batch.lines[i]
		err = p.addDecodedRecord(&line.fields, line.err, line.number)
	}
	batch.text, batch.lines = batch.text[:0], batch.lines[:0]
	return err
}

func (p *parser) parseJSONLines(input io.Reader) error {
	current := &recordBatch{}
	var pending []*recordBatch
	var batchErr error
	scanErr := textfile.ScanLines(input, func(number int, text []byte) error {
		if text = bytes.TrimSpace(text); len(text) == 0 || text[0] == '#' || bytes.HasPrefix(text, []byte("//")) {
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
