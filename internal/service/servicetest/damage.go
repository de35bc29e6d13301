package servicetest

import (
	"io/fs"
	"os"
	"path/filepath"
)

// TruncateFiles empties the files of the store. The next access to one of their mappings
// then faults, as it does if a failing disk cannot read an evicted page again.
func (n *Node) TruncateFiles() {
	err := filepath.WalkDir(n.directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Truncate(path, 0)
	})
	if err != nil {
		n.t.Error(err)
	}
}
