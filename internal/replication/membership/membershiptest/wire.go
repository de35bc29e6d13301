// Package membershiptest speaks the wire format of docs/design/membership.md, for benchmarks and simulations.
package membershiptest

import (
	"bytes"
	"encoding/binary"

	"github.com/hashicorp/go-msgpack/v2/codec"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
)

// The first byte of a call.
const (
	CallCheckName = 1
	callStream    = 2
)

// The message types of memberlist.
const messagePing, messageAck, messageTable, messageCompound, messageChecksum = 0, 2, 6, 7, 12

var msgpackHandle codec.MsgpackHandle

// BuildAck returns the answer to the ping in message, or nil. It panics on a malformed message.
func BuildAck(message []byte) []byte {
	switch message[0] {
	case messageChecksum:
		return BuildAck(message[5:])
	case messageCompound: // memberlist puts the ping first.
		return BuildAck(message[2+2*int(message[1]):][:binary.BigEndian.Uint16(message[2:])])
	case messagePing:
		var ping struct{ SeqNo uint32 }
		codec.NewDecoderBytes(message[1:], &msgpackHandle).MustDecode(&ping)
		ack := bytes.NewBuffer([]byte{messageAck})
		codec.NewEncoder(ack, &msgpackHandle).MustEncode(ping)
		return ack.Bytes()
	}
	return nil
}

// EncodeTableCall returns the request that announces members as alive.
func EncodeTableCall(members []peer.Info) []byte {
	table := bytes.NewBuffer([]byte{messageTable})
	encoder := codec.NewEncoder(table, &msgpackHandle)
	encoder.MustEncode(map[string]any{"Nodes": len(members)})
	for _, member := range members {
		var metadata []byte
		for _, field := range []string{string(member.Role), member.Region, member.FailureDomain} {
			metadata = wire.AppendBytes(metadata, field)
		}
		encoder.MustEncode(map[string]any{
			"Name": member.Name, "Addr": member.Address.Addr().AsSlice(), "Port": member.Address.Port(),
			"Meta": metadata, "Vsn": []byte{1, 5, 2, 0, 0, 0}, "Incarnation": 1,
		})
	}
	return append([]byte{callStream}, wire.Compress(table.Bytes())...)
}
