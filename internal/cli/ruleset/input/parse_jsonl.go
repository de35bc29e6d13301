package input

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

const (
	// A batch of JSON Lines ends at either limit.
	maxBatchLineCount, maxBatchSize = 1024, 256 << 10
	// maxPendingBatchCount batches are decoded at once. More would only wait for the parser.
	maxPendingBatchCount = 6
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

// recordDecoder decodes the JSON records of one file.
type recordDecoder struct {
	Options
	decoder jsontext.Decoder
	source  bytes.Buffer
	// roles is indexed by a member's name as written, with its quotes.
	roles map[string]role
}

// addDecodedRecord takes the results of decodeRecord.
func (p *parser) addDecodedRecord(fields *record, err error, line int) error {
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return textfile.Errorf(line, "record is incomplete; expected all of it on one line, as `jq -c` prints it")
	case err != nil:
		return &textfile.LineError{Line: line, Err: simplifyJSONError(err)}
	case foreignRoles[p.Format] != nil:
		return p.addForeignRecord(fields, line)
	}
	return p.addRecord(fields, origin{line: line, isFull: true})
}

func (d *recordDecoder) decodeRecord(fields *record, text []byte) error {
	d.source = *bytes.NewBuffer(text)
	decoder := &d.decoder
	decoder.Reset(&d.source)
	if opening, err := decoder.ReadToken(); err != nil || opening.Kind() != '{' {
		return fmt.Errorf(`%.100q is not a record such as {"key": "...", "value": "..."}; pass --format for another format`,
			text)
	}
	for decoder.PeekKind() != '}' {
		name, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		role, err := d.findMemberRole(name)
		if err != nil {
			return err
		}
		value, err := decoder.ReadValue()
		if err == nil && role != ignoredRole {
			err = fields.setMember(role, value)
		}
		if err != nil {
			return err
		}
	}
	if _, err := decoder.ReadToken(); err != nil || int(decoder.InputOffset()) == len(text) {
		return err
	}
	return errors.New("text follows the record; expected one record on each line, without a comma")
}

func (d *recordDecoder) findMemberRole(quotedName jsontext.Value) (role, error) {
	if cached, found := d.roles[string(quotedName)]; found {
		return cached, nil
	}
	name, err := decodeJSONValue(quotedName)
	if err != nil {
		return 0, err
	}
	found, isKnown := d.findRole(name)
	if !isKnown {
		return 0, d.describeUnknownMember(name)
	}
	if d.roles == nil {
		d.roles = map[string]role{}
	}
	d.roles[string(quotedName)] = found
	return found, nil
}

func (r *record) setMember(role role, value jsontext.Value) error {
	// Consul writes an empty value as null.
	if value.Kind() == 'n' && role != valueRole && role != namedValueRole {
		return nil
	}
	if r.has[role] {
		return errors.New("record has two members whose names differ only in case or punctuation")
	}
	text, err := decodeJSONValue(value)
	r.setField(role, text)
	r.isNested[role] = value.Kind() == '{' || value.Kind() == '['
	return err
}
