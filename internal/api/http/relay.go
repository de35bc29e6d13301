package http

import (
	"errors"
	"io"
	"maps"
	"net/http"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// maxRelayCount ends the relaying of a request between scoped followers that are each other's upstreams.
const maxRelayCount = 8

// relayedBy is the entry that each relaying follower adds to the Via header.
const relayedBy = "1.1 epilog"

// relayUnstored wraps a route of a scoped follower. If the request needs what no scope includes, as `apply` needs
// the owners of keys and `wait` the roster, the upstream answers it instead.
//
// The request goes with the client's token and without the follower's, so the upstream grants exactly what it
// would grant that client directly. A request without a token is never relayed, because the upstream might take
// the follower for a local process and apply its own anonymous rights.
func relayUnstored(serve func(*exchange) error) func(*exchange) error {
	return func(x *exchange) error {
		if _, hasToken := parseBearerToken(x.request); !hasToken || len(x.request.Header["Via"]) >= maxRelayCount {
			return serve(x)
		}
		body := &recordedBody{ReadCloser: x.request.Body, limit: kv.MaxTransactionSize}
		if x.access == AccessWriter {
			body.limit = maxJSONBodySize // Only a rollback needs the full state, and that carries no values.
		}
		if x.request.ContentLength != 0 && !x.isBodyConsumed {
			x.request.Body = body
			defer func() { x.request.Body = body.ReadCloser }()
		}
		err := serve(x)
		hasWholeBody := x.request.ContentLength == 0 || x.isBodyConsumed && !body.isTruncated
		if !errors.Is(err, service.ErrNeedsFullState) || !hasWholeBody {
			return err
		}
		x.releaseView()
		return x.relayRequest(body.content)
	}
}

// relayUnstoredToken returns authorizationErr, unless that refuses a valid token on a route for backups. No scoped
// follower receives a token that has only that right, and the upstream has to answer such a request in any case.
func (x *exchange) relayUnstoredToken(authorizationErr error) error {
	isRelayed := x.access == AccessBackup && errors.Is(authorizationErr, service.ErrTokenNotStored)
	if !isRelayed || x.request.ContentLength != 0 || len(x.request.Header["Via"]) >= maxRelayCount {
		return authorizationErr
	}
	return x.relayRequest(nil)
}

// recordedBody keeps what is read of a request body, up to limit bytes.
type recordedBody struct {
	io.ReadCloser
	limit       int
	content     []byte
	isTruncated bool
}

func (b *recordedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if b.isTruncated = b.isTruncated || len(b.content)+count > b.limit; b.isTruncated {
		b.content = nil
	} else {
		b.content = append(b.content, buffer[:count]...)
	}
	return count, err
}

// relayRequest returns an error only if it has sent nothing to the client.
func (x *exchange) relayRequest(body []byte) error {
	header := omitHopHeaders(x.request.Header.Clone())
	header.Add("Via", relayedBy)
	// Without a name, the upstream would answer with the state of its own site, and would name that to the client.
	// own is empty for a token of another site, which the upstream applies by itself.
	if requested := x.getRequestedSite(); x.caller != nil && (requested == "" || requested == apitypes.QuerySite) {
		if own := x.service.GetDefaultSiteName(x.caller); own != "" {
			header.Set(apitypes.HeaderSite, own)
		}
	}
	response, err := x.service.RelayRequest(x.request.Context(), x.request.Method, x.request.URL.RequestURI(),
		header, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	clear(x.writer.Header()) // The index and the staleness of the answer are the upstream's.
	maps.Copy(x.writer.Header(), omitHopHeaders(response.Header))
	x.writer.WriteHeader(response.StatusCode)
	if _, err := io.Copy(flushingWriter{exchange: x}, response.Body); err != nil {
		panic(http.ErrAbortHandler) // The status is sent, so only a broken response can report the failure.
	}
	return nil
}

// omitHopHeaders removes from header those that describe one connection.
func omitHopHeaders(header http.Header) http.Header {
	for _, name := range []string{"Connection", "Expect", "Keep-Alive", "Proxy-Authorization", "Te", "Upgrade"} {
		header.Del(name)
	}
	return header
}
