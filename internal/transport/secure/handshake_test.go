package secure

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport/auth"
)

func issueCredentials(t testing.TB) *auth.Credentials {
	authority, err := auth.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := authority.Issue("node", peer.Replica)
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}

// runHandshake passes each packet through modify.
func runHandshake(
	initiator, responder *auth.Credentials, modify func([]byte) []byte,
) (client, server *Session, err error) {
	first, hello, err := Initiate(initiator, 7, 1)
	if err != nil {
		return nil, nil, err
	}
	defer first.Close()
	second, reply, err := Respond(responder, 7, 2, modify(hello))
	if err != nil {
		return nil, nil, err
	}
	defer second.Close()
	client, finish, err := first.Complete(modify(reply))
	if err != nil {
		return nil, nil, err
	}
	server, _, err = second.Complete(modify(finish))
	return client, server, err
}

func TestLargestCertificateFitsInAFlight(t *testing.T) {
	authority, err := auth.NewAuthority()
	testutil.RequireNoError(t, err)
	credentials, err := authority.Issue(strings.Repeat("n", auth.MaxNameSize), peer.Voter)
	testutil.RequireNoError(t, err)
	subject := credentials.GetSubject()
	subject.AdmittedAt, subject.ReadmittedAfter = subject.IssuedAt, subject.IssuedAt
	subject.ReadmissionIndex = math.MaxUint64
	credentials, err = authority.Recertify(credentials, subject)
	testutil.RequireNoError(t, err)
	client, _, err := runHandshake(credentials, credentials, bytes.Clone)
	testutil.RequireNoError(t, err)
	if actual := client.Peer.ReadmittedAfter; !actual.Equal(credentials.IssuedAt()) {
		t.Errorf("ReadmittedAfter = %v, expected %v", actual, credentials.IssuedAt())
	}
	if actual := client.Peer.ReadmissionIndex; actual != math.MaxUint64 {
		t.Errorf("ReadmissionIndex = %d, expected math.MaxUint64", actual)
	}
}

func TestResponderRejectsInitiatorOfOtherCluster(t *testing.T) {
	responder := issueCredentials(t)
	directory := t.TempDir()
	path := filepath.Join(directory, auth.AuthorityFile)
	var authorities []byte
	for _, credentials := range []*auth.Credentials{responder, issueCredentials(t)} {
		saveError := credentials.Save(directory)
		content, readError := os.ReadFile(path)
		authorities = append(authorities, content...)
		if err := errors.Join(saveError, readError, os.WriteFile(path, authorities, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	trustsBoth, err := auth.LoadCredentials(directory)
	if err != nil {
		t.Fatal(err)
	}
	if client, _, err := runHandshake(trustsBoth, responder, bytes.Clone); client == nil ||
		!errors.Is(err, auth.ErrUntrusted) {
		t.Errorf("error = %v, expected ErrUntrusted from the responder", err)
	}
}

// FuzzHandshake checks that a modified packet either fails the handshake or
// changes nothing that it establishes.
func FuzzHandshake(f *testing.F) {
	credentials := issueCredentials(f)
	for packetType := range TypeRetry {
		for _, offset := range []uint16{0, 17, 100, 300, 650} {
			f.Add(byte(packetType), offset, []byte{1})
		}
	}
	f.Fuzz(func(t *testing.T, packetType byte, offset uint16, mask []byte) {
		client, server, err := runHandshake(credentials, credentials, func(packet []byte) []byte {
			for i := 0; packet[1] == packetType && i < len(mask); i++ {
				packet[headerSize+(int(offset)+i)%(len(packet)-headerSize)] ^= mask[i]
			}
			return packet
		})
		if err != nil {
			if PacketType(packetType) == TypeData {
				t.Fatalf("unmodified handshake failed: %v", err)
			}
			return
		}
		if client.PeerLinkID != 2 || server.PeerLinkID != 1 || client.Peer.Name != "node" ||
			server.Peer.Role != peer.Replica || client.PeerMaxVersion != MaxVersion ||
			server.PeerMaxVersion != MaxVersion {
			t.Errorf("sessions %+v and %+v have unexpected peers", client, server)
		}
		if frame, _ := server.Open(client.Seal(nil, []byte("frame"), 0)); string(frame) != "frame" {
			t.Errorf("frame = %q, expected %q", frame, "frame")
		}
		if header, ok := ParseHeader(mask); ok && header.Type == TypeData {
			if frame, _ := server.Open(bytes.Clone(mask)); frame != nil {
				t.Errorf("opened the forged packet %x", mask)
			}
		}
	})
}

// BenchmarkHandshake includes the work of both sides.
func BenchmarkHandshake(b *testing.B) {
	credentials := issueCredentials(b)
	b.ReportAllocs()
	for b.Loop() {
		if _, _, err := runHandshake(credentials, credentials, bytes.Clone); err != nil {
			b.Fatal(err)
		}
	}
}

func TestPeerBelowMinVersionIsRefused(t *testing.T) {
	authority, err := auth.NewAuthority()
	testutil.RequireNoError(t, err)
	credentials, err := authority.Issue("node", peer.Replica)
	testutil.RequireNoError(t, err)
	for version, isAccepted := range map[byte]bool{MinVersion - 1: false, MinVersion: true, MaxVersion + 1: true} {
		initiator, hello, err := Initiate(credentials, 7, 1)
		testutil.RequireNoError(t, err)
		t.Cleanup(initiator.Close)
		responder, reply, err := Respond(credentials, 7, 2, hello)
		testutil.RequireNoError(t, err)
		t.Cleanup(responder.Close)
		responder.session.PeerMaxVersion = version // The hello has announced it.
		_, finish, err := initiator.Complete(reply)
		testutil.RequireNoError(t, err)
		if _, _, err := responder.Complete(finish); (err == nil) != isAccepted {
			t.Errorf("version %d: error = %v, expected acceptance to be %t", version, err, isAccepted)
		}
	}
}
