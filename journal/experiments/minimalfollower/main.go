//go:build ignore

// This program does the least that a full follower with one watch of progress must do for each block: it receives the
// frame over TLS, verifies and decodes the block, appends it to a file, and wakes a goroutine that writes a line.
// It has no store, polls, timers or checkpoints. See journal/follower-floor.md.
//
//	minimalfollower UPSTREAM_ADDRESS CA_FILE TOKEN_FILE LOG_FILE WATCH_ADDRESS
package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strings"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/transport/auth"
)

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// sendRequest uses no http.Transport, whose goroutines a stream does not need.
func sendRequest(method string, message any) io.Reader {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(requireValue(os.ReadFile(os.Args[2])))
	connection := requireValue(tls.Dial("tcp", os.Args[1], &tls.Config{RootCAs: roots}))
	request := requireValue(http.NewRequest(http.MethodPost, "https://"+os.Args[1]+follower.PathPrefix+method,
		bytes.NewReader(requireValue(json.Marshal(message)))))
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(requireValue(os.ReadFile(os.Args[3])))))
	requireSuccess(request.Write(connection))
	return requireValue(http.ReadResponse(bufio.NewReader(connection), request)).Body
}

func main() {
	watcher := requireValue(requireValue(net.Listen("tcp", os.Args[5])).Accept())
	indexes := make(chan uint64, 64)
	go func() {
		requireValue(io.WriteString(watcher, "HTTP/1.0 200 OK\r\n\r\n"))
		for index := range indexes {
			requireValue(fmt.Fprintf(watcher, "{\"index\":%d,\"progress\":true}\n", index))
		}
	}()

	var status follower.Status
	answer := sendRequest(follower.MethodPoll, follower.PollRequest{Name: "minimal", IsStandby: true})
	requireSuccess(json.Unmarshal(requireValue(follower.ReadFrame(answer)).Payload, &status))
	stream := sendRequest(follower.MethodStream, follower.StreamRequest{Position: status.Head})
	var hello follower.Hello
	requireSuccess(json.Unmarshal(requireValue(follower.ReadFrame(stream)).Payload, &hello))
	authorities := requireValue(auth.ParseAuthorities(hello.Authorities))
	logFile := requireValue(os.Create(os.Args[4]))
	var decoder block.Decoder
	for {
		frame := requireValue(follower.ReadFrame(stream))
		for reader := wire.NewReader(frame.Payload); frame.Kind == follower.FrameBlocks && reader.Len() > 0; {
			received := requireValue(block.Parse(reader.Bytes()))
			requireSuccess(received.Verify(authorities))
			requireValue(decoder.DecodeBody(received))
			requireValue(logFile.Write(received.Bytes()))
			indexes <- received.Index
		}
	}
}
