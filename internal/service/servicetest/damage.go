package servicetest

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// TruncateFiles empties the files of the store. The next access to one of their mappings
// then faults, as it does if a failing disk cannot read an evicted page again.
func (n *Node) TruncateFiles() {
	n.damageFiles(func(path string) error { return os.Truncate(path, 0) })
}

// CorruptText flips a bit of the last occurrence of text in each file, as a disk that returns wrong bytes.
func (n *Node) CorruptText(text string) {
	n.damageFiles(func(path string) error {
		content, err := os.ReadFile(path)
		offset := bytes.LastIndex(content, []byte(text))
		if err != nil || offset < 0 {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteAt([]byte{text[0] ^ 1}, int64(offset))
		return errors.Join(err, file.Close())
	})
}

func (n *Node) damageFiles(damage func(path string) error) {
	err := filepath.WalkDir(n.directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return damage(path)
	})
	if err != nil {
		n.t.Error(err)
	}
}
