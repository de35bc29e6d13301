package fsutil

import (
	"bytes"
	"errors"
	"os"
)

// WriteFileUncached is os.WriteFile for data that must not displace other files
// from the page cache. It is not durable.
func WriteFileUncached(path string, data []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	evictPages(file)
	return errors.Join(err, file.Close())
}

// ReadFileUncached is os.ReadFile, and then evicts the file from the page cache.
func ReadFileUncached(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	defer evictPages(file)
	status, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := bytes.NewBuffer(make([]byte, 0, status.Size()+bytes.MinRead))
	_, err = data.ReadFrom(file)
	return data.Bytes(), err
}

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
