package load

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
)

// scanPageSize makes a scan of the rule set take several pages.
const scanPageSize = 200

// HTTPClient is the Client of the HTTP API.
type HTTPClient struct {
	baseURL, token string
	transport      *http.Transport
	// watchSite, unless empty, is the site that each watch names.
	watchSite string
}

// WithToken returns a client with the connections of c and another token.
func (c *HTTPClient) WithToken(token string) *HTTPClient {
	copied := *c
	copied.token = token
	return &copied
}

// NewHTTPClient returns a client of the node at baseURL. tlsConfig may be nil.
func NewHTTPClient(baseURL, token string, dial DialFunc, tlsConfig *tls.Config) *HTTPClient {
	// The feed keeps hundreds of requests in flight during a failover. A dial into a network
	// namespace needs a thread of its own, and thousands of those would stall this process.
	const maxIdleConnections, maxConcurrentDials = 2048, 8
	// That of the Go client. Like any client's, it must be below the node's own idle timeout.
	const idleTimeout = time.Minute
	dialSlots := make(chan struct{}, maxConcurrentDials)
	dialOrRefuse := func(ctx context.Context, network, address string) (net.Conn, error) {
		dialSlots <- struct{}{}
		defer func() { <-dialSlots }()
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, &Error{codeNotSent, err.Error()}
		}
		return connection, nil
	}
	return &HTTPClient{baseURL: baseURL, token: token, transport: &http.Transport{
		DialContext: dialOrRefuse, TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout: idleTimeout,
	}}
}

// withWatchSite returns a client that shares c's connections, and watches the state of site.
func (c *HTTPClient) withWatchSite(site string) *HTTPClient {
	result := *c
	result.watchSite = site
	return &result
}

// GetFeatures implements Client.
func (*HTTPClient) GetFeatures() Features {
	return Features{
		Protocol: "http", Writes: true, Transactions: true, RequestIDs: true, LinearizableReads: true, Ranges: true,
	}
}

// Close implements Client.
func (c *HTTPClient) Close() { c.transport.CloseIdleConnections() }

func (c *HTTPClient) sendRequest(
	ctx context.Context, method, path, idempotencyKey string, body []byte,
) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.GetBody = nil // The transport would otherwise repeat a write without a record.
	request.Header.Set("Authorization", "Bearer "+c.token)
	if idempotencyKey != "" {
		request.Header.Set("Idempotency-Key", idempotencyKey)
	}
	return c.transport.RoundTrip(request)
}

// readBody returns the body of a successful response, or else its error.
func readBody(response *http.Response) ([]byte, error) {
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode == http.StatusOK {
		return body, err
	}
	var failure struct{ Error *Error }
	if json.Unmarshal(body, &failure) != nil || failure.Error == nil || failure.Error.Code == "" {
		return nil, newMalformedError("status %d with body %.200q", response.StatusCode, body)
	}
	return nil, failure.Error
}

func (c *HTTPClient) exchangeBytes(
	ctx context.Context, method, path, idempotencyKey string, body []byte, output any,
) (http.Header, error) {
	response, err := c.sendRequest(ctx, method, path, idempotencyKey, body)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = readBody(response); err != nil {
		return nil, err
	}
	if err := json.Unmarshal(body, output); err != nil {
		return nil, newMalformedError("%v in body %.200q", err, body)
	}
	return response.Header, nil
}

// FetchText returns the body of a GET request.
func (c *HTTPClient) FetchText(ctx context.Context, path string) (string, error) {
	response, err := c.sendRequest(ctx, http.MethodGet, path, "", nil)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := readBody(response)
	return string(body), err
}

// ExchangeJSON sends input, unless it is nil, and decodes the response into output.
func (c *HTTPClient) ExchangeJSON(
	ctx context.Context, method, path string, input, output any,
) (header http.Header, err error) {
	var body []byte
	if input != nil {
		if body, err = json.Marshal(input); err != nil {
			return nil, err
		}
	}
	return c.exchangeBytes(ctx, method, path, "", body, output)
}

// Write implements Client.
func (c *HTTPClient) Write(ctx context.Context, request *checker.Request) (index uint64, err error) {
	var result struct{ Index uint64 }
	parameters := "?timeout=" + request.Timeout.String()
	if op := request.Ops[0]; len(request.Ops) == 1 && request.Condition == nil {
		_, err = c.exchangeBytes(ctx, http.MethodPut, "/v1/kv/"+url.PathEscape(op.Key)+parameters, request.ID,
			[]byte(op.Value), &result)
	} else {
		body := map[string]any{"request_id": request.ID, "ops": request.Ops}
		if condition := request.Condition; condition != nil {
			body["conditions"] = []any{map[string]any{"key": condition.Key, "mod_index": condition.ModIndex}}
		}
		_, err = c.ExchangeJSON(ctx, http.MethodPost, "/v1/txn"+parameters, body, &result)
	}
	if err == nil && result.Index == 0 {
		err = newMalformedError("the acknowledgement has no index")
	}
	return result.Index, err
}

