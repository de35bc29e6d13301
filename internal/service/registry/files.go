package registry

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// maxFilesSize holds the renderers of a node as JSON, with the longest names and prefixes.
const maxFilesSize = 16 << 20

// RenderedFile names a renderer that is registered at a follower.
type RenderedFile struct {
	Output string `json:"output"`
	Prefix []byte `json:"prefix_base64"`
	// Site is apitypes.Renderer.Site.
	Site string `json:"site,omitempty"`
	// EphemeralMs is apitypes.Renderer.Ephemeral.
	EphemeralMs int64 `json:"ephemeral_ms,omitzero"`
	// Owner is the name of the renderer's token. Only Follower.EncodedFiles has it, so that the recovered renderers
	// form the same groups, and take no more entries of the status than before.
	Owner string `json:"owner,omitempty"`
}

// EncodeFiles returns a Follower.EncodedFiles.
func EncodeFiles(files []RenderedFile) []byte { return wire.Compress(apitypes.Marshal(files)) }

// ListFiles returns the renderers of f that keep running.
func (f *Follower) ListFiles() (files []RenderedFile) {
	encoded, err := wire.Decompress(nil, f.EncodedFiles, maxFilesSize)
	if err != nil || json.Unmarshal(encoded, &files) != nil {
		return f.listReportedFiles()
	}
	return files
}

func (f *Follower) listReportedFiles() (files []RenderedFile) {
	for _, renderer := range f.Report.Renderers {
		if !renderer.Once {
			files = append(files, RenderedFile{
				Output: renderer.Output, Prefix: renderer.Prefix, Site: renderer.Site,
				EphemeralMs: renderer.Ephemeral.Milliseconds(),
			})
		}
	}
	return files
}

// listStoredFiles returns Stored.Renderers. The entry of a group names whichever member is furthest behind, which
// changes with every write. So the file numbers the groups, and has their members in EncodedFiles.
func (f *Follower) listStoredFiles() []RenderedFile {
	files := f.listReportedFiles()
	if len(f.EncodedFiles) > 0 {
		slices.SortFunc(files, func(a, b RenderedFile) int {
			return cmp.Or(bytes.Compare(a.Prefix, b.Prefix), cmp.Compare(a.Site, b.Site),
				cmp.Compare(a.EphemeralMs, b.EphemeralMs))
		})
		for i := range files {
			files[i].Output = fmt.Sprint("group-", i+1)
		}
	}
	return files
}

// AppendMissingFiles appends those of files to list that countsByOutput does not cover, and counts them there.
// Containers of one host can share an output, so one renderer of that name stands for only one of files.
func AppendMissingFiles(list, files []RenderedFile, countsByOutput map[string]int) []RenderedFile {
	neededCounts := map[string]int{}
	for _, file := range files {
		if neededCounts[file.Output]++; neededCounts[file.Output] > countsByOutput[file.Output] {
			countsByOutput[file.Output]++
			list = append(list, file)
		}
	}
	return list
}
