package render

import (
	"bufio"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
)

const (
	// fingerprintComment precedes the entry of a fingerprint, which no user has written.
	fingerprintComment = "# The fingerprint that epilog render --probe asks for.\n"
	// fingerprintKeySize is the longest key that fits nginx's smallest usual map_hash_bucket_size, 32.
	fingerprintKeySize = 14
)

// discardNetwork is the IPv6 discard prefix of RFC 6666. No connection comes from it.
var discardNetwork = netip.MustParsePrefix("100::/64")

// fingerprint identifies one version of a file to the proxy that has loaded it.
//
// A file that may define a variable holds only Value. A file of entries has no other place than one more entry, which
// maps Key to Value. That entry must not answer a real request: in an allow list, a fixed key would admit everyone
// who sends it. So Key has 64 or more bits of a hash over the cluster's ID and every stored entry. Only a reader of
// the whole rule set can compute it, and it changes with each version.
type fingerprint struct {
	Key string `json:"key,omitempty"`
	// Value is a decimal number, or an address if all values of a HAProxy map are. It is
	// independent of Key, so a server that echoes its request confirms nothing.
	Value string `json:"value"`
}

// snapshotDigest is equal for equal files, so that an unchanged rule set causes no reload.
type snapshotDigest [sha256.Size]byte

// computeDigest hashes snapshot without its index. settings are everything else that decides the file's content.
func computeDigest(snapshot *Snapshot, settings ...any) snapshotDigest {
	hash := sha256.New()
	writer := bufio.NewWriter(hash)
	writeField := func(text string) { // A hash never fails to write.
		_, _ = writer.Write(binary.AppendUvarint(writer.AvailableBuffer(), uint64(len(text))))
		_, _ = writer.WriteString(text)
	}
	writeField(fmt.Sprintf("%q %q %#v", snapshot.clusterID, snapshot.Prefix, settings))
	for _, item := range snapshot.Items {
		writeField(item.Key)
		writeField(item.Value)
	}
	_ = writer.Flush()
	return snapshotDigest(hash.Sum(nil))
}

func (d snapshotDigest) formatValue() string {
	return strconv.FormatUint(binary.BigEndian.Uint64(d[:])>>1, 10)
}

// buildTextFingerprint returns a fingerprint whose Key is a lower-case word.
func (d snapshotDigest) buildTextFingerprint() fingerprint {
	key := base32.StdEncoding.EncodeToString(d[8:])[:fingerprintKeySize]
	return fingerprint{Key: strings.ToLower(key), Value: d.formatValue()}
}

// buildAddressFingerprint returns a fingerprint whose Key is an address in discardNetwork.
func (d snapshotDigest) buildAddressFingerprint() fingerprint {
	address := discardNetwork.Addr().As16()
	copy(address[discardNetwork.Bits()/8:], d[8:])
	return fingerprint{Key: netip.AddrFrom16(address).String(), Value: d.formatValue()}
}
