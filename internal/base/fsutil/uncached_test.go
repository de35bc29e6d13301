package fsutil

import (
	"bytes"
	"path/filepath"
	"testing"
)

func TestUncachedWriteReplacesContent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for _, size := range []int{100_001, 7, 0} {
		expected := bytes.Repeat([]byte{byte(size)}, size)
		if err := WriteFileUncached(path, expected, 0o600); err != nil {
			t.Fatal(err)
		}
		if actual, err := ReadFileUncached(path); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("read %d bytes with error %v, expected the %d written bytes", len(actual), err, size)
		}
	}
}
