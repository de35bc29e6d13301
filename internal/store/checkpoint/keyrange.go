package checkpoint

import (
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/codec"
)

// keyRange is the unit that a checkpoint reuses, patches or compacts: consecutive base chunks of one compression
// table, and the patches that they share. Each base chunk with those patches is a Shard. So a lookup probes no more
// chunks in a wide range, while a checkpoint writes fewer files.
type keyRange struct {
	keys   kv.Range
	shards []Shard
	// files has the base chunks in key order, then the patches, oldest first. It is empty in a space without items.
	files []*File
}

// splitRanges returns the ranges of files, which are those of one space. It sets only their files.
func splitRanges(files []*File) (ranges []keyRange) {
	first := 0
	for end := 1; end <= len(files); end++ {
		if end == len(files) || !files[end].Info.IsPatch && !files[end].Info.ContinuesRange {
			ranges, first = append(ranges, keyRange{files: files[first:end]}), end
		}
	}
	return ranges
}

// buildShards returns the shards of ranges in order, and sets the keys and shards of each range.
func buildShards(ranges []keyRange) (shards []Shard) {
	ends := make([]int, len(ranges))
	var start []byte
	for i := range ranges {
		for _, file := range ranges[i].files {
			if !file.Info.IsPatch {
				keys := kv.Range{Start: start, End: kv.KeyRange(file.Info.LastKey).End}
				shards, start = append(shards, Shard{Keys: keys, Chunks: []*File{file}}), keys.End
				continue
			}
			for index := len(shards) - countBaseChunks(ranges[i].files); index < len(shards); index++ {
				shards[index].Chunks = slices.Insert(shards[index].Chunks, 0, file)
			}
		}
		if len(shards) == 0 {
			shards = []Shard{{}}
		}
		ends[i] = len(shards)
	}
	shards[len(shards)-1].Keys.End = nil
	first := 0
	for i, end := range ends {
		ranges[i].shards = shards[first:end]
		ranges[i].keys, first = kv.Range{Start: shards[first].Keys.Start, End: shards[end-1].Keys.End}, end
	}
	return shards
}

func countBaseChunks(files []*File) (count int) {
	for count < len(files) && !files[count].Info.IsPatch {
		count++
	}
	return count
}

func (r *keyRange) getBaseChunks() []*File { return r.files[:countBaseChunks(r.files)] }

func (r *keyRange) getPatches() []*File { return r.files[countBaseChunks(r.files):] }

func (r *keyRange) sumBaseSizes() (size int) {
	for _, file := range r.getBaseChunks() {
		size += file.Info.Size
	}
	return size
}

func (r *keyRange) getTotals() (totals patchTotals) {
	if patches := r.getPatches(); len(patches) > 0 {
		return patches[len(patches)-1].Info.patchTotals
	}
	for _, file := range r.files {
		totals.keyCount += file.Info.ItemCount
	}
	return totals
}

// getTable returns the compression table of the range, or current if the range is empty.
func (r *keyRange) getTable(current *codec.Table) (*codec.Table, error) {
	if len(r.files) == 0 {
		return current, nil
	}
	return r.files[0].Reader.Table(), r.files[0].checkMapped()
}

// open is Base.Open for one range.
func (r *keyRange) open(getPath func(block.Hash) string, opened map[block.Hash]*File, reportDamage func(error)) error {
	var table *codec.Table
	for _, file := range r.files {
		if shared := opened[file.Info.Hash]; shared != nil && shared.Region != nil {
			file.shareMapping(shared)
		} else if err := file.open(getPath(file.Info.Hash), table); IsDamage(err) {
			reportDamage(err)
		} else if err != nil {
			return err
		}
		table = cmp.Or(table, file.Reader.Table())
	}
	return nil
}

func listChunkInfos(files []*File) (infos []ChunkInfo) {
	for _, file := range files {
		infos = append(infos, file.Info)
	}
	return infos
}
