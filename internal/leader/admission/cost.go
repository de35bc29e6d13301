package admission

import (
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// RatedLogBytesPerSecond is the rated load after compression, at the default guaranteed rate.
	RatedLogBytesPerSecond = 550_000
	// rangeDeleteKeyCount is the cost of a range tombstone, in keys. Applying one
	// does not visit the keys that it covers.
	rangeDeleteKeyCount = 20
	// freeVersionFactor covers a previous value and two copies of its key for each change of the guaranteed rate.
	freeVersionFactor = 2
)

// computeCost returns the time that a part of the log takes a replica that can carry just the rated load. At the
// default rate, that load is 3,000 keys and 2.3 MB a second, which compress to 0.55 MB.
//
// Either the replica's link or its CPU may be the limit. Receiving and relaying grow with compressedSize, and
// take most of a small host's time. Decoding and storing grow with size and keyCount.
func computeCost(rate system.GuaranteedRate, compressedSize float64, size, keyCount int) time.Duration {
	linkCost := convertSeconds(compressedSize / RatedLogBytesPerSecond / getByteScale(rate))
	return max(linkCost, computeCPUCost(rate, compressedSize, size, keyCount))
}

func computeCPUCost(rate system.GuaranteedRate, compressedSize float64, size, keyCount int) time.Duration {
	const secondsPerCompressedByte, secondsPerByte, secondsPerKey = 1.4e-6, 1e-6 / 16, 15e-6
	keyScale := float64(rate.ChangesPerSecond) / float64(system.DefaultGuaranteedRate.ChangesPerSecond)
	return convertSeconds((secondsPerCompressedByte*compressedSize+secondsPerByte*float64(size))/getByteScale(rate) +
		secondsPerKey*float64(keyCount)/keyScale)
}

// getByteScale returns the bytes of rate, in multiples of the default's.
func getByteScale(rate system.GuaranteedRate) float64 {
	return float64(rate.BytesPerSecond) / float64(system.DefaultGuaranteedRate.BytesPerSecond)
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// WeighOp returns the cost of op in keys.
func WeighOp(op *kv.Op) int {
	if op.Kind == kv.DeleteRange {
		return rangeDeleteKeyCount
	}
	return 1
}

// EstimateCompressionSaving returns the fraction of the size of ops that compression removes, from at most
// about 64 KiB of evenly spaced samples.
func EstimateCompressionSaving(ops []kv.Op) float64 {
	const sampleCount, maxSampleSize = 64, 1 << 10
	var samples []byte
	for i := 0; i < len(ops); i += 1 + len(ops)/sampleCount {
		// The middle of a large value is more typical of it than a header.
		value := ops[i].Value[max(len(ops[i].Value)-maxSampleSize, 0)/2:]
		samples = append(append(samples, ops[i].Key...), value[:min(len(value), maxSampleSize)]...)
	}
	return max(1-float64(len(wire.Compress(samples)))/float64(max(len(samples), 1)), 0)
}

// Load is what a transaction takes of the guaranteed rate.
type Load struct {
	// ChangeCount and ChangeSize describe its changes, and VersionSize the records that keep their previous values.
	ChangeCount, ChangeSize, VersionSize int
}

// getSeconds returns the time in which rate allows the changes of l, by their number and by their size.
func (l Load) getSeconds(rate system.GuaranteedRate) (keySeconds, byteSeconds float64) {
	return float64(l.ChangeCount) / float64(rate.ChangesPerSecond), float64(l.ChangeSize) / float64(rate.BytesPerSecond)
}

// getTotalSeconds returns the time in which the guaranteed rate of all tokens together allows l.
func (l Load) getTotalSeconds(rate system.GuaranteedRate) float64 {
	keySeconds, byteSeconds := l.getSeconds(rate)
	return max(keySeconds, byteSeconds) * tokenShare
}

// getExcessVersionSize returns the bytes of version records that the changes of l do not account for, as after
// the deletion of a range or of a large value. The guaranteed rate does not cover them.
func (l Load) getExcessVersionSize(rate system.GuaranteedRate) int {
	freeSize := freeVersionFactor * float64(rate.BytesPerSecond) * l.getTotalSeconds(rate) / tokenShare
	return max(l.VersionSize-int(freeSize), 0)
}

// bucket is the state of the generic cell rate algorithm: the time at which everything
// charged so far is paid off.
type bucket = time.Duration

func addDebt(debtor *bucket, now time.Duration, seconds float64) {
	*debtor = max(now, *debtor) + convertSeconds(seconds)
}

// addBoundedDebt first forgives the debt beyond maxDebt. It is for a bucket that also pays for log which
// another rule has admitted, and whose debt would otherwise grow for as long as that lasts.
func addBoundedDebt(debtor *bucket, now, maxDebt time.Duration, seconds float64) {
	*debtor = min(*debtor, now+maxDebt)
	addDebt(debtor, now, seconds)
}
