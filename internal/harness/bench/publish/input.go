package publish

import (
	"bufio"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
)

// input generates the versions of one rule set. No two versions have an item in common.
type input interface {
	getExtension() string
	// writeItems writes the file's content, and returns the digest of its items, with relative keys.
	writeItems(output *bufio.Writer, data dataset.Dataset, version int) dataset.Digest
}

func writeInput(path string, source input, data dataset.Dataset, version int) (dataset.Digest, error) {
	file, err := os.Create(path)
	if err != nil {
		return dataset.Digest{}, err
	}
	output := bufio.NewWriter(file)
	digest := source.writeItems(output, data, version)
	return digest, errors.Join(output.Flush(), file.Close())
}

// ruleSet is JSON Lines with reference values of 700 bytes.
type ruleSet struct {
	keyCount         int
	isIncompressible bool
}

func (ruleSet) getExtension() string { return ".jsonl" }

func (s ruleSet) writeItems(output *bufio.Writer, data dataset.Dataset, version int) (digest dataset.Digest) {
	const valueSize = 700
	data = data.WithIncompressible(s.isIncompressible)
	var value []byte
	for member := range s.keyCount {
		key := fmt.Sprintf("rule-%07d", member)
		value = data.AppendValue(value[:0], dataset.NewRuleSetKeyID(0, member), uint64(version), valueSize)
		digest.AddItem([]byte(key), value)
		if data.Incompressible {
			fmt.Fprintf(output, `{"key":%q,"value_base64":%q}`+"\n", key, base64.StdEncoding.EncodeToString(value))
		} else { // A reference value is printable ASCII, for which Go's quoting is JSON's.
			fmt.Fprintf(output, `{"key":%q,"value":%s}`+"\n", key, strconv.Quote(string(value)))
		}
	}
	return digest
}

// addressList is a plain list of IPv4 addresses, in no order.
type addressList struct{ addressCount int }

func (addressList) getExtension() string { return ".txt" }

func (l addressList) writeItems(output *bufio.Writer, _ dataset.Dataset, version int) (digest dataset.Digest) {
	for i := range l.addressCount {
		// Each step permutes the 32-bit numbers, so the addresses are distinct, and no stride shows in them.
		number := uint32(version*l.addressCount+i+1) * 2_654_435_761
		number = (number ^ number>>15) * 2_246_822_519
		address := netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, number^number>>13))).String()
		digest.AddItem([]byte(address), []byte("1"))
		fmt.Fprintln(output, address)
	}
	return digest
}
