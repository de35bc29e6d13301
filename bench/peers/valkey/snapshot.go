package valkey

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"os"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

// The markers of the RDB format.
const (
	rdbMagic        = "REDIS0009"
	rdbString       = 0x00
	rdbLength32     = 0x80
	rdbAuxiliary    = 0xfa
	rdbTableSizes   = 0xfb
	rdbDatabase     = 0xfe
	rdbEnd          = 0xff
	rdbNoChecksum   = "\x00\x00\x00\x00\x00\x00\x00\x00"
	replicationSize = 20 // Bytes in a replication ID.
)

// writeSnapshot writes the initial data as an RDB file. Every host writes the
// same replication ID and offset, so replicas attach by partial resynchronization.
func writeSnapshot(path string, p *plan.Plan) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	planHash := sha256.Sum256([]byte(p.ID))
	entry := []byte(rdbMagic)
	entry = appendPair(entry, rdbAuxiliary, "repl-stream-db", "0")
	entry = appendPair(entry, rdbAuxiliary, "repl-id", hex.EncodeToString(planHash[:replicationSize]))
	entry = appendPair(entry, rdbAuxiliary, "repl-offset", "1")
	entry = append(appendLength(append(entry, rdbDatabase, 0, rdbTableSizes), int(p.Dataset.KeyCount)), 0)

	// Flush returns the error of any earlier Write.
	output := bufio.NewWriterSize(file, 1<<20)
	_, _ = output.Write(appendPair(entry, rdbString, IndexKey, "1"))
	for key, value := range p.Dataset.GenerateItems() {
		entry = appendPair(entry[:0], rdbString, key, value)
		_, _ = output.Write(entry)
	}
	_, _ = output.Write(append([]byte{rdbEnd}, rdbNoChecksum...))
	return errors.Join(output.Flush(), file.Close())
}

func appendLength(buffer []byte, length int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, rdbLength32), uint32(length))
}

func appendPair[T []byte | string](buffer []byte, marker byte, key, value T) []byte {
	buffer = append(appendLength(append(buffer, marker), len(key)), key...)
	return append(appendLength(buffer, len(value)), value...)
}
