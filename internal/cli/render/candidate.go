package render

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// newFileMode is private, because a rule set can hold secrets.
	newFileMode = 0o600
	// outputBufferSize makes system calls rare and still fits a core's cache.
	outputBufferSize = 256 << 10
)

// candidate is the next version of the file at path.
type candidate struct {
	*renameio.PendingFile
	path string
	// existing is the current version, or nil. existingStatus is from before its content was compared.
	existing       *os.File
	existingStatus fs.FileInfo
	// isChanged is set once the content written differs from that of existing.
	isChanged        bool
	comparisonBuffer []byte
	warnings         []string
	fingerprint      fingerprint
	// unrenderable is set if the content differs from the stored entries. It wraps ErrUnrenderable.
	unrenderable error
}

// writeCandidate formats snapshot into a private temporary file beside path. It
// holds neither that content nor the existing one in memory. It fails with a faultError if the content is not usable.
func (f *File) writeCandidate(path string, format Formatter, snapshot *Snapshot) (*candidate, error) {
	if status, err := os.Stat(path); err == nil && !status.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	existing, err := os.Open(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	c := &candidate{path: path, existing: existing, isChanged: existing == nil}
	if existing != nil {
		if c.existingStatus, err = existing.Stat(); err != nil {
			existing.Close()
			return nil, err
		}
	}
	c.PendingFile, err = renameio.NewPendingFile(path,
		renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(newFileMode))
	if err != nil {
		existing.Close()
		return nil, err
	}
	output := newOutput(writerFunc(c.writeAndCompare), snapshot.Prefix)
	output.needsFingerprint = f.ProbeURL != ""
	formatErr := format(output, snapshot)
	if err := cmp.Or(output.Flush(), output.unrenderable.requireUsable(f.IsStrict)); err != nil {
		c.close()
		return nil, err
	} else if formatErr != nil {
		c.close()
		return nil, stepError{apitypes.RenderFormat, formatErr}
	}
	if !c.isChanged {
		_, err := existing.Read(make([]byte, 1))
		c.isChanged = !errors.Is(err, io.EOF)
	}
	c.warnings, c.fingerprint, c.unrenderable = output.Warnings, output.fingerprint, output.unrenderable.buildError()
	return c, nil
}

func (c *candidate) writeAndCompare(data []byte) (int, error) {
	if !c.isChanged {
		if len(c.comparisonBuffer) < len(data) {
			c.comparisonBuffer = make([]byte, len(data))
		}
		size, _ := io.ReadFull(c.existing, c.comparisonBuffer[:len(data)]) // What cannot be read differs.
		c.isChanged = !bytes.Equal(c.comparisonBuffer[:size], data)
	}
	return c.Write(data)
}

// isExistingInstalled reports whether path still names the version that was compared.
func (c *candidate) isExistingInstalled() bool {
	installed, err := os.Stat(c.path)
	return err == nil && os.SameFile(c.existingStatus, installed)
}

// close removes the temporary file, unless it was renamed.
func (c *candidate) close() {
	_ = c.Cleanup()
	c.existing.Close()
}

// writerFunc adapts a function to io.Writer.
type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }
