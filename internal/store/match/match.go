// Package match finds the most specific rule for a route or an IP address. It looks up, in
// batches, only the candidates whose length occurs among the stored keys, and does not allocate.
package match

import (
	"net/netip"
	"strconv"
	"sync"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/keyshape"
)

// MaxCandidateCount is the most keys of one State.GetFirst.
const MaxCandidateCount = 16

// State reads the keys of one immutable state. *store.View implements it.
type State interface {
	// GetKeyShapes returns a set that covers every key.
	GetKeyShapes() keyshape.Set
	// GetFirst returns the index of the first of keys that exists, or -1.
	GetFirst(keys [][]byte) (index int, value codec.Value, modIndex uint64)
}

// candidates is one batch of keys, most specific first.
type candidates struct {
	keys [MaxCandidateCount][]byte
	// lengths has the length of each key's route or network prefix.
	lengths [MaxCandidateCount]int
	count   int
	// buffer holds the keys. It starts out in storage, which is large enough unless the prefix is long.
	buffer  []byte
	storage [kv.MaxKeySize]byte
}

// candidatePool holds the batches, which would escape to the heap through State.
var candidatePool = sync.Pool{New: func() any {
	batch := new(candidates)
	batch.buffer = batch.storage[:0]
	return batch
}}

func (c *candidates) addKey(key []byte, length int) {
	c.keys[c.count], c.lengths[c.count] = key, length
	c.count++
}

// findFirst empties the batch, and returns its first key that exists.
func (c *candidates) findFirst(state State) (match Route, found bool) {
	index, value, modIndex := state.GetFirst(c.keys[:c.count])
	c.count = 0
	if index < 0 {
		return Route{}, false
	}
	return Route{Length: c.lengths[index], Value: value, ModIndex: modIndex}, true
}

// Route is the result of LongestPrefix. Its key is prefix + subject[:Length].
type Route struct {
	Length   int
	Value    codec.Value
	ModIndex uint64
}

// LongestPrefix returns the longest key that consists of prefix and the first
// bytes of subject. The key prefix itself is the default route.
func LongestPrefix[T []byte | string](state State, prefix, subject T) (Route, bool) {
	if len(prefix) > kv.MaxKeySize {
		return Route{}, false
	}
	batch, shapes := candidatePool.Get().(*candidates), state.GetKeyShapes()
	defer candidatePool.Put(batch)
	subject = subject[:min(len(subject), kv.MaxKeySize-len(prefix))]
	batch.buffer, batch.count = append(append(batch.buffer[:0], prefix...), subject...), 0
	for length := len(subject); length >= 0; length-- {
		if shapes.HasLength(len(prefix) + length) {
			batch.addKey(batch.buffer[:len(prefix)+length], length)
		}
		if batch.count == MaxCandidateCount {
			if route, found := batch.findFirst(state); found {
				return route, true
			}
		}
	}
	return batch.findFirst(state)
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
func CIDR[T []byte | string](state State, prefix T, address netip.Addr) (Network, bool) {
	if !address.IsValid() || len(prefix) > kv.MaxKeySize {
		return Network{}, false
	}
	batch := candidatePool.Get().(*candidates)
	defer candidatePool.Put(batch)
	address = address.Unmap().WithZone("")
	batch.buffer, batch.count = append(batch.buffer[:0], prefix...), 0
	match, found := batch.findNetwork(state, address)
	if !found {
		return Network{}, false
	}
	network := netip.PrefixFrom(address, min(match.Length, address.BitLen())).Masked()
	return Network{network, match.Length > address.BitLen(), match.Value, match.ModIndex}, true
}

// findNetwork tries the keys that continue c.buffer. The Length of the bare address is its BitLen plus 1.
func (c *candidates) findNetwork(state State, address netip.Addr) (Route, bool) {
	shapes, prefixSize := state.GetKeyShapes(), len(c.buffer)
	c.buffer = address.AppendTo(c.buffer)
	// text is the prefix and network, the address with its host bits zero.
	network, text := address, c.buffer
	if shapes.HasLength(len(text)) {
		c.addKey(text, address.BitLen()+1)
	}
	for bits := address.BitLen(); bits >= 0; bits-- {
		if !shapes.HasNetwork(address.Is4(), bits) {
			continue
		}
		start := len(c.buffer)
		if masked := netip.PrefixFrom(network, bits).Masked().Addr(); masked == network {
			c.buffer = append(c.buffer, text...)
		} else {
			network, c.buffer = masked, masked.AppendTo(append(c.buffer, text[:prefixSize]...))
		}
		text = c.buffer[start:]
		c.buffer = strconv.AppendInt(append(c.buffer, '/'), int64(bits), 10)
		c.addKey(c.buffer[start:], bits)
		if c.count == MaxCandidateCount {
			if match, found := c.findFirst(state); found {
				return match, true
			}
		}
	}
	return c.findFirst(state)
}
