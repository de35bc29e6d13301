package render

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

// maxHAProxyLineSize is below the buffer into which HAProxy reads a line,
// tune.bufsize, 16384 bytes by default. It would parse the remainder of a longer
// line as another entry.
const maxHAProxyLineSize = 16000

// maxNetworkTextSize is the size of the longest key in a map of networks.
const maxNetworkTextSize = len("ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff/128")

// FormatHAProxyMap writes an HAProxy map file with the longest keys first, because
// map_end, map_sub, map_dir and map_dom return the first match.
func FormatHAProxyMap(output *Output, snapshot *Snapshot) error {
	output.writeStrings(fileHeader)
	for _, position := range orderByDescendingKeyLength(snapshot.Items) {
		item := snapshot.Items[position]
		if err := checkHAProxyKey(item.Key); err != nil {
			output.unrenderable.omitKey(item, err)
			continue
		}
		if err := checkHAProxyValue(item.Value, len(item.Key)); err != nil {
			item.Value = output.unrenderable.replaceValue(item, err)
		}
		writeHAProxyLine(output, item)
	}
	if output.needsFingerprint {
		writeHAProxyFingerprint(output, snapshot, computeDigest(snapshot, "haproxy-map").buildTextFingerprint())
	}
	return nil
}

// orderByDescendingKeyLength returns the positions of items, by a stable counting sort.
func orderByDescendingKeyLength(items []Item) []int32 {
	var maxLength int
	for _, item := range items {
		maxLength = max(maxLength, len(item.Key))
	}
	offsetsByLength := make([]int32, maxLength+1)
	for _, item := range items {
		offsetsByLength[len(item.Key)]++
	}
	var offset int32
	for length, count := range slices.Backward(offsetsByLength) {
		offsetsByLength[length] = offset
		offset += count
	}
	positions := make([]int32, len(items))
	for position, item := range items {
		positions[offsetsByLength[len(item.Key)]] = int32(position)
		offsetsByLength[len(item.Key)]++
	}
	return positions
}

// FormatHAProxyIPMap writes an HAProxy map file for map_ip.
//
// If no IPv6 network matches an address in 2002::/16 or ::/96, HAProxy looks up the IPv4 address
// embedded in it among the IPv4 networks. So those are written as mapped IPv6 networks, which only
// an IPv4 address matches.
//
// HAProxy looks up an IPv4 address among the IPv6 networks too, in its mapped form,
// so that ::/8 in a list of bogons would block every IPv4 client. A network that
// contains the mapped range is therefore written as its parts outside that range.
func FormatHAProxyIPMap(output *Output, snapshot *Snapshot) error {
	output.writeStrings(fileHeader)
	enclosingItemsByBits := map[int]Item{}
	for network, item := range listNetworks(output, snapshot) {
		if err := checkHAProxyValue(item.Value, maxNetworkTextSize); err != nil {
			item.Value = output.unrenderable.replaceValue(item, err)
		}
		if network.Contains(ipv4MappedRange.Addr()) {
			enclosingItemsByBits[network.Bits()] = item
		} else {
			_, _ = output.Write(appendHAProxyNetwork(output.AvailableBuffer(), network, item.Key))
			output.writeStrings(" ", item.Value, "\n")
		}
	}
	var innermost Item
	for bits := 1; bits <= ipv4MappedRange.Bits(); bits++ {
		if item, found := enclosingItemsByBits[bits-1]; found {
			innermost = item
		}
		part := findSiblingNetwork(netip.PrefixFrom(ipv4MappedRange.Addr(), bits).Masked()).String()
		if innermost.Key != "" && !snapshot.hasKey(part) {
			writeHAProxyLine(output, Item{part, innermost.Value})
		}
	}
	if output.needsFingerprint {
		writeHAProxyFingerprint(output, snapshot, computeDigest(snapshot, "haproxy-ip-map").buildAddressFingerprint())
	}
	return nil
}

// appendHAProxyNetwork appends the key in the file of network, whose canonical form is key.
func appendHAProxyNetwork(buffer []byte, network netip.Prefix, key string) []byte {
	if !network.Addr().Is4() {
		return append(buffer, key...)
	}
	address, _, _ := strings.Cut(key, "/")
	buffer = append(append(append(buffer, "::ffff:"...), address...), '/')
	return strconv.AppendInt(buffer, int64(ipv4MappedRange.Bits()+network.Bits()), 10)
}

// writeHAProxyFingerprint gives entry a value of the type that the stored values have. With a converter such
// as map_str_ip or map_str_int, HAProxy does not start if one value of the file has another type.
func writeHAProxyFingerprint(output *Output, snapshot *Snapshot, entry fingerprint) {
	hasOtherValue := slices.ContainsFunc(snapshot.Items, func(item Item) bool {
		_, err := netip.ParseAddr(item.Value)
		return err != nil
	})
	if len(snapshot.Items) > 0 && !hasOtherValue {
		entry.Value = snapshotDigest(sha256.Sum256([]byte(entry.Value))).buildAddressFingerprint().Key
	}
	output.fingerprint = entry
	output.writeStrings(fingerprintComment)
	writeHAProxyLine(output, Item(entry))
}

// writeHAProxyLine writes one entry of a map file. That syntax has no escapes, so the caller checks item.
func writeHAProxyLine(output *Output, item Item) {
	output.writeStrings(item.Key, " ", item.Value, "\n")
}

func checkHAProxyKey(key string) error {
	if key == "" || key[0] == '#' || strings.IndexByte(key, ' ') >= 0 {
		return errors.New("it is empty, starts with # or contains a space")
	}
	return checkPrintable(key)
}

// checkHAProxyValue fails unless value can follow a key of keySize bytes in a line.
func checkHAProxyValue(value string, keySize int) error {
	switch size := keySize + len(value); {
	case strings.HasPrefix(value, " ") || strings.HasSuffix(value, " "):
		return fmt.Errorf("value %.200q starts or ends with a space, which HAProxy removes", value)
	case size > maxHAProxyLineSize:
		return fmt.Errorf("key and value have %d bytes, over the limit of %d", size, maxHAProxyLineSize)
	}
	return checkPrintable(value)
}

// quoteHAProxy returns one argument of an HAProxy configuration line. Nothing is interpreted
// between single quotes, except that a log-format argument then expands % as a sample or variable.
func quoteHAProxy(text string) (string, error) {
	if text == "" {
		return "", errors.New("the text is empty, and HAProxy ignores the rest of a line after an empty argument")
	} else if strings.IndexByte(text, '%') >= 0 {
		return "", fmt.Errorf("%.200q contains %%, which HAProxy expands in some arguments and not in others", text)
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'", checkPrintable(text)
}
