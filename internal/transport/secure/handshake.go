package secure

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport/auth"
	"github.com/hulvane/epilog/internal/transport/udp"
)

const (
	// protocolName puts Version under the handshake's authentication.
	protocolName  = "epilog/2"
	exporterLabel = "EXPORTER-epilog-packet-keys"
	// replyDigestSize only prevents accidents. TLS authenticates the transcript.
	replyDigestSize = 8
	maxFlightSize   = udp.BasePacketSize - replyDigestSize
)

// Handshake is one side of a mutually authenticated TLS 1.3 handshake whose
// three flights are one packet each: hello, reply and finish. The caller
// retransmits packets and must call Close.
type Handshake struct {
	conn        *tls.QUICConn
	isInitiator bool
	isComplete  bool
	session     *Session
}

// Initiate starts a handshake and returns its hello packet. The peer receives
// linkID as Session.PeerLinkID.
func Initiate(credentials *auth.Credentials, id SessionID, linkID uint64) (*Handshake, []byte, error) {
	h := &Handshake{isInitiator: true, session: &Session{ID: id}}
	if err := h.startTLS(tls.QUICClient, credentials, linkID); err != nil {
		return nil, nil, err
	}
	hello, err := h.appendFlight(append(Header{TypeHello, id}.Append(nil), new(Cookie)[:]...))
	if err != nil {
		h.Close()
		return nil, nil, err
	}
	return h, append(hello, make([]byte, max(0, minHelloSize-len(hello)))...), nil
}

// Respond answers a hello packet with a reply packet.
func Respond(credentials *auth.Credentials, id SessionID, linkID uint64, hello []byte) (*Handshake, []byte, error) {
	h := &Handshake{session: &Session{ID: id}}
	if err := h.startTLS(tls.QUICServer, credentials, linkID); err != nil {
		return nil, nil, err
	}
	reply, err := h.exchangeFlights(hello[headerSize+len(Cookie{}):], TypeReply)
	if err != nil {
		h.Close()
		return nil, nil, err
	}
	return h, reply, nil
}

// Complete consumes the reply packet at the initiator, which must then send
// finish, or the finish packet at the responder. It can be called once.
func (h *Handshake) Complete(packet []byte) (session *Session, finish []byte, err error) {
	if finish, err = h.exchangeFlights(packet[headerSize:], TypeFinish); err != nil {
		return nil, nil, err
	}
	if !h.isComplete {
		return nil, nil, errors.New("handshake flight is incomplete")
	}
	if version := h.session.PeerMaxVersion; version < MinVersion {
		return nil, nil, fmt.Errorf("%s supports protocol version %d, expected at least %d; upgrade that node",
			h.session.Peer.Name, version, MinVersion)
	}
	const materialSize = keySize + nonceSize
	state := h.conn.ConnectionState()
	material, err := state.ExportKeyingMaterial(exporterLabel, nil, 2*materialSize)
	if err != nil {
		return nil, nil, err
	}
	sealing, opening := material[:materialSize], material[materialSize:]
	if !h.isInitiator {
		sealing, opening = opening, sealing
	}
	finish = append(finish, computeReplyDigest(packet)...)
	return h.session, finish, errors.Join(h.session.sealer.setKey(sealing), h.session.opener.setKey(opening))
}

// MatchesReply reports whether finish answers reply. The session ID cannot tell:
// a responder that has forgotten a handshake answers a late copy of its hello with
// another reply.
func MatchesReply(finish, reply []byte) bool {
	return bytes.HasSuffix(finish, computeReplyDigest(reply))
}

func computeReplyDigest(reply []byte) []byte {
	digest := sha256.Sum256(reply)
	return digest[:replyDigestSize]
}

// Close ends the goroutine that crypto/tls runs during a handshake.
func (h *Handshake) Close() { _ = h.conn.Close() }

func (h *Handshake) startTLS(
	newConn func(*tls.QUICConfig) *tls.QUICConn, credentials *auth.Credentials, linkID uint64,
) error {
	h.conn = newConn(&tls.QUICConfig{TLSConfig: &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{*credentials.TLSCertificate()},
		// The default hybrid key share does not fit in one packet.
		CurvePreferences:       []tls.CurveID{tls.X25519},
		NextProtos:             []string{protocolName},
		SessionTicketsDisabled: true,
		// Peers have no host names, so VerifyConnection checks the certificate on
		// both sides. crypto/tls still requires one and checks key possession.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			h.session.Peer, err = credentials.VerifyPeer(state.PeerCertificates[0])
			return err
		},
	}})
	h.conn.SetTransportParameters(append(binary.LittleEndian.AppendUint64(nil, linkID), MaxVersion))
	return h.conn.Start(context.Background())
}

// exchangeFlights passes a received flight to TLS and returns the next packet.
func (h *Handshake) exchangeFlights(flight []byte, nextType PacketType) ([]byte, error) {
	reader := wire.NewReader(flight)
	for _, level := range []tls.QUICEncryptionLevel{tls.QUICEncryptionLevelInitial, tls.QUICEncryptionLevelHandshake} {
		if messages := reader.Bytes(); len(messages) > 0 {
			if err := h.conn.HandleData(level, messages); err != nil {
				return nil, err
			}
		}
	}
	if err := reader.Err(); err != nil {
		return nil, err
	}
	return h.appendFlight(Header{nextType, h.session.ID}.Append(nil))
}

// appendFlight drains the TLS events and appends the messages to send.
func (h *Handshake) appendFlight(packet []byte) ([]byte, error) {
	messages := map[tls.QUICEncryptionLevel][]byte{}
	for event := h.conn.NextEvent(); event.Kind != tls.QUICNoEvent; event = h.conn.NextEvent() {
		switch event.Kind {
		case tls.QUICWriteData:
			messages[event.Level] = append(messages[event.Level], event.Data...)
		case tls.QUICTransportParameters:
			// Later versions may append parameters.
			reader := wire.NewReader(event.Data)
			h.session.PeerLinkID, h.session.PeerMaxVersion = reader.Uint64(), reader.Byte()
		case tls.QUICHandshakeDone:
			h.isComplete = true
		case tls.QUICErrorEvent:
			return nil, event.Err
		}
	}
	packet = wire.AppendBytes(packet, messages[tls.QUICEncryptionLevelInitial])
	packet = wire.AppendBytes(packet, messages[tls.QUICEncryptionLevelHandshake])
	if len(packet) > maxFlightSize {
		return nil, fmt.Errorf("handshake packet has %d bytes, expected at most %d: the node certificate is too large",
			len(packet), maxFlightSize)
	}
	return packet, nil
}
