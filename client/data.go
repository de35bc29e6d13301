package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// requestIDs is shared by all clients, because IDs with one prefix compress well in the log.
var requestIDs requestid.Generator

// GetResult is the state of one key.
type GetResult struct {
	Item Item
	// Index and StalenessMs describe the state that was read. They are set with a
	// NotFound error too. StalenessMs is nil if unknown.
	Index       uint64
	StalenessMs *int64
}

func buildKeyPath(key string) string { return "/v1/kv/" + url.PathEscape(key) }

// Put sets key and returns the index of the write.
func (c *Client) Put(ctx context.Context, key string, value []byte, options ...Option) (uint64, error) {
	return c.commitOnce(ctx, newCall(kindWrite, http.MethodPut, buildKeyPath(key), value, options...))
}

// Delete removes key, if it exists, and returns an index at which it is absent.
func (c *Client) Delete(ctx context.Context, key string, options ...Option) (uint64, error) {
	return c.commitOnce(ctx, newCall(kindWrite, http.MethodDelete, buildKeyPath(key), nil, options...))
}

// Txn commits txn atomically and returns its index. A false condition is a
// ConditionFailed error.
func (c *Client) Txn(ctx context.Context, txn Txn, options ...Option) (uint64, error) {
	if err := requireUTF8Prefixes(txn); err != nil {
		return 0, err
	}
	options = append([]Option{WithRequestID(txn.RequestID)}, options...)
	request := newCall(kindWrite, http.MethodPost, "/v1/txn", apitypes.EncodeTxn(txn), options...)
	if err := c.bindIndexes(request, &txn); err != nil {
		return 0, err
	}
	return c.commitOnce(ctx, request)
}

// commitOnce executes a write under a request ID, so that retries apply once.
func (c *Client) commitOnce(ctx context.Context, request *call) (uint64, error) {
	if request.requestID == "" {
		request.requestID = requestIDs.GenerateID()
	}
	return c.commitWrite(ctx, request)
}

func (c *Client) commitWrite(ctx context.Context, request *call) (uint64, error) {
	result, err := fetchJSON[apitypes.WriteResult](ctx, c, request)
	c.observeWrite(request.header, result.Index)
	return result.Index, err
}

// Get returns the state of key, or a NotFound error.
func (c *Client) Get(ctx context.Context, key string, options ...Option) (GetResult, error) {
	result := GetResult{Item: Item{Key: key}}
	request := newCall(kindRead, http.MethodGet, buildKeyPath(key), nil, options...)
	request.receive = func(response *http.Response) (err error) {
		item := Item{Key: key}
		item.ModIndex, err = strconv.ParseUint(response.Header.Get(apitypes.HeaderModIndex), 10, 64)
		if err != nil {
			return err
		}
		if expiry := response.Header.Get(apitypes.HeaderExpiresAt); expiry != "" {
			if item.ExpiresAt, err = time.Parse(time.RFC3339Nano, expiry); err != nil {
				return err
			}
		}
		if item.Value, err = io.ReadAll(response.Body); err == nil {
			result.Item = item
		}
		return err
	}
	err := c.execute(ctx, request)
	if err != nil && CodeOf(err) != NotFound {
		return GetResult{}, err
	} else if err != nil && request.header.Get(apitypes.HeaderIndex) == "" {
		// The node read no key, so it is the path that does not exist.
		return GetResult{}, errcode.New(InvalidRequest, "%s; check the path in the endpoint's URL",
			errcode.From(err).Message)
	}
	result.Index, result.StalenessMs = parseIndex(request.header), parseStaleness(request.header)
	c.observeModIndexes(request.header, result.Item)
	c.logs.recordRead(reread{prefix: key, index: result.Index})
	return result, err
}

// parseIndex returns 0 if the header is missing.
func parseIndex(header http.Header) uint64 {
	index, _ := strconv.ParseUint(header.Get(apitypes.HeaderIndex), 10, 64)
	return index
}

func parseStaleness(header http.Header) *int64 {
	milliseconds, err := strconv.ParseInt(header.Get(apitypes.HeaderStaleness), 10, 64)
	if err != nil {
		return nil
	}
	return &milliseconds
}

func (c *Client) fetchPage(ctx context.Context, request *call) (Page, error) {
	var page Page
	receiveJSON(request, &page)
	receiveJSONPage := request.receive
	request.receive = func(response *http.Response) (err error) {
		switch response.Header.Get("Content-Type") {
		case apitypes.BinaryPageType:
			page, err = apitypes.ReadBinaryPage(response.Body)
		case apitypes.OwnerPageType:
			page, err = apitypes.ReadOwnerPage(response.Body)
			page.HasOwners = true
		default:
			return receiveJSONPage(response)
		}
		if err == nil {
			_, _ = io.Copy(io.Discard, response.Body) // Reaching EOF makes the connection reusable.
		}
		return err
	}
	if err := c.execute(ctx, request); err != nil {
		return Page{}, err
	}
	page.StalenessMs, page.Site = parseStaleness(request.header), request.header.Get(apitypes.HeaderSite)
	c.observeModIndexes(request.header, page.Items...)
	return page, nil
}

// Read returns those of keys that exist, all at one index.
func (c *Client) Read(ctx context.Context, keys []string, options ...Option) (Page, error) {
	var body apitypes.ReadRequest
	for _, key := range keys {
		if utf8.ValidString(key) {
			body.Keys = append(body.Keys, key)
		} else {
			body.KeysBase64 = append(body.KeysBase64, []byte(key))
		}
	}
	return c.fetchPage(ctx, newCall(kindRead, http.MethodPost, "/v1/read", apitypes.Marshal(body), options...))
}

