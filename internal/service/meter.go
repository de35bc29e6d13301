package service

import (
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/budget"
)

// memoryMeter totals the memory that one read holds. A nil memoryMeter counts nothing.
type memoryMeter struct {
	// reserve gets each total that exceeds reservedSize.
	reserve      func(size int) error
	reservedSize int
	// systemSize sums the large system records, because a scan of the kept versions holds one of each
	// version. userSize is the largest decoded user value. retainedSize is set by reserveRetained.
	systemSize, userSize, retainedSize int
	// err is the first refusal.
	err error
}

// MeterMemory makes r call reserve before it decodes or copies a large value, with the total bytes that it
// then holds. After a refusal that value is missing, and Err returns the refusal.
// r is then not safe for concurrent use. A read that needs a meter may be long, so this also paces its scans.
func (r *Read) MeterMemory(reserve func(size int) error) { r.useMeter(&memoryMeter{reserve: reserve}) }

// MeterList is MeterMemory for a read that only lists a table. It counts the result, and no record that is garbage
// as soon as it is decoded.
func (r *Read) MeterList(reserve func(size int) error) {
	r.paceScans()
	r.meter = &memoryMeter{reserve: reserve}
}

// reserveRecords makes the total include a response that lists the system records of the table at keys, apart from
// those whose name isHidden. It must be called inside Guard.
func (r *Read) reserveRecords(keys kv.Range, isHidden func(name string) bool) error {
	const copyCount = 3 // The decoded record, its JSON, and the growth of that buffer.
	size := 0
	for stored := range r.view.ScanRecords(kv.System, keys) {
		if !isHidden(string(stored.Key[len(keys.Start):])) {
			size += budget.OpMemory + copyCount*stored.Value.Size
		}
	}
	return r.meter.reserveRetained(size)
}

func hidesNone(string) bool { return false }

func (r *Read) useMeter(meter *memoryMeter) {
	if r.paceScans(); meter != nil {
		r.meter, r.view = meter, r.view.WithCopyAdmission(meter.admitCopy)
	}
}

func (m *memoryMeter) admitCopy(space kv.Space, size int) bool {
	switch {
	case size <= budget.SmallSize:
		return true
	case space == kv.System:
		m.systemSize += size
	default:
		m.userSize = max(m.userSize, size)
	}
	return m.reserveTotal() == nil
}

// reserveRetained makes the total include size bytes that the reader keeps.
func (m *memoryMeter) reserveRetained(size int) error {
	if m == nil {
		return nil
	}
	m.retainedSize = max(m.retainedSize, size)
	return m.reserveTotal()
}

// reserveTotal lets copies take the whole last tier, but only retainedSize can exceed it.
func (m *memoryMeter) reserveTotal() error {
	total := max(m.retainedSize, min(m.retainedSize+m.systemSize+m.userSize, budget.MaxSize))
	if m.err == nil && total > m.reservedSize {
		m.reservedSize, m.err = total, m.reserve(total)
	}
	return m.err
}

// reserveLargestValue makes the total include the decoding of any user value within keys. Err reports a refusal.
func (r *Read) reserveLargestValue(keys kv.Range) {
	if r.meter == nil {
		return
	}
	size := 0
	for record := range r.view.ScanRecords(kv.User, keys) {
		if record.Value.IsCompressed() {
			size = max(size, record.Value.Size)
		}
	}
	r.meter.admitCopy(kv.User, size)
}
