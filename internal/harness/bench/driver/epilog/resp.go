package epilog

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
)

// respTimeout bounds a batch on a node that hangs.
const respTimeout = 5 * time.Second

// respReader sends pipelined GET commands over one connection.
type respReader struct {
	address string

	mutex sync.Mutex
	// connection is nil before the first batch and after a failure.
	connection net.Conn
	replies    *bufio.Reader
	request    []byte
}

func (r *respReader) getValues(ctx context.Context, keys []string) (values [][]byte, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.connection == nil {
		if r.connection, err = new(net.Dialer).DialContext(ctx, "tcp", r.address); err != nil {
			return nil, err
		}
		r.replies = bufio.NewReaderSize(r.connection, 64<<10)
	}
	if values, err = r.exchangeBatch(keys); err != nil {
		r.connection.Close()
		r.connection = nil
	}
	return values, err
}

func (r *respReader) exchangeBatch(keys []string) (values [][]byte, err error) {
	r.request = r.request[:0]
	for _, key := range keys {
		r.request = fmt.Appendf(r.request, "*2\r\n$3\r\nGET\r\n$%d\r\n%s\r\n", len(key), key)
	}
	if err := r.connection.SetDeadline(time.Now().Add(respTimeout)); err != nil {
		return nil, err
	}
	if _, err := r.connection.Write(r.request); err != nil {
		return nil, err
	}
	values = make([][]byte, len(keys))
	for i := range values {
		if values[i], err = ReadBulkString(r.replies, nil); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// ReadBulkString returns nil for a null reply. It reuses buffer if the value fits.
func ReadBulkString(replies *bufio.Reader, buffer []byte) ([]byte, error) {
	line, err := replies.ReadSlice('\n')
	if err != nil {
		return nil, err
	}
	size, err := strconv.Atoi(string(bytes.TrimSpace(line[1:])))
	if line[0] != '$' || err != nil || size < -1 || size > kv.MaxValueSize {
		return nil, fmt.Errorf("GET returned %.200q, expected a bulk string", line)
	}
	if size == -1 {
		return nil, nil
	}
	value := slices.Grow(buffer[:0], size+len("\r\n"))[:size+len("\r\n")]
	_, err = io.ReadFull(replies, value)
	return value[:size], err
}

func (r *respReader) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.connection != nil {
		r.connection.Close()
	}
}
