package http1

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"time"
)

// maxHeadLineCount bounds the fields of a request, which net/http does not. It takes 100 bytes for each, so a
// client without a token could make 60 KB take 1.2 MB, on thousands of connections at once. nginx allows 1,000.
const maxHeadLineCount = 1024

var errTooManyFields = errors.New("the request has too many header fields")

// countHeadLines takes each read of net/http, and fails the next one after too many lines of one head. So a body
// that arrives together with the end of its head causes no failure.
func (c *connection) countHeadLines(read func([]byte) (int, error), buffer []byte) (int, error) {
	if c.getState() == http.StateActive {
		return read(buffer)
	} else if c.headLineCount > maxHeadLineCount {
		return 0, errTooManyFields
	}
	size, err := read(buffer)
	c.headLineCount += bytes.Count(buffer[:size], []byte{'\n'})
	return size, err
}

// opaqueConnection is what net/http gets of a connection that is not plaintext. It counts the lines of a head,
// and notices an unused connection.
type opaqueConnection struct {
	net.Conn
	state *connection
	// unfinished is Conn until its TLS handshake starts.
	unfinished *tls.Conn
}

func (c *opaqueConnection) Read(buffer []byte) (int, error) {
	if secured := c.unfinished; secured != nil {
		if c.unfinished = nil; !c.performHandshake(secured) {
			return 0, io.EOF
		}
	}
	return c.state.countHeadLines(c.receiveInput, buffer)
}

// receiveInput relies on crypto/tls, whose reads continue after a timeout. A deadline can fail only on a closed socket.
func (c *opaqueConnection) receiveInput(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.state.markUnusedAsIdle(err) {
		_ = c.SetReadDeadline(time.Now().Add(c.state.server.http.IdleTimeout))
		if size, err = c.Conn.Read(buffer); size > 0 {
			c.state.restoreDeadlines()
		}
	}
	c.state.hasReceived = c.state.hasReceived || size > 0
	return size, err
}

// performHandshake does what net/http does for a *tls.Conn. A deadline can fail only on a closed socket.
func (c *opaqueConnection) performHandshake(secured *tls.Conn) (isComplete bool) {
	server := c.state.server.http
	_ = secured.SetWriteDeadline(time.Now().Add(server.ReadHeaderTimeout)) // net/http has set the one for reads.
	err := secured.Handshake()
	if refusal, isNotTLS := errors.AsType[tls.RecordHeaderError](err); isNotTLS && refusal.Conn != nil {
		_, _ = io.WriteString(refusal.Conn,
			"HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
	}
	if err != nil && server.ErrorLog != nil {
		server.ErrorLog.Printf("http: TLS handshake error from %s: %v", c.RemoteAddr(), err)
	}
	_ = secured.SetWriteDeadline(time.Time{})
	return err == nil
}

// CloseWrite lets net/http finish a response to a request whose body it has not read.
func (c *opaqueConnection) CloseWrite() error {
	if secured, isTLS := c.Conn.(*tls.Conn); isTLS {
		return secured.CloseWrite()
	}
	return nil
}
