package fsutil

import (
	"os"
)

// ReadFileInto fills data from the start of a file, or returns io.EOF if the file is
// shorter. Where possible it uses the file's cached pages without adding any.
func ReadFileInto(path string, data []byte) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	count := readWithoutCaching(file, data)
	_, err = file.ReadAt(data[count:], int64(count))
	return err
}
