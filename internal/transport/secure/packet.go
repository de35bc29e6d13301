package secure

import (
	"encoding/binary"

	"github.com/hulvane/epilog/internal/transport/udp"
)

// Version is the first byte of every packet. A build supports the protocol versions from MinVersion to MaxVersion,
// and the handshake announces the latter. A later protocol raises only MaxVersion, and
// uses its additions with peers that announce them, so that a fleet can be upgraded node by node.
const (
	Version    = 2
	MinVersion = 4
	MaxVersion = LogFormat3Version
	// LogFormat3Version has the packets of version 4. It tells the peer that this node reads blocks of format 3.
	LogFormat3Version = 5
)

// PacketType is the second byte of every packet.
type PacketType byte

// The packet types of docs/design/transport.md.
const (
	TypeData PacketType = iota
	TypeHello
	TypeReply
	TypeFinish
	TypeRetry
	TypeUnknownSession
)

const (
	headerSize = 6
	// A data packet continues with counter:4 and feedback:1.
	feedbackOffset = headerSize + 4
	dataHeaderSize = feedbackOffset + 1
	tagSize        = 16
	// DataOverhead is what a data packet adds to its frame.
	DataOverhead = dataHeaderSize + tagSize

	// minHelloSize limits a reply to three times the size of its cause, the
	// amplification bound of RFC 9000.
	minHelloSize = udp.BasePacketSize/3 + 1
	// minFlightSize is less than any certificate, and more than any packet that
	// a reply or a finish can cause before it is authenticated.
	minFlightSize = 128
)

var minPacketSizes = [...]int{
	TypeData: dataHeaderSize + 1 + tagSize, TypeHello: minHelloSize, TypeReply: minFlightSize,
	TypeFinish: minFlightSize, TypeRetry: headerSize + len(Cookie{}), TypeUnknownSession: headerSize,
}

// SessionID distinguishes the sessions between two addresses. The initiator
// chooses it at random.
type SessionID uint32

// Cookie proves that an initiator receives packets at its source address.
type Cookie [16]byte

// Header starts every packet.
type Header struct {
	Type      PacketType
	SessionID SessionID
}

// ParseForeignHello returns the version of a hello packet that is not of Version. The first
// two bytes of a hello, and its padding, are the same in every version.
func ParseForeignHello(packet []byte) (version byte, isForeign bool) {
	const maxVersion, minForeignHelloSize = 31, 400
	if len(packet) < minForeignHelloSize || PacketType(packet[1]) != TypeHello {
		return 0, false
	}
	return packet[0], packet[0] != Version && packet[0] >= 1 && packet[0] <= maxVersion
}

// ParseHeader returns false if packet has another version, an unknown type, or
// an invalid size for its type. The other functions of this package accept only
// packets that passed it.
func ParseHeader(packet []byte) (Header, bool) {
	if len(packet) < headerSize || len(packet) > udp.MaxPacketSize || packet[0] != Version ||
		int(packet[1]) >= len(minPacketSizes) || len(packet) < minPacketSizes[packet[1]] {
		return Header{}, false
	}
	return Header{Type: PacketType(packet[1]), SessionID: SessionID(binary.LittleEndian.Uint32(packet[2:]))}, true
}

// Append appends the encoded header.
func (h Header) Append(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint32(append(buffer, Version, byte(h.Type)), uint32(h.SessionID))
}

// CookieField returns the cookie inside a hello or retry packet.
func CookieField(packet []byte) *Cookie { return (*Cookie)(packet[headerSize:]) }
