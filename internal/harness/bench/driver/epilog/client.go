package epilog

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// maxIdleConnections keeps a connection for each of the writer's concurrent requests.
	maxIdleConnections = 4096
	// idleTimeout releases the connections that a write gap opened, before the
	// server closes them.
	idleTimeout = 20 * time.Second
	scanPath    = "/v1/scan?"
)

// client speaks HTTP itself. The public Go client retries and raises minimum
// indexes, which would hide the answers that the benchmark checks.
type client struct {
	nodeName  string
	baseURL   string
	transport *http.Transport
	// watchPrefix is a prefix that the node stores.
	watchPrefix string
	readToken   func() ([]byte, error)
	// resp is nil unless the read load uses RESP.
	resp *respReader
	// keyWriter is nil if writes use POST /v1/txn.
	keyWriter keyWriter
}

func (s system) Connect(node plan.Node) driver.Client { return s.connect(node) }

func (s system) connect(node plan.Node) *client {
	c := &client{
		nodeName:  node.Name,
		keyWriter: s.newKeyWriter(node),
		baseURL:   "http://" + node.GetLoopbackAddress(HTTPPortOffset),
		transport: &http.Transport{
			MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: idleTimeout, DisableCompression: true,
		},
		readToken: sync.OnceValues(func() ([]byte, error) {
			return os.ReadFile(s.getAdminTokenPath())
		}),
	}
	if node.IsUpstream {
		c.baseURL = "https://" + node.GetLocalPeerAddress(HTTPPortOffset)
		c.transport.TLSClientConfig = s.buildTLSConfig()
	}
	if node.Role.IsScoped() {
		c.watchPrefix = s.Plan.Dataset.ListScopePrefixes()[0]
	}
	if s.usesRESP() {
		c.resp = &respReader{address: node.GetLoopbackAddress(RESPPortOffset)}
	}
	return c
}

func (c *client) Close() {
	c.transport.CloseIdleConnections()
	if c.resp != nil {
		c.resp.close()
	}
	if c.keyWriter != nil {
		c.keyWriter.close()
	}
}

// openResponse sends a GET, or a POST if there is a body, and requires status 200.
func (c *client) openResponse(ctx context.Context, path string, body []byte) (io.ReadCloser, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	token, err := c.readToken()
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if strings.HasPrefix(path, scanPath) { // As in the Go client.
		request.Header.Set("Accept", apitypes.BinaryPageType)
	}
	isPublicListener := c.transport.TLSClientConfig != nil // It permits no anonymous request.
	if path == txnPath || path == membersPath || isPublicListener {
		request.Header.Set("Authorization", "Bearer "+string(bytes.TrimSpace(token)))
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := checkStatus(response); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response.Body, nil
}

func checkStatus(response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 4<<10)) // The status alone suffices.
	if response.StatusCode == http.StatusTooManyRequests {
		return fmt.Errorf("%w: %s", driver.ErrOverloaded, bytes.TrimSpace(text))
	}
	return fmt.Errorf("status %d: %s", response.StatusCode, bytes.TrimSpace(text))
}

func (c *client) callAPI(ctx context.Context, path string, body []byte, result any) error {
	response, err := c.openResponse(ctx, path, body)
	if err != nil {
		return err
	}
	defer response.Close()
	return json.UnmarshalRead(response, result)
}

// The requests that need the administrator's token.
const txnPath, membersPath = "/v1/txn", "/v1/members"

func (c *client) TakeLeadership(ctx context.Context) error {
	change := peer.MemberChange{Action: peer.MemberTransfer, Name: c.nodeName}
	return c.callAPI(ctx, membersPath, apitypes.Marshal(change), new(any))
}

func (c *client) Write(ctx context.Context, requestID string, ops []driver.Op) (uint64, error) {
	if c.keyWriter != nil && len(ops) == 1 && ops[0].Value != nil {
		token, err := c.readToken()
		if err == nil {
			err = c.keyWriter.putValue(ctx, string(bytes.TrimSpace(token)), requestID, ops[0])
		}
		return 0, err
	}
	txn := apitypes.Txn{RequestID: requestID, Ops: make([]apitypes.Op, len(ops))}
	for i, op := range ops {
		txn.Ops[i] = apitypes.Op{Kind: apitypes.OpPut, Key: op.Key, Value: op.Value}
		if op.Value == nil {
			txn.Ops[i].Kind = apitypes.OpDelete
		}
	}
	var result apitypes.WriteResult
	err := c.callAPI(ctx, txnPath, apitypes.EncodeTxn(txn), &result)
	return result.Index, err
}

