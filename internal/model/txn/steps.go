package txn

import (
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/wire"
)

var stepsExtension = extension{
	tag:      50,
	isSet:    func(r *Request) bool { return len(r.StepOpCounts) > 0 },
	appendTo: func(buffer []byte, r *Request) []byte { return appendIndexes(buffer, r.StepOpCounts) },
	readInto: func(reader *wire.Reader, r *Request) {
		if r.StepOpCounts = wire.ReadList(reader, 1, (*wire.Reader).Uvarint); len(r.StepOpCounts) == 0 {
			reader.Failf("the list of steps is empty")
		}
	},
}

func (r *Request) validateSteps() error {
	remainingCount := uint64(len(r.Ops))
	for _, opCount := range r.StepOpCounts {
		if opCount == 0 || opCount > remainingCount {
			return errcode.New(errcode.InvalidRequest, "a step has %d operations, expected 1 to %d", opCount,
				remainingCount)
		}
		remainingCount -= opCount
	}
	return nil
}
