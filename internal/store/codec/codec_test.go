package codec

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/store/mapped"
)

func generateRule(random *rand.Rand) []byte {
	return fmt.Appendf(nil, `{"origin":"host-%d.origin.example:443","weight":%d,"id":"%08x"},`, random.IntN(100),
		random.IntN(10), random.Uint32())
}

func generateRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

var getTrainedTable = sync.OnceValue(func() *Table {
	random, samples := rand.New(rand.NewPCG(1, 2)), make([][]byte, 2000)
	for i := range samples {
		samples[i] = generateRule(random)
	}
	return Train(samples)
})

// generateInputs returns strings that need every kind of code, and every path of the decoder.
func generateInputs() [][]byte {
	random, text := rand.New(rand.NewPCG(3, 4)), []byte(nil)
	for len(text) < 20_000 {
		text = append(text, generateRule(random)...)
	}
	inputs := [][]byte{text, make([]byte, 5000), bytes.Repeat([]byte("abc"), 100), generateRandomBytes(1000)}
	for _, gap := range []int{maxNearDistance - 41, maxNearDistance - 40, maxNearDistance - 39, 3 * maxNearDistance} {
		inputs = append(inputs, slices.Concat(generateRandomBytes(40), make([]byte, gap), generateRandomBytes(40)))
	}
	for size := range 200 {
		inputs = append(inputs, text[size:][:size])
	}
	return inputs
}

func checkRoundTrip(t *testing.T, table *Table, encoder *Encoder, input []byte) {
	t.Helper()
	value := encoder.Encode(table, input)
	if len(value.Data) > len(input) || !bytes.Equal(value.Data, new(Encoder).Encode(table, input).Data) {
		t.Fatalf("the encoding of %d bytes has %d, or depends on earlier inputs", len(input), len(value.Data))
	}
	// AppendTo must not write past its result, even into spare capacity.
	buffer := bytes.Repeat([]byte{'#'}, 1+len(input)+Slack)
	if actual := value.AppendTo(buffer[:1]); !bytes.Equal(actual[1:], input) ||
		bytes.Count(buffer[len(actual):], []byte{'#'}) != Slack {
		t.Fatalf("AppendTo left %q, expected %q between the padding", buffer, input)
	}
	if actual := new(Buffer).Decode(value); !bytes.Equal(actual, input) {
		t.Fatalf("Buffer.Decode = %q, expected %q", actual, input)
	}
}

func TestDecodingReversesEncoding(t *testing.T) {
	for _, table := range []*Table{nil, Train(nil), getTrainedTable()} {
		// The positions overflow during the test.
		encoder := &Encoder{origin: 1<<32 - 30_000}
		for _, input := range generateInputs() {
			checkRoundTrip(t, table, encoder, input)
		}
	}
}

// A change of this digest is a change of format: nodes of different releases would report each
// other's checkpoints as damage.
func TestEncodingIsKnown(t *testing.T) {
	tokens := [][]byte{[]byte(`","`), []byte(`","weight":`), []byte(".origin.example:443"), []byte("ab"), []byte("id")}
	table, digest := newTable(tokens), sha256.New()
	digest.Write(table.Bytes())
	for _, input := range generateInputs() {
		digest.Write(new(Encoder).Encode(table, input).Data)
	}
	if actual, expected := fmt.Sprintf("%.8x", digest.Sum(nil)), "0e571c5738516441"; actual != expected {
		t.Errorf("digest = %s, expected %s", actual, expected)
	}
}

func TestTrainedTableCompressesUnseenValues(t *testing.T) {
	rule := generateRule(rand.New(rand.NewPCG(5, 6)))
	if value := new(Encoder).Encode(getTrainedTable(), rule); 4*len(value.Data) > len(rule) {
		t.Errorf("%d bytes are stored in %d, expected at most a quarter", len(rule), len(value.Data))
	}
}

