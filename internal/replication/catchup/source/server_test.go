package source

import (
	"bytes"
	"testing"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/transport"
)

func TestDivergedSourceOffersNothingToAReplica(t *testing.T) {
	server := &Server{config: Config{HasDiverged: func() bool { return true }}}
	request := protocol.EncodeRequest(protocol.Request{Kind: protocol.Poll})
	response, err := server.ServeCall(t.Context(), transport.Identity{Role: peer.Replica}, request)
	if expected := []byte{byte(protocol.Unavailable)}; err != nil || !bytes.Equal(response, expected) {
		t.Errorf("response = %v (error %v), expected %v", response, err, expected)
	}
}
