package http

import (
	"cmp"
	"context"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// changeFunc is a method of service.Service that commits an administrative change.
type changeFunc[T any] func(*service.Service, context.Context, *service.Caller, T) (uint64, error)

// passMessage gives the parameter message, the request ID and the deadline to the administrative change that
// serve commits.
func passMessage(serve func(*exchange) error) func(*exchange) error {
	return func(x *exchange) error {
		message := x.query.Get("message")
		if len(message) > txn.MaxMessageSize {
			return errcode.New(errcode.TooLarge, "message has %d bytes, over the limit of %d", len(message),
				txn.MaxMessageSize)
		}
		requestID := x.request.Header.Get(apitypes.HeaderRequestID)
		if err := (&txn.Request{ID: requestID}).Validate(); err != nil {
			return err
		}
		deadline, err := requestid.ParseDeadline(x.request.Header.Get(apitypes.HeaderDeadline))
		if err != nil {
			return err
		}
		ctx := service.WithRequestID(service.WithMessage(x.request.Context(), message), requestID)
		ctx = service.WithAttemptDeadline(ctx, deadline)
		x.request = x.request.WithContext(
			service.WithArguments(ctx, x.request.Method, x.request.URL.EscapedPath(), x.request.URL.Query().Encode()))
		return serve(x)
	}
}

func serveDeadline(x *exchange) error {
	timeout := cmp.Or(x.query.getTimeout(), service.DefaultReadTimeout)
	if x.query.err != nil {
		return x.query.err
	}
	deadline, err := x.service.IssueDeadline(x.request.Context(), timeout)
	return x.sendResult(apitypes.DeadlineResponse{Deadline: deadline.String()}, err)
}

// passBody gives the strictly decoded request body to serve.
func passBody[T any](serve func(*exchange, T) error) func(*exchange) error {
	return func(x *exchange) error {
		body, err := readJSON[T](x, "JSON array element count")
		if err != nil {
			return err
		}
		x.request = x.request.WithContext(service.WithArguments(x.request.Context(), body))
		return serve(x, body)
	}
}

// passUnchangedSince serves a change that also takes the parameter "unchanged_since".
func passUnchangedSince[T any](
	serve func(changeFunc[T]) func(*exchange) error,
	change func(*service.Service, context.Context, *service.Caller, T, uint64) (uint64, error),
) func(*exchange) error {
	return func(x *exchange) error {
		index := x.query.getUint("unchanged_since")
		if x.query.err != nil {
			return x.query.err
		}
		return serve(func(s *service.Service, ctx context.Context, caller *service.Caller, subject T) (uint64, error) {
			return change(s, ctx, caller, subject, index)
		})(x)
	}
}

func serveList[T any](list func(*service.Read) ([]T, error)) func(*exchange) error {
	return func(x *exchange) error {
		read, err := x.openRange(kv.Range{})
		if err != nil {
			return err
		}
		defer read.Release()
		read.MeterList(x.reserveResponse)
		items, err := list(&read)
		return x.sendResult(apitypes.List[T]{Index: read.Index, Items: items}, err)
	}
}

// serveListGuards lists only the stored guards to a caller without a token, who can use no other keys at this node.
func serveListGuards(x *exchange) error {
	if !x.caller.HasToken() || x.request.Header.Get(apitypes.HeaderStoredGuards) == "true" {
		return serveList((*service.Read).ListStoredGuards)(x)
	}
	return serveList((*service.Read).ListGuards)(x)
}

// The empty prefix covers every key, so it must never result from an omission.
var errPrefixMissing = errcode.New(errcode.InvalidRequest, "prefix is missing; an empty prefix selects every key")

// decodePolicy decodes a record that must have the member "prefix".
func decodePolicy[T any](encoded jsontext.Value) (record T, err error) {
	var required struct {
		Prefix *string `json:"prefix"`
	}
	err = decodeStrictly(encoded, &record)
	if err == nil && (json.Unmarshal(encoded, &required) != nil || required.Prefix == nil) {
		err = errPrefixMissing
	}
	return record, err
}

func serveSetPolicy[T any](change changeFunc[T]) func(*exchange) error {
	return passBody(func(x *exchange, body jsontext.Value) error {
		record, err := decodePolicy[T](body)
		if err != nil {
			return err
		}
		return x.sendIndex(change(x.service, x.request.Context(), x.caller, record))
	})
}

func serveDeleteByPrefix(change changeFunc[string]) func(*exchange) error {
	return func(x *exchange) error {
		if !x.query.Has("prefix") {
			return errPrefixMissing
		}
		return x.sendIndex(change(x.service, x.request.Context(), x.caller, x.query.Get("prefix")))
	}
}

func serveDeleteByName(change changeFunc[string]) func(*exchange) error {
	return func(x *exchange) error {
		return x.sendIndex(change(x.service, x.request.Context(), x.caller, x.wildcard))
	}
}

func serveAddSites(x *exchange, sites apitypes.List[system.Site]) error {
	return x.sendIndex(x.service.AddSites(x.request.Context(), x.caller, sites.Items))
}

func serveLabelSite(x *exchange, change apitypes.LabelChange) error {
	return x.sendIndex(x.service.LabelSite(x.request.Context(), x.caller, x.wildcard, change.Labels))
}

func serveRevokeCertificates(x *exchange, revocation apitypes.Revocation) error {
	return x.sendIndex(x.service.RevokeCertificates(x.request.Context(), x.caller, x.wildcard, revocation.IssuedBefore))
}

func serveCreateToken(x *exchange, request apitypes.TokenRequest) error {
	return x.sendResult(x.service.CreateToken(x.request.Context(), x.caller, request))
}

func serveRotateToken(x *exchange, request apitypes.Rotation) error {
	return x.sendResult(x.service.RotateToken(x.request.Context(), x.caller, x.wildcard, request))
}

func serveListMembers(x *exchange) error {
	return serveChangeMembers(x, peer.MemberChange{Action: peer.MemberList})
}

func serveChangeMembers(x *exchange, change peer.MemberChange) error {
	members, err := x.service.ChangeMembers(x.request.Context(), x.caller, change)
	return x.sendResult(apitypes.List[peer.Member]{Items: members}, err)
}
