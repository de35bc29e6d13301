package http

import (
	"bytes"
	"cmp"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/hulvane/epilog/internal/leader/migration"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
)

// keyNotFoundBody is prepared once, because many edge reads are misses.
var keyNotFoundBody = encodeError(errcode.New(errcode.NotFound, "the key does not exist"))

func validateKey(key []byte) error { return txn.ValidateOp(&kv.Op{Kind: kv.Delete, Key: key}) }

// checkCluster refuses a min_index that belongs to another cluster, instead of waiting for it. It also refuses a write
// for another cluster, whose conditions could hold here by chance.
func (x *exchange) checkCluster() error {
	expected := x.request.Header.Get(apitypes.HeaderCluster)
	if expected == "" || expected == x.service.GetClusterID() {
		return nil
	}
	if x.access != AccessWriter && !x.query.Has("unchanged_since") && !x.query.Has("min_index") {
		return nil
	}
	return errcode.New(errcode.HistoryMismatch, "the request's indexes belong to cluster %.100q, but this node to %q",
		expected, x.service.GetClusterID())
}

// openRead reports an invalid parameter, or opens the state that options select
// and describes it in the response headers.
func (x *exchange) openRead(options *service.ReadOptions) (service.Read, error) {
	if x.query.err != nil {
		return service.Read{}, x.query.err
	}
	read, err := x.service.OpenRead(x.request.Context(), x.caller, options)
	if err == nil {
		x.setFreshness(read.Freshness)
		x.view = read.Owner()
	}
	return read, err
}

// openRange is openRead with the query's options, for a read within keys.
func (x *exchange) openRange(keys kv.Range) (service.Read, error) {
	options := x.getSiteOptions()
	options.Keys = keys
	return x.openKeys(&options)
}

// waitBeforeBody returns the query's options. Unless the request body is small, it first waits for
// the state that they select, so that the wait holds none of the memory budget.
func (x *exchange) waitBeforeBody() (service.ReadOptions, error) {
	options, size := x.getSiteOptions(), x.request.ContentLength
	if x.query.err != nil || size >= 0 && size <= budget.SmallSize {
		return options, x.query.err
	}
	awaited := options
	awaited.MinIndex, awaited.Index = max(options.MinIndex, options.Index), 0
	options.Linearizable = false // Each later state also holds the writes that were acknowledged before.
	return options, x.service.CheckRead(x.request.Context(), x.caller, &awaited)
}

func serveGet(x *exchange) error {
	key := []byte(x.wildcard)
	if err := validateKey(key); err != nil {
		return err
	}
	read, err := x.openRange(kv.KeyRange(key))
	if err != nil {
		return err
	}
	defer read.Release()
	item, found, err := x.getItem(&read, key)
	if err != nil {
		return err
	}
	if !found {
		x.sendBytes(http.StatusNotFound, typeJSON, keyNotFoundBody)
		return nil
	}
	if isAnswered, err := x.checkReadPreconditions(item.ModIndex); isAnswered || err != nil {
		return err
	}
	return x.sendValue(&read, &item)
}

// sendValue copies the value through a buffer, because HTTP/2 reads what it is given on
// another goroutine, which read.Guard does not cover. A slow client can outlast the value's pages
// in memory, so the last piece is sent only if the copies match the value as the lookup verified it.
func (x *exchange) sendValue(read *service.Read, item *kv.Item) error {
	output := &stream{exchange: x}
	defer output.borrowBuffer(&streamBuffers)()
	expected, actual := read.Owner().ComputeChecksum(item.Value), uint32(0)
	for rest := item.Value; output.err == nil && (len(rest) > 0 || !output.isStarted); {
		piece := output.buffer[:min(len(rest), cap(output.buffer))]
		err := read.Guard(func() error {
			rest, actual = rest[copy(piece, rest):], wire.ExtendChecksum(actual, piece)
			if len(rest) > 0 {
				return nil
			}
			return read.Owner().VerifyChecksum(actual, expected)
		})
		switch {
		case err != nil && output.isStarted:
			panic(http.ErrAbortHandler) // The status is sent, so only a broken response can report the failure.
		case err != nil:
			return err
		case !output.isStarted:
			x.describeValue(item)
		}
		output.write(piece)
	}
	return nil
}