func TestIncompressibleValueIsAbandonedEarly(t *testing.T) {
	encoder, input := new(Encoder), generateRandomBytes(1<<20)
	if value := encoder.Encode(getTrainedTable(), input); value.IsCompressed() || len(encoder.codes) > 200 {
		t.Errorf("stored %d bytes after %d codes, expected the input after at most 200", len(value.Data),
			len(encoder.codes))
	}
}

func TestTrieFindsLongestToken(t *testing.T) {
	table := getTrainedTable()
	for _, input := range generateInputs()[:4] {
		for offset := range min(len(input), 500) {
			expected := []byte(nil)
			for code := range uint32(firstNearCopyCode) {
				if token := table.getToken(code); len(token) > len(expected) && bytes.HasPrefix(input[offset:], token) {
					expected = token
				}
			}
			code, size := table.getTrie().findLongestToken(input[offset:])
			if actual := table.getToken(code); size != len(actual) || !bytes.Equal(actual, expected) {
				t.Fatalf("token at offset %d = %q of size %d, expected %q", offset, actual, size, expected)
			}
		}
	}
}

func TestBufferKeepsEarlierResults(t *testing.T) {
	var buffer Buffer
	var results [][]byte
	inputs := generateInputs()
	for _, input := range inputs {
		results = append(results, buffer.Decode(new(Encoder).Encode(getTrainedTable(), input)))
	}
	if !slices.EqualFunc(results, inputs, bytes.Equal) {
		t.Error("a later call overwrote a result")
	}
}

func TestMalformedValueIsDamage(t *testing.T) {
	value := new(Encoder).Encode(getTrainedTable(), generateInputs()[0])
	value.Size++
	err := mapped.Guard(func() error { return fmt.Errorf("decoded %d bytes", len(value.Decode())) })
	if !errors.Is(err, mapped.ErrCorrupt) {
		t.Errorf("error = %v, expected ErrCorrupt", err)
	}
}

func TestLoadedTableIsSharedWhileInUse(t *testing.T) {
	encoded := newTable([][]byte{[]byte("only in this test")}).Bytes()
	first, err := LoadTable(encoded)
	testutil.RequireNoError(t, err)
	id := first.ID()
	if second, _ := LoadTable(encoded); second != first || FindTable(id) != first {
		t.Error("the table has two copies")
	}
	runtime.GC()
	if FindTable(id) != nil {
		t.Error("the table stays in memory without a user")
	}
}

func FuzzRoundTrip(f *testing.F) {
	for _, input := range generateInputs()[:8] {
		f.Add(input)
	}
	encoder := new(Encoder)
	f.Fuzz(func(t *testing.T, input []byte) { checkRoundTrip(t, getTrainedTable(), encoder, input) })
}

func FuzzDecodeInto(f *testing.F) {
	for _, input := range generateInputs()[:8] {
		f.Add(new(Encoder).Encode(getTrainedTable(), input).Data, uint16(len(input)))
	}
	f.Fuzz(func(t *testing.T, data []byte, outputSize uint16) {
		// The fast and the exact path must agree.
		exact, spacious := make([]byte, outputSize), make([]byte, int(outputSize)+Slack)
		size, isValid := getTrainedTable().DecodeInto(exact, data)
		if !isValid {
			return
		}
		if other, _ := getTrainedTable().DecodeInto(spacious, data); !bytes.Equal(exact[:size], spacious[:other]) {
			t.Errorf("decoded %q into an exact buffer and %q into a larger one", exact[:size], spacious[:other])
		}
	})
}

func FuzzLoadTable(f *testing.F) {
	f.Add(newTable([][]byte{[]byte("ab"), []byte("abc"), []byte("b\x00")}).Bytes(), []byte("abcabcb\x00ababab"))
	f.Fuzz(func(t *testing.T, encoded, input []byte) {
		if table, err := LoadTable(encoded); err == nil {
			checkRoundTrip(t, table, new(Encoder), input)
		}
	})
}
