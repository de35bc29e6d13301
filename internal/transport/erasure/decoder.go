package erasure

import (
	"errors"
	"fmt"

	"github.com/klauspost/reedsolomon"
)

// ErrInvalid reports parameters or a shard that do not fit the code.
var ErrInvalid = errors.New("invalid erasure coding")

// Decoder collects the shards of one piece of data. It detects erasures only:
// a shard with wrong content yields wrong data.
type Decoder struct {
	size, dataCount, shardSize int
	// data holds the data shards at their offsets.
	data []byte
	// parity holds the shards parityIndexes, concatenated.
	parity        []byte
	parityIndexes []uint8
	received      [MaxShardCount / 64]uint64
	// Invariant: receivedCount <= dataCount; at equality, data is complete.
	receivedCount int
}

// NewDecoder returns a Decoder for size bytes in dataCount shards. It allocates
// size bytes, which the caller must have bounded.
func NewDecoder(size, dataCount int) (*Decoder, error) {
	return NewDecoderWithBuffer(size, dataCount, nil)
}

// NewDecoderWithBuffer is NewDecoder, but rebuilds the data at the start of buffer if that has a
// capacity of size+dataCount bytes. Data then returns a slice with that capacity.
func NewDecoderWithBuffer(size, dataCount int, buffer []byte) (*Decoder, error) {
	if size < 0 || dataCount < 1 || dataCount > MaxDataCount {
		return nil, fmt.Errorf("size %d in %d data shards, expected 1 to %d: %w", size, dataCount, MaxDataCount,
			ErrInvalid)
	}
	shardSize := ShardSize(size, dataCount)
	if cap(buffer) < dataCount*shardSize {
		buffer = make([]byte, dataCount*shardSize)
	}
	return &Decoder{size: size, dataCount: dataCount, shardSize: shardSize, data: buffer[:dataCount*shardSize]}, nil
}

// AddShard copies shard. It ignores a duplicate index, and every shard once the
// data is complete.
func (d *Decoder) AddShard(index int, shard []byte) error {
	if index < 0 || index >= MaxShardCount || len(shard) != d.shardSize {
		return fmt.Errorf("shard %d of %d bytes, expected an index below %d and %d bytes: %w",
			index, len(shard), MaxShardCount, d.shardSize, ErrInvalid)
	}
	if d.MissingCount() == 0 || d.HasShard(index) {
		return nil
	}
	d.received[index/64] |= 1 << (index % 64)
	d.receivedCount++
	if index < d.dataCount {
		copy(d.data[index*d.shardSize:], shard)
	} else {
		d.parity = append(d.parity, shard...)
		d.parityIndexes = append(d.parityIndexes, uint8(index))
	}
	if d.MissingCount() == 0 && len(d.parityIndexes) > 0 {
		d.reconstructData()
	}
	return nil
}

// HasShard reports whether AddShard stored index, which is below MaxShardCount.
func (d *Decoder) HasShard(index int) bool { return d.received[index/64]>>(index%64)&1 == 1 }

// MissingCount returns how many more distinct shards complete the data.
func (d *Decoder) MissingCount() int { return d.dataCount - d.receivedCount }

// Data returns the rebuilt data, or nil while shards are missing.
func (d *Decoder) Data() []byte {
	if d.MissingCount() > 0 {
		return nil
	}
	return d.data[:d.size]
}

// Size returns the size of the complete data.
func (d *Decoder) Size() int { return d.size }

// reconstructData solves for the missing data shards only, which costs
// dataCount shard multiplications for each.
func (d *Decoder) reconstructData() {
	getRow := func(row int) []byte { return sliceShard(d.parity, d.shardSize, row) }
	count := len(d.parityIndexes)
	missing := make([]int, 0, count)
	matrix := make([]byte, count*count)
	for dataIndex := range d.dataCount {
		for row, parityIndex := range d.parityIndexes {
			coefficient := getCoefficient(int(parityIndex), dataIndex)
			if d.HasShard(dataIndex) {
				field.GalMulSliceXor(coefficient, sliceShard(d.data, d.shardSize, dataIndex), getRow(row))
			} else {
				matrix[row*count+len(missing)] = coefficient
			}
		}
		if !d.HasShard(dataIndex) {
			missing = append(missing, dataIndex)
		}
	}
	// Gauss-Jordan elimination. Every minor of a Cauchy matrix is nonzero, so no
	// pivot is zero.
	for pivot := range count {
		pivotRow := sliceShard(matrix, count, pivot)
		inverse := reedsolomon.Inv(pivotRow[pivot])
		field.GalMulSlice(inverse, pivotRow, pivotRow)
		field.GalMulSlice(inverse, getRow(pivot), getRow(pivot))
		for row := range count {
			if factor := matrix[row*count+pivot]; row != pivot {
				field.GalMulSliceXor(factor, pivotRow, sliceShard(matrix, count, row))
				field.GalMulSliceXor(factor, getRow(pivot), getRow(row))
			}
		}
	}
	for row, dataIndex := range missing {
		copy(d.data[dataIndex*d.shardSize:], getRow(row))
	}
	d.parity, d.parityIndexes = nil, nil
}
