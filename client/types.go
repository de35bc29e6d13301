package client

import (
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

//revive:disable:exported The aliased types carry the documentation.

// The request and response types.
type (
	Item              = apitypes.Item
	Page              = apitypes.Page
	Op                = apitypes.Op
	OpKind            = apitypes.OpKind
	Condition         = apitypes.Condition
	Txn               = apitypes.Txn
	Commit            = apitypes.Commit
	Event             = apitypes.Event
	History           = apitypes.History
	HistoryEntry      = apitypes.HistoryEntry
	Site              = system.Site
	Token             = apitypes.Token
	CreatedToken      = apitypes.CreatedToken
	Rotation          = apitypes.Rotation
	Guard             = system.Guard
	Freeze            = system.Freeze
	VersionedPrefix   = apitypes.VersionedPrefix
	Member            = peer.Member
	Status            = apitypes.Status
	Parent            = apitypes.Parent
	Link              = apitypes.Link
	Disk              = apitypes.Disk
	Catchup           = apitypes.Catchup
	FleetStatus       = apitypes.FleetStatus
	SiteStatus        = apitypes.SiteStatus
	SiteState         = apitypes.SiteState
	SiteSelector      = apitypes.SiteSelector
	WriteAvailability = apitypes.WriteAvailability
	Note              = system.Note
	Renderer          = apitypes.Renderer
	RendererReport    = apitypes.RendererReport
	WaitResult        = apitypes.WaitResult
	VerifyResult      = apitypes.VerifyResult
	SiteDigest        = apitypes.SiteDigest
	Verdict           = apitypes.Verdict
	Error             = errcode.Error
	Code              = errcode.Code
)

//revive:enable:exported

// The values of OpKind, SiteState and Verdict.
const (
	OpPut           = apitypes.OpPut
	OpDelete        = apitypes.OpDelete
	OpDeletePrefix  = apitypes.OpDeletePrefix
	OpReplacePrefix = apitypes.OpReplacePrefix
	OpDeleteRange   = apitypes.OpDeleteRange

	SiteCurrent     = apitypes.SiteCurrent
	SiteBehind      = apitypes.SiteBehind
	SiteUnreachable = apitypes.SiteUnreachable
	SiteExpired     = apitypes.SiteExpired
	SiteUnknown     = apitypes.SiteUnknown

	VerdictEqual      = apitypes.VerdictEqual
	VerdictDifferent  = apitypes.VerdictDifferent
	VerdictIncomplete = apitypes.VerdictIncomplete
)

// The error codes of the HTTP API.
const (
	NoQuorum        = errcode.NoQuorum
	OutcomeUnknown  = errcode.OutcomeUnknown
	IndexNotReached = errcode.IndexNotReached
	TooStale        = errcode.TooStale
	NotReady        = errcode.NotReady
	ConditionFailed = errcode.ConditionFailed
	HistoryMismatch = errcode.HistoryMismatch
	Compacted       = errcode.Compacted
	InvalidRequest  = errcode.InvalidRequest
	Unauthenticated = errcode.Unauthenticated
	Forbidden       = errcode.Forbidden
	NotFound        = errcode.NotFound
	NotStored       = errcode.NotStored
	TooLarge        = errcode.TooLarge
	GuardFailed     = errcode.GuardFailed
	Overloaded      = errcode.Overloaded
	Internal        = errcode.Internal
)

// Unreachable is the client's own code: no endpoint answered, and nothing was applied.
const Unreachable Code = "unreachable"

// CodeOf returns the Code of err: "" for nil, Internal for an error without one.
func CodeOf(err error) Code { return errcode.Of(err) }
