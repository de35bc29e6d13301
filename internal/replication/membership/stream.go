package membership

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"github.com/hashicorp/memberlist"

	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// maxStreamSize holds a table of maxMemberCount members.
	maxStreamSize = 8 << 20
	// pushPullMessageType starts a member table in memberlist's protocol.
	pushPullMessageType = 6
)

// stream is a net.Conn for one goroutine. It buffers writes and obtains all its
// input at the first read. Deadlines do not apply: the call has its own timeout.
type stream struct {
	local, remote netip.AddrPort
	fetchInput    func(output []byte) ([]byte, error)
	input         *bytes.Reader
	output        []byte
	closed        chan struct{}
	closeOnce     sync.Once
}

func newStream(local, remote netip.AddrPort, fetchInput func(output []byte) ([]byte, error)) *stream {
	return &stream{local: local, remote: remote, fetchInput: fetchInput, closed: make(chan struct{})}
}

func (s *stream) Read(buffer []byte) (int, error) {
	if s.input == nil {
		data, err := s.fetchInput(s.output)
		s.input = bytes.NewReader(data)
		if err != nil {
			return 0, err
		}
	}
	return s.input.Read(buffer)
}

func (s *stream) Write(data []byte) (int, error) {
	s.output = append(s.output, data...)
	return len(data), nil
}

func (s *stream) Close() error {
	s.closeOnce.Do(func() { close(s.closed) })
	return nil
}

func (s *stream) LocalAddr() net.Addr            { return net.UDPAddrFromAddrPort(s.local) }
func (s *stream) RemoteAddr() net.Addr           { return net.UDPAddrFromAddrPort(s.remote) }
func (*stream) SetDeadline(time.Time) error      { return nil }
func (*stream) SetReadDeadline(time.Time) error  { return nil }
func (*stream) SetWriteDeadline(time.Time) error { return nil }

// tableHeader and tableEntry are the MessagePack records of a member table.
type (
	tableHeader struct {
		Nodes int
		Join  bool
	}
	tableEntry struct {
		Name            string
		Addr, Meta, Vsn []byte
		Port            uint16
		Incarnation     uint32
		State           memberlist.NodeStateType
	}
)

// decodeStream decompresses a stream's input. From a member table it removes the
// suspect and dead entries, except the one for selfName, which this node must
// refute. After a partition those entries name every healthy node on this side,
// and memberlist would suspect them all at once.
func decodeStream(compressed []byte, selfName string) ([]byte, error) {
	data, err := wire.Decompress(nil, compressed, maxStreamSize)
	if err != nil || len(data) == 0 || data[0] != pushPullMessageType {
		return data, err
	}
	var (
		handle codec.MsgpackHandle
		header tableHeader
	)
	decoder := codec.NewDecoderBytes(data[1:], &handle)
	records := []any{&header}
	for err = decoder.Decode(&header); err == nil && header.Nodes > 0 &&
		len(records) <= maxMemberCount; header.Nodes-- {
		var entry tableEntry
		err = decoder.Decode(&entry)
		if entry.State == memberlist.StateAlive || entry.Name == selfName {
			records = append(records, &entry)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("decode member table: %w", err)
	}
	header.Nodes = len(records) - 1
	filtered := bytes.NewBuffer(append(make([]byte, 0, len(data)), pushPullMessageType))
	encoder := codec.NewEncoder(filtered, &handle)
	for _, record := range records {
		if err := encoder.Encode(record); err != nil {
			return nil, fmt.Errorf("encode member table: %w", err)
		}
	}
	return filtered.Bytes(), nil
}