func (x *exchange) describeValue(item *kv.Item) {
	x.setContentType(typeBinary)
	header := x.writer.Header()
	header["Content-Security-Policy"] = sandbox
	x.setHeader("Content-Length", strconv.Itoa(len(item.Value)))
	x.setHeader(apitypes.HeaderModIndex, strconv.FormatUint(item.ModIndex, 10))
	if item.ExpiresAt != 0 {
		header.Set(apitypes.HeaderExpiresAt, apitypes.ConvertExpiry(item.ExpiresAt).Format(time.RFC3339Nano))
	}
}

func serveRead(x *exchange) error {
	options, err := x.waitBeforeBody()
	if err != nil {
		return err
	}
	keys, err := readKeys(x)
	if err != nil {
		return err
	}
	options.Keys = kv.KeyRange(nil)
	if len(keys) > 0 {
		options.Keys = kv.Range{
			Start: slices.MinFunc(keys, bytes.Compare), End: kv.KeyRange(slices.MaxFunc(keys, bytes.Compare)).End,
		}
	}
	read, err := x.openKeys(&options)
	if err != nil {
		return err
	}
	defer read.Release()
	for _, key := range keys {
		if err := read.CheckKey(key); err != nil { // Once the response has started, it can no longer report an error.
			return err
		}
	}
	if err := x.reserveLargestValue(&read, keys); err != nil {
		return err
	}
	return x.sendPage(&read, func(page *pageWriter) error {
		for _, key := range keys {
			if item, found, err := x.getItem(&read, key); err != nil || found && !page.addItem(item) {
				return err
			}
		}
		return nil
	})
}

