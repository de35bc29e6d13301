// Package match finds the most specific rule for a route or an IP address. It
// uses point lookups only, so it needs no index of its own and does not allocate.
package match

import (
	"net/netip"
	"strconv"
	"sync"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/codec"
)

// Getter reads the keys of one immutable state. *store.View implements it.
type Getter interface {
	Get(key []byte) (value codec.Value, modIndex uint64, found bool)
}

// keyBuffers holds candidate keys, which would escape to the heap through Getter.
var keyBuffers = sync.Pool{New: func() any { return new([kv.MaxKeySize]byte) }}

// Route is the result of LongestPrefix. Its key is prefix + subject[:Length].
type Route struct {
	Length   int
	Value    codec.Value
	ModIndex uint64
}

// LongestPrefix returns the longest key that consists of prefix and the first
// bytes of subject. The key prefix itself is the default route.
func LongestPrefix[T []byte | string](state Getter, prefix, subject T) (Route, bool) {
	if len(prefix) > kv.MaxKeySize {
		return Route{}, false
	}
	buffer := keyBuffers.Get().(*[kv.MaxKeySize]byte)
	defer keyBuffers.Put(buffer)
	start := copy(buffer[:], prefix)
	for length := copy(buffer[start:], subject); length >= 0; length-- {
		if value, modIndex, found := state.Get(buffer[:start+length]); found {
			return Route{Length: length, Value: value, ModIndex: modIndex}, true
		}
	}
	return Route{}, false
}

// Network is the result of CIDR.
type Network struct {
	Network netip.Prefix
	// IsBareAddress is set if the key has no "/bits" suffix.
	IsBareAddress bool
	Value         codec.Value
	ModIndex      uint64
}

// AppendName appends the part of the matched key that follows the prefix.
func (n Network) AppendName(buffer []byte) []byte {
	if n.IsBareAddress {
		return n.Network.Addr().AppendTo(buffer)
	}
	return n.Network.AppendTo(buffer)
}

// CIDR returns the most specific network under prefix that contains address. A
// key is prefix followed by an address or a network in canonical form: host bits
// zero, IPv6 as in RFC 5952. An IPv4-mapped address matches IPv4 networks.
func CIDR[T []byte | string](state Getter, prefix T, address netip.Addr) (Network, bool) {
	if !address.IsValid() {
		return Network{}, false
	}
	buffer := keyBuffers.Get().(*[kv.MaxKeySize]byte)
	defer keyBuffers.Put(buffer)
	address = address.Unmap().WithZone("")
	key := address.AppendTo(append(buffer[:0], prefix...))
	if value, modIndex, found := state.Get(key); found {
		return Network{netip.PrefixFrom(address, address.BitLen()), true, value, modIndex}, true
	}
	for bits := address.BitLen(); bits >= 0; bits-- {
		network := netip.PrefixFrom(address, bits).Masked()
		if network.Addr() != address {
			address = network.Addr()
			key = address.AppendTo(key[:len(prefix)])
		}
		if value, modIndex, found := state.Get(strconv.AppendInt(append(key, '/'), int64(bits), 10)); found {
			return Network{network, false, value, modIndex}, true
		}
	}
	return Network{}, false
}
