package service

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

// defaultFleetCallTimeout applies to a call without a deadline. It lets a voter replay its log for a scan.
const defaultFleetCallTimeout = 30 * time.Second

// maxWaitOverrun is how long a wait may continue after its timeout, to confirm a complete result. A follower adds it
// to the deadline of its call, and the upstream subtracts it again.
const maxWaitOverrun = 10 * time.Second

// The methods of a fleetCall, one for each of Fleet.
const (
	fleetStatus     = "status"
	fleetWait       = "wait"
	fleetVerify     = "verify"
	fleetCheckToken = "check_token"
	fleetScan       = "scan"
	fleetScanValues = "scan_values"
	// fleetReadKeys belongs to Service.ReadRemotely.
	fleetReadKeys = "read_keys"
)

// fleetCall is the request of follower.MethodFleet. Each method uses some of the fields.
type fleetCall struct {
	Method   string                `json:"method"`
	Selector apitypes.SiteSelector `json:"selector,omitzero"`
	MayReuse bool                  `json:"may_reuse,omitzero"`
	IsFull   bool                  `json:"is_full,omitzero"`
	Index    uint64                `json:"index,omitzero"`
	// RenderPrefix is not a string, because JSON would replace bytes that are not UTF-8.
	RenderPrefix *[]byte  `json:"render_prefix,omitzero"`
	Keys         kv.Range `json:"keys,omitzero"`
	Limit        int      `json:"limit,omitzero"`
	// MaxReadbackAge is that of the WaitQuery.
	MaxReadbackAge time.Duration `json:"max_readback_age_ns,omitzero"`
	// Token is the secret of the follower's client.
	Token      string     `json:"token,omitzero"`
	MinIndex   uint64     `json:"min_index,omitzero"`
	KeyQueries []KeyQuery `json:"key_queries,omitzero"`
}

type scanPage[Item any] struct {
	Items   []Item `json:"items"`
	HasMore bool   `json:"has_more"`
}

// callerKey is the context key of the Caller of Fleet.VerifyState.
type callerKey struct{}

// UpstreamFleet is the Fleet of a follower, which reaches no other node itself.
type UpstreamFleet struct{ Runner *follower.Runner }

func callUpstream[Result any](ctx context.Context, f UpstreamFleet, call fleetCall) (result Result, err error) {
	encoded, err := json.Marshal(call)
	if err == nil {
		encoded, err = f.Runner.Call(ctx, follower.MethodFleet, encoded)
	}
	if err == nil {
		err = json.Unmarshal(encoded, &result)
	}
	return result, err
}

// GetStatus implements Fleet.
func (f UpstreamFleet) GetStatus(ctx context.Context, query apitypes.StatusQuery) (apitypes.FleetStatus, error) {
	return callUpstream[apitypes.FleetStatus](ctx, f,
		fleetCall{Method: fleetStatus, Selector: query.SiteSelector, MayReuse: query.MayReuse})
}

// WaitIndex implements Fleet.
func (f UpstreamFleet) WaitIndex(ctx context.Context, query apitypes.WaitQuery) (apitypes.WaitResult, error) {
	call := fleetCall{Method: fleetWait, Selector: query.SiteSelector, Index: query.Index}
	call.MaxReadbackAge = query.MaxReadbackAge
	if query.RenderPrefix != nil {
		call.RenderPrefix = new(append([]byte{}, *query.RenderPrefix...))
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		extended, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline.Add(maxWaitOverrun))
		defer cancel()
		defer context.AfterFunc(ctx, func() {
			if errors.Is(ctx.Err(), context.Canceled) {
				cancel()
			}
		})()
		return callUpstream[apitypes.WaitResult](extended, f, call)
	}
	return callUpstream[apitypes.WaitResult](ctx, f, call)
}

