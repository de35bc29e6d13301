package respapi

import (
	"net"
	"os"

	"github.com/tidwall/redcon"

	"github.com/hulvane/epilog/internal/service"
)

// variant selects one of the designs that journal/resp-server.md compares:
// "redcon", "goroutine" or "nobatch". It exists only for that measurement.
var variant = os.Getenv("EPILOG_RESP_VARIANT")

func (s *Server) serveWithRedcon(listener net.Listener) error {
	return redcon.Serve(listener, func(client redcon.Conn, request redcon.Command) {
		read, err := s.service.OpenRead(s.ctx, service.Anonymous, &service.ReadOptions{})
		if err != nil || len(request.Args) != 2 || !isGet(request.Args[0]) {
			client.WriteError("ERR not ready, or not a GET")
			return
		}
		defer read.Release()
		switch value, _, found, err := read.Get(request.Args[1]); {
		case err != nil:
			client.WriteError(err.Error())
		case found:
			client.WriteBulk(value)
		default:
			client.WriteNull()
		}
	}, nil, nil)
}
