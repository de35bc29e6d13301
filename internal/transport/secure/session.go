package secure

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/hulvane/epilog/internal/transport/auth"
	"github.com/hulvane/epilog/internal/transport/replay"
)

const (
	keySize   = 16
	nonceSize = 12

	// maxPacketCount is the confidentiality limit of AES-GCM for packets under
	// 2 KiB (RFC 9001, appendix B.1.1).
	maxPacketCount   = 1 << 28
	rekeyPacketCount = maxPacketCount / 4
)

// Session encrypts and decrypts the packets of one completed handshake. It is
// not safe for concurrent use.
type Session struct {
	ID   SessionID
	Peer auth.VerifiedPeer
	// PeerLinkID is the linkID that the peer passed to its handshake.
	PeerLinkID uint64
	// PeerMaxVersion is the peer's MaxVersion, under the handshake's authentication.
	PeerMaxVersion byte

	sealer, opener packetCipher
	// sentCount is the counter of the last sealed packet.
	sentCount uint64
	received  replay.Window
}

// packetCipher protects one direction. As in TLS 1.3, a nonce is the
// initialization vector XOR the packet counter.
type packetCipher struct {
	aead          cipher.AEAD
	vector, nonce [nonceSize]byte
}

func (c *packetCipher) setKey(material []byte) error {
	blockCipher, err := aes.NewCipher(material[:keySize])
	if err != nil {
		return err
	}
	c.vector = [nonceSize]byte(material[keySize:])
	c.aead, err = cipher.NewGCM(blockCipher)
	return err
}

func (c *packetCipher) buildNonce(counter uint64) []byte {
	c.nonce = c.vector
	binary.BigEndian.PutUint64(c.nonce[4:], binary.BigEndian.Uint64(c.vector[4:])^counter)
	return c.nonce[:]
}

// FrameBuffer returns the empty part of a packet buffer in which a frame can be
// built so that Seal encrypts it in place.
func FrameBuffer(buffer []byte) []byte { return buffer[dataHeaderSize:dataHeaderSize] }

// Seal builds in the empty buffer a data packet that holds frame, and feedback, which is
// authenticated but not encrypted. The session must not be exhausted.
func (s *Session) Seal(buffer, frame []byte, feedback byte) []byte {
	s.sentCount++
	header := binary.LittleEndian.AppendUint32(Header{TypeData, s.ID}.Append(buffer), uint32(s.sentCount))
	header = append(header, feedback)
	return s.sealer.aead.Seal(header, s.sealer.buildNonce(s.sentCount), frame, header)
}

// Open decrypts a data packet in place and returns its non-empty frame, or nil
// if the packet is forged or replayed. advance is how far the largest received
// counter grew: 1 without loss and reordering.
func (s *Session) Open(packet []byte) (frame []byte, advance uint64) {
	counter, previous := GetCounter(packet), s.received.Largest
	header, ciphertext := packet[:dataHeaderSize], packet[dataHeaderSize:]
	frame, err := s.opener.aead.Open(ciphertext[:0], s.opener.buildNonce(counter), ciphertext, header)
	if err != nil || !s.received.Add(counter) {
		return nil, 0
	}
	return frame, s.received.Largest - previous
}

// GetCounter returns the counter of a data packet. Consecutive calls of Seal use consecutive counters.
func GetCounter(packet []byte) uint64 { return uint64(binary.LittleEndian.Uint32(packet[headerSize:])) }

// GetFeedback returns the feedback that was passed to Seal.
func GetFeedback(packet []byte) byte { return packet[feedbackOffset] }

// NeedsRekey reports whether the session has sealed enough packets that its
// replacement should start.
func (s *Session) NeedsRekey() bool { return s.sentCount >= rekeyPacketCount }

// IsExhausted reports whether the session must seal no further batch.
func (s *Session) IsExhausted() bool { return s.sentCount >= maxPacketCount/2 }
