// Package erasure is a systematic Cauchy Reed-Solomon code over GF(256): data is
// split into dataCount shards, and any dataCount distinct shards rebuild it.
//
// A shard depends only on the data, dataCount and its own index, not on how many
// parity shards are sent. Senders therefore compute just the shards that they
// send, may add parity later, and need no encoder state. Data larger than
// MaxDataCount shards is split into groups by the caller.
package erasure

import (
	"math"

	"github.com/klauspost/reedsolomon"
)

const (
	// MaxShardCount is the number of distinct shard indexes.
	MaxShardCount = 256
	// MaxDataCount leaves at least half of the indexes for parity. The cost of a
	// parity shard is proportional to dataCount, so 32 to 64 is a better limit.
	MaxDataCount = 128
)

// field supplies the SIMD multiplication kernels.
var field reedsolomon.LowLevel

// ShardSize returns the size of each shard of size bytes in dataCount shards.
func ShardSize(size, dataCount int) int { return (size + dataCount - 1) / dataCount }

// DataCount returns the fewest shards, at least one, of at most maxShardSize
// bytes that hold size bytes.
func DataCount(size, maxShardSize int) int { return max(1, (size+maxShardSize-1)/maxShardSize) }

// AppendShard appends the shard of data with the given index, which is below
// MaxShardCount. Indexes below dataCount are the zero-padded data itself.
func AppendShard(buffer, data []byte, dataCount, index int) []byte {
	shardSize := ShardSize(len(data), dataCount)
	buffer = append(buffer, make([]byte, shardSize)...)
	shard := buffer[len(buffer)-shardSize:]
	if index < dataCount {
		copy(shard, sliceShard(data, shardSize, index))
		return buffer
	}
	for dataIndex := range dataCount {
		field.GalMulSliceXor(getCoefficient(index, dataIndex), sliceShard(data, shardSize, dataIndex), shard)
	}
	return buffer
}

// sliceShard returns data shard index without its padding.
func sliceShard(data []byte, shardSize, index int) []byte {
	return data[min(index*shardSize, len(data)):min((index+1)*shardSize, len(data))]
}

func getCoefficient(parityIndex, dataIndex int) byte {
	return reedsolomon.Inv(byte(parityIndex ^ dataIndex))
}

// ParityCount returns the fewest parity shards with which fewer than dataCount
// shards arrive with a probability of at most failureProbability, if each is
// lost independently with probability loss. The total is capped at MaxShardCount.
func ParityCount(dataCount int, loss, failureProbability float64) int {
	// The number of losses before arrival number dataCount is negative binomial.
	probability := math.Pow(1-loss, float64(dataCount))
	remaining := 1 - probability
	parityCount := 0
	for remaining > failureProbability && dataCount+parityCount < MaxShardCount {
		probability *= loss * float64(dataCount+parityCount) / float64(parityCount+1)
		remaining -= probability
		parityCount++
	}
	return parityCount
}
