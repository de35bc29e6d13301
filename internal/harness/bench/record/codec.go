package record

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/realtime"
	"github.com/hulvane/epilog/internal/model/wire"
)

// A file is the magic string and then length-prefixed gzip sections: the JSON
// of File, then one section for each field of each long list. Such a column
// holds varints, mostly small differences. These have a narrow distribution but
// no repeats, so Huffman coding alone compresses them best.
const (
	magic          = "epilog-bench record 4\n"
	maxSectionSize = 256 << 20
	// finestResolution is the unit of the writer's times, and of a host's if they fit.
	finestResolution = 100 * time.Microsecond
)

// reductions lists, from the finest, the precisions that Encode tries.
var reductions = []struct {
	resolution     time.Duration
	maxSampleCount int
}{
	{finestResolution, 1 << 20}, {time.Millisecond, 4000}, {2 * time.Millisecond, 2000}, {4 * time.Millisecond, 1000},
	{6 * time.Millisecond,
		1000}, {8 * time.Millisecond, 500}, {10 * time.Millisecond, 500}, {12 * time.Millisecond, 500},
	{15 * time.Millisecond, 500}, {20 * time.Millisecond, 250}, {50 * time.Millisecond, 250},
	{250 * time.Millisecond, 100},
}

// Encode returns the file's bytes. If maxSize is positive, it lowers a host's
// time resolution, sample count and pause count until they fit, or as far as it can.
// Arrival times are only ever rounded up, so no latency is understated. The probe's delays are
// only ever rounded down, so no limit is overstated.
func Encode(file File, maxSize int) (data []byte, err error) {
	if file.Host == nil {
		return encodeSections(file)
	}
	original := *file.Host
	for _, reduction := range reductions {
		host := original
		host.Resolution, host.Nodes = reduction.resolution, slices.Clone(original.Nodes)
		host.Pauses = selectLongestPauses(original.Pauses, reduction.maxSampleCount)
		for i := range host.Nodes {
			node := &host.Nodes[i]
			node.Progress = roundProgress(node.Progress, reduction.resolution)
			node.Samples = reduceSamples(node.Samples, reduction.maxSampleCount)
		}
		file.Host = &host
		if data, err = encodeSections(file); err != nil || maxSize <= 0 || len(data) <= maxSize {
			break
		}
	}
	return data, err
}

func countUnits(duration, unit time.Duration) int64 { return int64((duration + unit - 1) / unit) }

// roundProgress rounds times up and keeps the last event at each time.
func roundProgress(events []Progress, resolution time.Duration) []Progress {
	var rounded []Progress
	for _, event := range events {
		event.At = time.Duration(countUnits(event.At, resolution)) * resolution
		if len(rounded) > 0 && rounded[len(rounded)-1].At == event.At {
			rounded = rounded[:len(rounded)-1]
		}
		rounded = append(rounded, event)
	}
	return rounded
}

func reduceSamples(samples []Sample, maxCount int) []Sample {
	kept := make([]Sample, min(len(samples), maxCount))
	for i := range kept {
		kept[i] = samples[i*len(samples)/len(kept)]
	}
	return kept
}

func selectLongestPauses(pauses []realtime.Pause, maxCount int) []realtime.Pause {
	kept := slices.SortedFunc(slices.Values(pauses), func(a, b realtime.Pause) int {
		return cmp.Compare(b.Duration, a.Duration)
	})[:min(len(pauses), maxCount)]
	slices.SortFunc(kept, func(a, b realtime.Pause) int { return cmp.Compare(a.Start, b.Start) })
	return kept
}

// column converts one field of a row to an integer and back.
type column[Row any] struct {
	isDeltaCoded bool
	get          func(Row) int64
	set          func(*Row, int64)
}

func getProgressColumns(resolution time.Duration) []column[Progress] {
	return []column[Progress]{
		{
			true, func(p Progress) int64 { return countUnits(p.At, resolution) },
			func(p *Progress, v int64) { p.At = time.Duration(v) * resolution },
		},
		{true, func(p Progress) int64 { return int64(p.Index) }, func(p *Progress, v int64) { p.Index = uint64(v) }},
	}
}

func getProbeColumns(resolution time.Duration) []column[time.Duration] {
	unit := max(time.Millisecond, resolution/2)
	return []column[time.Duration]{{
		false, func(delay time.Duration) int64 { return int64(delay / unit) },
		func(delay *time.Duration, v int64) { *delay = time.Duration(v) * unit },
	}}
}

var sampleColumns = []column[Sample]{
	{false, func(s Sample) int64 { return int64(s.Key) }, func(s *Sample, v int64) { s.Key = dataset.KeyID(v) }},
	{true, func(s Sample) int64 { return int64(s.Index) }, func(s *Sample, v int64) { s.Index = uint64(v) }},
	{false, func(s Sample) int64 {
		if !s.Found {
			return -1
		}
		return int64(s.Version)
	}, func(s *Sample, v int64) { s.Found, s.Version = v >= 0, uint64(max(v, 0)) }},
}

var pauseColumns = []column[realtime.Pause]{
	{
		true, func(p realtime.Pause) int64 { return p.Start.Milliseconds() },
		func(p *realtime.Pause, v int64) { p.Start = time.Duration(v) * time.Millisecond },
	},
	{
		false, func(p realtime.Pause) int64 { return p.Duration.Milliseconds() },
		func(p *realtime.Pause, v int64) { p.Duration = time.Duration(v) * time.Millisecond },
	},
}