func encodeQuery(query checker.Query) url.Values {
	parameters := url.Values{"timeout": {serverTimeout.String()}}
	if query.MinIndex != 0 {
		parameters.Set("min_index", strconv.FormatUint(query.MinIndex, 10))
	}
	if query.ExactIndex != 0 {
		parameters.Set("index", strconv.FormatUint(query.ExactIndex, 10))
	}
	if query.MaxStaleness != 0 {
		parameters.Set("max_staleness", query.MaxStaleness.String())
	}
	if query.Linearizable {
		parameters.Set("consistency", "linearizable")
	}
	if query.Site != "" {
		parameters.Set("site", query.Site)
	}
	return parameters
}

type page struct {
	Index  uint64
	Items  []checker.Item
	Cursor string
}

// Read implements Client.
func (c *HTTPClient) Read(ctx context.Context, query checker.Query) (checker.Answer, error) {
	parameters := encodeQuery(query)
	switch len(query.Keys) {
	case 0:
		return c.scanPrefix(ctx, query.Prefix, parameters)
	case 1:
		return c.getKey(ctx, query.Keys[0], parameters)
	default:
		answer, _, err := c.fetchPage(ctx, http.MethodPost, "/v1/read?"+parameters.Encode(),
			map[string]any{"keys": query.Keys})
		return answer, err
	}
}

func parseReadHeader(header http.Header) (answer checker.Answer, err error) {
	if answer.Index, err = strconv.ParseUint(header.Get("Epilog-Index"), 10, 64); err != nil || answer.Index == 0 {
		return answer, newMalformedError("Epilog-Index is %q", header.Get("Epilog-Index"))
	}
	answer.Staleness, err = parseStaleness(header.Get("Epilog-Staleness-Ms"))
	return answer, err
}

func (c *HTTPClient) getKey(ctx context.Context, key string, parameters url.Values) (checker.Answer, error) {
	response, err := c.sendRequest(ctx, http.MethodGet, "/v1/kv/"+url.PathEscape(key)+"?"+parameters.Encode(), "", nil)
	if err != nil {
		return checker.Answer{}, err
	}
	defer response.Body.Close()
	value, err := readBody(response)
	if code, _ := describeError(err); code == "not_found" {
		return parseReadHeader(response.Header)
	} else if err != nil {
		return checker.Answer{}, err
	}
	modIndex, err := strconv.ParseUint(response.Header.Get("Epilog-Mod-Index"), 10, 64)
	if err != nil {
		return checker.Answer{}, newMalformedError("Epilog-Mod-Index: %v", err)
	}
	answer, err := parseReadHeader(response.Header)
	answer.Items = []checker.Item{{Key: key, Value: string(value), ModIndex: modIndex}}
	return answer, err
}

func (c *HTTPClient) fetchPage(
	ctx context.Context, method, path string, input any,
) (answer checker.Answer, cursor string, err error) {
	var result page
	header, err := c.ExchangeJSON(ctx, method, path, input, &result)
	if err != nil {
		return answer, "", err
	}
	if answer, err = parseReadHeader(header); err == nil && answer.Index != result.Index {
		err = newMalformedError("Epilog-Index is %d and the body's index is %d", answer.Index, result.Index)
	}
	answer.Items = result.Items
	return answer, result.Cursor, err
}

func (c *HTTPClient) scanPrefix(ctx context.Context, prefix string, parameters url.Values) (checker.Answer, error) {
	parameters.Set("prefix", prefix)
	parameters.Set("limit", strconv.Itoa(scanPageSize))
	answer, cursor, err := c.fetchPage(ctx, http.MethodGet, "/v1/scan?"+parameters.Encode(), nil)
	for err == nil && cursor != "" {
		// Doubling the limit bounds the number of pages of a long scan.
		parameters = url.Values{
			"prefix": {prefix}, "cursor": {cursor},
			"limit": {strconv.Itoa(max(scanPageSize, min(len(answer.Items), 100_000)))},
		}
		var next checker.Answer
		next, cursor, err = c.fetchPage(ctx, http.MethodGet, "/v1/scan?"+parameters.Encode(), nil)
		if err == nil && next.Index != answer.Index {
			err = newMalformedError("a later page is at index %d, expected %d", next.Index, answer.Index)
		}
		answer.Items = append(answer.Items, next.Items...)
	}
	return answer, err
}

// Watch implements Client.
func (c *HTTPClient) Watch(
	ctx context.Context, prefix string, fromIndex uint64, deliver func(uint64, []checker.Op),
) error {
	parameters := url.Values{"prefix": {prefix}, "from_index": {strconv.FormatUint(fromIndex, 10)}}
	if c.watchSite != "" {
		parameters.Set("site", c.watchSite)
	}
	response, err := c.sendRequest(ctx, http.MethodGet, "/v1/watch?"+parameters.Encode(), "", nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		_, err := readBody(response)
		return err
	}
	for decoder := json.NewDecoder(response.Body); ; {
		var line struct {
			Index uint64
			Ops   []checker.Op
			Error *Error
		}
		if err := decoder.Decode(&line); err != nil {
			return err
		}
		if line.Error != nil {
			return line.Error
		}
		deliver(line.Index, line.Ops)
	}
}
