package wire

import (
	"bytes"
	"testing"
)

func TestDecompressReversesWrapRaw(t *testing.T) {
	// The length of the header's size field changes at 256 and 65,792 bytes.
	for _, size := range []int{0, 1, 255, 256, 1023, 1024, 2047, 65791, 65792, MaxRawFrameSize} {
		expected := bytes.Repeat([]byte("abcdefg"), size)[:size]
		if actual, err := Decompress(nil, WrapRaw(expected), size); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("size %d: decompressed %d bytes with error %v, expected the input", size, len(actual), err)
		}
	}
}
