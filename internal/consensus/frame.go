package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/hulvane/epilog/internal/model/wire"
)

// diskFormatVersion starts the snapshot file and each witness slot. Version 1 differs
// in the witness only: see decodeWitnessRecord.
const diskFormatVersion = 2

// errUnsupportedVersion reports an intact file from a later release.
var errUnsupportedVersion = errors.New("unsupported disk format version")

// encodeFrame adds a version, a length and a checksum to content.
func encodeFrame(content []byte) []byte {
	frame := wire.AppendBytes([]byte{diskFormatVersion}, content)
	return binary.LittleEndian.AppendUint32(frame, wire.Checksum(frame))
}

// decodeFrame returns the content and version of the frame at the start of data.
func decodeFrame(data []byte) (content []byte, version byte, err error) {
	reader := wire.NewReader(data)
	version, content = reader.Byte(), reader.Bytes()
	actual := wire.Checksum(data[:len(data)-reader.Len()])
	if expected := reader.Uint32(); actual != expected {
		reader.Failf("checksum %08x, expected %08x", actual, expected)
	}
	if reader.Err() == nil && (version < 1 || version > diskFormatVersion) {
		return nil, 0, fmt.Errorf("%w %d, expected 1 to %d", errUnsupportedVersion, version, diskFormatVersion)
	}
	return content, version, reader.Err()
}
