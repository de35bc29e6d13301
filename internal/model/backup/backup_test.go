package backup

import (
	"bytes"
	"errors"
	"iter"
	"reflect"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

type fixedState struct {
	kv.Reader
	items [2][]kv.Item
	err   error
}

func (s *fixedState) Scan(space kv.Space, _ kv.Range) iter.Seq[kv.Item] {
	return slices.Values(s.items[space])
}

func (s *fixedState) Err() error { return s.err }

func (s *fixedState) addItem(space kv.Space, item kv.Item) error {
	item.Key, item.Value = bytes.Clone(item.Key), bytes.Clone(item.Value)
	s.items[space] = append(s.items[space], item)
	return nil
}

var testHeader = NewHeader(block.Position{History: 3, Index: 9}, block.NewStamp(1_800_000_000_000_000_005, 77))

func buildState() *fixedState {
	return &fixedState{items: [2][]kv.Item{
		{
			{Key: []byte("a"), Value: []byte{}, ModIndex: 9, CreateIndex: 2, Version: 3, ExpiresAt: 1 << 60},
			{Key: []byte("b\xff\x00"), Value: []byte("value"), ModIndex: 4, CreateIndex: 4, Version: 1},
			{Key: []byte("c"), Value: []byte{}, Version: 1, ExpiresAt: 5, ElapsedDeadline: 6, IsPublished: true},
		},
		{{Key: []byte("a"), Value: []byte("{}"), ModIndex: 1, CreateIndex: 1, Version: 1}},
	}}
}

func encodeState(t testing.TB, header Header, state State) []byte {
	t.Helper()
	var output bytes.Buffer
	if err := Write(&output, header, state); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func TestReadReturnsWhatWasWritten(t *testing.T) {
	largest := buildState()
	largest.items[kv.System] = []kv.Item{
		{Key: make([]byte, kv.MaxStoredKeySize), Value: make([]byte, kv.MaxStoredValueSize), ModIndex: 1 << 63},
	}
	for name, expected := range map[string]*fixedState{"empty": {}, "small": buildState(), "largest item": largest} {
		actual := &fixedState{}
		summary, err := Read(bytes.NewReader(encodeState(t, testHeader, expected)), actual.addItem, SkipChunk)
		if err != nil || summary.Header != testHeader || summary.KeyCount != uint64(len(expected.items[kv.User])) ||
			!reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: items differ or summary is wrong: %+v, error %v", name, summary, err)
		}
	}
}

func TestReadRefusesTruncatedExtendedAndDamagedInput(t *testing.T) {
	encoded := encodeState(t, testHeader, buildState())
	inputs := [][]byte{slices.Concat(encoded, encoded), slices.Concat(encoded, []byte("trailing text"))}
	for length := range encoded {
		inputs = append(inputs, encoded[:length])
	}
	for _, input := range inputs {
		if _, err := Verify(bytes.NewReader(input)); !errors.Is(err, ErrInvalid) {
			t.Errorf("%d of %d bytes: error %v, expected ErrInvalid", len(input), len(encoded), err)
		}
	}
	for offset := range encoded {
		damaged, actual := bytes.Clone(encoded), &fixedState{}
		damaged[offset] ^= 1 << (offset % 8)
		// A few bits of a zstd frame header do not affect the content.
		summary, err := Read(bytes.NewReader(damaged), actual.addItem, SkipChunk)
		if err == nil && (summary.Header != testHeader || !reflect.DeepEqual(actual, buildState())) {
			t.Errorf("a flipped bit at offset %d changed the content undetected", offset)
		}
	}
}

func TestReadAcceptsOnlyKnownVersions(t *testing.T) {
	for version, isKnown := range map[byte]bool{0: false, 1: true, 2: true, 3: true, formatVersion + 1: false} {
		encoded := encodeState(t, Header{Format: version}, &fixedState{})
		if actual, expected := encoded[len(magic)], max(version, 2); actual != expected {
			// A reader of version 1 would restore expired tokens as valid.
			t.Errorf("Write used version %d for a state of format %d, expected %d", actual, version, expected)
		}
		encoded[len(magic)] = version
		if _, err := Verify(bytes.NewReader(encoded)); (err == nil) != isKnown {
			t.Errorf("version %d: error %v, expected success=%t", version, err, isKnown)
		}
	}
}

func TestDamagedStateGivesNoValidBackup(t *testing.T) {
	state, output := buildState(), &bytes.Buffer{}
	state.err = errors.New("chunk is damaged")
	if err := Write(output, testHeader, state); !errors.Is(err, state.err) {
		t.Errorf("Write returned %v, expected %v", err, state.err)
	}
	if _, err := Verify(output); !errors.Is(err, ErrInvalid) {
		t.Errorf("Verify returned %v, expected ErrInvalid", err)
	}
}

// FuzzRead tries its input both as the compressed stream and as the records in it.
func FuzzRead(f *testing.F) {
	encoded := encodeState(f, testHeader, buildState())
	preamble, compressed := encoded[:len(magic)+1], encoded[len(magic)+1:]
	records, err := zstd.DecodeTo(nil, compressed)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(compressed)
	f.Add(records)
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, stream := range [][]byte{data, zstd.EncodeTo(nil, data)} {
			state := &fixedState{}
			summary, err := Read(bytes.NewReader(slices.Concat(preamble, stream)), state.addItem, SkipChunk)
			if err != nil {
				continue
			}
			if rewritten, err := Verify(bytes.NewReader(encodeState(t, summary.Header,
				state))); err != nil || rewritten != summary {
				t.Errorf("summary of the rewritten backup is %+v, error %v, expected %+v", rewritten, err, summary)
			}
		}
	})
}
