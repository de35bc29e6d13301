package powerloss

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// inode is a file or directory under any of its names.
type inode struct {
	// file stays open, so that the inode outlives its names and its number is not reused.
	file    *os.File
	mode    fs.FileMode
	durable version
}

// version is the immutable content of an inode at one instant. The zero value is empty.
type version struct {
	size int64
	// extents maps offsets to data. It omits holes, since a WAL segment is mostly preallocated.
	extents map[int64]string
	entries map[string]*inode
}

// inodeTable is indexed by inode number.
type inodeTable map[uint64]*inode

func (table inodeTable) openInode(path string) (*inode, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	status, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	number := status.Sys().(*syscall.Stat_t).Ino
	if known := table[number]; known != nil {
		return known, file.Close()
	}
	table[number] = &inode{file: file, mode: status.Mode()}
	return table[number], nil
}

func (table inodeTable) closeFiles() {
	for _, known := range table {
		_ = known.file.Close() // It is read-only.
	}
}

func (table inodeTable) readVersion(source *inode) (version, error) {
	if source.mode.IsDir() {
		return table.readDirectory(fmt.Sprint("/proc/self/fd/", source.file.Fd()))
	}
	return readFile(source.file)
}

func (table inodeTable) readDirectory(path string) (version, error) {
	listed, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrNotExist) {
		return version{}, nil // The directory was removed.
	} else if err != nil {
		return version{}, err
	}
	result := version{entries: map[string]*inode{}}
	for _, entry := range listed {
		if !entry.IsDir() && !entry.Type().IsRegular() {
			continue
		}
		result.entries[entry.Name()], err = table.openInode(path + "/" + entry.Name())
		if errors.Is(err, fs.ErrNotExist) {
			return table.readDirectory(path) // Another thread renamed or removed the entry.
		} else if err != nil {
			return version{}, err
		}
	}
	return result, nil
}

func readFile(file *os.File) (result version, err error) {
	result.extents = map[int64]string{}
	if result.size, err = file.Seek(0, io.SeekEnd); err != nil {
		return version{}, err
	}
	for end := int64(0); end < result.size; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if err == nil {
			end, err = file.Seek(start, unix.SEEK_HOLE)
		}
		if errors.Is(err, unix.ENXIO) {
			break // Only a hole remains.
		} else if err != nil {
			return version{}, err
		}
		data, err := io.ReadAll(io.NewSectionReader(file, start, max(0, min(end, result.size)-start)))
		if err != nil {
			return version{}, err
		}
		result.extents[start] = string(data)
	}
	return result, nil
}
