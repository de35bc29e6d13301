package follower

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
)

// A follower that is short of CPU finds several frames in its socket. It applies their blocks as one batch, with one
// signature check and one wake-up of its watchers, so its cost for each block falls as its lag grows.
//
// A batch must never wait for the network, where the next frame may be lost or half sent. TLS, HTTP and zstd do not
// tell whether their next read would block. So the connection below them reads all that the socket has, and ends
// the batch before it reads the socket again.

// batchBufferSize holds half a second of the rated load.
const batchBufferSize = 256 << 10

// batchingConnection is a connection to an upstream. No two calls of Read overlap.
type batchingConnection struct {
	net.Conn
	// unread is the rest of buffer, which stays nil on a connection that has carried no stream.
	buffer, unread []byte
	// mutex guards beforeReceive, and is held while that runs. After the last byte of a response, the transport reads
	// from its own goroutine, possibly before the reader of that response has cleared the field.
	mutex         sync.Mutex
	beforeReceive func() error
}

// findBatchingConnection returns the connection below any layers of TLS, or nil.
func findBatchingConnection(connection net.Conn) *batchingConnection {
	if secure, isTLS := connection.(*tls.Conn); isTLS {
		return findBatchingConnection(secure.NetConn())
	}
	found, _ := connection.(*batchingConnection)
	return found
}

// setBeforeReceive makes Read call callback, unless that is nil, before each read of the socket. Its error fails Read.
func (c *batchingConnection) setBeforeReceive(callback func() error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.beforeReceive = callback
}

func (c *batchingConnection) callBeforeReceive() (wasCalled bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.beforeReceive == nil {
		return false, nil
	}
	return true, c.beforeReceive()
}

func (c *batchingConnection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		if isBatching, err := c.callBeforeReceive(); err != nil {
			return 0, err
		} else if !isBatching {
			return c.Conn.Read(buffer)
		}
		if c.buffer == nil {
			c.buffer = make([]byte, batchBufferSize)
		}
		count, err := c.Conn.Read(c.buffer)
		if c.unread = c.buffer[:count]; count == 0 {
			return 0, err
		}
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// findBodyConnection returns the connection of a result of Runner.sendRequest, or nil.
func findBodyConnection(body io.ReadCloser) *batchingConnection {
	switch wrapper := body.(type) {
	case cancelingBody:
		return findBodyConnection(wrapper.ReadCloser)
	case uncodedBody:
		return wrapper.connection
	default:
		return nil
	}
}

// batch holds the blocks of a response that are received and not yet applied. The zero value is ready.
type batch struct {
	// apply is set by the reader of the response. It takes the blocks that this reader has collected.
	apply func() error
	// canWait is set if the connection calls end before the response waits for the network.
	canWait bool
	isOpen  bool
	size    int
	// err is the first error of apply, and ends the response.
	err error
}

// addFrame counts a frame that the reader has collected, and applies the batch unless it can wait for more.
func (b *batch) addFrame(frame Frame) error {
	b.isOpen, b.size = true, b.size+len(frame.Payload)
	if b.canWait && b.size < batchBufferSize {
		return nil
	}
	return b.end()
}

// end applies the collected frames.
func (b *batch) end() error {
	if b.isOpen && b.err == nil {
		b.isOpen, b.size = false, 0
		b.err = b.apply()
	}
	return b.err
}

// endBatch is called before the session reads its socket.
func (s *Session) endBatch() error {
	s.stopWait()
	defer s.startWait()
	defer s.runner.runEarlyTick()
	return s.batch.end()
}
