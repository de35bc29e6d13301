package erasure

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/reedsolomon"
)

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func FuzzAnyShardsRebuildData(f *testing.F) {
	for seed, size := range []int{0, 1, 5, 300, 6500, 70000} {
		for _, dataCount := range []uint8{0, 1, 6, 63, 127} {
			f.Add(generateData(size), dataCount, uint64(seed))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte, count uint8, seed uint64) {
		dataCount := int(count)%MaxDataCount + 1
		decoder, err := NewDecoder(len(data), dataCount)
		if err != nil {
			t.Fatal(err)
		}
		for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(2 * dataCount)[:dataCount] {
			if decoder.Data() != nil {
				t.Fatalf("data is complete with %d shards missing", decoder.MissingCount())
			}
			shard := AppendShard(nil, data, dataCount, index)
			if err := errors.Join(decoder.AddShard(index, shard), decoder.AddShard(index, shard)); err != nil {
				t.Fatal(err)
			}
			if err := decoder.AddShard(index, append(shard, 0)); !errors.Is(err, ErrInvalid) {
				t.Fatalf("error for an oversized shard = %v, expected ErrInvalid", err)
			}
		}
		if decoder.MissingCount() != 0 || !bytes.Equal(decoder.Data(), data) {
			t.Fatalf("%d bytes in %d shards were not rebuilt", len(data), dataCount)
		}
	})
}

func TestShardsMatchLibraryEncoder(t *testing.T) {
	data := generateData(6500)
	encoder, err := reedsolomon.New(7, 9, reedsolomon.WithCauchyMatrix())
	if err != nil {
		t.Fatal(err)
	}
	shards := make([][]byte, 16)
	for index := range shards {
		shards[index] = AppendShard(nil, data, 7, index)
	}
	if valid, err := encoder.Verify(shards); !valid {
		t.Fatalf("the library rejects the parity (error %v)", err)
	}
}

func TestParityCount(t *testing.T) {
	tests := []struct {
		dataCount     int
		loss, failure float64
		expected      int
	}{{10, 0, 1e-6, 0}, {1, 0.05, 1e-6, 4}, {2, 0.05, 1e-3, 2}, {10, 0.05, 1e-3, 4}, {10, 1, 1e-3, 246}}
	for _, test := range tests {
		if actual := ParityCount(test.dataCount, test.loss, test.failure); actual != test.expected {
			t.Errorf("ParityCount for %+v = %d", test, actual)
		}
	}
}

func BenchmarkDecodeWithThirdMissing(b *testing.B) {
	for _, dataCount := range []int{6, 12, 64} {
		b.Run(fmt.Sprint(dataCount), func(b *testing.B) {
			data := generateData(dataCount * 1152)
			shards := make([][]byte, dataCount)
			for i := range shards {
				shards[i] = AppendShard(nil, data, dataCount, i+dataCount/3)
			}
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				decoder, _ := NewDecoder(len(data), dataCount)
				for i, shard := range shards {
					_ = decoder.AddShard(i+dataCount/3, shard)
				}
			}
		})
	}
}
