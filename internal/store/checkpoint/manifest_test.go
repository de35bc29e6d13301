package checkpoint

import (
	"reflect"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestManifestAcceptsOnlyWellFormedRanges(t *testing.T) {
	newBaseChunk := func(space kv.Space, lastKey string, continuesRange bool) ChunkInfo {
		return ChunkInfo{Size: 1, ItemCount: 1, Space: space, LastKey: []byte(lastKey), ContinuesRange: continuesRange}
	}
	first, continuation := newBaseChunk(kv.User, "a", false), newBaseChunk(kv.User, "b", true)
	patch := ChunkInfo{Size: 1, ItemCount: 1, IsPatch: true, patchTotals: patchTotals{keyCount: 2, patchedCount: 7}}
	for name, test := range map[string]struct {
		chunks  []ChunkInfo
		isValid bool
	}{
		"shared patch":                  {[]ChunkInfo{first, continuation, patch}, true},
		"patch without a base chunk":    {[]ChunkInfo{patch}, false},
		"continuation of nothing":       {[]ChunkInfo{continuation}, false},
		"continuation after a patch":    {[]ChunkInfo{first, patch, continuation}, false},
		"continuation of another space": {[]ChunkInfo{first, newBaseChunk(kv.System, "b", true)}, false},
		"continuation out of order":     {[]ChunkInfo{first, newBaseChunk(kv.User, "a", true)}, false},
	} {
		manifest := &Manifest{Stamp: block.NewStamp(1, 1), Chunks: test.chunks}
		decoded, err := DecodeManifest(manifest.Encode())
		if test.isValid != (err == nil) || test.isValid && !reflect.DeepEqual(decoded, manifest) {
			t.Errorf("%s: decoded %+v with error %v, expected is_valid=%t", name, decoded, err, test.isValid)
		}
	}
}
