package http

import (
	"bytes"
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// defaultWaitTimeout is ten times the freshness promise.
	defaultWaitTimeout = 30 * time.Second
	// defaultVerifyTimeout lets a busy one-core site read and hash 3 GB.
	defaultVerifyTimeout = 2 * time.Minute
)

var healthy = map[string]bool{"ok": true}

func serveHealth(x *exchange) error { return x.sendResult(healthy, nil) }

func serveReadiness(x *exchange) error {
	maxLag := x.query.getDuration("max_lag")
	switch {
	case x.query.err != nil:
		return x.query.err
	case maxLag > 0:
		return x.sendResult(healthy, x.service.CheckLag(maxLag))
	default:
		return x.sendResult(healthy, x.service.CheckReady())
	}
}

func serveStatus(x *exchange) error {
	x.setFreshness(x.service.GetFreshness())
	return x.sendResult(x.service.GetStatus(), nil)
}

// getSelector returns the parameters site, region, only, role and min_percent.
func (q *query) getSelector() apitypes.SiteSelector {
	isComma := func(r rune) bool { return r == ',' }
	selector := apitypes.SiteSelector{
		Sites: strings.FieldsFunc(q.Get("site"), isComma), Regions: strings.FieldsFunc(q.Get("region"), isComma),
		Only: strings.FieldsFunc(q.Get("only"), isComma), Role: q.Get("role"),
	}
	if !slices.Contains([]peer.Role{"", peer.Voter, peer.Replica, peer.Follower}, peer.Role(selector.Role)) {
		q.rejectParameter("role", `"voter", "replica" or "follower"`)
	}
	if text := q.Get("min_percent"); text != "" {
		selector.MinPercent, _ = strconv.ParseFloat(text, 64) // A failure gives an invalid percentage.
		if !apitypes.IsValidPercent(selector.MinPercent) {
			q.rejectParameter("min_percent", "a number above 0 and up to 100")
		}
	}
	return selector
}

func serveFleetStatus(x *exchange) error {
	query := apitypes.StatusQuery{SiteSelector: x.query.getSelector(), MayReuse: x.query.getBool("reuse")}
	if x.query.err != nil {
		return x.query.err
	}
	status, err := x.service.GetFleetStatus(x.request.Context(), query)
	if err != nil || len(status.Sites) < minCompressedSiteCount || !acceptsGzip(x.request) {
		return x.sendResult(status, err)
	}
	var body bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&body, gzip.BestSpeed) // The level is valid.
	_, _ = compressor.Write(apitypes.Marshal(status))           // Writing to a buffer never fails.
	if err := cmp.Or(compressor.Close(), x.reserveResponse(body.Len())); err != nil {
		return err
	}
	x.writer.Header().Set("Content-Encoding", "gzip")
	x.sendBytes(http.StatusOK, typeJSON, body.Bytes())
	return nil
}

// minCompressedSiteCount is the size from which the dashboard gets the fleet's status with gzip. A site takes 1 KB
// of JSON, which differs little from that of the next.
const minCompressedSiteCount = 100

// acceptsGzip ignores a coding with a weight, so it may decline where it need not.
func acceptsGzip(request *http.Request) bool {
	codings := strings.ReplaceAll(request.Header.Get("Accept-Encoding"), " ", "")
	return slices.Contains(strings.Split(codings, ","), "gzip")
}

func serveFleetWait(x *exchange) error {
	query := apitypes.WaitQuery{Index: x.query.getUint("index"), SiteSelector: x.query.getSelector()}
	timeout, isNamesOnly := cmp.Or(x.query.getTimeout(), defaultWaitTimeout), x.query.getBool("names_only")
	if x.query.Has("render_prefix") {
		query.RenderPrefix = new(x.query.Get("render_prefix"))
	}
	if query.Index == 0 {
		x.query.rejectParameter("index", "a positive integer")
	}
	if x.query.err != nil {
		return x.query.err
	}
	var err error
	if query.MaxReadbackAge, err = parseReadbackAge(x.request); err != nil {
		return err
	}
	result, err := x.service.WaitFleet(x.request.Context(), x.caller, query, timeout)
	if isNamesOnly {
		result.KeepOnlyNames()
	}
	return x.sendResult(result, err)
}

// parseReadbackAge returns 0 without the header.
func parseReadbackAge(request *http.Request) (time.Duration, error) {
	const maxAge = 10 * 365 * 24 * time.Hour // No sum with it overflows.
	text := request.Header.Get(apitypes.HeaderReadbackAge)
	if text == "" {
		return 0, nil
	}
	age, err := time.ParseDuration(text)
	if err != nil || age <= 0 {
		return 0, errcode.New(errcode.InvalidRequest, "header %s is %.64q, expected a positive duration",
			apitypes.HeaderReadbackAge, text)
	}
	return min(age, maxAge), nil
}

func serveFleetVerify(x *exchange) error {
	selector, timeout := x.query.getSelector(), cmp.Or(x.query.getTimeout(), defaultVerifyTimeout)
	isFull := x.query.getBool("full")
	if err := cmp.Or(x.query.err, x.skipBody()); err != nil {
		return err
	}
	return x.sendResult(x.service.VerifyFleet(x.request.Context(), x.caller, selector, isFull, timeout))
}

func serveSetMaintenance(x *exchange, maintenance apitypes.Maintenance) error {
	if maintenance.Enabled == nil {
		return errcode.New(errcode.InvalidRequest, `member "enabled" is missing`)
	}
	return x.sendIndex(x.service.SetMaintenance(x.request.Context(), x.caller, x.wildcard, *maintenance.Enabled))
}

func serveRendererReport(x *exchange, report apitypes.RendererReport) error {
	report.FileID = x.request.Header.Get(apitypes.HeaderFileID)
	report.IsProbed = x.request.Header.Get(apitypes.HeaderProbed) == "true"
	var err error
	if report.ReadbackAge, err = parseReadbackAge(x.request); err != nil {
		return err
	}
	if text := x.request.Header.Get(apitypes.HeaderEphemeral); text != "" {
		if report.Ephemeral, err = time.ParseDuration(text); err == nil {
			err = apitypes.ValidateRendererEphemeral(report.Ephemeral)
		}
		if err != nil {
			return errcode.New(errcode.InvalidRequest, "header %s: %v", apitypes.HeaderEphemeral, err)
		}
	}
	x.checkRenderedSite(&report)
	return x.sendResult(healthy, x.service.RecordRenderer(x.caller, report))
}

func serveRemoveRenderer(x *exchange) error {
	fileID := x.request.Header.Get(apitypes.HeaderFileID)
	return x.sendResult(healthy, x.service.RemoveRenderer(x.caller, x.query.Get("output"), fileID))
}