func (c *client) WatchProgress(ctx context.Context, report func(index uint64)) error {
	query := url.Values{"progress_only": {"true"}}
	if c.watchPrefix != "" {
		query.Set("prefix", c.watchPrefix)
	}
	response, err := c.openResponse(ctx, "/v1/watch?"+query.Encode(), nil)
	if err != nil {
		return err
	}
	defer response.Close()
	lines := bufio.NewScanner(response)
	for lines.Scan() {
		var line apitypes.WriteResult
		if err := json.Unmarshal(lines.Bytes(), &line); err != nil || line.Index == 0 {
			return fmt.Errorf("watch ended with %q", lines.Bytes())
		}
		report(line.Index)
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

func (c *client) GetValues(ctx context.Context, keys []string) ([][]byte, error) {
	if c.resp != nil {
		return c.resp.getValues(ctx, keys)
	}
	values, _, err := c.Read(ctx, keys, 0)
	return values, err
}

func buildQuery(minIndex uint64) url.Values {
	if minIndex == 0 {
		return url.Values{}
	}
	return url.Values{"min_index": {strconv.FormatUint(minIndex, 10)}}
}

func (c *client) Read(ctx context.Context, keys []string, minIndex uint64) ([][]byte, uint64, error) {
	var page apitypes.Page
	err := c.callAPI(ctx, "/v1/read?"+buildQuery(minIndex).Encode(), apitypes.Marshal(apitypes.ReadRequest{Keys: keys}),
		&page)
	if err != nil {
		return nil, 0, err
	}
	values := make([][]byte, len(keys))
	for _, item := range page.Items {
		i := slices.Index(keys, item.Key)
		if i < 0 {
			return nil, 0, fmt.Errorf("%w: a read returned key %q, which it did not name", driver.ErrWrongAnswer,
				item.Key)
		}
		values[i] = item.Value
	}
	return values, page.Index, nil
}

func (c *client) Scan(
	ctx context.Context, prefix string, minIndex uint64, visit func(key string, value []byte),
) (index uint64, err error) {
	query := buildQuery(minIndex)
	query.Set("prefix", prefix)
	for {
		response, err := c.openResponse(ctx, scanPath+query.Encode(), nil)
		if err != nil {
			return 0, err
		}
		page, err := apitypes.ReadBinaryPage(response)
		_, _ = io.Copy(io.Discard, response) // Reaching EOF makes the connection reusable.
		response.Close()
		if err != nil {
			return 0, err
		}
		index = cmp.Or(index, page.Index)
		if page.Index != index {
			return 0, fmt.Errorf("%w: a scan at index %d has a page at index %d", driver.ErrWrongAnswer, index,
				page.Index)
		}
		for _, item := range page.Items {
			visit(item.Key, item.Value)
		}
		if page.Cursor == "" {
			return index, nil
		}
		query.Set("cursor", page.Cursor)
	}
}

func (c *client) GetStatus(ctx context.Context) (driver.Status, error) {
	var reported apitypes.Status
	if err := c.callAPI(ctx, "/v1/status", nil, &reported); err != nil {
		return driver.Status{}, err
	}
	counters := reported.Counters
	status := driver.Status{
		IsLeader: reported.IsLeader, Term: reported.Term, DeadMemberCount: int(counters.MembersDead),
		Admission: reported.Admission,
		Counters: map[driver.Counter]uint64{
			driver.BytesSent:              counters.BytesSent,
			driver.BytesReceived:          counters.BytesReceived,
			driver.PacketsReceived:        counters.PacketsReceived,
			driver.LogBytes:               counters.LogBytesApplied,
			driver.BytesServed:            counters.CatchupBytesServed,
			driver.SnapshotPermilleServed: uint64(1000 * counters.SnapshotsServed),
			driver.SnapshotsInstalled:     reported.SnapshotsInstalled,
			driver.Checkpoints:            counters.CheckpointsWritten,
			driver.Suspicions:             counters.Suspicions,
			driver.DeclaredDead:           counters.MembersDeclaredDead,
		},
	}
	for _, parent := range reported.Parents {
		roundTrip := time.Duration(parent.RoundTripMs * float64(time.Millisecond))
		status.Parents = append(status.Parents, driver.Parent{
			Region: parent.Region, RoundTrip: roundTrip, Loss: parent.Loss,
		})
	}
	return status, nil
}