// VerifyState implements Fleet.
func (f UpstreamFleet) VerifyState(
	ctx context.Context, selector apitypes.SiteSelector, isFull bool,
) (apitypes.VerifyResult, error) {
	call := fleetCall{Method: fleetVerify, Selector: selector, IsFull: isFull}
	if caller, found := ctx.Value(callerKey{}).(*Caller); found {
		call.Token = caller.secret
	}
	return callUpstream[apitypes.VerifyResult](ctx, f, call)
}

// CheckToken implements Fleet.
func (f UpstreamFleet) CheckToken(ctx context.Context, secret string) error {
	_, err := callUpstream[struct{}](ctx, f, fleetCall{Method: fleetCheckToken, Token: secret})
	return err
}

// ListNamesakes implements Fleet. A follower passes on the whole successionQuery instead.
func (UpstreamFleet) ListNamesakes(context.Context, string, string) ([]registry.Follower, error) {
	return nil, errors.ErrUnsupported
}

// ScanVoter implements Fleet.
func (f UpstreamFleet) ScanVoter(ctx context.Context, index uint64, keys kv.Range, limit int) ([]kv.Item, bool, error) {
	page, err := callUpstream[scanPage[kv.Item]](ctx, f,
		fleetCall{Method: fleetScan, Index: index, Keys: keys, Limit: limit})
	return page.Items, page.HasMore, err
}

// ScanVoterValues implements Fleet.
func (f UpstreamFleet) ScanVoterValues(ctx context.Context, index uint64, keys kv.Range) ([]txn.PastItem, bool, error) {
	page, err := callUpstream[scanPage[txn.PastItem]](ctx, f,
		fleetCall{Method: fleetScanValues, Index: index, Keys: keys})
	return page.Items, page.HasMore, err
}

// answerFleetCall is the upstream's side of UpstreamFleet. The follower has checked its client's rights to what
// the follower itself may read. A verification loads every site, so it needs the client's own token here too.
func (s *Service) answerFleetCall(ctx context.Context, scope *system.Scope, request []byte) ([]byte, error) {
	var call fleetCall
	if err := decodeFollowRequest(request, &call); err != nil {
		return nil, err
	}
	if call.Method == fleetReadKeys { // It shows only what the client's token may read.
		return encodeResult(s.answerKeyQueries(ctx, call))
	}
	// Every other answer can name keys, prefixes or sites outside the scope, as in the failure of a renderer.
	if err := checkUnscoped(scope, subjectFleet); err != nil && call.Method != fleetCheckToken {
		return nil, err
	}
	timeout := defaultFleetCallTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
	}
	switch call.Method {
	case fleetStatus:
		query := apitypes.StatusQuery{SiteSelector: call.Selector, MayReuse: call.MayReuse}
		return encodeResult(s.fleet.GetStatus(ctx, query))
	case fleetWait:
		query := apitypes.WaitQuery{Index: call.Index, SiteSelector: call.Selector, MaxReadbackAge: call.MaxReadbackAge}
		if call.RenderPrefix != nil {
			query.RenderPrefix = new(string(*call.RenderPrefix))
		}
		return encodeResult(s.WaitFleet(ctx, LocalReader, query, timeout-maxWaitOverrun))
	case fleetVerify:
		caller, err := s.Authenticate(ctx, call.Token)
		if err != nil {
			return nil, err
		}
		return encodeResult(s.VerifyFleet(ctx, caller, call.Selector, call.IsFull, timeout))
	case fleetCheckToken:
		_, err := s.Authenticate(ctx, call.Token)
		return encodeResult(struct{}{}, err)
	case fleetScan:
		items, hasMore, err := s.fleet.ScanVoter(ctx, call.Index, call.Keys, call.Limit)
		return encodeResult(scanPage[kv.Item]{items, hasMore}, err)
	case fleetScanValues:
		items, hasMore, err := s.fleet.ScanVoterValues(ctx, call.Index, call.Keys)
		return encodeResult(scanPage[txn.PastItem]{items, hasMore}, err)
	default:
		return nil, errcode.New(errcode.InvalidRequest, "no query about the fleet is called %.40q", call.Method)
	}
}

func encodeResult(result any, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}