func readKeys(x *exchange) ([][]byte, error) {
	request, err := readJSON[apitypes.ReadRequest](x, "key count")
	keyCount := len(request.Keys) + len(request.KeysBase64)
	switch {
	case err != nil:
		return nil, err
	case request.Keys == nil && request.KeysBase64 == nil:
		return nil, errcode.New(errcode.InvalidRequest, `member "keys" is missing`)
	}
	keys := make([][]byte, 0, keyCount)
	for _, key := range request.Keys {
		keys = append(keys, []byte(key))
	}
	keys = append(keys, request.KeysBase64...)
	for _, key := range keys {
		if err := validateKey(key); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

func serveMatchPrefix(x *exchange) error {
	subject := []byte(x.query.Get("subject"))
	if !x.query.Has("subject") {
		x.query.rejectParameter("subject", "the text to match")
	}
	return serveMatch(x, func(read *service.Read, prefix []byte) ([]byte, bool, error) {
		route, found, err := read.MatchPrefix(prefix, subject)
		return subject[:route.Length], found, err
	})
}

func serveMatchCIDR(x *exchange) error {
	address, err := netip.ParseAddr(x.query.Get("address"))
	if err != nil {
		x.query.rejectParameter("address", "an IPv4 or IPv6 address")
	}
	return serveMatch(x, func(read *service.Read, prefix []byte) ([]byte, bool, error) {
		network, found, err := read.MatchCIDR(prefix, address)
		return network.AppendName(nil), found, err
	})
}

// serveMatch sends the item whose key is the prefix and the suffix that findSuffix returns.
func serveMatch(x *exchange, findSuffix func(read *service.Read, prefix []byte) ([]byte, bool, error)) error {
	prefix := x.query.getPrefix()
	read, err := x.openRange(kv.PrefixRange(prefix))
	if err != nil {
		return err
	}
	defer read.Release()
	return x.sendPage(&read, func(page *pageWriter) error {
		suffix, found, err := findSuffix(&read, prefix)
		if err != nil || !found {
			return err
		}
		item, _, err := x.getItem(&read, slices.Concat(prefix, suffix))
		if err == nil {
			page.addItem(item)
		}
		return err
	})
}

// pageWriter streams an apitypes.Page.
type pageWriter struct {
	stream
	itemCount int
	cursor    string
	// isBinary selects apitypes.BinaryPageType instead of JSON.
	// hasOwners makes that apitypes.OwnerPageType, whose hidden values findHidden returns if it is set.
	isBinary, hasOwners bool
	findHidden          func(key []byte) (*kv.Item, error)
	// facts supplies the owners of the items that the migration to format 3 has yet to reach.
	facts *migration.Facts
}

// addItem reports whether the response can continue.
func (p *pageWriter) addItem(item kv.Item) bool {
	p.itemCount++
	if p.isBinary {
		p.buffer = p.spill(apitypes.StreamBinaryItem(p.buffer, &item, p.spill))
		if p.hasOwners {
			p.addOwner(&item)
		}
		return p.err == nil
	}
	if p.itemCount > 1 {
		p.buffer = append(p.buffer, ',')
	}
	expiresAt := apitypes.ConvertExpiry(item.ExpiresAt)
	p.buffer = p.spill(apitypes.StreamItem(p.buffer, item.Key, item.Value, item.ModIndex, expiresAt, p.spill))
	return p.err == nil
}

func (p *pageWriter) addOwner(item *kv.Item) {
	p.facts.ConvertItem(item)
	if p.buffer = apitypes.AppendOwner(p.buffer, item, false); p.findHidden == nil {
		return
	}
	hidden, err := p.findHidden(item.Key)
	if p.err = cmp.Or(p.err, err); hidden != nil {
		p.buffer = apitypes.AppendOwner(apitypes.StreamBinaryItem(p.buffer, hidden, p.spill), hidden, true)
	}
}

// startPage returns the content type.
func (p *pageWriter) startPage(index uint64) []string {
	if p.isBinary {
		p.buffer = apitypes.AppendBinaryPageStart(p.buffer, index)
		if p.hasOwners {
			return typeOwnerPage
		}
		return typeBinaryPage
	}
	p.buffer = append(appendIndexMember(p.buffer, index), `,"items":[`...)
	return typeJSON
}

func (p *pageWriter) endPage() {
	if p.isBinary {
		p.buffer = apitypes.AppendBinaryPageEnd(p.buffer, p.cursor)
		return
	}
	p.buffer = append(p.buffer, ']')
	if p.cursor != "" {
		p.buffer = strconv.AppendQuote(append(p.buffer, `,"cursor":`...), p.cursor)
	}
	p.buffer = append(p.buffer, "}\n"...)
}

// sendPage sends the items of read that fill adds.
func (x *exchange) sendPage(read *service.Read, fill func(*pageWriter) error) error {
	page := &pageWriter{stream: stream{exchange: x, checkIntact: read.Err, reportProgress: read.ExtendScans}}
	defer page.borrowBuffer(&streamBuffers)()
	accepted := x.request.Header.Get("Accept")
	page.hasOwners = accepted == apitypes.OwnerPageType
	page.isBinary = accepted == apitypes.BinaryPageType || page.hasOwners
	contentType := page.startPage(read.Index)
	x.setContentType(contentType)
	err := read.Guard(func() error { return fill(page) })
	// fill may take the end of read for a refusal of memory, but its last item can then lack its hidden value.
	if err = cmp.Or(err, page.err, read.Err()); err != nil && page.isStarted {
		panic(http.ErrAbortHandler) // The status is sent, so only a broken response can report the failure.
	} else if err != nil {
		return err
	}
	page.endPage()
	if page.isStarted {
		return page.writeLast(page.buffer)
	}
	x.sendBytes(http.StatusOK, contentType, page.buffer)
	return nil
}