// cursorSeparator is in no cursor of a node. It precedes the IDs of the cluster and the log of the cursor's index.
const cursorSeparator = "."

// ScanPage returns one page of the keys under prefix. cursor is "" for the first
// page, then the Cursor of the previous one.
func (c *Client) ScanPage(ctx context.Context, prefix, cursor string, options ...Option) (Page, error) {
	request := newCall(kindRead, http.MethodGet, "/v1/scan", nil, options...)
	request.accept = cmp.Or(request.accept, apitypes.BinaryPageType)
	request.query.Set("prefix", prefix)
	request.logID = apitypes.QueryLogID
	var cursorLogID string
	if cursor != "" {
		request.kind = kindQuery // The cursor fixes the index, whatever c has seen since.
		cursor, request.clusterID, _ = strings.Cut(cursor, cursorSeparator)
		request.clusterID, cursorLogID, _ = strings.Cut(request.clusterID, cursorSeparator)
		request.query.Set("cursor", cursor)
	}
	page, err := c.fetchPage(ctx, request)
	if err != nil {
		return Page{}, err
	}
	logID := cmp.Or(request.header.Get(apitypes.HeaderLogID), cursorLogID)
	if cursorLogID != "" && logID != cursorLogID {
		return Page{}, errcode.New(HistoryMismatch, "the scan at index %d has moved from log %.40q to log %.40q",
			page.Index, cursorLogID, logID)
	}
	c.logs.addIndex(logID, page.Index)
	c.logs.recordRead(reread{prefix: prefix, logID: logID, index: page.Index})
	if page.Cursor != "" {
		page.Cursor += cursorSeparator + request.clusterID + cursorSeparator + logID
	}
	return page, nil
}

// ScanPages yields every page of the keys under prefix, all at one index. There
// is at least one page. An error ends the sequence. It fetches the next page while the
// caller handles one.
func (c *Client) ScanPages(ctx context.Context, prefix string, options ...Option) iter.Seq2[Page, error] {
	const defaultPageSize = 10_000
	options = append([]Option{WithLimit(defaultPageSize)}, options...)
	fetchPages := func(ctx context.Context) iter.Seq2[Page, error] {
		return func(yield func(Page, error) bool) {
			for cursor := ""; ; {
				page, err := c.ScanPage(ctx, prefix, cursor, options...)
				cursor = page.Cursor
				if !yield(page, err) || cursor == "" {
					return
				}
			}
		}
	}
	return func(yield func(Page, error) bool) {
		pages, stop := syncutil.ReadAhead(ctx, 0, fetchPages)
		defer stop()
		pages(yield)
	}
}

// Scan yields the items under prefix in key order, all at one index. An error
// ends the sequence.
func (c *Client) Scan(ctx context.Context, prefix string, options ...Option) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for page, err := range c.ScanPages(ctx, prefix, options...) {
			if err != nil {
				yield(Item{}, err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}

// MatchPrefix returns the longest key under prefix with which prefix+subject
// starts. The page has one item, or none.
func (c *Client) MatchPrefix(ctx context.Context, prefix, subject string, options ...Option) (Page, error) {
	options = append([]Option{withParameter("prefix", prefix), withParameter("subject", subject)}, options...)
	return c.fetchPage(ctx, newCall(kindRead, http.MethodGet, "/v1/match/prefix", nil, options...))
}

// MatchCIDR returns the most specific network under prefix, such as
// "block/10.0.0.0/8", that contains address. The page has one item, or none.
func (c *Client) MatchCIDR(ctx context.Context, prefix string, address netip.Addr, options ...Option) (Page, error) {
	options = append([]Option{withParameter("prefix", prefix), withParameter("address", address.String())}, options...)
	return c.fetchPage(ctx, newCall(kindRead, http.MethodGet, "/v1/match/cidr", nil, options...))
}

// Authorize reports whether address is in no network under denyPrefix, or in one under allowPrefix, which may
// be empty. Both lists are read at one index. With an error, isAllowed is false and no decision was made.
func (c *Client) Authorize(
	ctx context.Context, denyPrefix, allowPrefix string, address netip.Addr, options ...Option,
) (isAllowed bool, err error) {
	request := newCall(kindRead, http.MethodGet, authorizePath, nil, options...)
	request.query.Set("deny", denyPrefix)
	request.query.Set("address", address.String())
	if allowPrefix != "" {
		request.query.Set("allow", allowPrefix)
	}
	request.receive = func(response *http.Response) error {
		decision := response.Header.Get(apitypes.HeaderDecision)
		if isAllowed = decision == apitypes.DecisionAllow; !isAllowed && decision != apitypes.DecisionDeny {
			return fmt.Errorf("header %s is %.64q, expected a decision", apitypes.HeaderDecision, decision)
		}
		return nil
	}
	err = c.execute(ctx, request)
	return isAllowed && err == nil, err
}

// GetHistory returns the newest transactions that changed keys under prefix. While
// NextIndex is set, even on an empty page, WithIndex(NextIndex) returns older ones.
func (c *Client) GetHistory(ctx context.Context, prefix string, options ...Option) (History, error) {
	request := newCall(kindRead, http.MethodGet, "/v1/history", nil, options...)
	request.query.Set("prefix", prefix)
	return fetchJSON[History](ctx, c, request)
}
