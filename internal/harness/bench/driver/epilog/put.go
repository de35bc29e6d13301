package epilog

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

// keyWriter puts one key and does not return its index, which suits only the
// throughput benchmark. Only HTTP sends requestID. It is safe for concurrent use.
type keyWriter interface {
	putValue(ctx context.Context, token, requestID string, op driver.Op) error
	close()
}

// newKeyWriter returns nil if writes use POST /v1/txn.
func (s system) newKeyWriter(node plan.Node) keyWriter {
	switch s.Plan.WriteProtocol {
	case "http":
		return socketWriter{
			node.GetLoopbackAddress(HTTPPortOffset), make(chan *putConnection, maxIdleConnections),
			(*putConnection).putOverHTTP,
		}
	case "resp":
		return socketWriter{
			node.GetLoopbackAddress(RESPPortOffset), make(chan *putConnection, maxIdleConnections),
			(*putConnection).putOverRESP,
		}
	case "etcd":
		return etcdWriter{connect: sync.OnceValues(func() (*grpc.ClientConn, error) {
			return grpc.NewClient(node.GetLoopbackAddress(EtcdPortOffset),
				grpc.WithTransportCredentials(insecure.NewCredentials()))
		})}
	default:
		return nil
	}
}

// etcdWriter shares one connection between all puts, as etcd's client does.
type etcdWriter struct {
	connect func() (*grpc.ClientConn, error)
}

func (w etcdWriter) putValue(ctx context.Context, token, _ string, op driver.Op) error {
	connection, err := w.connect()
	if err != nil {
		return err
	}
	request := &etcdserverpb.PutRequest{Key: []byte(op.Key), Value: op.Value}
	_, err = etcdserverpb.NewKVClient(connection).Put(metadata.AppendToOutgoingContext(ctx, "token", token), request)
	return err
}

func (w etcdWriter) close() {
	if connection, err := w.connect(); err == nil {
		connection.Close()
	}
}

// socketWriter has one connection for each concurrent put, and no goroutine of its
// own. An http.Transport would cost nearly as much CPU as the leader.
type socketWriter struct {
	address string
	idle    chan *putConnection
	sendPut func(connection *putConnection, token, requestID string, op driver.Op) error
}

func (w socketWriter) putValue(ctx context.Context, token, requestID string, op driver.Op) error {
	var connection *putConnection
	select {
	case connection = <-w.idle:
	default:
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", w.address)
		if err != nil {
			return err
		}
		connection = &putConnection{Conn: socket, replies: bufio.NewReader(socket)}
	}
	deadline, _ := ctx.Deadline()
	err := connection.SetDeadline(deadline)
	if err == nil {
		err = w.sendPut(connection, token, requestID, op)
	}
	if err == nil {
		select {
		case w.idle <- connection:
			return nil
		default:
		}
	}
	connection.Close()
	return err
}

func (w socketWriter) close() {
	for range len(w.idle) {
		(<-w.idle).Close()
	}
}

type putConnection struct {
	net.Conn
	replies         *bufio.Reader
	isAuthenticated bool
}

func (c *putConnection) putOverHTTP(token, requestID string, op driver.Op) error {
	const format = "PUT /v1/kv/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nIdempotency-Key: " +
		"%s\r\nContent-Length: %d\r\n\r\n%s"
	if _, err := fmt.Fprintf(c, format, url.PathEscape(op.Key), token, requestID, len(op.Value), op.Value); err != nil {
		return err
	}
	response, err := http.ReadResponse(c.replies, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err = checkStatus(response); err == nil {
		_, err = io.Copy(io.Discard, response.Body)
	}
	return err
}

func (c *putConnection) putOverRESP(token, _ string, op driver.Op) error {
	if !c.isAuthenticated {
		if err := c.sendCommand("*2\r\n$4\r\nAUTH\r\n$%d\r\n%s\r\n", len(token), token); err != nil {
			return err
		}
		c.isAuthenticated = true
	}
	return c.sendCommand("*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n", len(op.Key), op.Key, len(op.Value), op.Value)
}

// sendCommand sends a formatted RESP command and requires the reply OK.
func (c *putConnection) sendCommand(format string, arguments ...any) error {
	if _, err := fmt.Fprintf(c, format, arguments...); err != nil {
		return err
	}
	line, err := c.replies.ReadSlice('\n')
	if err == nil && string(line) != "+OK\r\n" {
		err = fmt.Errorf("reply is %.200q, expected OK", line)
	}
	return err
}
