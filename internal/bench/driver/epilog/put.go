package epilog

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/hulvane/epilog/internal/bench/driver"
	"github.com/hulvane/epilog/internal/bench/plan"
)

// keyWriter puts one key over a protocol without request IDs, which suits only the
// throughput benchmark. It is safe for concurrent use.
type keyWriter interface {
	putValue(ctx context.Context, token string, op driver.Op) error
	close()
}

// newKeyWriter returns nil if writes use HTTP.
func (s system) newKeyWriter(node plan.Node) keyWriter {
	switch s.Plan.WriteProtocol {
	case "resp":
		return respWriter{address: node.GetLoopbackAddress(RESPPortOffset), idle: make(chan *respConnection, maxIdleConnections)}
	case "etcd":
		return etcdWriter{connect: sync.OnceValues(func() (*grpc.ClientConn, error) {
			return grpc.NewClient(node.GetLoopbackAddress(EtcdPortOffset), grpc.WithTransportCredentials(insecure.NewCredentials()))
		})}
	default:
		return nil
	}
}

// etcdWriter shares one connection between all puts, as etcd's client does.
type etcdWriter struct {
	connect func() (*grpc.ClientConn, error)
}

func (w etcdWriter) putValue(ctx context.Context, token string, op driver.Op) error {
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

// respWriter has one connection for each concurrent put.
type respWriter struct {
	address string
	idle    chan *respConnection
}

type respConnection struct {
	net.Conn
	replies *bufio.Reader
}

// sendCommand sends a formatted command and requires the reply OK.
func (c *respConnection) sendCommand(format string, arguments ...any) error {
	if err := c.SetDeadline(time.Now().Add(respTimeout)); err != nil {
		return err
	}
	if _, err := fmt.Fprintf(c, format, arguments...); err != nil {
		return err
	}
	line, err := c.replies.ReadSlice('\n')
	if err == nil && string(line) != "+OK\r\n" {
		err = fmt.Errorf("reply is %.200q, expected OK", line)
	}
	return err
}

func (w respWriter) putValue(ctx context.Context, token string, op driver.Op) (err error) {
	var connection *respConnection
	select {
	case connection = <-w.idle:
	default:
		var socket net.Conn
		if socket, err = new(net.Dialer).DialContext(ctx, "tcp", w.address); err != nil {
			return err
		}
		connection = &respConnection{Conn: socket, replies: bufio.NewReader(socket)}
		err = connection.sendCommand("*2\r\n$4\r\nAUTH\r\n$%d\r\n%s\r\n", len(token), token)
	}
	if err == nil {
		err = connection.sendCommand("*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n", len(op.Key), op.Key, len(op.Value), op.Value)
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

func (w respWriter) close() {
	for range len(w.idle) {
		(<-w.idle).Close()
	}
}
