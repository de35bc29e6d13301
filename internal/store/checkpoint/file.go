package checkpoint

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// File is a chunk and, once opened, its mapping.
type File struct {
	// Region is nil if the file is missing or damaged.
	Region *mapped.Region
	// pagingReader serves the reads instead of Reader while it is not nil.
	pagingReader atomic.Pointer[chunk.Reader]
	Reader       chunk.Reader
	Info         ChunkInfo
}

// open maps the file. A patch omits its compression table, which is baseTable.
func (c *File) open(path string, baseTable *codec.Table) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return err
	}
	if status.Size() != int64(c.Info.Size) {
		return fmt.Errorf("%s has %d bytes, expected %d: %w", file.Name(), status.Size(), c.Info.Size,
			mapped.ErrCorrupt)
	}
	region, err := mapped.MapFile(file, c.Info.Size)
	if err != nil {
		return err
	}
	region.DisableReadahead()
	if c.Reader, err = chunk.NewReader(region.Data, c.Info.ItemCount, baseTable); err == nil {
		c.Region = region
	}
	return err
}

// shareMapping opens c with the mapping of the same chunk in another base.
func (c *File) shareMapping(opened *File) {
	c.Region, c.Reader = opened.Region, opened.Reader
	c.pagingReader.Store(opened.pagingReader.Load())
}

func (c *File) getReader() *chunk.Reader {
	if reader := c.pagingReader.Load(); reader != nil {
		return reader
	}
	return &c.Reader
}

// StartPaging prepares the reads for a chunk that is mostly not in memory; see chunk.Reader.NewPagingReader.
func (c *File) StartPaging(cache *chunk.RecordCache) error {
	if c.Region == nil || c.pagingReader.Load() != nil {
		return nil
	}
	reader, err := c.Reader.NewPagingReader(cache)
	c.pagingReader.Store(reader)
	runtime.KeepAlive(c.Region)
	return err
}

// StopPaging undoes StartPaging.
func (c *File) StopPaging() { c.pagingReader.Store(nil) }

// checkMapped fails for a file that could not be opened, which must not read as empty.
func (c *File) checkMapped() error {
	if c.Region == nil {
		return fmt.Errorf("chunk %s is missing or truncated: %w", c.Info.Hash, mapped.ErrCorrupt)
	}
	return nil
}

// IsDamage reports a file that should be replaced by another copy.
func IsDamage(err error) bool {
	return errors.Is(err, mapped.ErrCorrupt) || errors.Is(err, os.ErrNotExist) || fsutil.IsIOError(err)
}

// LoadFiles reads and maps files in system calls. A page fault would instead hold
// one of the runtime's processors while the disk works.
func LoadFiles(files []*File) {
	var regions []*mapped.Region
	for _, file := range files {
		if file.Region != nil {
			regions = append(regions, file.Region)
		}
	}
	mapped.LoadRegions(regions...)
}
