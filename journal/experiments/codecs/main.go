// Command codecs measures the store's value codec on generated values. Each argument is
// NAME=DIRECTORY:EXTENSION, a corpus of real text that is cut into values at line ends.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/codec"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func generateValues(data dataset.Dataset) (values [][]byte) {
	for _, value := range data.GenerateItems() {
		values = append(values, bytes.Clone(value))
	}
	return values
}

// readValues cuts up to 64 KiB of each distinct file into values with the reference sizes.
func readValues(directory, extension string) (values [][]byte) {
	sizes, seen := dataset.Dataset{KeyCount: 100, MeanItemSize: 750}, map[string]bool{}
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || filepath.Ext(path) != extension {
			return nil
		}
		text := requireValue(os.ReadFile(path))
		for text = text[:min(len(text), 64<<10)]; len(text) > 0 && len(values) < 100_000; {
			size := min(len(text), sizes.ChooseValueSize(dataset.NewKeyID(99, 0), uint64(len(values)))*10/17)
			size += 1 + bytes.IndexByte(text[size:], '\n')
			if !seen[string(text[:size])] {
				values, seen[string(text[:size])] = append(values, bytes.Clone(text[:size])), true
			}
			text = text[size:]
		}
		return nil
	})
	return values
}

func measureCodec(
	name string, values [][]byte, encode func([]byte) []byte, decode func(buffer, data []byte, size int) []byte,
) {
	var arena, buffer []byte
	offsets, plainSize := []int{0}, 0
	for _, value := range values {
		plainSize += len(value)
	}
	arena = bytes.Repeat([]byte{1}, plainSize)[:0]
	start := readCPUTime()
	for _, value := range values {
		encoded := encode(value)
		if len(encoded) >= len(value) {
			encoded = value
		}
		arena = append(arena, encoded...)
		offsets = append(offsets, len(arena))
	}
	encodeTime := readCPUTime() - start
	readValue := func(index int) {
		stored := arena[offsets[index]:offsets[index+1]]
		wire.Checksum(stored)
		if len(stored) == len(values[index]) {
			buffer = append(buffer[:0], stored...)
		} else {
			buffer = decode(buffer[:0], stored, len(values[index]))
		}
	}
	for index := range values {
		readValue(index)
		if !bytes.Equal(buffer, values[index]) {
			log.Fatalf("%s: value %d differs after decoding", name, index)
		}
	}
	const readCount = 300_000
	start = readCPUTime()
	for range readCount {
		readValue(rand.N(len(values)))
	}
	fmt.Printf("  %-22s ratio %5.2f  read %5d ns  encode %6d ns\n", name, float64(plainSize)/float64(len(arena)),
		(readCPUTime()-start)/readCount, encodeTime/time.Duration(len(values)))
}

func compareCodecs(name string, values [][]byte) {
	var frames [][]byte
	plain, frameSize := slices.Concat(values...), 0
	for frame := range slices.Chunk(plain, 256<<10) {
		frames = append(frames, wire.Compress(frame))
		frameSize += len(frames[len(frames)-1])
	}
	fmt.Printf("%s: %d values of %d bytes; ratio of 256 KiB zstd frames %.2f\n", name, len(values),
		len(plain)/len(values), float64(len(plain))/float64(frameSize))
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	// The samples are not among the measured values.
	var samples [][]byte
	for size := 0; size < codec.SampleSize && len(samples) < len(values)/2; values = values[1:] {
		samples = append(samples, values[0][:min(len(values[0]), codec.MaxSampleSize)])
		size += len(samples[len(samples)-1])
	}
	start := readCPUTime()
	table, encoder := codec.Train(samples), new(codec.Encoder)
	fmt.Printf("  table of %d bytes, trained in %v\n", len(table.Bytes()), readCPUTime()-start)
	measureCodec("tokens and copies", values, func(value []byte) []byte { return encoder.Encode(table, value).Data },
		func(buffer, data []byte, size int) []byte {
			return codec.Value{Data: data, Size: size, Table: table}.AppendTo(buffer)
		})
	measureCodec("uncompressed", values, func(value []byte) []byte { return value }, nil)
}

func main() {
	flag.Parse()
	reference := dataset.Dataset{Seed: 1, KeyCount: 100_000, MeanItemSize: 750}
	compareCodecs("reference", generateValues(reference))
	reference.Incompressible = true
	compareCodecs("incompressible", generateValues(reference))
	var tiny [][]byte
	for i := range 100_000 {
		tiny = append(tiny, fmt.Appendf(nil, "%s:%d", []string{"block", "allow", "challenge"}[i%3], rand.N(1000)))
	}
	compareCodecs("tiny", tiny)
	for _, argument := range flag.Args() {
		name, location, _ := strings.Cut(argument, "=")
		directory, extension, _ := strings.Cut(location, ":")
		compareCodecs(name, readValues(directory, extension))
	}
}
