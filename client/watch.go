package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// watch is the state of Watch across its connections.
type watch struct {
	client *Client
	yield  func(Event, error) bool
	// nextIndex is the first index not yet yielded, or 0 before a node chose one.
	nextIndex uint64
	// clusterID is that of the cluster to which nextIndex belongs.
	clusterID string
	// logID is the apitypes.HeaderLogID of the index before nextIndex, or "" if it is unknown.
	logID string
	// siteName is that of the state to which the events so far belong, or "" while it is unknown.
	siteName  string
	isStopped bool
}

// Watch yields each transaction that changes keys under prefix, once and in
// order, from fromIndex on; 0 starts after the node's current index. While
// nothing changes it yields progress events. It resumes by itself on any
// endpoint, with the state of the same site: SiteName as of this call, if that is known.
// An error ends the sequence: after Compacted or HistoryMismatch, scan
// again and watch from the scan's index plus one.
func (c *Client) Watch(
	ctx context.Context, prefix string, fromIndex uint64, options ...Option,
) iter.Seq2[Event, error] {
	clusterID, siteName, logID := c.ClusterID(), c.SiteName(), c.logs.findLogID(prefix, fromIndex-1)
	return func(yield func(Event, error) bool) {
		w := &watch{
			client: c, yield: yield, nextIndex: fromIndex, clusterID: clusterID, logID: logID, siteName: siteName,
		}
		for {
			request := newCall(kindRead, http.MethodGet, "/v1/watch", nil, options...)
			request.query.Set("prefix", prefix)
			withNumber("from_index", w.nextIndex)(request)
			request.isStream, request.clusterID, request.logID = true, w.clusterID, cmp.Or(w.logID, apitypes.QueryLogID)
			if !request.query.Has("site") {
				request.siteName = cmp.Or(request.siteName, w.siteName)
			}
			request.receive = func(response *http.Response) error {
				w.clusterID = request.clusterID
				w.siteName = cmp.Or(w.siteName, response.Header.Get(apitypes.HeaderSite))
				return w.receiveStream(response, request.position)
			}
			if err := c.execute(ctx, request); err != nil {
				if CodeOf(err) == HistoryMismatch {
					c.logs.recordRefusal(w.logID)
				}
				yield(Event{}, err)
				return
			}
			if w.isStopped {
				return
			}
			sleepWithJitter(ctx, minBackoff)
		}
	}
}

// receiveStream yields events until the stream ends. A stream that delivered
// anything counts as a success, so that the next one has a full retry timeout.
func (w *watch) receiveStream(response *http.Response, position int) error {
	monitor := w.client.startStreamMonitor(position, response)
	idleTimeout := apitypes.WatchProgressInterval + 2*w.client.probeTimeout
	body := &idleTimeoutReader{response: response, timeout: idleTimeout}
	body.isReplaceable = func() bool {
		state := endpointState{position: position, index: w.client.HighestIndex()}
		return w.client.failOverIfFresher(response.Request.Context(), state) != nil
	}
	decoder := jsontext.NewDecoder(body, jsontext.AllowDuplicateNames(true))
	for lineCount := 0; !w.isStopped; lineCount++ {
		event, logID, err := readEvent(decoder)
		if err != nil {
			// After a restore the next index may be valid although the events
			// already yielded are lost, so that error must not be retried.
			if lineCount == 0 || CodeOf(err) == HistoryMismatch {
				return err
			}
			return nil
		}
		// A lower index only repeats the request's from_index, which may not be committed yet.
		var newIndex uint64
		if event.Index >= w.nextIndex {
			newIndex, w.nextIndex, w.logID = event.Index, event.Index+1, logID
		} else if event.Index == w.nextIndex-1 {
			w.logID = cmp.Or(w.logID, logID)
		}
		if !w.client.observeClusterIndex(response.Header, newIndex, 0) {
			return errcode.New(HistoryMismatch, "the watch follows cluster %q, but later answers came from %q",
				w.clusterID, w.client.ClusterID())
		}
		for i := range event.Ops {
			w.client.observeModIndexes(response.Header, Item{Key: event.Ops[i].Key, ModIndex: event.Index})
		}
		w.client.logs.addIndex(logID, event.Index)
		monitor.observeStaleness(event.StalenessMs)
		w.isStopped = !w.yield(event, nil)
	}
	return nil
}

func readEvent(decoder *jsontext.Decoder) (event Event, logID string, err error) {
	var line struct {
		Event
		LogID string `json:"log_id"`
		apitypes.ErrorResponse
	}
	switch err := json.UnmarshalDecode(decoder, &line); {
	case err != nil:
		return Event{}, "", err
	case line.Error != nil:
		return Event{}, "", line.Error
	case line.Index == 0:
		return Event{}, "", errors.New("watch line has no index")
	}
	return line.Event, line.LogID, nil
}

// idleTimeoutReader fails a Read that blocks for timeout, or for FreshnessLimit if isReplaceable then holds.
type idleTimeoutReader struct {
	response *http.Response
	timeout  time.Duration
	// isReplaceable, if set, reports whether another endpoint can take over.
	isReplaceable func() bool
}

func (r *idleTimeoutReader) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(r.timeout, func() { r.response.Body.Close() }).Stop()
	if r.isReplaceable != nil {
		defer time.AfterFunc(FreshnessLimit, func() {
			if r.isReplaceable() {
				r.response.Body.Close()
			}
		}).Stop()
	}
	return r.response.Body.Read(buffer)
}
