package reads

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"strconv"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver/epilog"
)

// dialTCP returns a connection that is closed when ctx ends.
func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		context.AfterFunc(ctx, func() { connection.Close() })
	}
	return connection, err
}

// respConnection is a client that does not allocate. One goroutine may send while
// another receives.
type respConnection struct {
	socket         net.Conn
	replies        *bufio.Reader
	request, value []byte
}

func (t *target) getRESPAddress() string {
	return t.replica.GetLoopbackAddress(t.layout.respPortOffset)
}

func (t *target) dialRESP(ctx context.Context) (*respConnection, error) {
	socket, err := dialTCP(ctx, t.getRESPAddress())
	if err != nil {
		return nil, err
	}
	c := &respConnection{socket: socket, replies: bufio.NewReaderSize(socket, 64<<10)}
	if t.Plan.System == Valkey {
		c.addCommand("AUTH", 1)
		c.addArgument([]byte(t.Plan.ID))
		if err = c.sendRequests(); err == nil {
			err = c.expectLine([]byte("+OK\r\n"))
		}
	}
	return c, err
}

func (c *respConnection) addCommand(name string, argumentCount int) {
	c.request = append(strconv.AppendInt(append(c.request, '*'), int64(1+argumentCount), 10), "\r\n"...)
	c.addArgument([]byte(name))
}

func (c *respConnection) addArgument(argument []byte) {
	c.request = append(strconv.AppendInt(append(c.request, '$'), int64(len(argument)), 10), "\r\n"...)
	c.request = append(append(c.request, argument...), "\r\n"...)
}

func (c *respConnection) addKey(keys *keySource) dataset.KeyID {
	id, key := keys.drawKey()
	c.addArgument(key)
	return id
}

func (c *respConnection) sendRequests() error {
	_, err := c.socket.Write(c.request)
	c.request = c.request[:0]
	return err
}

func (c *respConnection) expectLine(expected []byte) error {
	line, err := c.replies.ReadSlice('\n')
	if err == nil && !bytes.Equal(line, expected) {
		err = fmt.Errorf("reply is %.200q, expected %q", line, expected)
	}
	return err
}

func (c *respConnection) verifyValues(keys *keySource, ids ...dataset.KeyID) error {
	for _, id := range ids {
		value, err := epilog.ReadBulkString(c.replies, c.value)
		if value != nil {
			c.value = value
		}
		if err == nil {
			err = keys.verifyValue(id, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func connectForGets(depth int) connectFunc {
	return func(ctx context.Context, measured *target, keys *keySource) (exchangeFunc, error) {
		c, err := measured.dialRESP(ctx)
		ids := make([]dataset.KeyID, depth)
		return func() (int, error) {
			for i := range ids {
				c.addCommand("GET", 1)
				ids[i] = c.addKey(keys)
			}
			if err := c.sendRequests(); err != nil {
				return 0, err
			}
			return depth, c.verifyValues(keys, ids...)
		}, err
	}
}

func connectForMGets(ctx context.Context, measured *target, keys *keySource) (exchangeFunc, error) {
	c, err := measured.dialRESP(ctx)
	ids, header := make([]dataset.KeyID, multiKeyCount), fmt.Appendf(nil, "*%d\r\n", multiKeyCount)
	return func() (int, error) {
		c.addCommand("MGET", len(ids))
		for i := range ids {
			ids[i] = c.addKey(keys)
		}
		if err := c.sendRequests(); err != nil {
			return 0, err
		}
		if err := c.expectLine(header); err != nil {
			return 0, err
		}
		return len(ids), c.verifyValues(keys, ids...)
	}, err
}
