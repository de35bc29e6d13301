package openapi

import (
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// mediaType stands for a body that is not one JSON value.
type mediaType string

const (
	rawBytes  mediaType = "application/octet-stream"
	jsonLines mediaType = "application/x-ndjson"
)

// operation is what the server's route does not say.
type operation struct {
	id, summary string
	// request and response are a value of the body's type, a mediaType, or nil without a body.
	request, response any
	// required lists the parameters that a request must have, and headers those beside the common ones.
	required, headers string
	// statuses are the responses without a body, by status code.
	statuses map[string]string
}

// txnResult is an apitypes.WriteResult or an apitypes.PublishResult, whichever the request calls for.
type txnResult struct {
	Index     uint64 `json:"index"`
	Committed bool   `json:"committed,omitzero"`
	txn.Outcome
}

type health struct {
	OK bool `json:"ok"`
}

const keyWriteHeaders = "Idempotency-Key Epilog-Deadline If-Match If-None-Match"

// listOperations returns an operation for each Endpoint, by its method and pattern.
func listOperations() map[string]operation {
	page, written := apitypes.Page{}, apitypes.WriteResult{}
	describeRead := func(id, summary string, response any, required string) operation {
		return operation{id: id, summary: summary, response: response, required: required}
	}
	describeChange := func(id, summary string, request, response any, required string) operation {
		return operation{
			id: id, summary: summary, request: request, response: response, required: required,
			headers: "Idempotency-Key Epilog-Deadline",
		}
	}
	describeRolloutChange := func(id, summary string) operation {
		return operation{
			id: id, summary: summary, request: apitypes.RolloutChange{}, response: apitypes.RolloutResult{},
			headers: "Epilog-Deadline",
		}
	}
	return map[string]operation{
		"GET /v1/kv/*": {
			id: "getKey", summary: "Read one value", response: rawBytes, headers: "If-Match If-None-Match",
			statuses: map[string]string{"304": "The key has a tag of If-None-Match."},
		},
		"PUT /v1/kv/*": {
			id: "putKey", summary: "Write one value", request: rawBytes, response: txnResult{},
			headers: keyWriteHeaders + " Epilog-Exact-Keys",
		},
		"DELETE /v1/kv/*": {
			id: "deleteKey", summary: "Delete one key", response: txnResult{}, headers: keyWriteHeaders,
		},
		"POST /v1/txn": {
			id: "commitTxn", summary: "Apply operations atomically, publish a rule set, or start a rollout",
			request: apitypes.Txn{}, response: txnResult{},
			headers: "Idempotency-Key Epilog-Deadline Epilog-Exact-Keys",
		},
		"POST /v1/read": {
			id: "readKeys", summary: "Read several keys at one index", request: apitypes.ReadRequest{}, response: page,
		},
		"GET /v1/explain/*": describeRead("explainKey", "Show what decides a key at a site",
			apitypes.Explanation{}, ""),
		"GET /v1/scan": describeRead("scanKeys", "Read a page of a prefix, in key order", page, ""),
		"GET /v1/keys": describeRead("browseKeys", "List keys with the start of each value",
			apitypes.KeyPage{}, ""),
		"GET /v1/match/prefix": describeRead("matchPrefix", "Find the longest key that a subject starts with",
			page, "subject"),
		"GET /v1/match/cidr": describeRead("matchCidr", "Find the most specific network of an address",
			page, "address"),
		"GET /v1/authorize*": {
			id: "authorizeAddress", summary: "Decide a proxy's request; 200 allows it, and each error is a 5xx",
			required: "deny", statuses: map[string]string{"403": "The address is blocked."},
		},
		"GET /v1/watch": describeRead("watchPrefix", "Stream the transactions of a prefix",
			jsonLines, ""),
		"GET /v1/history": describeRead("listHistory", "List commits, newest first",
			apitypes.History{}, ""),
		"GET /v1/ruleset": describeRead("describeRuleSet", "Describe a rule set",
			apitypes.RuleSet{}, "prefix"),
		"POST /v1/ruleset/check": {
			id: "checkRuleSet", summary: "Check a publication against guards and freezes, and apply nothing",
			request: apitypes.Txn{}, response: apitypes.CheckResult{},
		},
		"GET /v1/ruleset/rollback": describeRead("previewRollback", "Show what a rollback would do",
			apitypes.RollbackPreview{}, "prefix to"),

		"GET /v1/rollouts": describeRead("listRollouts", "List rollouts",
			apitypes.RolloutList{}, ""),
		"POST /v1/rollouts/promote": describeRolloutChange("promoteRollout", "Add sites to a rollout, or renew it"),
		"POST /v1/rollouts/finish":  describeRolloutChange("finishRollout", "Show a rollout to every site"),
		"POST /v1/rollouts/abort":   describeRolloutChange("abortRollout", "Withdraw a rollout from every site"),
		"GET /v1/overrides": describeRead("listOverrides", "List overrides",
			apitypes.List[apitypes.Override]{}, ""),

		"GET /openapi.json": describeRead("getDescription", "Get this description",
			map[string]any{}, ""),
		"GET /healthz": describeRead("checkHealth", "Check that the process runs", health{}, ""),
		"GET /readyz": describeRead("checkReadiness", "Check that the node answers reads",
			health{}, ""),
		"GET /v1/caller": describeRead("describeCaller", "Describe the request's token",
			apitypes.CallerRights{}, ""),
		"GET /v1/status": describeRead("getStatus", "Get this node's status", apitypes.Status{}, ""),
		"GET /v1/backup": describeRead("downloadBackup", "Download a backup", rawBytes, ""),
		"GET /v1/audit":  describeRead("listAudit", "List administrative changes", system.Audit{}, ""),

		"GET /v1/archive/log": describeRead("streamLog", "Follow the log; only for `epilog archive`", rawBytes, ""),
		"GET /v1/archive/checkpoint": describeRead("streamCheckpoint",
			"Download a checkpoint; only for `epilog archive`", rawBytes, ""),

		"GET /v1/fleet/status": describeRead("getFleetStatus", "Get each site's status",
			apitypes.FleetStatus{}, ""),
		"GET /v1/fleet/wait": describeRead("waitForFleet", "Wait until sites have applied an index; check `complete`",
			apitypes.WaitResult{}, "index"),
		"POST /v1/fleet/verify": describeRead("verifyFleet", "Compare the sites' digests; check `verdict`",
			apitypes.VerifyResult{}, ""),
		"PUT /v1/renderers": {
			id: "reportRenderer", summary: "Report the index of a rendered file", request: apitypes.RendererReport{},
			response: health{},
			headers:  "Epilog-File-Id Epilog-Probed Epilog-Ephemeral Epilog-Readback-Age Epilog-Site",
		},
		"DELETE /v1/renderers": {
			id: "removeRenderer", summary: "Unregister a rendered file", response: health{}, required: "output",
			headers: "Epilog-File-Id",
		},

		"GET /v1/deadline": describeRead("issueDeadline", "Get a value for the header Epilog-Deadline",
			apitypes.DeadlineResponse{}, ""),
		"GET /v1/sites": describeRead("listSites", "List the roster",
			apitypes.List[system.Site]{}, ""),
		"POST /v1/sites": describeChange("addSites", "Enrol or update sites",
			apitypes.List[system.Site]{}, written, ""),
		"DELETE /v1/sites/*": describeChange("retireSite", "Retire a site for good", nil, written, ""),
		"POST /v1/sites/*/maintenance": describeChange("setMaintenance", "Mark a site as expected to be down",
			apitypes.Maintenance{}, written, ""),
		"POST /v1/sites/*/labels": describeChange("labelSite", "Set labels; an empty value removes one",
			apitypes.LabelChange{}, written, ""),
		"POST /v1/sites/*/revoke": describeChange("revokeCertificates", "Revoke a node's older certificates",
			apitypes.Revocation{}, written, ""),
		"GET /v1/revocations": describeRead("listRevocations", "List the revocations of voters' certificates",
			apitypes.List[system.Revocation]{}, ""),
		"GET /v1/members": describeRead("listMembers", "List the voters",
			apitypes.List[peer.Member]{}, ""),
		"POST /v1/members": describeChange("changeMembers", "Add, remove or replace a voter, or transfer leadership",
			peer.MemberChange{}, apitypes.List[peer.Member]{}, ""),

		"GET /v1/tokens": describeRead("listTokens", "List tokens",
			apitypes.List[apitypes.Token]{}, ""),
		"POST /v1/tokens": describeChange("createToken", "Create a token",
			apitypes.TokenRequest{}, apitypes.CreatedToken{}, ""),
		"POST /v1/tokens/*/rotate": describeChange("rotateToken", "Give a token a new secret",
			apitypes.Rotation{}, apitypes.CreatedToken{}, ""),
		"DELETE /v1/tokens/*/previous": describeChange("revokePreviousSecrets", "Revoke a token's previous secrets",
			nil, written, ""),
		"DELETE /v1/tokens/*": describeChange("revokeToken", "Revoke a token", nil, written, ""),

		"GET /v1/guards": describeRead("listGuards", "List guards",
			apitypes.List[system.Guard]{}, ""),
		"POST /v1/guards": describeChange("setGuard", "Replace the guard of a prefix",
			system.Guard{}, written, ""),
		"DELETE /v1/guards": describeChange("deleteGuard", "Remove the guard of a prefix",
			nil, written, "prefix"),
		"GET /v1/freezes": describeRead("listFreezes", "List freezes", apitypes.List[system.Freeze]{}, ""),
		"POST /v1/freezes": describeChange("setFreeze", "Refuse writes to a prefix",
			system.Freeze{}, written, ""),
		"DELETE /v1/freezes": describeChange("deleteFreeze", "Remove the freeze of a prefix",
			nil, written, "prefix"),
		"GET /v1/versioned": describeRead("listVersioned", "List the prefixes that keep versions",
			apitypes.List[apitypes.VersionedPrefix]{}, ""),
		"POST /v1/versioned": describeChange("markVersioned", "Keep the versions of a prefix",
			apitypes.VersionedPrefix{}, written, ""),
		"DELETE /v1/versioned": describeChange("unmarkVersioned", "Drop the versions of a prefix",
			nil, written, "prefix"),
		"GET /v1/limits": describeRead("getLimits", "Get the guaranteed write rate",
			apitypes.Limits{}, ""),
		"POST /v1/limits": describeChange("setLimits", "Set the guaranteed write rate",
			system.GuaranteedRate{}, written, ""),
	}
}