var loadColumns = []column[Load]{
	{false, func(l Load) int64 { return l.Busy }, func(l *Load, v int64) { l.Busy = v }},
	{false, func(l Load) int64 { return l.Hypervisor }, func(l *Load, v int64) { l.Hypervisor = v }},
	{false, func(l Load) int64 { return l.CPUPressure }, func(l *Load, v int64) { l.CPUPressure = v }},
	{false, func(l Load) int64 { return l.IOPressure }, func(l *Load, v int64) { l.IOPressure = v }},
}

var outcomeColumns = []column[Outcome]{
	{true, func(o Outcome) int64 { return int64(o.Index) }, func(o *Outcome, v int64) { o.Index = uint64(v) }},
	{
		false, func(o Outcome) int64 { return countUnits(o.SendDelay, finestResolution) },
		func(o *Outcome, v int64) { o.SendDelay = time.Duration(v) * finestResolution },
	},
	{
		true, func(o Outcome) int64 { return countUnits(o.CommitLatency, finestResolution) },
		func(o *Outcome, v int64) { o.CommitLatency = time.Duration(v) * finestResolution },
	},
	{
		false, func(o Outcome) int64 { return int64(o.Omission) },
		func(o *Outcome, v int64) { o.Omission = Omission(v) },
	},
}

func encodeSections(file File) ([]byte, error) {
	metadata, err := json.Marshal(file)
	if err != nil {
		return nil, fmt.Errorf("encode record: %w", err)
	}
	data := appendSection([]byte(magic), metadata, gzip.BestCompression)
	if file.Host != nil {
		data = appendTable(data, file.Host.Pauses, pauseColumns)
		data = appendTable(data, file.Host.Loads, loadColumns)
		data = appendTable(data, file.Host.ProbeDelays, getProbeColumns(file.Host.Resolution))
		for _, node := range file.Host.Nodes {
			data = appendTable(data, node.Progress, getProgressColumns(file.Host.Resolution))
			data = appendTable(data, node.Samples, sampleColumns)
		}
	}
	if file.Writer != nil {
		data = appendTable(data, file.Writer.Outcomes, outcomeColumns)
	}
	return data, nil
}

// Decode parses what Encode returned.
func Decode(data []byte) (File, error) {
	sections, hasMagic := bytes.CutPrefix(data, []byte(magic))
	if !hasMagic {
		return File{}, fmt.Errorf("%w: the file does not start with %q", wire.ErrMalformed, magic)
	}
	reader := wire.NewReader(sections)
	var file File
	if err := json.Unmarshal(readSection(reader), &file); err != nil {
		reader.Failf("metadata: %v", err)
	}
	if file.Host != nil {
		file.Host.Pauses = readTable(reader, pauseColumns)
		file.Host.Loads = readTable(reader, loadColumns)
		file.Host.ProbeDelays = readTable(reader, getProbeColumns(file.Host.Resolution))
		for i := range file.Host.Nodes {
			file.Host.Nodes[i].Progress = readTable(reader, getProgressColumns(file.Host.Resolution))
			file.Host.Nodes[i].Samples = readTable(reader, sampleColumns)
		}
	}
	if file.Writer != nil {
		file.Writer.Outcomes = readTable(reader, outcomeColumns)
	}
	return file, reader.Finish()
}

func appendTable[Row any](data []byte, rows []Row, columns []column[Row]) []byte {
	var varints []byte
	for _, column := range columns {
		varints = varints[:0]
		var base int64
		for _, row := range rows {
			value := column.get(row)
			varints = binary.AppendVarint(varints, value-base)
			if column.isDeltaCoded {
				base = value
			}
		}
		data = appendSection(data, varints, gzip.HuffmanOnly)
	}
	return data
}

func readTable[Row any](reader *wire.Reader, columns []column[Row]) []Row {
	var rows []Row
	for columnIndex, column := range columns {
		values := readVarints(reader)
		if columnIndex == 0 {
			rows = make([]Row, len(values))
		} else if len(values) != len(rows) {
			reader.Failf("column %d has %d rows, expected %d", columnIndex, len(values), len(rows))
			return nil
		}
		for i := range values {
			if column.isDeltaCoded && i > 0 {
				values[i] += values[i-1]
			}
			column.set(&rows[i], values[i])
		}
	}
	return rows
}

func readVarints(reader *wire.Reader) []int64 {
	var values []int64
	for varints := readSection(reader); len(varints) > 0; {
		value, size := binary.Varint(varints)
		if size <= 0 {
			reader.Failf("truncated or overlong varint in row %d", len(values))
			return nil
		}
		values, varints = append(values, value), varints[size:]
	}
	return values
}

func appendSection(data, section []byte, level int) []byte {
	// The level is valid and the destination is memory, so no call can fail.
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, level)
	_, _ = writer.Write(section)
	_ = writer.Close()
	return wire.AppendBytes(data, compressed.Bytes())
}

func readSection(reader *wire.Reader) (section []byte) {
	decompressor, err := gzip.NewReader(bytes.NewReader(reader.Bytes()))
	if err == nil {
		section, err = io.ReadAll(io.LimitReader(decompressor, maxSectionSize))
	}
	if err == nil && len(section) == maxSectionSize {
		err = fmt.Errorf("size reaches the limit of %d bytes", maxSectionSize)
	}
	if err != nil {
		reader.Failf("section: %v", err)
		return nil
	}
	return section
}
