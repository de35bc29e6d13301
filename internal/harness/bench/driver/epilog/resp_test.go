package epilog

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"reflect"
	"testing"
)

func TestRESPReaderReconnectsAfterARefusal(t *testing.T) {
	const expectedRequest = "*2\r\n$3\r\nGET\r\n$1\r\na\r\n*2\r\n$3\r\nGET\r\n$2\r\nbc\r\n"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for _, replies := range []string{"-LOADING\r\n$5\r\nstale\r\n", "$4\r\nx\r\ny\r\n$-1\r\n"} {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			request := make([]byte, len(expectedRequest))
			if _, err := io.ReadFull(connection, request); err == nil && string(request) == expectedRequest {
				_, _ = io.WriteString(connection, replies)
			}
			connection.Close()
		}
	}()

	reader := respReader{address: listener.Addr().String()}
	defer reader.close()
	if values, err := reader.getValues(t.Context(), []string{"a", "bc"}); err == nil {
		t.Fatalf("values = %q, expected the refusal", values)
	}
	values, err := reader.getValues(t.Context(), []string{"a", "bc"})
	if expected := [][]byte{[]byte("x\r\ny"), nil}; err != nil || !reflect.DeepEqual(values, expected) {
		t.Errorf("values = %q with error %v, expected %q", values, err, expected)
	}
}

func FuzzReadBulkString(f *testing.F) {
	f.Add([]byte("$3\r\nabc\r\n"))
	f.Fuzz(func(t *testing.T, reply []byte) {
		value, err := ReadBulkString(bufio.NewReader(bytes.NewReader(reply)), nil)
		if err == nil && !bytes.Contains(reply, value) {
			t.Errorf("value %q is not in the reply", value)
		}
	})
}
