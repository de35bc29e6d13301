package resp

import (
	"crypto/tls"
	"syscall"
)

// hangupDetector ends the scans of a client that has left. Nothing reads the socket while a command runs, so a client
// that times out and reconnects would add scans faster than the node ends them.
//
// A client that has only shut down its sending side, as `nc -N` does, looks the same and still expects its replies.
// So only a read that is open at two checks in a row is ended.
type hangupDetector struct {
	session *session
	socket  socket
	// lastReadNumber is session.openReadNumber at the previous check.
	lastReadNumber uint64
}

// endAbandonedScans is called once in each tokenCheckInterval, on any goroutine.
func (d *hangupDetector) endAbandonedScans() {
	number := d.session.openReadNumber.Load()
	if number != 0 && number == d.lastReadNumber && hasPeerClosed(d.socket) {
		d.session.endScans()
	}
	d.lastReadNumber = number
}

func hasPeerClosed(checked socket) (hasClosed bool) {
	if encrypted, isTLS := checked.(*tls.Conn); isTLS {
		checked = encrypted.NetConn()
	}
	if conn, hasDescriptor := checked.(syscall.Conn); hasDescriptor {
		if raw, err := conn.SyscallConn(); err == nil {
			// It fails only for a socket that the node has closed.
			_ = raw.Control(func(descriptor uintptr) { hasClosed = pollHangup(int(descriptor)) })
		}
	}
	return hasClosed
}
