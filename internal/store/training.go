package store

import (
	"bytes"
	"math/rand/v2"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/codec"
)

// minTableGainPercent is how much smaller a new table must make the data. Every node then
// rewrites its whole base in steps, and a replica that was away cannot reuse its chunks.
const minTableGainPercent = 15

// scopedSampleDivisor shrinks the sample of a scoped follower, for which the memory of a full training would
// exceed that of its data.
const scopedSampleDivisor = 4

// GetUserBaseSize returns the stored size of the user items in the newest checkpoint.
func (v *View) GetUserBaseSize() (size int64) {
	for _, file := range v.base.Files {
		if file.Info.Space == kv.User {
			size += int64(file.Info.Size)
		}
	}
	return size
}

// TrainTable returns a table that compresses the user items of the newest checkpoint notably better
// than GetTable does, or else nil. It takes about a second.
func (v *View) TrainTable() (table *codec.Table) {
	var samples [][]byte
	err := v.Guard(func() (err error) {
		samples, err = v.sampleUserItems()
		return err
	})
	if err != nil {
		v.health.reportDamage(err)
		return nil
	}
	// A table is judged on other samples than it was trained on.
	table, heldOut := codec.Train(samples[:len(samples)/2]), samples[len(samples)/2:]
	newSize, currentSize := measureStoredSize(table, heldOut), measureStoredSize(v.GetTable(), heldOut)
	if 100*newSize >= (100-minTableGainPercent)*currentSize {
		return nil
	}
	return table
}

// sampleUserItems returns, in random order, the keys and values of evenly spaced records of the base.
func (v *View) sampleUserItems() (samples [][]byte, err error) {
	sampledSize := 2 * codec.SampleSize
	if v.GetScope() != nil {
		sampledSize /= scopedSampleDivisor
	}
	ordinal, stride := 0, max(1, int(v.GetUserBaseSize())/sampledSize)
	for _, file := range v.base.Files {
		if file.Info.Space != kv.User {
			break
		}
		for cursor := file.Reader.NewCursor(false); ordinal < file.Reader.ItemCount(); ordinal += stride {
			if err := cursor.SeekOrdinal(ordinal); err != nil {
				return nil, err
			}
			if err := cursor.Record.VerifyValue(); err != nil {
				return nil, err
			}
			value := cursor.Record.Value.Decode()
			samples = append(samples, bytes.Clone(cursor.Record.Key),
				bytes.Clone(value[:min(len(value), codec.MaxSampleSize)]))
		}
		ordinal -= file.Reader.ItemCount()
	}
	rand.Shuffle(len(samples), func(i, j int) { samples[i], samples[j] = samples[j], samples[i] })
	// Compressed chunks yield several times as much as is needed.
	for size, i := 0, 0; i < len(samples); i++ {
		size += len(samples[i])
		if size >= sampledSize {
			return samples[:i+1], nil
		}
	}
	return samples, nil
}

// measureStoredSize estimates the bytes that samples take in chunks.
func measureStoredSize(table *codec.Table, samples [][]byte) (size int) {
	encoder := new(codec.Encoder)
	for _, sample := range samples {
		size += len(encoder.Encode(table, sample).Data) + checkpoint.RecordOverhead/2
	}
	return size
}
